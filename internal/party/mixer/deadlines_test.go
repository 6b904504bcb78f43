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

// The first mixer needs a small part of the deadline for each box, and more than the deadline for all.
func TestAMixerAtWorkOnOtherBoxesKeepsItsTurn(t *testing.T) {
	t.Parallel()
	const boxes, deadline = 10, 8
	var oneAtATime sync.Mutex
	slow := mixer.Options{Progress: func(_ int, stage mixer.Stage, fraction float64) {
		if stage == mixer.Shuffle && fraction == 0 {
			oneAtATime.Lock()
			defer oneAtATime.Unlock()
			time.Sleep(time.Second)
		}
	}}
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Classes: boxedClasses(boxes)}, Ballots: boxes, DeadlineSeconds: deadline, Options: map[int]mixer.Options{0: slow}})
	c.StopPoll()
	c.Verify()
	if moves := c.Await(0, election.KindMove); len(c.Boxes) != boxes || len(moves) > 0 {
		t.Errorf("%d boxes brought %d votes to move a mixer", len(c.Boxes), len(moves))
	}
}
