package board

import (
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// Two honest replicas' clocks are ahead, at different times. The last replica keeps what each tells it, and adds its own signature.
func TestAReplicaCannotHoardEndorsementsOfTheLastCall(t *testing.T) {
	t.Parallel()
	const liar = 4
	c := openPoll(t, electiontest.Config{}, Options{})
	v, lastCall := c.newVoters(1), &election.LastCall{Deadline: c.Closes}
	hoard := []election.Endorsement{c.Endorse(lastCall, liar, c.Key(election.Board, liar).Signing())}
	for i := range 2 {
		c.setClocks(2*time.Hour, i)
		c.awaitEndorsement(liar, i)
		time.Sleep(brief)
		hoard = append(hoard, election.Endorsement{Replica: i, Signature: c.at(liar).mesh.Endorsement(i).Signature})
		c.setClocks(0, i)
		c.eventually("its clock is right again", func() bool { return !c.at(liar).mesh.Endorsement(i).Due })
	}
	raw, _ := c.Assemble(lastCall, hoard)
	if answers := must(c.submitTo(liar, patience, raw)); answers[0].Refusal == nil {
		t.Fatal("the last call was made an hour early")
	}
	c.audit(c.vote(v, 0)()...)
}
