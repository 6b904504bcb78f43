package front

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// These requests pass the waiting room, so that a crowd makes nobody late who has reached the front.

// serveStamp answers POST /stamp.
func (f *Front) serveStamp(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, election.ArrivalSize+1))
	if err != nil {
		return remote.Problemf(election.Malformed, "the request is cut short")
	}
	arrival, err := election.ParseArrival(body)
	if err != nil {
		return remote.Problemf(election.Malformed, "a request for a stamp has exactly %d bytes", election.ArrivalSize)
	}
	ctx, cancel := context.WithTimeout(r.Context(), hedge.WorkTime)
	defer cancel()
	stamp, err := f.backend.Stamp(ctx, arrival)
	if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, stamp)
}

// ServeDoor returns the handler of GET /door.
func ServeDoor(backend Backend) node.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		closing, err := strconv.ParseInt(cmp.Or(r.FormValue(frontapi.ClosingQuery), "0"), 10, 64)
		if err != nil {
			return remote.Problemf(election.Malformed, "the closing time must be a whole number of seconds")
		}
		door, err := backend.Door(r.Context(), closing)
		if err != nil {
			return err
		}
		return node.ReplyJSON(w, r, door)
	}
}
