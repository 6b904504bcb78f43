package count

import (
	"errors"
	"slices"
)

// This file adds paper ballots to a count. They are attested, where the online ones are proved, so a result also gives each set apart.

// SpoiledMark is the one option of a Pile whose papers are spoiled in its contest.
const SpoiledMark = 0

// A Pile is some paper ballots that are marked alike in one contest.
type Pile struct {
	// Question is the contest's index in the Poll.
	Question int
	// Options is empty if the papers leave the contest blank.
	Options []int
	Copies  int
}

// IsSpoiled reports whether a pile's options stand for a spoiled paper.
func IsSpoiled(options []int) bool { return len(options) == 1 && options[0] == SpoiledMark }

// CheckPile checks the options of a pile. Each marking has only one form.
func (c Contest) CheckPile(options []int) error {
	switch {
	case IsSpoiled(options):
		return nil
	case !c.Rule.Ranked() && !slices.IsSorted(options):
		return errors.New("marks that are not ranked must be in rising order")
	}
	return c.CheckMarks(options)
}

// addPiles adds a box's paper ballots in the contest q, which is at an index.
func (v *contestVotes) addPiles(q Question, question int, b Box) {
	var rankings Papers
	for _, pile := range b.Piles {
		switch {
		case pile.Question != question:
		case IsSpoiled(pile.Options):
			v.spoiled += pile.Copies
		case len(pile.Options) == 0:
			v.unspoiled += pile.Copies
			v.blankVotes += pile.Copies * b.Weight
		default:
			v.unspoiled += pile.Copies
			v.valid += pile.Copies
			v.validVotes += pile.Copies * b.Weight
			v.addMarking(q, &rankings, pile, b.Weight)
		}
	}
	v.papers.share(&rankings, b.Weight)
}

func (v *contestVotes) addMarking(q Question, rankings *Papers, pile Pile, weight int) {
	if !q.keepsPapers() {
		for _, option := range pile.Options {
			v.marks[option-1] += Votes(pile.Copies*weight) * OneVote
		}
		return
	}
	most := MaxBallots / weight // The votes of one stored ranking must fit in 32 bits.
	for left := pile.Copies; left > 0; left -= most {
		rankings.Add(pile.Options, min(left, most))
	}
}

// PaperResult keeps a contest's online ballots apart from its paper ones.
type PaperResult struct {
	Proved   SetResult `json:"proved"`
	Attested SetResult `json:"attested"`
	// Decided says that the online ballots alone give other winners, another tie, or other winners by lot. WinnersWithout are their winners.
	Decided        bool  `json:"decided"`
	WinnersWithout []int `json:"winners_without"`
}

// SetResult is one of those two sets.
type SetResult struct {
	// Papers includes the blank and the spoiled ones.
	Papers int `json:"papers"`
	// Votes holds each option's weighted marks, or its first preferences, as they were cast.
	Votes []int `json:"votes"`
}

// withBoxes returns a copy of the poll, in which each box is edited.
func (p *Poll) withBoxes(edit func(*Box)) *Poll {
	edited := *p
	edited.Boxes = slices.Clone(p.Boxes)
	for i := range edited.Boxes {
		edit(&edited.Boxes[i])
	}
	return &edited
}

// notePaper adds a PaperResult to each contest's result, if the poll has any paper ballot.
func (p *Poll) notePaper(results []ContestResult, seed Seed) {
	if !slices.ContainsFunc(p.Boxes, func(b Box) bool { return len(b.Piles) > 0 }) {
		return
	}
	proved := p.withBoxes(func(b *Box) { b.Piles = nil })
	attested := p.withBoxes(func(b *Box) { b.Tally = NewTally(b.Tally.layout) })
	for i, alone := range proved.countContests(seed) {
		results[i].Paper = &PaperResult{
			Proved:         proved.gather(i).describe(p.Questions[i]),
			Attested:       attested.gather(i).describe(p.Questions[i]),
			Decided:        !alone.sameOutcome(&results[i]),
			WinnersWithout: append([]int{}, alone.Winners...),
		}
	}
}

func (r *ContestResult) sameOutcome(other *ContestResult) bool {
	return slices.Equal(r.Winners, other.Winners) && slices.Equal(r.Tied, other.Tied) &&
		slices.Equal(filter(r.Winners, r.wasInLot), filter(r.Winners, other.wasInLot))
}

func (v *contestVotes) describe(q Question) SetResult {
	set := SetResult{Papers: v.unspoiled + v.spoiled, Votes: make([]int, len(v.marks))}
	if q.Rule.Ranked() {
		for ranking, weight := range v.papers.All() {
			set.Votes[ranking[0]-1] += weight
		}
		return set
	}
	for i, marks := range v.marks {
		set.Votes[i] = int(marks / OneVote)
	}
	return set
}

func (r *ContestResult) notePaper(notes *sentences, names []string) {
	p := r.Paper
	notes.say("Online ballots, which are proved: %d. Paper ballots, which are only attested: %d.", p.Proved.Papers, p.Attested.Papers)
	switch {
	case p.Proved.Papers == 0 && p.Attested.Papers > 0:
		notes.say("There are no online ballots, so the count rests on paper ballots ALONE.")
	case !p.Decided:
		notes.say("Paper ballots did not decide it: the online ballots alone give the same outcome.")
	case r.Rule == Motion && p.WinnersWithout[0] == For:
		notes.say("Paper ballots DECIDED it: on the online ballots alone, the motion would be carried.")
	case r.Rule == Motion:
		notes.say("Paper ballots DECIDED it: on the online ballots alone, the motion would not be carried.")
	case slices.Equal(p.WinnersWithout, r.Winners):
		notes.say("Paper ballots DECIDED who is tied, or who needed a lot. The online ballots alone give the same winners.")
	case len(p.WinnersWithout) == 0:
		notes.say("Paper ballots DECIDED it: the online ballots alone give no winner.")
	default:
		notes.say("Paper ballots DECIDED it: the online ballots alone would have %s %s.", r.Won(), ListNames(p.WinnersWithout, names))
	}
}
