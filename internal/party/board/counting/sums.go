package counting

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
)

// sumsWait is how long a request for sums waits for this replica to weigh their list.
const sumsWait = 100 * time.Second

// ServeSums answers with the window sums of a list, once this replica has weighed it.
func (c *Counter) ServeSums(w http.ResponseWriter, req *http.Request) error {
	query := req.URL.Query()
	box, err := strconv.Atoi(query.Get("box"))
	if err != nil || box < 0 || box >= len(c.node.Election.Boxes) {
		return remote.Problemf(election.Malformed, "box must be the index of a ballot box")
	}
	var sides []election.Hash
	for _, text := range query["side"] {
		side, err := election.ParseHash(text)
		if err != nil {
			return remote.Problemf(election.Malformed, "side: %v", err)
		}
		sides = append(sides, side)
	}
	ctx, cancel := context.WithTimeout(req.Context(), sumsWait)
	defer cancel()
	answer, err := c.Verifier.Sums(ctx, box, sides)
	switch {
	case errors.Is(err, verifier.ErrNoSums):
		return remote.Problemf(remote.NotFound, "%v", err)
	case err != nil:
		return remote.Problemf(remote.Busy, "this replica has not weighed that list yet")
	}
	return node.Reply(w, node.BinaryType, answer)
}
