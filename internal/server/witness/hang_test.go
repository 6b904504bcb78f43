package witness

import (
	"crypto/ed25519"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

// Its head would let four replicas begin an epoch, for which they then need its cosignature.
func TestWitnessWhoseDiskHangsDoesNotAnswerASurvey(t *testing.T) {
	poll := electiontest.New(t, electiontest.Config{})
	w := &witness{node: &node.Node{Identity: &node.Identity{Election: poll.Election}, Log: slog.New(slog.DiscardHandler)}}
	w.memory.Store(new(boardapi.Memory))
	a := &boardapi.Addition{SignedTree: &record.SignedTree{Head: record.Head{Provisional: true, Round: 1}}}
	for i := range 3 {
		a.Signatures = append(a.Signatures, ed25519.Sign(poll.Key(election.Board, i).Signing(), a.Body(poll.Election)))
	}
	ask := func() int {
		answer := httptest.NewRecorder()
		w.serveHead(answer, httptest.NewRequest(http.MethodGet, boardapi.WitnessHeadPath+"?"+boardapi.MemoryQuery, nil))
		return answer.Code
	}
	synctest.Test(t, func(t *testing.T) {
		w.write = func(string, []byte, fs.FileMode) error {
			if time.Sleep(time.Minute); ask() != http.StatusServiceUnavailable {
				t.Errorf("while its disk hangs, it answers %d", ask())
			}
			return nil
		}
		if err := w.move(a); err != nil || ask() != http.StatusOK {
			t.Errorf("afterwards it answers %d (%v)", ask(), err)
		}
	})
}
