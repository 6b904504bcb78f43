package keyholder

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/parallel"
)

// CheckpointPattern is the route on which a mixer shows the log that it follows.
const CheckpointPattern = "GET /" + record.CheckpointFile

const askTimeout = 5 * time.Second

// ServeCheckpoint gives the longest standing checkpoint that the view has seen, or an empty body.
func (v *View) ServeCheckpoint(w http.ResponseWriter, _ *http.Request) error {
	return node.Reply(w, node.TextType, v.log.Seen().Note)
}

// CompareWithMixers asks every mixer directly which log it follows, and fails unless
// each is shown to be the log that the replicas give this party. It also fails if the
// replicas withhold the hashes that the comparison needs. It returns the mixers that
// gave no answer.
func (v *View) CompareWithMixers(ctx context.Context) (silent []int, err error) {
	notes, errs := parallel.Map(v.Peers(election.Mixer), func(mixer chunk.Peer) ([]byte, error) {
		return record.Call(ctx, mixer.Client, mixer.URL+"/"+record.CheckpointFile, nil, record.MaxCheckpointSize, askTimeout)
	})

	log := record.NewLog(v.Election, v.Peers(election.Board))
	log.Recall(v.log.Seen())
	if _, err := log.Latest(ctx); err != nil {
		return nil, err
	}
	for i, note := range notes {
		theirs, err := record.OpenCheckpoint(v.Election, note)
		if errors.Join(errs[i], err) != nil {
			silent = append(silent, i)
		} else if err := log.Include(ctx, theirs); err != nil {
			return nil, fmt.Errorf("%s follows a log that is not shown to be the one that the replicas serve here: %w", election.Party{Role: election.Mixer, Index: i}, err)
		}
	}
	return silent, nil
}
