package verifier

import (
	"context"
	"slices"
	"sync"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// planShuffles returns the next step of the first check that has no verdict.
//
// Two neighbouring proofs both have an obligation on the list between them, and weighing it for both
// costs no more than for one. So if the other proof is already in the log, one job serves both.
func (b *Stack) planShuffles(checks []check) *job {
	checks = slices.DeleteFunc(checks, func(c check) bool { return b.verdicts.known(c.item) || b.verdicts.wrong(c.of[0]) })
	if len(checks) == 0 {
		return nil
	}
	first := checks[0]
	if first.sides == nil {
		// Naming the partners lets a job on one of their lists run to its end.
		return &job{items: append([]item{first.item}, first.of...), run: func(ctx context.Context, src chunk.Source) error { return b.agree(ctx, src, first) }}
	}
	// Each check is cut down to the sides that are left.
	for i := range checks {
		checks[i].sides = checks[i].sides[b.weighed[checks[i].key]:]
	}
	batch, j := checks[:1:1], &job{items: []item{first.item}}
	if next := slices.IndexFunc(checks, func(c check) bool {
		return c.key != first.key && c.Index != previewed && c.sides != nil && c.sides[0].list == batch[0].sides[0].list
	}); next >= 0 {
		batch = append(batch, checks[next])
		j.items = append(j.items, checks[next].item)
	}
	j.run = func(ctx context.Context, src chunk.Source) error { return b.weigh(ctx, src, batch) }
	return j
}

// agree checks that two partners state the same sum under the same weights.
func (b *Stack) agree(ctx context.Context, src chunk.Source, c check) error {
	if b.recall(c) {
		return nil
	}
	var obligations [2]*shuffle.Obligation
	for i, it := range c.of {
		var err error
		if obligations[i], err = b.obligation(ctx, src, it); err != nil {
			return b.reject(it, err)
		}
	}
	if err := shuffle.Agree(obligations[0], obligations[1]); err != nil {
		b.update(func() { b.verdicts[c.key] = verdictOf(err) })
	} else {
		b.pass(c)
	}
	return nil
}

// weigh compares one list with the next side of each check.
func (b *Stack) weigh(ctx context.Context, src chunk.Source, checks []check) error {
	if b.recall(checks[0]) {
		return nil
	}
	sides := make([]shuffle.Side, len(checks))
	for i, c := range checks {
		obligation, err := b.obligation(ctx, src, c.of[0])
		if err != nil {
			return b.reject(c.of[0], err)
		}
		sides[i] = c.sides[0].of(obligation)
	}
	name := checks[0].sides[0].list
	list, err := b.openList(ctx, src, name)
	if err != nil {
		return b.reject(checks[0].item, err)
	}
	// No later link reads a link's input.
	lastUse := b.v.roots != nil && slices.ContainsFunc(checks, func(c check) bool { return c.shuffle.Input == name })
	beginPass := sync.OnceFunc(func() {
		if lastUse {
			b.v.roots.takeNoMore(list.(blobList).Hashes)
		}
	})
	var passed bool
	if b.v.config.KeepsSums && b.input.Rows >= leastSummed {
		beginPass()
		passed, err = b.weighAloud(ctx, list, checks, sides)
	} else if b.asksForSums() {
		passed, err = b.weighBySums(ctx, list, checks, sides, beginPass)
	}
	if err == nil && !passed {
		beginPass()
		err = b.mix.Params.Weigh(ctx, list, b.progress(checks[0].item), sides...)
	}
	if err != nil {
		if verdict := verdictOf(err); verdict != nil {
			return b.reject(checks[verdict.Index].item, err)
		}
		return err
	}
	if lastUse {
		b.v.roots.forget(list.(blobList).Hashes)
	}
	for _, c := range checks {
		if len(c.sides) == 1 {
			b.pass(c)
		} else {
			b.update(func() { b.weighed[c.key]++ })
		}
	}
	return nil
}

func (b *Stack) openList(ctx context.Context, src chunk.Source, name election.Hash) (lists.List, error) {
	return b.mix.OpenList(ctx, src, b.v.election.List(b.Box, b.input.Rows, name))
}

// obligation makes the checks on a shuffle's proof that need no list, and returns what its
// lists must still satisfy.
func (b *Stack) obligation(ctx context.Context, src chunk.Source, it item) (*shuffle.Obligation, error) {
	if obligation := b.obligations[it.key]; obligation != nil {
		return obligation, nil
	}
	// The lists are opened too, so that a malformed one is named as that.
	for _, s := range ownCheck(it).sides {
		if _, err := b.openList(ctx, src, s.list); err != nil {
			return nil, err
		}
	}
	proof, err := b.mix.OpenList(ctx, src, it.shuffle.Proof)
	if err != nil {
		return nil, err
	}
	obligation, err := b.mix.Params.ReadObligation(ctx, b.mix.ShuffleStatement(it.author, it.shuffle), proof)
	if err == nil {
		b.obligations[it.key] = obligation
	}
	return obligation, err
}

// recall passes a check that passed before a restart, and reports whether it did.
func (b *Stack) recall(c check) bool {
	known := b.v.config.Memory != nil && b.v.config.Memory.Knows(c.key)
	if known {
		b.pass(c)
	}
	return known
}

func (b *Stack) pass(c check) {
	if memory := b.v.config.Memory; memory != nil {
		memory.Remember(c.key)
	}
	b.update(func() { b.verdicts[c.key] = nil })
}

// reject stores err as the verdict under an item's key, if err shows that the item is wrong.
// It returns any other error, such as a failed download.
func (b *Stack) reject(it item, err error) error {
	verdict := verdictOf(err)
	if verdict == nil {
		return err
	}
	if it.shuffle != nil {
		delete(b.obligations, it.key)
		if b.v.roots != nil {
			b.v.roots.clear() // The lists that follow it will not be needed.
		}
	}
	b.update(func() { b.verdicts[it.key] = verdict })
	return nil
}
