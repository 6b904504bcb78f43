package history

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

// AddVoter judges the answers that one voter got.
func (c *Check) AddVoter(v *Voter) {
	c.verdict.Voters++
	saved := v.Saved()
	if saved != nil {
		c.verdict.Saved++
		c.waits = append(c.waits, span{v.At + v.Think, v.At + v.Think + v.Wait})
	}
	if c.cutShort && c.beyondLog(v) {
		return
	}
	if c.cameTooLate(v) {
		c.verdict.TooLate++
	}
	c.checkClaims(v)
	c.checkBallots(v, saved)
	c.addPaper(v)
}

// beyondLog reports whether a voter's answers speak of entries past the end of the log that was read.
func (c *Check) beyondLog(v *Voter) bool {
	return slices.ContainsFunc(v.Ballots, func(b Ballot) bool { return b.Receipt.Size > c.log.size }) ||
		slices.ContainsFunc(v.Claims, func(x Claim) bool {
			return x.Receipt.Size > c.log.size || x.Answer == Accepted && c.log.claimOf(v.Slot) == 0
		})
}

// cameTooLate reports whether the voter arrived at the very end, and had every claim refused as late.
// One who got a stamp or a credential has the grace period, and is never excused.
func (c *Check) cameTooLate(v *Voter) bool {
	return c.clock != nil && v.At > c.clock.InTime && !v.Stamped && len(v.Claims) > 0 &&
		!slices.ContainsFunc(v.Claims, func(x Claim) bool { return !c.rightlyLate(x.Exchange, election.KindClaim) })
}

// rightlyLate reports whether a claim or ballot was refused as late at a time when its phase could be over.
func (c *Check) rightlyLate(x Exchange, kind election.Kind) bool {
	if x.Answer != Answer(election.TooLate) || c.clock == nil {
		return false
	}
	if kind == election.KindBallot {
		return x.LateAt >= c.clock.Closes+c.clock.Grace
	}
	return x.LateAt >= c.clock.Closes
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
			c.requireRefusal(v, claim.Exchange, election.KindClaim, c.reasonForWrongCode(v, claim))
		}
		return
	}
	if granted == nil {
		if len(v.Claims) > 0 && !c.cameTooLate(v) {
			c.violate(Served, "voter %d got no credential: %s", v.Number, v.Claims[0].Answer)
		}
		return
	}
	index := c.log.claimOf(v.Slot)
	if !c.log.holds(index, granted.Sent) && !c.log.holds(index, granted.Resent) {
		c.violate(OneCredential, "voter %d got a credential that is not the claim of slot %d in the log", v.Number, v.Slot)
		return
	}
	c.log.unclaimed[index] = 0
	for _, claim := range v.Claims {
		c.checkRival(OneCredential, election.KindClaim, v, claim.Exchange, granted.Exchange, index)
	}
}

// reasonForWrongCode gives the refusal that is due to a claim under a wrong code.
func (c *Check) reasonForWrongCode(v *Voter, claim Claim) election.Reason {
	switch index := c.log.claimOf(v.Slot); {
	case v.Slot >= len(c.log.claims):
		return election.NotOnRoll
	case index != 0 && claim.Receipt.Index == index:
		return election.Taken // The slot's own member came first.
	}
	return election.Forged
}

func (c *Check) checkBallots(v *Voter, saved *Ballot) {
	for _, ballot := range v.Ballots {
		c.checkReceipt(v, ballot.Receipt)
		if !v.Intent.CastsValidBallot() {
			c.requireRefusal(v, ballot.Exchange, election.KindBallot, election.Forged)
		}
	}
	if saved == nil {
		if v.Intent.CastsValidBallot() && !c.cameTooLate(v) {
			c.verdict.WithoutReceipt++
			if len(v.Ballots) > 0 {
				c.violate(Served, "voter %d got no receipt: %s", v.Number, v.Ballots[0].Answer)
			}
		}
		return
	}
	c.addVote(v, saved)
	index := saved.Receipt.Index
	if !c.log.holds(index, saved.Sent) || c.log.unclaimed[index] != election.KindBallot {
		c.violate(SavedOnce, "voter %d holds a receipt for entry %d, which is not their ballot", v.Number, index)
		return
	}
	c.log.unclaimed[index] = 0
	for _, ballot := range v.Ballots {
		c.checkRival(OneBallot, election.KindBallot, v, ballot.Exchange, saved.Exchange, index)
	}
}

// checkRival compares a request with the voter's winning request, which is in the log at index.
// A repeat must get the same answer. Any other must be refused, with a receipt for the winner.
func (c *Check) checkRival(p Promise, kind election.Kind, v *Voter, x, winner Exchange, index int64) {
	want := Accepted
	if x.Sent != winner.Sent {
		want = Answer(election.Taken)
	}
	switch {
	case x.Answer == Unanswered:
		c.violate(Served, "voter %d sent a further request that was never answered", v.Number)
	case want != Accepted && c.rightlyLate(x, kind):
		// A rival that comes after its phase is refused either way.
	case x.Answer != want:
		c.violate(p, "voter %d sent a further request, and the answer was %s instead of %s", v.Number, x.Answer, want)
	case x.Receipt.Index != index && (want != Accepted || x.Receipt != Receipt{}):
		c.violate(p, "voter %d was shown entry %d, but theirs is entry %d", v.Number, x.Receipt.Index, index)
	}
}

func (c *Check) requireRefusal(v *Voter, x Exchange, kind election.Kind, want election.Reason) {
	switch {
	case x.Answer == Accepted:
		c.violate(Eligibility, "voter %d (%s) was not refused", v.Number, v.Intent)
	case x.Answer == Unanswered:
		c.violate(Served, "voter %d (%s) was never answered", v.Number, v.Intent)
	case x.Answer != Answer(want) && !c.rightlyLate(x, kind):
		c.violate(Eligibility, "voter %d (%s) was refused as %s instead of %s", v.Number, v.Intent, x.Answer, want)
	}
}

func (c *Check) checkReceipt(v *Voter, r Receipt) {
	if r != (Receipt{}) && !c.log.extends(r.Checkpoint) {
		c.violate(OneLog, "voter %d holds a checkpoint of size %d that the final log does not extend", v.Number, r.Size)
	}
}

// A span is the time between two moments.
type span struct{ from, to Millis }

// checkStalls finds the times in which some voter waited for their receipt, and no voter got one.
func (c *Check) checkStalls() {
	slices.SortFunc(c.waits, func(a, b span) int { return cmp.Compare(b.to, a.to) }) // the last first
	earliest := Millis(math.Inf(1))
	for i, wait := range c.waits {
		earliest = min(earliest, wait.from)
		from := earliest
		if i+1 < len(c.waits) {
			from = max(from, c.waits[i+1].to)
		}
		if c.longestStall > 0 && wait.to-from > c.longestStall {
			c.violate(Served, "from %.1f s on, voters waited and none got a receipt for %.1f s", from/1000, (wait.to-from)/1000)
		}
	}
}
