package fault

import (
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

func TestWithholdingEndsWithAPowerCut(t *testing.T) {
	target := Target{Withhold: filepath.Join(t.TempDir(), "withhold")}
	start := func() *Injector {
		d := NewInjector(new(workload.Workload), Environment{Failed: func(err error) { t.Error(err) }})
		d.Add(election.Party{Role: election.Mixer}, target)
		return d
	}
	order := filepath.Join(target.Withhold, "0")
	if _, err := start().withhold(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	start()
	if _, err := os.Stat(order); !os.IsNotExist(err) {
		t.Errorf("the order to withhold is still there (%v)", err)
	}
}
