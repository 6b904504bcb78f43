package results

import (
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestAnIncompleteResultNamesNoWinnerAnywhere(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Mixers: 1, Chairs: 1, Edit: func(m *election.Manifest) {
		electiontest.TakePaper(m)
		m.Contests[0].Reopen = true
	}})
	p.Open()
	p.Vote(copies(2, []int{2, 1}, []int{1}, []int{count.LeftToChair})...)
	p.Close()
	p.Mark(3, 4)
	p.Post(&election.Unseal{Incomplete: true})
	p.Finish()
	record := t.TempDir()
	saving := p.Files().Save(record)
	r, err := audit.Verify(t.Context(), record, audit.Options{AllowInsecure: true})
	if err != nil || saving != nil || r.Ballots != 2 {
		t.Fatal(r, err, saving)
	}
	var text strings.Builder
	paths, err := Write(t.TempDir(), r)
	if err := errors.Join(err, WriteIndex(record, r), r.WriteText(&text, true)); err != nil || len(paths) != 4 {
		t.Fatal(paths, err)
	}
	wantAll(t, text.String(), "INCOMPLETE RESULT", "2  Candidate 2", "2  The chair decides")
	texts := []string{text.String()}
	for _, path := range append(paths, record+"/index.html") {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		texts = append(texts, string(data))
	}
	wantAll(t, texts[2], ",First preferences cast online,2,Candidate 2,2,incomplete,")
	outcome := regexp.MustCompile(`(?i)[^.]elected|carried|margin( in|:[^;]*ballot)|quota|"winners": \[\s*\d|did not vote`)
	for _, text := range texts {
		if found := outcome.FindString(text); found != "" || !strings.Contains(strings.ToLower(text), "incomplete") {
			t.Errorf("this has %q, or does not say that it is incomplete:\n%s", found, text)
		}
	}
	if _, _, err := r.Recount(0, 2); !errors.Is(err, count.ErrIncomplete) || !errors.Is(r.WriteBLT(io.Discard, 0), count.ErrIncomplete) {
		t.Errorf("a recount gives %v, or the rankings are exported", err)
	}
}
