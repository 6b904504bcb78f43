package results

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/testkit/electiontest"
)

func TestTheDeclarationShowsPostponementsAndStampedClaims(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Mixers: 1})
	p.Open()
	p.CloseLate(count.Marks{{1}, {1}, {count.For}})
	p.Finish()
	record, out := t.TempDir(), t.TempDir()
	if err := p.Files().Save(record); err != nil {
		t.Fatal(err)
	}
	report, err := audit.Verify(t.Context(), record, audit.Options{AllowInsecure: true})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Write(out, report); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{ReportFile, TurnoutFile} {
		data, err := os.ReadFile(filepath.Join(out, name))
		for _, part := range []string{"Extended to", "because members could not sign in", "(issuer:2): 1."} {
			if err != nil || !strings.Contains(string(data), part) {
				t.Errorf("%s lacks %q: %v", name, part, err)
			}
		}
	}
}
