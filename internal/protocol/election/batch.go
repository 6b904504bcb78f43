package election

import (
	"errors"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
)

// This file holds what the checks on batches of claims and of ballots share.

// verdicts holds nil for each member of a batch that has passed every check so far.
type verdicts []*Refusal

// survivors returns f of each member that has passed.
func survivors[T, U any](v verdicts, members []T, f func(T) U) []U {
	out := make([]U, 0, len(members))
	for i, m := range members {
		if v[i] == nil {
			out = append(out, f(m))
		}
	}
	return out
}

// note takes the outcome of one more check on the survivors.
func (v verdicts) note(errs []error, what string) {
	for i := range v {
		if v[i] != nil {
			continue
		}
		if errs[0] != nil {
			v[i] = refuse(Forged, "%s: %v", what, errs[0])
		}
		errs = errs[1:]
	}
}

// A begun is the check of some claims or ballots, all but its last step, which several can share.
type begun struct {
	pending blindsig.Pending
	// conclude takes the outcome of that step, and returns nil for each good entry.
	conclude func([]error) []*Refusal
}

func (b *begun) finishAlone(e *Election) []*Refusal { return b.conclude(e.Blind.Finish(b.pending)[0]) }

var errElement = errors.New("an element is invalid or the identity")

// checkElements calls found with the index of each element that is invalid or the
// identity. found returns the index at which to go on.
func checkElements(g group.Group, elements []byte, found func(bad int) (next int)) {
	// A bad element costs a fresh start on the rest of its block, so blocks are small.
	const block = 64
	n := len(elements) / group.ElementSize
	points := g.NewPoints(min(n, block))
	for lo := 0; lo < n; {
		hi := min(lo+block, n)
		bad := hi
		err := g.Decode(points.Slice(0, hi-lo), elements[lo*group.ElementSize:hi*group.ElementSize])
		if invalid, ok := errors.AsType[*group.DecodeError](err); ok {
			bad = lo + invalid.Index
		}
		for lo < bad && group.Element(elements[lo*group.ElementSize:]) != (group.Element{}) {
			lo++
		}
		if lo < hi {
			lo = found(lo)
		}
	}
}
