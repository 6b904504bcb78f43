package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"hustings/internal/protocol/chunk"
)

// Cause is the kind of a peer's failure, as a short word for metrics.
type Cause string

// The causes. A peer that is only busy, or that lacks a chunk, is in no trouble.
const (
	// Refused is an HTTP error, such as 403.
	Refused Cause = "refused"
	// WrongBytes is a chunk that does not match its hash, or a feed that does not parse.
	WrongBytes Cause = "wrong-bytes"
	// NoAnswer is a connection that failed or timed out.
	NoAnswer Cause = "no-answer"
)

// Trouble says why a peer has not delivered.
type Trouble struct {
	// Peer is the peer's Name, or its URL if it has none.
	Peer    string `json:"peer"`
	Cause   Cause  `json:"cause"`
	Message string `json:"message"`
}

func (t Trouble) String() string { return fmt.Sprintf("%s (%s): %s", t.Peer, t.Cause, t.Message) }

func (p *peer) name() string { return cmp.Or(p.Name, p.URL) }

var errRefused = errors.New("the peer answered")

// Troubles returns the peers whose last transfer, or last read of the feed, failed.
func (s *Swarm) Troubles() []Trouble {
	s.mu.Lock()
	defer s.mu.Unlock()
	var troubles []Trouble
	for _, p := range s.peers {
		if t := cmp.Or(p.chunkTrouble, p.feedTrouble); t != nil {
			troubles = append(troubles, *t)
		}
	}
	return troubles
}

// OnTrouble makes the swarm report each failure of a peer. Fresh is false while
// the same cause repeats. Call it before Run. The function must not use the swarm.
func (s *Swarm) OnTrouble(report func(t Trouble, fresh bool)) { s.report = report }

// note keeps the outcome of a request to a peer in last. The caller holds s.mu.
func (s *Swarm) note(p *peer, last **Trouble, err error) {
	cause := NoAnswer
	switch {
	case errors.Is(err, context.Canceled):
		return
	case err == nil || errors.Is(err, errBusy) || errors.Is(err, errRepeated) || errors.Is(err, chunk.ErrMissing):
		if *last != nil && (err == nil || (*last).Cause == NoAnswer) {
			*last = nil
		}
		return
	case errors.Is(err, errRefused):
		cause = Refused
	case errors.Is(err, chunk.ErrDamaged) || errors.Is(err, errBadFeed):
		cause = WrongBytes
	}
	fresh := *last == nil || (*last).Cause != cause
	*last = &Trouble{p.name(), cause, err.Error()}
	s.report(**last, fresh)
	if cause == NoAnswer && p.Name != "" { // Troubles are public, and the error names the party's peer address.
		(*last).Message = "the connection failed or timed out"
	}
}
