package history

import (
	"fmt"
	"maps"
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// papers holds the paper ballots that must count, as their voters marked them.
type papers struct {
	slots map[int]bool
	piles []election.Pile
}

// addPaper takes a voter's paper, if they posted one and their slot has no claim.
func (c *Check) addPaper(v *Voter) {
	if v.Paper == nil || c.log.claimOf(v.Slot) != 0 {
		return
	}
	c.verdict.Saved++
	c.papers.slots[v.Slot] = true
	class := c.e.Classes[c.roll.Class(v.Slot)]
	for _, box := range class.Boxes {
		for _, contest := range box.Contests {
			options := v.Paper[slices.Index(class.Contests, contest)]
			c.papers.piles = append(c.papers.piles, election.Pile{Box: box.Index, Pile: count.Pile{Question: contest, Options: options, Copies: 1}})
			c.addFirst(contest, options, class.Weight)
		}
	}
}

// checkPapers compares the log's marks and piles with the voters' papers.
func (c *Check) checkPapers() {
	listings := map[int]int{}
	var logged []election.Pile
	for _, notice := range c.log.notices {
		switch entry := notice.Entry.(type) {
		case *election.Marks:
			for _, slot := range entry.Slots {
				listings[slot]++
			}
		case *election.Papers:
			logged = append(logged, entry.Piles...)
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(listings)) {
		if !c.papers.slots[slot] {
			c.violate(OnePaper, "slot %d is marked, and its member claimed a credential or posted no paper", slot)
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(c.papers.slots)) {
		if listings[slot] != len(c.e.Registrars) {
			c.violate(OnePaper, "the member in slot %d voted only on paper, and %d registrars have marked it", slot, listings[slot])
		}
	}
	if !maps.Equal(copiesOf(logged), copiesOf(c.papers.piles)) {
		c.violate(OnePaper, "the log's papers are not those of the %d members who voted only on paper", len(c.papers.slots))
	}
}

func copiesOf(piles []election.Pile) map[string]int {
	copies := map[string]int{}
	for _, pile := range piles {
		copies[fmt.Sprint(pile.Box, pile.Question, pile.Options)] += pile.Copies
	}
	return copies
}

// checkSeal finds a decryption before the unseal entry, and a mark or paper outside the time from the close to that entry.
func (c *Check) checkSeal() {
	sealed := c.e.HasSeal()
	for _, notice := range c.log.notices {
		switch notice.Entry.(type) {
		case *election.Unseal:
			sealed = false
		case *election.Marks, *election.Papers:
			if !sealed || notice.Index < c.log.closeAt {
				c.violate(Sealed, "entry %d adds paper ballots before the close, or after the unsealing", notice.Index)
			}
		case *election.SharesDigest, *election.Slice, *election.SliceProof, *election.Decryption, *election.HolderDecryption:
			if sealed {
				c.violate(Sealed, "entry %d decrypts before the unsealing", notice.Index)
			}
		}
	}
}
