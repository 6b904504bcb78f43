package history

import (
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// tallyBatch is how many payloads gather in a box before they are counted.
const tallyBatch = 1 << 14

// votes holds the saved votes, as their voters meant them.
type votes struct {
	// tallies has one for each box, and payloads what is not yet in it.
	tallies  []*count.Tally
	payloads [][]count.Payload
	// first has the weight of each contest's options at the first stage. It is added up
	// with no use of boxes or of the counting code.
	first [][]count.Votes
}

func newVotes(e *election.Election) votes {
	v := votes{tallies: e.NewTallies(), payloads: make([][]count.Payload, len(e.Boxes))}
	for _, contest := range e.Contests {
		v.first = append(v.first, make([]count.Votes, len(contest.OptionNames())))
	}
	return v
}

func (c *Check) addVote(v *Voter, saved *Ballot) {
	class := c.e.Classes[c.roll.Class(v.Slot)]
	if saved.Marks == nil {
		for _, box := range class.Boxes {
			c.votes.tallies[box.Index].AddSpoiled(1)
		}
		return
	}
	if len(saved.Marks) != len(class.Contests) {
		c.violate(TrueCount, "voter %d has marks for %d contests, and a vote in %d", v.Number, len(saved.Marks), len(class.Contests))
		return
	}
	for _, box := range class.Boxes {
		paper := make(count.Marks, len(box.Contests))
		for i, contest := range box.Contests {
			paper[i] = saved.Marks[slices.Index(class.Contests, contest)]
		}
		payloads, err := box.Layout.Pack(paper)
		if err != nil {
			c.violate(TrueCount, "voter %d has marks that fit no ballot: %v", v.Number, err)
			return
		}
		waiting := &c.votes.payloads[box.Index]
		*waiting = append(*waiting, payloads...)
		if len(*waiting) >= tallyBatch {
			c.votes.tallies[box.Index].Add(*waiting)
			*waiting = (*waiting)[:0]
		}
	}
	for i, contest := range class.Contests {
		c.addFirst(contest, saved.Marks[i], class.Weight)
	}
}

func (c *Check) addFirst(contest int, options []int, weight int) {
	if c.e.Contests[contest].Rule.Ranked() {
		options = options[:min(1, len(options))]
	}
	for _, option := range options {
		c.votes.first[contest][option-1] += count.Votes(weight) * count.OneVote
	}
}

func (c *Check) checkCount(checker Outcome) {
	if c.log.result == nil {
		c.violate(TrueCount, "the log holds no result")
		return
	}
	if !checker.Accepted {
		c.violate(ProvenResult, "the log holds a result that the checker did not accept")
		return
	}
	for box, tally := range c.votes.tallies {
		tally.Add(c.votes.payloads[box])
	}
	want := c.e.Poll(election.Facts{Turnout: c.turnout(), Piles: c.papers.piles}, c.votes.tallies).Count(checker.Seed)
	if digest := want.Digest(); digest != checker.Count || digest != c.log.result.Count {
		c.violate(TrueCount, "the result, of %d ballots, is not the count of the %d saved votes", checker.Ballots, want.Ballots)
	}
	for i, contest := range want.Contests {
		if got := contest.Stages[0].Votes; !slices.Equal(got, c.votes.first[i]) {
			c.violate(TrueCount, "the first stage of %q has the votes %v, and the voters' marks and weights give %v", contest.ID, got, c.votes.first[i])
		}
	}
}

// turnout counts the members, claims and ballots of each class.
func (c *Check) turnout() []count.Turnout {
	turnout := make([]count.Turnout, len(c.e.Classes))
	for class := range turnout {
		turnout[class].Ballots = c.log.ballots[class]
	}
	for slot, claim := range c.log.claims {
		class := &turnout[c.roll.Class(slot)]
		class.Members++
		if claim != 0 {
			class.Claims++
		}
	}
	for slot := range c.papers.slots {
		turnout[c.roll.Class(slot)].OnPaper++
	}
	for _, notice := range c.log.notices {
		if strike, ok := notice.Entry.(*election.Strike); ok {
			turnout[c.roll.Class(strike.Slot)].Members--
		}
	}
	return turnout
}
