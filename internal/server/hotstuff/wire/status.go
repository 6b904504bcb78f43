package wire

import (
	"encoding/binary"
	"slices"

	"hustings/internal/server/hotstuff/core"
)

// MaxStatus is above the size of the largest status on a board of core.MaxReplicas.
const MaxStatus = 256 << 10

// A Stream is one end of a stream of statuses. Both ends remember the last blocks and certificates,
// so that each is sent in full only once. The zero value is a new stream. After an error it is of no more use.
type Stream struct {
	// Replicas is the size of the board. It may be left out unless that is above core.MaxReplicas.
	Replicas int
	recent   recent
}

// Limit returns a size above that of the largest status.
func (s *Stream) Limit() int { return int(scaled(MaxStatus, s.Replicas)) }

// Append appends the next status to data.
func (s *Stream) Append(data []byte, status *core.Status) []byte {
	c := codec{data: data, recent: &s.recent, replicas: s.Replicas}
	c.status(status)
	return c.data
}

// Read returns the next status. It verifies no signature.
func (s *Stream) Read(data []byte) (*core.Status, error) {
	c := codec{data: data, reading: true, recent: &s.recent, replicas: s.Replicas}
	status := new(core.Status)
	c.status(status)
	return status, c.end()
}

func (c *codec) status(s *core.Status) {
	c.summary(&s.Summary)
	list(c, &s.Trees, scaled(core.MaxTrees, c.replicas), func(t *core.SignedTree) {
		c.tree(&t.Tree)
		c.signature(&t.Signature)
	})
	list(c, &s.Proof, core.MaxProof, c.hash)
	list(c, &s.Wants, core.MaxWants, c.ref)
	shown := &s.Shown
	c.certs(nil, &shown.Began, &shown.High, &shown.Commit, &shown.Timeouts, &shown.Standing)
	if !c.flag(shown.Proposal != nil) {
		return
	}
	if c.reading {
		shown.Proposal = &core.Proposal{Parent: core.Genesis}
	}
	c.block(&shown.Proposal.Block)
	c.signature(&shown.Proposal.Signature)
	if shown.Proposal.Block.ParentView > 0 {
		c.cert(&shown.Proposal.Parent)
	}
}

func (c *codec) summary(s *core.Summary) {
	c.numbers(&s.Epoch, &s.View, &s.High, &s.Commit, &s.Proposal, &s.Standing, &s.Stored, &s.Leave.Epoch)
	c.signature(&s.Leave.Signature)
	for kind := range s.Votes {
		vote := &s.Votes[kind]
		c.signature(&vote.Signature)
		if vote.Signature != "" && core.Kind(kind) != core.Timeout {
			c.hash(&vote.Hash)
		}
	}
	for i := range c.seats() {
		var nonce [8]byte
		binary.BigEndian.PutUint64(nonce[:], s.Nonces[i])
		c.fixed(nonce[:])
		if c.reading {
			s.Nonces[i] = binary.BigEndian.Uint64(nonce[:])
		}
	}
	c.joining(s)
	c.flags(&s.Ready, &s.Fetching, &s.Urgent, &s.Finished)
	c.tree(&s.Log)
	c.tree(&s.Ask)
	c.tree(&s.From)
}

// joining takes Joined, Unvouched and Calm as one number, since they come only in some combinations. A finished replica need not have joined.
func (c *codec) joining(s *core.Summary) {
	type standing struct{ joined, unvouched, calm bool }
	states := []standing{{}, {joined: true}, {joined: true, unvouched: true}, {joined: true, calm: true}, {calm: true}}
	state := slices.Index(states, standing{s.Joined, s.Unvouched, s.Calm})
	number(c, &state, uint64(len(states)-1))
	if c.reading {
		s.Joined, s.Unvouched, s.Calm = states[state].joined, states[state].unvouched, states[state].calm
	}
}
