package count

import (
	"slices"
	"sync"

	"hustings/internal/util/parallel"
)

// payloadsPerTask is how much one core unpacks between merges.
const payloadsPerTask = 4096

// Tally gathers up to MaxBallots ballots, in any order, and counts them. It
// keeps only totals for approval and motions, and the rankings for STV.
// It is safe for concurrent use.
type Tally struct {
	layout *Layout

	mu                      sync.Mutex
	ballots, blank, spoiled int
	contests                []contestTally
}

type contestTally struct {
	valid  int
	marks  Totals // approval and motion
	papers Papers // STV
}

// NewTally returns an empty tally.
func NewTally(l *Layout) *Tally {
	t := &Tally{layout: l, contests: make([]contestTally, len(l.contests))}
	for i, c := range l.contests {
		if c.Rule != ScottishSTV {
			t.contests[i].marks = make(Totals, c.Options())
		}
	}
	return t
}

// Add takes whole ballots of Width payloads each, and unpacks them on all cores.
func (t *Tally) Add(payloads []Payload) {
	w := t.layout.width
	if len(payloads)%w != 0 {
		panic("count: part of a ballot")
	}
	parallel.Do(len(payloads)/w, payloadsPerTask/w, func(lo, hi int) {
		part, u := NewTally(t.layout), t.layout.newUnpacker()
		for ballot := range slices.Chunk(payloads[lo*w:hi*w], w) {
			if u.unpack(ballot) {
				part.addMarks(u.marks)
			} else {
				part.spoiled++
			}
		}
		part.ballots = hi - lo
		t.merge(part)
	})
}

// AddSpoiled takes n ballots whose plaintexts carry no payload at all.
func (t *Tally) AddSpoiled(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ballots += n
	t.spoiled += n
}

func (t *Tally) addMarks(marks Marks) {
	blank := true
	for i, options := range marks {
		if len(options) == 0 {
			continue
		}
		blank = false
		c := &t.contests[i]
		c.valid++
		if t.layout.contests[i].Rule == ScottishSTV {
			c.papers.add(options, 1)
			continue
		}
		for _, option := range options {
			c.marks[option-1] += OneVote
		}
	}
	if blank {
		t.blank++
	}
}

func (t *Tally) merge(part *Tally) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ballots += part.ballots
	t.blank += part.blank
	t.spoiled += part.spoiled
	for i := range t.contests {
		c, from := &t.contests[i], &part.contests[i]
		c.valid += from.valid
		c.papers.merge(&from.papers)
		for option, v := range from.marks {
			c.marks[option] += v
		}
	}
}

// Papers returns the rankings of the contest at index i, which are none unless
// its rule is STV. Add must not be called while they are in use.
func (t *Tally) Papers(i int) *Papers { return &t.contests[i].papers }

// Count counts every contest, drawing any lots from seed.
func (t *Tally) Count(seed Seed) *Result {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := &Result{Ballots: t.ballots, Blank: t.blank, Spoiled: t.spoiled, Contests: make([]ContestResult, len(t.contests))}
	parallel.Do(len(t.contests), 1, func(i, _ int) {
		c, tally, out := t.layout.contests[i], &t.contests[i], &r.Contests[i]
		switch c.Rule {
		case ScottishSTV:
			*out = countSTV(c, &tally.papers, nil, seed.forContest(i))
		case Approval:
			*out = countApproval(c, tally.marks, seed.forContest(i))
		case Motion:
			*out = countMotion(c, tally.marks, seed.forContest(i))
		}
		out.Valid, out.Blank = tally.valid, t.ballots-t.spoiled-tally.valid
	})
	return r
}

// countApproval elects those with most marks. A lot settles a tie for the last seats.
func countApproval(c Contest, marks Totals, seed Seed) ContestResult {
	lowestWinning := slices.Sorted(slices.Values(marks))[c.Candidates-c.Seats]
	var winners, level []int
	for i, v := range marks {
		if v > lowestWinning {
			winners = append(winners, i+1)
		} else if v == lowestWinning {
			level = append(level, i+1)
		}
	}
	stage := Stage{Stage: 1, Votes: slices.Clone(marks)}
	if left := c.Seats - len(winners); left < len(level) {
		stage.Lot = level
		level = seed.draw(stage.Stage, level)[:left]
	}
	winners = append(winners, level...)
	slices.Sort(winners)
	stage.Elected = winners
	return ContestResult{ID: c.ID, Rule: c.Rule, Winners: winners, Stages: []Stage{stage}, Seed: seed}
}

// countMotion carries a motion that has more votes for it than against.
func countMotion(c Contest, marks Totals, seed Seed) ContestResult {
	winner := Against
	if marks[For-1] > marks[Against-1] {
		winner = For
	}
	stage := Stage{Stage: 1, Votes: slices.Clone(marks)}
	return ContestResult{ID: c.ID, Rule: c.Rule, Winners: []int{winner}, Stages: []Stage{stage}, Seed: seed}
}
