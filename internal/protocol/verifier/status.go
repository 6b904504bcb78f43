package verifier

import (
	"cmp"
	"context"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// Status is what a Verifier knows at one moment. Its parts must not be changed.
type Status struct {
	// Size is one more than the index of the last entry added, claims and ballots aside.
	Size int64
	// Filling holds the stacks that the ballots so far would make. It lags, and is nil after the close.
	Filling []Filling
	// Closed says that every first list is stored. Stacks is nil until then.
	Closed bool
	Stacks []*StackStatus
	// Each of Complete and Settled is true if it is true of every stack. Only a closed poll is complete.
	Complete, Settled bool
	// Rejected holds, in log order, the entries that were found wrong.
	Rejected []*Finding
	// Count is nil until the whole mix is verified.
	Count *Count
}

// Link is one shuffle in a chain.
type Link struct {
	Entry int64          `json:"entry"`
	Party election.Party `json:"party"`
	// Box is the first of its stack, and counts from 1.
	Box int `json:"box"`
	// Paired says that it joined as half of a pair. Alone says that its proof has passed against
	// both its own lists, which a paired link does not need.
	Paired     bool                 `json:"paired,omitempty"`
	Alone      bool                 `json:"checked_alone"`
	Completion *election.Completion `json:"-"`
}

// StackStatus is what a Verifier knows of one stack. Its parts must not be changed.
type StackStatus struct {
	Mix *Mix
	// Input is the list of the stack's ciphertexts.
	Input election.Blob
	// Entries holds the log's entries that concern the stack.
	Entries []election.Notice
	// Chain holds the links that are verified, and Pending those that follow if
	// their proofs hold. Order is the order of mixers on the same assumption.
	Chain, Pending []Link
	Order          []election.Party
	// Last is the output of Chain, or Input. Once Complete, it is the list to decrypt.
	Last     election.Blob
	Complete bool
	// Slices is how far the decryption by slices has come.
	Slices SliceStatus
	// Undecrypted lists the parties whose decryptions a complete chain still needs.
	// They are mixers, or the holders of a lost mixer's key.
	Undecrypted []election.Party
	// Opened says that the log holds a verified decryption of Last.
	Opened   bool
	Rejected []*Finding
	// Settled says that every entry so far has been checked.
	Settled bool

	last *LastList
}

// Status returns a snapshot, and a channel that is closed when it is out of
// date, or when any entry but a claim or ballot is added.
func (v *Verifier) Status() (Status, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.status == nil {
		closed := v.stacks != nil
		s, opened := &Status{Size: v.size, Filling: v.filling, Closed: closed, Complete: closed, Settled: true}, closed
		for _, b := range v.stacks {
			stack := b.snapshot()
			s.Stacks = append(s.Stacks, stack)
			s.Rejected = append(s.Rejected, stack.Rejected...)
			s.Complete = s.Complete && stack.Complete
			s.Settled = s.Settled && stack.Settled
			opened = opened && stack.Opened
		}
		slices.SortFunc(s.Rejected, func(a, b *Finding) int { return cmp.Compare(*a.Entry, *b.Entry) })
		if opened && v.config.Scope >= ScopeCount {
			s.Count = v.count
			s.Settled = s.Settled && v.count != nil
		}
		v.status = s
	}
	return *v.status, v.changed.Next()
}

// Status returns a snapshot, and a channel that is closed when it is out of date,
// or when any entry is added that is not a claim, a ballot or another stack's.
func (b *Stack) Status() (StackStatus, <-chan struct{}) {
	b.v.mu.Lock()
	defer b.v.mu.Unlock()
	return *b.snapshot(), b.changed.Next()
}

func (b *Stack) snapshot() *StackStatus {
	if b.status != nil {
		return b.status
	}
	r := b.lookAtLog().chain
	s := &StackStatus{
		Mix: b.mix, Input: b.input, Last: b.input,
		Order: r.order, Complete: r.complete(), Settled: b.lookAtLog().logged == nil,
	}
	for i, it := range r.links {
		link := Link{it.Index, it.author, b.Index + 1, it.paired, !it.paired || b.verdicts.accepted(middleCheck(it.item).item), it.shuffle}
		if i < r.finalLinks() {
			s.Chain = append(s.Chain, link)
			s.Last = link.Completion.Output
		} else {
			s.Pending = append(s.Pending, link)
		}
	}
	var counting []item
	if s.Complete {
		s.last, s.Slices = &LastList{b.mix, r.last, r.order}, b.sliceStatus(r)
		var missing []election.Party
		counting, missing = r.decryptions(b.logged, b.verdicts.accepted)
		s.Opened = s.Slices.Proved || missing == nil && b.opened != nil
		if !s.Slices.Proved {
			s.Undecrypted = missing
		}
	}
	s.Entries = slices.Grow(s.Entries, len(b.logged))
	for _, it := range b.logged {
		s.Entries = append(s.Entries, it.Notice)
		// A holder's decryption may have been judged before the lost mixer's own made it needless.
		held, isHeld := it.Entry.(*election.HolderDecryption)
		needless := isHeld && slices.ContainsFunc(counting, func(own item) bool { return own.decryptsOwn(held.Mixer) })
		if verdict := b.verdicts.failure(it); verdict != nil && !needless {
			s.Rejected = append(s.Rejected, Failf(verdict.Check, it.author.String(), "its %s%s is wrong: %s", it.noun(), b.mix.Suffix(), verdict.Reason).At(it.Index))
		} else if list, names := it.decrypts(); names && s.Complete && list != s.Last.Index {
			s.Rejected = append(s.Rejected, Failf(CheckLastList, it.author.String(), "it decrypted a list%s that is not the chain's last", b.mix.Suffix()).At(it.Index))
		}
	}
	b.status = s
	return s
}

// Owed says what a chain that is short of links waits for.
func (s *StackStatus) Owed() election.Owed {
	return election.Owed{Party: s.Order[len(s.Chain)+len(s.Pending)], What: "publish a valid shuffle"}
}

// Awaited lists the parties that the decryption of a complete chain is now waiting for.
func (s *StackStatus) Awaited() []election.Party {
	if s.Opened || s.Slices.Failed || !s.Mix.Election.Rules().Slices {
		return s.Undecrypted
	}
	return s.Slices.Awaited
}

// ChainEnds returns the List that a Result entry must have, once every chain is complete.
func (s Status) ChainEnds() election.Hash {
	lists := make([]election.Hash, len(s.Stacks))
	for i, stack := range s.Stacks {
		lists[i] = stack.Last.Index
	}
	return election.ChainEnds(lists)
}

// Inputs returns each stack's first list, once the poll is closed.
func (s Status) Inputs() []election.Blob {
	inputs := make([]election.Blob, len(s.Stacks))
	for i, stack := range s.Stacks {
		inputs[i] = stack.Input
	}
	return inputs
}

// Wait returns the first status of which done holds, or fails when ctx ends.
func (v *Verifier) Wait(ctx context.Context, done func(Status) bool) (Status, error) {
	return await(ctx, v.Status, done)
}

// Wait returns the first status of which done holds, or fails when ctx ends.
func (b *Stack) Wait(ctx context.Context, done func(StackStatus) bool) (StackStatus, error) {
	return await(ctx, b.Status, done)
}

func await[S any](ctx context.Context, status func() (S, <-chan struct{}), done func(S) bool) (S, error) {
	for {
		s, changed := status()
		if done(s) {
			return s, nil
		}
		if !wait.For(ctx, changed) {
			return s, context.Cause(ctx)
		}
	}
}
