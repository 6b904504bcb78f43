package link

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/remote"
)

type stampAnswer struct {
	stamp []byte
	err   error
}

// Stamp implements front.Backend.
func (c *client) Stamp(ctx context.Context, arrival election.Arrival) ([]byte, error) {
	answer, err := c.stamps.Do(ctx, arrival)
	return answer.stamp, cmp.Or(err, answer.err)
}

func (c *client) askStamps(arrivals []election.Arrival) []stampAnswer {
	var body []byte
	for _, arrival := range arrivals {
		body = append(body, arrival.Bytes()...)
	}
	stamps, err := c.call(context.Background(), "/stamps", body)
	if err != nil || len(stamps) != len(arrivals)*election.StampSize {
		return slices.Repeat([]stampAnswer{{err: cmp.Or(err, errOutcome)}}, len(arrivals))
	}
	var answers []stampAnswer
	for stamp := range slices.Chunk(stamps, election.StampSize) {
		answers = append(answers, stampAnswer{stamp: stamp})
	}
	return answers
}

// serveStamps stamps all of a batch or none, since no refusal depends on the member.
func (s *server) serveStamps(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxBatch*election.ArrivalSize))
	if err != nil {
		return remote.Problemf(election.Malformed, "a batch is up to %d arrivals", MaxBatch)
	}
	var stamps []byte
	for raw := range slices.Chunk(body, election.ArrivalSize) {
		arrival, err := election.ParseArrival(raw)
		if err != nil {
			return remote.Problemf(election.Malformed, "%v", err)
		}
		stamp, err := s.issuer.Stamp(r.Context(), arrival)
		if err != nil {
			return err
		}
		stamps = append(stamps, stamp...)
	}
	return node.Reply(w, node.BinaryType, stamps)
}

// Door implements front.Backend.
func (c *client) Door(ctx context.Context, closing int64) (door frontapi.Door, err error) {
	err = c.callJSON(ctx, fmt.Sprintf("%s?%s=%d", frontapi.DoorPath, frontapi.ClosingQuery, closing), nil, &door)
	return door, err
}
