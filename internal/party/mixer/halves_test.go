package mixer_test

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/mixerapi"
)

// A hop has a puppet in the first mixer's place, with an open attempt, and a real mixer after it.
type hop struct {
	*puppet
	t *testing.T
	// list is the shape of the lists, and rows are those of the ballots.
	list election.Blob
	rows []byte
}

const taker = 1

func newHop(t *testing.T) *hop {
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Contests: wideContests}, Ballots: 230})
	h := &hop{puppet: newPuppet(c), t: t}
	c.StopPoll()
	h.list = c.Close()
	h.rows = c.Read(h.list)
	c.Submit(c.Sign(&election.Attempt{Number: 1, Shuffling: election.Shuffling{Input: firstList(c), Rows: 4}}))
	return h
}

// tagged returns the ballots with the identity in place of one row's first element.
func (h *hop) tagged(row int) []byte {
	rows := bytes.Clone(h.rows)
	clear(rows[row*h.list.RowSize:][:32])
	return rows
}

func (h *hop) firstHalf(rows []byte) (shape election.Blob, half []byte) {
	shape, _ = shuffling.FirstHalf(h.list)
	for row := range slices.Chunk(rows, h.list.RowSize) {
		half = append(half, row[:shape.RowSize]...)
	}
	return shape, half
}

// offerHalf has the puppet serve and announce the first half of some rows.
func (h *hop) offerHalf(rows []byte) election.Blob {
	shape, data := h.firstHalf(rows)
	half := h.keep(data, shape)
	h.say(mixerapi.Report{Halves: []mixerapi.Half{{Attempt: 1, Index: half.Index}}})
	return half
}

// name has the puppet announce some rows as its output, and serve only their index.
func (h *hop) name(rows []byte) {
	list := h.c.WriteList(rows)
	index, err := h.c.Chunks.Get(h.c.Ctx, list.Index)
	h.c.Check(err)
	_, err = h.store.Put(index)
	h.c.Check(err)
	h.say(mixerapi.Report{Released: []mixerapi.Release{{Attempt: 1, Output: list.Index}}})
}

func (h *hop) read(index int, blob election.Blob) ([]byte, error) {
	_, data := h.c.Folders(mixtest.Mixer(index))
	return chunktest.ReadAll(h.c.Ctx, chunk.Folder(data), blob)
}

func (h *hop) awaitHeld(index int, blob election.Blob) (rows []byte) {
	held := eventually(h.c, time.Minute, func() bool {
		var err error
		rows, err = h.read(index, blob)
		return err == nil
	})
	if !held {
		h.t.Fatalf("mixer %d did not fetch the half", index+1)
	}
	return rows
}

func (h *hop) awaitStatus(done func(mixerapi.Report) bool) (report mixerapi.Report) {
	reached := eventually(h.c, time.Minute, func() bool {
		report, _ = mixerapi.Ask(h.c.Ctx, h.c.Identity(mixtest.Mixer(0)).Peer(mixtest.Mixer(taker)), time.Second) // It is asked again.
		return done(report)
	})
	if !reached {
		h.t.Fatalf("the mixer's status stays %+v", report)
	}
	return report
}

// awaitHalf returns the half that the mixer after the puppet gives out.
func (h *hop) awaitHalf() election.Blob {
	half, _ := shuffling.FirstHalf(h.list)
	half.Index = h.awaitStatus(func(r mixerapi.Report) bool { return len(r.Halves) > 0 }).Halves[0].Index
	return half
}

func (h *hop) files() int {
	_, data := h.c.Folders(mixtest.Mixer(taker))
	files, err := os.ReadDir(data + "/chunk")
	h.c.Check(err)
	return len(files)
}

// The puppet withholds its last half. The third mixer gets the second's first half all the same, and the second
// stores nothing more. After a restart, and with the last half, it finishes the list that it had begun.
func TestAHalfGoesAhead(t *testing.T) {
	t.Parallel()
	h := newHop(t)
	h.awaitHeld(taker, h.offerHalf(h.tagged(0)))
	before := h.files()
	if attempts := entriesBy(h.c, taker, election.KindAttempt); len(attempts) > 0 {
		t.Fatal("a seed was drawn for a list that has no name")
	}
	input := h.tagged(0)
	shape, _ := shuffling.FirstHalf(h.list)
	clear(input[shape.RowSize:h.list.RowSize]) // The ballots' own chunks must not stand in for the last half.
	h.name(input)
	half := h.awaitHalf()
	early := h.awaitHeld(taker+1, half)
	h.c.Stop(taker)
	const indexes = 2
	if added := h.files() - before; added != half.Chunks()+indexes {
		t.Errorf("it stored %d chunks for a half of %d", added, half.Chunks())
	}
	h.keep(input, h.list)
	h.c.Start(taker, mixer.Options{})
	release := h.awaitStatus(func(r mixerapi.Report) bool { return len(r.Released) > 0 }).Released[0]
	output := h.list
	output.Index = release.Output
	if _, final := h.firstHalf(h.awaitHeld(taker, output)); release.Attempt != 1 || !bytes.Equal(early, final) {
		t.Error("the half that went ahead is not that of the output")
	}
}

// The puppet offers a half with a tagged row, and then names the true list. The mixer is wiped, and
// shuffles again under the same seed. If it had used the tagged half, its two outputs would differ in just that row.
func TestAFalseHalfIsNeverShuffled(t *testing.T) {
	t.Parallel()
	h := newHop(t)
	h.awaitHeld(taker, h.offerHalf(h.tagged(7)))
	h.keep(h.rows, h.list)
	h.name(h.rows)
	first := h.awaitHalf()
	h.c.Stop(taker)
	_, data := h.c.Folders(mixtest.Mixer(taker))
	h.c.Check(os.RemoveAll(data))
	h.c.Start(taker, mixer.Options{})
	if second := h.awaitHalf(); second != first {
		t.Error("one seed gave out two first halves")
	}
}

// The puppet offers one half after another, also after the mixer has restarted. A busy machine can only make the later ones seem fewer.
func TestAMixerTakesOneHalf(t *testing.T) {
	t.Parallel()
	h := newHop(t)
	h.awaitHeld(taker, h.offerHalf(h.tagged(0)))
	for row := 1; row <= 2; row++ {
		another := h.offerHalf(h.tagged(row))
		if row == 2 {
			h.c.Stop(taker)
			h.c.Start(taker, mixer.Options{})
		}
		if eventually(h.c, 2*time.Second, func() bool { return stores(h.c, mixtest.Mixer(taker), another) }) {
			t.Errorf("it took half number %d", row+1)
		}
	}
}
