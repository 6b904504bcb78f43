package count

import (
	"cmp"
	"slices"
)

// A rivalry tells, without counting on from a fork, who can never overtake whom. It rests on two facts of every
// STV rule: no continuing option's total falls, and no paper passes a continuing option.
type rivalry struct {
	papers *Papers
	// ranked[d] is the votes that rank d, and behind[d][c] those of them that rank c higher.
	ranked []Votes
	behind [][]Votes
}

func newRivalry(papers *Papers, size int) *rivalry {
	r := &rivalry{papers: papers, ranked: make([]Votes, size), behind: squareOfVotes(size)}
	for ranking, weight := range papers.All() {
		for i, d := range ranking {
			r.ranked[d] += Votes(weight) * OneVote
			for _, c := range ranking[:i] {
				r.behind[d][c] += Votes(weight) * OneVote
			}
		}
	}
	return r
}

func squareOfVotes(size int) [][]Votes {
	return slices.Collect(slices.Chunk(make([]Votes, size*size), size))
}

// A ladder is the contenders at a fork, by rising total.
type ladder struct {
	order  []int
	totals []Votes
	// isGap[k] says that the first k, with every surplus, have together less than the next.
	isGap []bool
}

func newLadder(s *stv) ladder {
	last := s.lastStage()
	l := ladder{order: s.contenders()}
	slices.SortStableFunc(l.order, func(a, b int) int { return cmp.Compare(last.Votes[a-1], last.Votes[b-1]) })
	below := s.slack()
	for _, c := range s.those(s.isElected) {
		below += max(0, last.Votes[c-1]-s.result.QuotaAt(*last).cut())
	}
	for _, c := range l.order {
		l.totals = append(l.totals, last.Votes[c-1])
		l.isGap = append(l.isGap, below < last.Votes[c-1])
		below += last.Votes[c-1]
	}
	return l
}

// bounds returns an outlook that covers every course through the fork at which a count has stopped.
func (r *rivalry) bounds(s *stv) outlook {
	l := newLadder(s)
	// threats counts the seats that others could take from under a contender, and barriers those that others must take first.
	threats, barriers := make([]int, len(s.continuing)), make([]int, len(s.continuing))
	gap := 0
	for i, c := range l.order {
		if l.isGap[i] {
			gap = i
		}
		for j, d := range l.order {
			switch {
			case c == d || s.hasSeat(c):
			case j < gap || r.ranked[d]-r.behind[d][c]+s.slack() < l.totals[i]:
				barriers[d]++
			default:
				threats[c] += s.field([]int{d})
			}
		}
	}
	safe := filter(l.order, func(c int) bool { return !s.hasSeat(c) && threats[c] < s.open })
	hopeful := filter(l.order, func(c int) bool { return barriers[c] < s.open })
	mayReopen := slices.ContainsFunc(hopeful, s.isReopening)
	switch {
	case len(safe) == s.open:
		hopeful = safe
	case len(hopeful) == s.open && !mayReopen:
		safe = hopeful
	}
	seated := s.those(func(c int) bool { return s.elected[c] || s.protected[c] })
	isCandidate := func(c int) bool { return !s.isReopening(c) }
	o := outlook{sure: filter(union(seated, safe), isCandidate), possible: filter(union(seated, hopeful), isCandidate)}
	o.most = min(len(o.sure)+s.open-len(safe), len(o.possible))
	o.fewest = o.most
	if mayReopen {
		o.fewest = len(o.sure)
	}
	return o
}

// hopeless returns the fewest contenders at the bottom, with all of the fork, who cannot catch up with the next while
// nobody is elected. It returns nil if there are none whose exclusion leaves the seats contested.
func (r *rivalry) hopeless(s *stv) []int {
	l := newLadder(s)
	place := slices.Repeat([]int{len(l.order)}, len(s.continuing)) // The protected stand above all.
	for i, c := range l.order {
		place[c] = i
	}
	// gains[k][c] is the votes that can reach c once the first k+1 contenders may be excluded, and not before.
	gains := squareOfVotes(len(s.continuing))
	for ranking, weight := range r.papers.All() {
		highest := 0
		for _, c := range ranking {
			if s.continuing[c] {
				highest = max(highest, place[c])
				gains[highest][c] += Votes(weight) * OneVote
			}
		}
	}
	reach := make([]Votes, len(s.continuing))
	for k := 1; s.field(l.order[k:]) > s.open; k++ {
		for c, gain := range gains[k-1] {
			reach[c] += gain
		}
		if k >= len(s.fork) && (l.isGap[k] || slices.Max(reach)+s.slack() < l.totals[k]) {
			return union(l.order[:k])
		}
	}
	return nil
}
