// Package frontapi is what a device and a claim front say to each other before the claim.
// docs/specification/http.md gives the formats. Nothing in them is believed without a proof.
package frontapi

import (
	"encoding/binary"
	"encoding/json"
	"errors"
)

// SlotHeader holds a boardapi.SlotStatus without its receipt, in the answer to a GET /start that names a slot.
// It is all that differs between the visitors of one class, so the body can be compressed once.
const SlotHeader = "Hustings-Slot"

// CrowdHeader holds, in base64, the signers' words on the crowd in the answer to a claim. Each follows its issuer's index.
const CrowdHeader = "Hustings-Crowd"

// A word names WordSlots slots, and ends with its issuer's signature.
const (
	WordSlots = 16
	WordSize  = 4*WordSlots + 64
)

const (
	// MaxPartSize is the size of the longest part that a Start carries.
	MaxPartSize = 256 << 10
	// MaxStartSize is the size of the longest Start.
	MaxStartSize = 5 * (lengthSize + MaxPartSize)

	lengthSize = 4
)

// Start is the body of an answer to GET /start. A device fetches a part that is empty by its own path.
type Start struct {
	// Manifest, Network and Keys are the site's files of those names.
	Manifest, Network, Keys []byte
	// Poll is a JSON array of the receipts for the entries about the poll.
	Poll []byte
	// FewBallots is a JSON object. For each class with a thin box, it has the number of ballots in the emptiest one.
	FewBallots []byte
}

func (s *Start) parts() []*[]byte {
	return []*[]byte{&s.Manifest, &s.Network, &s.Keys, &s.Poll, &s.FewBallots}
}

// Bytes encodes a Start. It leaves out any part that is longer than MaxPartSize.
func (s *Start) Bytes() (data []byte) {
	for _, part := range s.parts() {
		sent := *part
		if len(sent) > MaxPartSize {
			sent = nil
		}
		data = binary.BigEndian.AppendUint32(data, uint32(len(sent)))
		data = append(data, sent...)
	}
	return data
}

var errStart = errors.New("the answer to start is not made of five parts")

// ParseStart splits a Start into its parts, which it does not check.
func ParseStart(data []byte) (*Start, error) {
	s := new(Start)
	for _, part := range s.parts() {
		if len(data) < lengthSize {
			return nil, errStart
		}
		size := binary.BigEndian.Uint32(data)
		data = data[lengthSize:]
		if size > MaxPartSize || int(size) > len(data) {
			return nil, errStart
		}
		*part = data[:size]
		data = data[size:]
	}
	if len(data) > 0 {
		return nil, errStart
	}
	return s, nil
}

// A Turn is a front's word on whether a device should claim now.
type Turn string

// The turns.
const (
	// Go says that a ballot could be saved, and that there is room for a claim.
	Go Turn = "go"
	// Wait says that a ballot could be saved, but that other members came first.
	Wait Turn = "wait"
	// Shut says that no ballot could be saved: there is an outage, or the poll is not open.
	Shut Turn = "shut"
)

// Ready is the answer to GET /ready.
type Ready struct {
	Turn Turn `json:"turn"`
	// ClaimMS is how many milliseconds a claim has lately taken at this front.
	ClaimMS int64 `json:"claim_ms"`
	// Poll is as in a Start. It is absent unless it has more entries than the device knows.
	Poll json.RawMessage `json:"poll,omitempty"`
}
