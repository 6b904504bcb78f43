package rehearsal

import (
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/rehearsal/workload"
)

// A workload may have more members than a manifest allows by default. Its plan makes room for them, and says what that takes.
func TestPlanForALongRoll(t *testing.T) {
	w, err := workload.Load("../../docs/workloads/sixty-million.json")
	if err != nil {
		t.Fatal(err)
	}
	w.Members = 200_000_000
	w.Faults = nil
	machines, err := ParseHosts("servers board issuer intake mixer checker\nload voters\n")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := Prepare(filepath.Join(t.TempDir(), "plan"), w, machines, DefaultSettings, PortsFrom(7000))
	if err != nil {
		t.Fatal(err)
	}
	if plan.election.MaxSlots() < w.Members {
		t.Errorf("the manifest allows only %d members", plan.election.MaxSlots())
	}
	for _, want := range []string{"For 200000000 members", "each mixer", "load gathers the history, which takes 9 GiB"} {
		if !strings.Contains(plan.Needs(), want) {
			t.Errorf("the needs lack %q:\n%s", want, plan.Needs())
		}
	}
}
