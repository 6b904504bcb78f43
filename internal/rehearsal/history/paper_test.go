package history

import (
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/testkit/electiontest"
)

// newPaperWorld holds an honest election in which one member votes, on paper.
func newPaperWorld(t *testing.T) *world {
	w := &world{Poll: electiontest.New(t, electiontest.Config{Edit: electiontest.TakePaper, Mixers: 1})}
	w.Open()
	w.Close()
	w.Mark(5)
	w.PostPapers(electiontest.Pile(0, 1, 1), electiontest.Pile(1, 1, 1), electiontest.Pile(2, 1, count.For))
	w.Post(&election.Unseal{})
	w.Finish()
	w.voters = []Voter{{Intent: workload.Paper, Slot: 5, Paper: marksOf(0)}}
	w.outcome = Outcome{true, 1, w.Expected().Digest(), w.Seed()}
	return w
}

func TestPaperIsJudged(t *testing.T) {
	if _, verdict := newPaperWorld(t).judge(); verdict.Violations != nil || verdict.Saved != 1 || verdict.WithoutReceipt != 0 {
		t.Errorf("got %+v", verdict)
	}
	moveUnseal := func(before election.Kind) func(*world) {
		return func(w *world) {
			at := w.find(election.KindUnseal)
			unseal := w.Entries[at]
			w.Entries = slices.Delete(w.Entries, at, at+1)
			w.Entries = slices.Insert(w.Entries, w.find(before), unseal)
		}
	}
	for want, spoil := range map[string]func(*world){
		"one-paper: slot 5 is marked":     func(w *world) { w.post(&election.Claim{Slot: 5, Versions: []byte{0, 0}}) },
		"one-paper: the member in slot 6": func(w *world) { w.voters[0].Slot = 6 },
		"one-paper: the log's papers":     func(w *world) { w.voters[0].Paper = marksOf(1) },
		"decrypts before the unsealing":   moveUnseal(election.KindResult),
		"adds paper ballots":              moveUnseal(election.KindPapers),
	} {
		w := newPaperWorld(t)
		spoil(w)
		if _, verdict := w.judge(); !strings.Contains(strings.Join(verdict.Violations, "\n"), want) {
			t.Errorf("got %q, want %s", verdict.Violations, want)
		}
	}
}
