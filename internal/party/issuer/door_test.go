package issuer

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/planttest"
	"hustings/internal/transport/boardapi"
)

const doorMembers = 12

// A doorWorld is one issuer that follows a log, and all that its runs have promised.
type doorWorld struct {
	*electiontest.Poll
	t      *testing.T
	door   *backend
	voters []electiontest.Voter
	stamps map[int]*election.Stamp
	// restarted says that the issuer has started again since the opening, and junk that a slot beyond the roll was stamped.
	restarted, junk bool
}

func (w *doorWorld) start() {
	n := node.New(&node.Identity{Election: w.Election, Self: election.Party{Role: election.Issuer}, Key: w.Key(election.Issuer, 0)}, slog.New(slog.DiscardHandler))
	is := &issuer{Node: n, halted: w.t.Context(), follower: &follower{state: w.State}, shares: admission.NewAwaited[[]dkg.Scalar]("")}
	is.shares.Set(nil)
	is.follower.stamped.state = w.State
	is.follower.stamped.caughtUp()
	w.door = &backend{is: is, watch: new(boardapi.Watch)}
	w.door.watch.News.Set(boardapi.News{CanCast: true, Latest: time.Now().Add(time.Hour)})
}

func (w *doorWorld) inTime() bool {
	s := w.State.Schedule()
	return s.Phase == election.Voting && !s.Stopped && time.Now().Unix() < s.Closing+12
}

func (w *doorWorld) arrive(slot int) {
	arrival, err := w.NewArrival(w.Codes(slot))
	if err != nil {
		w.t.Fatal(err)
	}
	answer, err := w.door.Stamp(w.t.Context(), arrival)
	if (err == nil) != w.inTime() {
		w.t.Fatalf("a member who is in time (%v) gets %v", w.inTime(), err)
	}
	if err != nil {
		return
	}
	stamp, err := w.ParseStamp(answer, arrival)
	if err != nil || stamp.Time != max(time.Now().Unix(), w.State.Schedule().Closing) {
		w.t.Fatalf("the stamp is %+v (%v)", stamp, err)
	}
	w.stamps[slot] = stamp
}

func (w *doorWorld) claim(slot int, stamp *election.Stamp) {
	if w.State.Slot(slot).Claim != 0 {
		return
	}
	claim := w.Stamped(w.voters[slot], stamp)
	atDoor, inLog := w.door.refuseLatecomer(claim), w.State.Peek(claim).Refusal
	if stamp == nil && atDoor == nil && inLog != nil {
		w.t.Fatalf("the door troubles the board with a latecomer: %v", inLog)
	}
	if stamp != nil && errors.Is(atDoor, errLate) {
		w.t.Fatal("the door calls a stamp late, although that may be of an extension which it has yet to read")
	}
	passes := atDoor == nil && inLog == nil
	if passes != (w.inTime() || stamp != nil && stamp.Time < w.State.Schedule().Closing+12) {
		w.t.Fatalf("a claim with the stamp %+v passes: %v", stamp, passes)
	}
	if passes {
		w.Post(claim)
		w.door.is.follower.stamped.claimed(slot)
	}
}

func (w *doorWorld) checkWord() {
	s, waiting := w.State.Schedule(), false
	for slot := range w.stamps {
		waiting = waiting || w.State.Slot(slot).Claim == 0
	}
	word, _ := w.door.Door(w.t.Context(), s.Closing)
	switch {
	case word.Empty && (waiting || w.inTime()):
		w.t.Fatal("the door says that it is empty, and a member may still come")
	case !word.Empty && !waiting && !w.inTime() && !w.restarted && !w.junk:
		w.t.Fatal("the door does not say that it is empty")
	case word.Stamps != (s.Phase == election.Voting && !s.Stopped):
		w.t.Fatalf("the door says %+v, and the log %+v", word, s)
	}
	if ahead := w.door.doorState().word(s.Closing + 60); ahead.Stamps != w.inTime() || ahead.Empty {
		w.t.Fatalf("a door that has missed a postponement says %+v", ahead)
	}
	if bits := 64 * len(w.door.is.follower.stamped.bits); bits > w.MaxSlots()+64 {
		w.t.Fatalf("the door holds %d bits", bits)
	}
}

func (w *doorWorld) step(random *rand.Rand) {
	slot, s := random.IntN(doorMembers), w.State.Schedule()
	switch n := random.IntN(100); {
	case n < 15:
		w.arrive(slot)
	case n < 60:
		w.claim(slot, w.stamps[slot])
	case n < 65:
		w.claim(slot, nil)
	case n < 68: // Another issuer has dated this one too late.
		w.claim(slot, w.Stamp(slot, 1, s.Closing+12))
	case n < 90:
		time.Sleep(time.Duration(random.IntN(9000)) * time.Millisecond)
	case n < 92:
		w.start()
		w.restarted = true
	case n < 94:
		junk := []int{doorMembers, w.MaxSlots() + 1000, math.MaxInt32}[random.IntN(3)]
		_, err := w.door.Stamp(w.t.Context(), election.Arrival{Slot: junk})
		w.junk = w.junk || err == nil && junk == doorMembers
	case s.Stopped && s.Phase == election.Voting:
		w.Post(new(election.LastCall))
	case s.Stopped:
	case n < 96:
		w.Post(new(election.Stop))
	case n < 98:
		w.Post(&election.Extend{Deadline: max(s.Closing, time.Now().Unix()) + 5})
	}
}

// A door stamps and passes exactly those who are in time, and is empty only once nobody can come.
func TestADoorKeepsItsWord(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := &doorWorld{t: t, stamps: map[int]*election.Stamp{}}
				w.Poll = electiontest.New(t, electiontest.Config{Members: doorMembers, Edit: func(m *election.Manifest) {
					m.Opens, m.Closes, m.GraceSeconds, m.MemberLimit = time.Now().Unix(), time.Now().Unix()+20, 60, 1000
					m.ClosesByHand = true
				}})
				w.start()
				w.Open()
				w.voters = w.NewVoters(doorMembers)
				random := rand.New(rand.NewPCG(seed, 0))
				for range 100 {
					w.step(random)
					w.checkWord()
				}
			})
		})
	}
}

func TestPlantedBugsOfTheDoor(t *testing.T) {
	for name, bug := range map[string]planttest.Bug{
		"a restart forgets that it forgot": {File: "stamped.go", Right: "s.state.Summary().Phase < election.Voting", Wrong: "true"},
		"junk takes memory":                {File: "stamped.go", Right: "slot < s.state.Election().MaxSlots()", Wrong: "slot < 1<<20"},
		"it stamps after a stop":           {File: "door.go", Right: "case d.called() || d.pastCutoff():", Wrong: "case d.pastCutoff():"},
		"any stamp passes":                 {File: "door.go", Right: "!d.Timely(claim.Stamp.Time)", Wrong: "false"},
		"the asker's time is ignored":      {File: "door.go", Right: "late := d.pastCutoff() && d.Closing >= closing", Wrong: "late := d.pastCutoff()"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug.Fails(t, "-failfast", "-run", "TestADoorKeepsItsWord", ".")
		})
	}
}

// No clock tells of the officer's stop.
func TestADoorThatIsCutOffStampsOnlyInAPollThatClosesByTheClock(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		w := &doorWorld{t: t, Poll: electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) {
			m.Opens, m.Closes, m.GraceSeconds, m.ClosesByHand = 1, time.Now().Unix()+3600, 60, byHand
		}})}
		w.start()
		w.Open()
		// The second has been paused, and has yet to find out what it missed.
		for _, news := range []boardapi.News{{Heard: 1, Latest: time.Now()}, {Heard: 5, CanCast: true, Latest: time.Now().Add(-time.Minute)}} {
			w.door.watch.News.Set(news)
			if _, err := w.door.Stamp(t.Context(), election.Arrival{}); (err != nil) != byHand {
				t.Errorf("by hand %v, with %+v: %v", byHand, news, err)
			}
		}
	}
}
