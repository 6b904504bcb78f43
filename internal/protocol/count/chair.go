package count

import "slices"

// LeftToChair is the fourth option of a motion with ChairDecides, and ChairName is its name.
const (
	LeftToChair = Abstain + 1
	ChairName   = "The chair decides"
)

// ChairResult says what became of the votes that members left to the chair. The motion's totals include them.
type ChairResult struct {
	Votes int `json:"votes"`
	// Direction is the option that the chair chose. It is 0 if the chair was silent, and the votes are then abstentions.
	Direction int `json:"direction"`
}

// direct returns a motion's three totals, with the votes that were left to the chair added to one of them.
func (q Question) direct(marks Totals) (Totals, *ChairResult) {
	if !q.ChairDecides {
		return marks, nil
	}
	option := q.Direction
	if option == 0 {
		option = Abstain
	}
	totals := slices.Clone(marks[:Abstain])
	totals[option-1] += marks[LeftToChair-1]
	return totals, &ChairResult{Votes: int(marks[LeftToChair-1] / OneVote), Direction: q.Direction}
}

func (r *ContestResult) noteChair(notes *sentences) {
	chair, own := r.Motion.Chair, slices.Clone(r.Stages[0].Votes)
	left := Plural(chair.Votes, "vote")
	if chair.Direction == 0 {
		own[Abstain-1] -= Votes(chair.Votes) * OneVote
		notes.say("Members left %s to the chair, who gave no direction. The totals have them under Abstain.", left)
	} else {
		own[chair.Direction-1] -= Votes(chair.Votes) * OneVote
		notes.say("Members left %s to the chair, who chose %s before any online ballot was decrypted. The totals include them.", left, MotionOptions()[chair.Direction-1])
	}
	notes.say("Members' own votes: %s for, %s against and %s abstaining.", own[For-1].Short(), own[Against-1].Short(), own[Abstain-1].Short())
}
