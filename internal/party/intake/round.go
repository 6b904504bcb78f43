package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// AfterRound returns the routes of a meeting's intake node for a round that is over. A phone that has slept learns from them whether its ballot was in time.
func AfterRound(meeting *node.Node, round *election.Election) http.Handler {
	lookups := semaphore.NewWeighted(maxLookups)
	mux := http.NewServeMux()
	handle := func(pattern string, serve func(finder, http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(pattern, meeting.Answer(func(w http.ResponseWriter, r *http.Request) error {
			return serve(finder{meeting.RoundBoard(round), lookups}, w, r)
		}))
	}
	handle("GET /ballot/{credential}", finder.serveBallot)
	handle("GET /entry/{index}", finder.serveEntry)
	handle("POST /ballot", finder.serveLateBallot)
	return mux
}

func (f finder) serveLateBallot(w http.ResponseWriter, r *http.Request) error {
	e := f.board.Election()
	raw, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(e.MaxVoterEntrySize())))
	ballot, ok := e.Vouch(raw).Entry.(*election.Ballot)
	if err != nil || !ok {
		return remote.Problemf(election.Malformed, "that is no ballot of this round")
	}
	receipt, err := f.lookUp(r, func(ctx context.Context) (*record.Receipt, error) { return f.board.Ballot(ctx, ballot.Credential) })
	switch {
	case errors.Is(err, errNoEntry):
		return remote.Problemf(election.TooLate, "too late for a ballot: the round is over")
	case err != nil:
		return err
	case !bytes.Equal(receipt.Entry, raw):
		return &boardapi.TakenError{Earlier: receipt}
	}
	return node.Reply(w, node.TextType, receipt.Text())
}
