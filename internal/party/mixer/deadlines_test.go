package mixer_test

import (
	"sync"
	"testing"
	"time"

	"hustings/internal/party/mixer"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
)

// mixSlowly holds an election in which one stage takes one mixer a small part of the deadline for each box, and more than the deadline for all.
func mixSlowly(t *testing.T, slowMixer int, slowStage mixer.Stage) *mixtest.Cluster {
	t.Parallel()
	const boxes, deadline = 12, 8
	var oneAtATime sync.Mutex
	slow := mixer.Options{Progress: func(_ int, stage mixer.Stage, fraction float64) {
		if stage == slowStage && fraction == 0 {
			oneAtATime.Lock()
			defer oneAtATime.Unlock()
			time.Sleep(time.Second)
		}
	}}
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Classes: boxedClasses(boxes)}, Ballots: boxes, DeadlineSeconds: deadline, Options: map[int]mixer.Options{slowMixer: slow}})
	if len(c.Boxes) != boxes {
		t.Fatalf("there are %d boxes", len(c.Boxes))
	}
	c.StopPoll()
	c.Verify()
	return c
}

func TestAMixerAtWorkOnOtherBoxesKeepsItsTurn(t *testing.T) {
	c := mixSlowly(t, 0, mixer.Shuffle)
	if moves := c.Await(0, election.KindMove); len(moves) > 0 {
		t.Errorf("there are %d votes to move a mixer", len(moves))
	}
}

// The last mixer's shares of the first box wait behind its proofs of all the others.
func TestSlicesWaitForTheProofsOfOtherBoxes(t *testing.T) {
	c := mixSlowly(t, 2, mixer.Proof)
	if full := c.Await(0, election.KindDecryption); len(full) > 0 {
		t.Errorf("there are %d full decryptions", len(full))
	}
}
