package boardapi

import (
	"context"
	"errors"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/transport/remote"
)

// A mixer's paths as a witness. The first gives the longest standing checkpoint that it has seen, and the second a Witnessed.
const (
	WitnessHeadPath  = "/witness/head"
	WitnessStatePath = "/witness/state"
)

// Witnessed is what a mixer tells other parties of its part in the board's agreement.
type Witnessed struct {
	// Head is the longest log that it has cosigned or seen to stand. It is zero if there is none.
	Head tlog.Tree `json:"head"`
	// Voting is false while it cannot store its votes.
	Voting bool `json:"voting"`
}

// AskWitness returns a mixer's own word, which nothing proves.
func AskWitness(ctx context.Context, mixer remote.Peer) (w Witnessed, err error) {
	const maxSize = 1 << 10
	err = remote.CallJSON(ctx, mixer, WitnessStatePath, maxSize, remote.ReadTimeout, &w)
	if err == nil && w.Head.N < 0 {
		err = errors.New("a witness's head has a negative size")
	}
	if err != nil {
		return Witnessed{}, err
	}
	return w, nil
}
