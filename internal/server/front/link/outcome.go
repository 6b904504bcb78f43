// Package link joins a claim front that is a process of its own to its group's issuer.
// docs/specification/fronts.md gives the requests.
//
//  1. Claims, requests for stamps and questions about slots cross in batches, on one lasting connection.
//  2. Each claim's outcome comes back as soon as it is known, so a slow or false claim holds up no other.
//  3. A front that has not heard its issuer for half a second says "busy" at once, so that devices turn to another group.
package link

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"

	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// MaxBatch is the most claims, arrivals or slots in one request.
const MaxBatch = 256

// An Outcome is the shares for one claim of a batch, or the reason why there are none.
type Outcome struct {
	// Place is the claim's index in the batch.
	Place  int
	Shares []byte
	Err    error
}

const (
	outcomeShares = iota
	outcomeProblem

	outcomeHeadSize, maxOutcomeSize = 1 + 1 + 4, 2 * record.MaxReceiptSize
)

func appendOutcome(data []byte, o Outcome) []byte {
	kind, body := byte(outcomeShares), o.Shares
	if o.Err != nil {
		kind = outcomeProblem
		body, _ = json.Marshal(boardapi.ProblemOf(o.Err)) // Every field can be marshalled.
	}
	data = append(data, byte(o.Place), kind)
	data = binary.BigEndian.AppendUint32(data, uint32(len(body)))
	return append(data, body...)
}

var errOutcome = errors.New("the issuer's answer is malformed")

func readOutcome(r io.Reader) (Outcome, error) {
	var head [outcomeHeadSize]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return Outcome{}, err
	}
	place, kind, size := int(head[0]), head[1], binary.BigEndian.Uint32(head[2:])
	if kind > outcomeProblem || size > maxOutcomeSize {
		return Outcome{}, errOutcome
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return Outcome{}, err
	}
	if kind == outcomeShares {
		return Outcome{Place: place, Shares: body}, nil
	}
	problem := new(remote.Problem)
	return Outcome{Place: place, Err: problem}, json.Unmarshal(body, problem)
}
