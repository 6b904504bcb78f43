package verifier

import (
	"context"
	"slices"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// job is one pass over some lists, on all cores.
type job struct {
	// items are the entries that it judges.
	items []item
	// whole says that the job is of no use once any of its items is replaced.
	whole bool
	// run does the work and keeps its verdicts. An error means that it reached none.
	run func(context.Context, chunk.Source) error
}

func (j *job) previews() bool {
	return slices.ContainsFunc(j.items, func(it item) bool { return it.Index == previewed })
}

// supersedes reports whether a running job should give way to j. Items that could
// only have joined it are no reason to start again.
func (j *job) supersedes(running *job) bool {
	sameEntry := func(a, b item) bool { return a.key == b.key }
	switch {
	case len(running.items) == 0:
		return false
	case j == nil || j.whole != running.whole:
		return true
	case j.whole:
		return !slices.EqualFunc(j.items, running.items, sameEntry)
	}
	return !slices.ContainsFunc(j.items, func(it item) bool { return sameEntry(it, running.items[0]) })
}

// plan returns the most urgent work on items, or nil if there is none.
func (b *Box) plan(items []item) *job {
	if !b.closed {
		return b.planAhead()
	}
	r := b.chain(items)
	if j := b.planShuffles(r.links); j != nil {
		return j
	}
	if r.complete() {
		if j := b.planSlices(r, items); j != nil {
			return j
		}
		if j := b.planDecryptions(r, items); j != nil {
			return j
		}
	}
	return b.planShuffles(b.sideShuffles(r))
}

// planAhead does during the poll what would otherwise follow the close.
func (b *Box) planAhead() *job {
	if b.ballots-b.prepared < ballotsPerSignal {
		return nil
	}
	mix, ballots, begun := b.mix, b.ballots, b.begun
	return &job{run: func(ctx context.Context, src chunk.Source) error {
		mix.Params.Prepare(ballots)
		b.v.takeRoots(ctx, src, begun)
		b.update(func() { b.prepared = ballots })
		return nil
	}}
}

// sideShuffles returns the completions outside the chain whose input is in the
// record: those that could still join the chain, and under ScopeAll then the rest.
func (b *Box) sideShuffles(r *chain) []item {
	inRecord := map[election.Hash]bool{b.input.Index: true}
	alive := map[election.Hash]bool{}
	completions := slices.DeleteFunc(slices.Clone(b.logged), func(it item) bool { return it.shuffle == nil })
	slices.SortStableFunc(completions, func(a, b item) int { return a.shuffle.Position - b.shuffle.Position })
	for _, it := range completions {
		inRecord[it.shuffle.Output.Index] = true
	}
	var joining, rest []item
	for _, it := range completions {
		c := it.shuffle
		mayJoin := c.Position > len(r.links) && (alive[c.Input] || !inRecord[c.Input]) && !b.verdicts.wrong(it)
		alive[c.Output.Index] = alive[c.Output.Index] || mayJoin
		switch {
		case !inRecord[c.Input]:
		case mayJoin:
			joining = append(joining, it)
		case b.v.config.Scope == ScopeAll:
			rest = append(rest, it)
		}
	}
	return append(joining, rest...)
}
