package mixer_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/mixerapi"
)

// endTagged returns a list that nobody else holds either half of. Lists for two rows differ only in their last column.
func (h *hop) endTagged(row int) []byte {
	rows := h.tagged(0)
	clear(rows[(row+1)*h.list.RowSize-group.ElementSize:][:group.ElementSize])
	return rows
}

// swapFile puts the first chunk of some false rows in the file that holds the first chunk of the true ones.
func (h *hop) swapFile(trueRows, falseRows []byte) {
	_, data := h.c.Folders(mixtest.Mixer(taker))
	name := sha256.Sum256(h.list.Layout().Cut(trueRows)[0])
	h.c.Check(os.WriteFile(chunk.Folder(data).Path(name), h.list.Layout().Cut(falseRows)[0], 0o600))
}

// stepwise fails the test if a shuffle stores one step twice, through all the mixer's restarts.
type stepwise struct {
	mixer.Prover
	lists.Store
	t    *testing.T
	made *sync.Map
}

func (s stepwise) Shuffle(ctx context.Context, task shuffling.Task, work lists.Work) (*shuffling.Output, error) {
	s.Store = work.Store
	work.Store = s
	return s.Prover.Shuffle(ctx, task, work)
}

func (s stepwise) Put(name string, data []byte) {
	_, repeated := s.made.Swap(name, true)
	if repeated {
		s.t.Errorf("the step %s was made twice", name)
	}
	s.Store.Put(name, data)
}

// The mixer is stopped between its two halves, and its disk is harmed. It must finish the very list that it began.
// A swap puts a tagged row under the true chunk's name, before the first shuffle or before the second.
func TestHarmBetweenTheHalves(t *testing.T) {
	for _, harm := range []string{"kill", "rot", "swap while running", "swap while stopped"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			h := newHop(t)
			_, data := h.c.Folders(mixtest.Mixer(taker))
			var options mixer.Options
			if harm == "kill" {
				made := new(sync.Map)
				options.Wrap = func(honest mixer.Prover) mixer.Prover { return stepwise{Prover: honest, t: t, made: made} }
				h.c.Stop(taker)
				h.c.Start(taker, options)
			}
			input := h.endTagged(0)
			h.awaitHeld(taker, h.offerHalf(input))
			if harm == "swap while running" {
				h.swapFile(input, h.tagged(7))
			}
			h.name(input)
			early := h.awaitHeld(taker+1, h.awaitHalf())
			h.c.Stop(taker)
			switch harm {
			case "rot":
				h.c.Check(rot(data))
			case "swap while running":
				h.c.Check(os.RemoveAll(data))
			case "swap while stopped":
				h.swapFile(input, h.tagged(7))
			}
			h.keep(input, h.list)
			h.c.Start(taker, options)
			release := h.awaitStatus(func(r mixerapi.Report) bool { return len(r.Released) > 0 }).Released[0]
			output := h.list
			output.Index = release.Output
			_, final := h.firstHalf(h.awaitHeld(taker, output))
			if release.Attempt != 1 || !bytes.Equal(early, final) {
				t.Errorf("attempt %d ends with another first half than went ahead", release.Attempt)
			}
		})
	}
}

// From one snapshot of its disk, and on two branches of the log, the mixer is named two lists with
// the same first half. Neither is ever completed. If one seed served both, the last halves would expose a row.
func TestOneHalfUnderTwoNames(t *testing.T) {
	t.Parallel()
	h := newHop(t)
	replica := election.Party{Role: election.Board}
	h.awaitHeld(taker, h.offerHalf(h.endTagged(0)))
	h.c.AcceptRisk = true // The other mixers would keep the board from forking.
	h.c.Stop(taker)
	h.c.Stop(taker + 1)
	h.c.StopNode(replica)
	restore := saveFolders(t, h.c, replica, mixtest.Mixer(taker))
	seen := map[string]bool{}
	for branch := range 2 {
		restore()
		h.c.StartBoard()
		h.name(h.endTagged(branch))
		h.c.Start(taker, mixer.Options{})
		half := h.awaitHalf()
		for row := range slices.Chunk(h.awaitHeld(taker, half), half.RowSize) {
			if seen[string(row)] {
				t.Fatal("the halves of two inputs share a row")
			}
			seen[string(row)] = true
		}
		h.c.Stop(taker)
		h.c.StopNode(replica)
	}
}

// The puppet names one list after another, whose last halves it withholds or spoils. The mixer soon stops guessing,
// and completes none. Then an honest mixer takes the puppet's place, and nobody is blamed or moved.
func TestHalvesThatLeadNowhere(t *testing.T) {
	t.Parallel()
	const guesses = 7
	h := newHop(t)
	h.offerHalf(h.endTagged(0))
	for guess := range guesses {
		input := h.endTagged(guess)
		if guess%2 == 1 {
			copy(input[len(input)-group.ElementSize:], bytes.Repeat([]byte{0xff}, group.ElementSize))
			h.keep(input, h.list)
		}
		h.name(input)
		report := h.awaitStatus(func(r mixerapi.Report) bool { return len(r.Halves) > guess })
		if len(report.Released) > 0 || len(report.Lent) > 0 {
			t.Fatalf("it gave out more than halves: %+v", report)
		}
	}
	h.name(h.endTagged(guesses))
	if eventually(h.c, time.Second, func() bool { return len(entriesBy(h.c, taker, election.KindAttempt)) > guesses }) {
		t.Error("it goes on guessing")
	}
	h.c.Stop(0)
	h.c.Start(0, mixer.Options{})
	report := h.c.VerifyEveryLink()
	if moves := h.c.Await(0, election.KindMove); len(moves) > 0 || len(report.Rejected) > 0 {
		t.Errorf("there are %d votes to move a mixer, and these were rejected: %v", len(moves), report.Rejected)
	}
}
