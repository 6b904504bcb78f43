package workload

import (
	"math/rand/v2"
	"slices"

	"hustings/internal/protocol/count"
)

// TakesPaper reports whether the workload's election must take paper ballots.
func (w *Workload) TakesPaper() bool { return w.Behaviour.takesPaper() }

func (b Behaviour) takesPaper() bool { return b.Paper > 0 || b.PaperAndOnline > 0 }

// drawPaper draws nothing in a workload without paper, whose seed must go on giving the same voters.
func (b Behaviour) drawPaper(r *rand.Rand, a Arrival) Arrival {
	if !b.takesPaper() {
		return a
	}
	only, both := r.Float64() < b.Paper, r.Float64() < b.PaperAndOnline
	if only && a.Intent != Ineligible {
		return Arrival{Intent: Paper, PostsPaper: true}
	}
	a.PostsPaper = both && a.Intent.CastsValidBallot()
	return a
}

// paperMarks differ from the voter's online marks, and are in the form that the record has for a paper.
func paperMarks(r *rand.Rand, contests []Contest, intent Intent, online count.Marks) count.Marks {
	marks := sorted(contests, drawMarks(r, contests, Paper))
	if intent != Paper && slices.EqualFunc(marks, sorted(contests, online), slices.Equal) {
		return make(count.Marks, len(marks))
	}
	return marks
}

// sorted returns a copy in which the marks that are not ranked rise.
func sorted(contests []Contest, marks count.Marks) count.Marks {
	marks = slices.Clone(marks)
	for i, c := range contests {
		if !c.Count().Rule.Ranked() {
			marks[i] = slices.Sorted(slices.Values(marks[i]))
		}
	}
	return marks
}
