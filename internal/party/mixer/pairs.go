package mixer

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
)

// This file is what a mixer does as one of two partners. docs/specification/pairs.md gives the rules.

// roleOf returns the part in a pair that a mixer takes if nothing goes wrong.
func (b *box) roleOf(mixer int) (role shuffle.Role, partner election.Party) {
	switch role = b.Election.PartnerAt(mixer); role {
	case shuffle.Alone:
		return role, partner
	case shuffle.First:
		return role, election.Party{Role: election.Mixer, Index: mixer + 1}
	}
	return role, election.Party{Role: election.Mixer, Index: mixer - 1}
}

// partner returns the mixer with which a task may be proved. Only a first attempt at the
// mixer's own place has one.
func (b *box) partner(t shuffling.Task) (election.Party, bool) {
	role, partner := b.roleOf(b.Self.Index)
	return partner, role != shuffle.Alone && t.Number == 1 && t.Position == b.Self.Index
}

// keepsQuiet reports whether a task's output may stay a middle list, which nobody but the
// partner should fetch before the result.
func (b *box) keepsQuiet(t shuffling.Task) bool {
	partner, ok := b.partner(t)
	return ok && partner.Index > b.Self.Index
}

func (b *box) deadline() time.Duration {
	return time.Duration(b.Election.MixerDeadlineSeconds) * time.Second
}

// cannotPair reports whether a mixer must prove alone, because the box has seen a rejection, a
// move or a stand-in, or because its partner's first attempt has ended without a salt.
func (s snapshot) cannotPair(partner election.Party) bool {
	carried := func(n election.Notice) bool {
		return n.Decisive && (n.Entry.Kind() == election.KindMove || n.Entry.Kind() == election.KindStandIn)
	}
	if len(s.Rejected) > 0 || slices.ContainsFunc(s.Entries, carried) {
		return true
	}
	return s.firstEnded(partner) && (s.attempts[partner][0].failed || s.attempts[partner][0].completion.Role == shuffle.Alone)
}

// firstEnded reports whether a mixer's first attempt, the only one that pairs, has ended.
func (s snapshot) firstEnded(mixer election.Party) bool {
	return len(s.attempts[mixer]) > 0 && !s.attempts[mixer][0].open()
}

// awaitSalt returns the partner's digest, or nil if the mixer should prove alone. It waits at
// most a quarter of the deadline.
func (b *box) awaitSalt(ctx context.Context, partner election.Party) (salt []byte, err error) {
	began := time.Now()
	timed, cancel := context.WithTimeout(ctx, b.deadline()/4)
	defer cancel()
	s, late := b.await(timed, func(s snapshot) bool {
		if salt, err = hex.DecodeString(s.heard[partner].Digest); err != nil || len(salt) != election.SaltSize {
			salt = nil
		}
		return salt != nil || s.cannotPair(partner) || s.firstEnded(partner)
	})
	if s.cannotPair(partner) {
		salt = nil
	} else if s.firstEnded(partner) && salt == nil {
		// A partner that has restarted since its completion announces nothing.
		salt, late = b.loggedDigest(timed, s, partner)
	}
	b.note("salt chosen", began, "paired", salt != nil, "failure", late)
	return salt, ctx.Err()
}

func (b *box) loggedDigest(ctx context.Context, s snapshot, partner election.Party) ([]byte, error) {
	completion := s.attempts[partner][0].completion
	proof, err := s.Mix.OpenList(ctx, b.Swarm, completion.Proof)
	if err != nil {
		return nil, err
	}
	obligation, err := s.Mix.Params.ReadObligation(ctx, verifier.ShuffleStatement(partner, completion), proof)
	if err != nil {
		return nil, err
	}
	digest := obligation.Digest()
	return digest[:], nil
}

// waitingList returns the middle list for lack of which the chain stops before first, if any.
func (s snapshot) waitingList(first election.Party) (election.Blob, bool) {
	if s.Waiting == nil || s.Waiting.Mixer != first.Index {
		return election.Blob{}, false
	}
	return s.Waiting.Output, true
}

// publishMiddle publishes the list between this mixer and its partner if their pair fails, or has
// not joined the chain by half the deadline. Both partners do, since either may be gone.
func (b *box) publishMiddle(ctx context.Context) error {
	role, second := b.roleOf(b.Self.Index)
	first := b.Self
	switch role {
	case shuffle.Alone:
		return nil
	case shuffle.Second:
		first, second = second, first
	}
	s, err := b.await(ctx, func(s snapshot) bool { return s.final() || s.Closed && len(s.Chain)+len(s.Pending) >= first.Index })
	if err != nil || s.final() {
		return err
	}
	timed, cancel := context.WithTimeout(ctx, b.deadline()/2)
	defer cancel()
	for {
		var middle election.Blob
		waiting, late := ctx, timed.Err() != nil
		if !late {
			waiting = timed
		}
		s, err := b.await(waiting, func(s snapshot) (waits bool) {
			middle, waits = s.waitingList(first)
			// With both attempts ended, a pair that is not even pending has failed.
			failed := s.firstEnded(second) || slices.Index(s.Order, second) != first.Index+1
			return s.Complete || s.final() || waits && (failed || late)
		})
		if ctx.Err() != nil || s.Complete || s.final() {
			return ctx.Err()
		} else if err != nil {
			continue
		}
		needless := func(s snapshot) bool {
			_, waits := s.waitingList(first)
			return !waits
		}
		needed, stop := b.until(ctx, needless)
		b.node.Log.Warn("publishing the middle list, so that the two links can join singly", "box", b.index+1, "late", late)
		if err = b.offer(needed, middle); err == nil {
			err = b.Post(needed, &election.MiddleList{MixerBox: election.MixerBox{Mixer: b.Self.Index, Box: b.index}, List: middle})
		}
		// A malformed list cannot be published, so its maker will be moved.
		if err == nil || keyholder.Wrong(err) {
			<-needed.Done()
		}
		ended := needed.Err() != nil
		if stop(); !ended {
			return err
		}
	}
}

// offer tells the other nodes that they will need a list, which it fetches if it has lost it.
func (b *box) offer(ctx context.Context, list election.Blob) error {
	hashes, err := chunk.Named(ctx, b.Swarm, []election.Blob{list})
	if err == nil {
		err = b.Swarm.Fetch(ctx, list)
	}
	if err == nil {
		b.Store.Hint(hashes...)
	}
	return err
}
