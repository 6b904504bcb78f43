package mixer_test

import (
	"context"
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
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Version: 6, Classes: boxedClasses(boxes)}, Ballots: boxes, DeadlineSeconds: deadline, Options: map[int]mixer.Options{slowMixer: slow}})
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

// holdingProofs makes a mixer finish no proof until held ends.
func holdingProofs(held context.Context) mixer.Options {
	return mixer.Options{Progress: func(_ int, stage mixer.Stage, _ float64) {
		if stage == mixer.Proof {
			<-held.Done()
		}
	}}
}

// The first mixer's proof is ready a moment after the board is back, when more than its deadline has passed.
func TestAnOutageOfTheBoardCostsNoMixerItsTurn(t *testing.T) {
	t.Parallel()
	const deadline = 20
	held, release := context.WithCancel(t.Context())
	defer release()
	c := mixtest.New(t, mixtest.Config{Ballots: 3, DeadlineSeconds: deadline, Options: map[int]mixer.Options{0: holdingProofs(held)}})
	c.StopPoll()
	c.Await(3, election.KindAttempt)
	c.StopNode(election.Party{Role: election.Board})
	time.Sleep((deadline + 1) * time.Second)
	c.StartBoard()
	c.Await(3, election.KindAttempt)
	time.Sleep(time.Second) // Any vote to move it now reaches the log.
	release()
	c.Verify()
	if moves := c.Await(0, election.KindMove); len(moves) > 0 {
		t.Errorf("there are %d votes to move a mixer", len(moves))
	}
}

// An idle board that needs no mixer's vote tells the mixers little. That must still keep their deadlines running.
func TestADeadlineRunsOnAnIdleBoard(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 3, DeadlineSeconds: 10})
	c.Stop(0)
	c.StopPoll()
	c.Await(2, election.KindMove)
}
