package history

import (
	"bytes"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

// AddVoter judges the answers that one voter got.
func (c *Check) AddVoter(v *Voter) {
	c.verdict.Voters++
	if c.cameTooLate(v) {
		c.verdict.TooLate++
	}
	c.checkClaims(v)
	c.checkBallots(v)
}

// cameTooLate reports whether the voter may be refused as late, and was: on every
// ballot, or else on every claim.
func (c *Check) cameTooLate(v *Voter) bool {
	const late = Answer(election.TooLate)
	switch {
	case c.inTime == nil || v.At <= *c.inTime:
		return false
	case len(v.Ballots) > 0:
		return !slices.ContainsFunc(v.Ballots, func(b Ballot) bool { return b.Answer != late })
	}
	return len(v.Claims) > 0 && !slices.ContainsFunc(v.Claims, func(c Claim) bool { return c.Answer != late })
}

func (c *Check) checkClaims(v *Voter) {
	var granted *Claim
	for i, claim := range v.Claims {
		c.checkReceipt(v, claim.Receipt)
		switch {
		case claim.Answer != Accepted:
		case granted == nil:
			granted = &v.Claims[i]
		case claim.Sent != granted.Sent:
			c.violate(OneCredential, "voter %d got two credentials", v.Number)
		case !bytes.Equal(claim.Signature, granted.Signature):
			c.violate(OneCredential, "voter %d got a different signature on a retry", v.Number)
		}
	}
	if v.Intent == workload.Ineligible {
		for _, claim := range v.Claims {
			c.requireRefusal(v, claim.Exchange)
		}
		return
	}
	if granted == nil {
		if len(v.Claims) > 0 && !c.cameTooLate(v) {
			c.violate(Served, "voter %d got no credential: %s", v.Number, v.Claims[0].Answer)
		}
		return
	}
	if v.Slot >= len(c.log.claims) || !c.log.holds(c.log.claims[v.Slot], granted.Sent) {
		c.violate(OneCredential, "voter %d got a credential that is not the claim of slot %d in the log", v.Number, v.Slot)
		return
	}
	index := c.log.claims[v.Slot]
	c.log.unclaimed[index] = 0
	for _, claim := range v.Claims {
		c.checkRival(OneCredential, v, claim.Exchange, granted.Exchange, index)
	}
}

func (c *Check) checkBallots(v *Voter) {
	for _, ballot := range v.Ballots {
		c.checkReceipt(v, ballot.Receipt)
		if !v.Intent.CastsValidBallot() {
			c.requireRefusal(v, ballot.Exchange)
		}
	}
	saved := v.Saved()
	if saved == nil {
		if v.Intent.CastsValidBallot() && !c.cameTooLate(v) {
			c.verdict.WithoutReceipt++
			if len(v.Ballots) > 0 {
				c.violate(Served, "voter %d got no receipt: %s", v.Number, v.Ballots[0].Answer)
			}
		}
		return
	}
	c.verdict.Saved++
	c.addVote(v, saved)
	index := saved.Receipt.Index
	if !c.log.holds(index, saved.Sent) || c.log.unclaimed[index] != election.KindBallot {
		c.violate(SavedOnce, "voter %d holds a receipt for entry %d, which is not their ballot", v.Number, index)
		return
	}
	c.log.unclaimed[index] = 0
	for _, ballot := range v.Ballots {
		c.checkRival(OneBallot, v, ballot.Exchange, saved.Exchange, index)
	}
}

// checkRival compares a request with the voter's winning request, which is in the log at index.
// A repeat must get the same answer. Any other must be refused, with a receipt for the winner.
func (c *Check) checkRival(p Promise, v *Voter, x, winner Exchange, index int64) {
	want := Accepted
	if x.Sent != winner.Sent {
		want = Answer(election.Taken)
	}
	switch {
	case x.Answer == Unanswered:
		c.violate(Served, "voter %d sent a further request that was never answered", v.Number)
	case x.Answer == Answer(election.TooLate) && want != Accepted && c.inTime != nil:
		// A rival that comes after the last call is refused either way.
	case x.Answer != want:
		c.violate(p, "voter %d sent a further request, and the answer was %s instead of %s", v.Number, x.Answer, want)
	case x.Receipt.Index != index && (want != Accepted || x.Receipt != Receipt{}):
		c.violate(p, "voter %d was shown entry %d, but theirs is entry %d", v.Number, x.Receipt.Index, index)
	}
}

func (c *Check) requireRefusal(v *Voter, x Exchange) {
	switch x.Answer {
	case Accepted:
		c.violate(Eligibility, "voter %d (%s) was not refused", v.Number, v.Intent)
	case Unanswered:
		c.violate(Served, "voter %d (%s) was never answered", v.Number, v.Intent)
	}
}

func (c *Check) checkReceipt(v *Voter, r Receipt) {
	if r != (Receipt{}) && !c.log.extends(r.Checkpoint) {
		c.violate(OneLog, "voter %d holds a checkpoint of size %d that the final log does not extend", v.Number, r.Size)
	}
}
