package verifier

import (
	"context"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/transcript"
	"hustings/internal/protocol/count"
	"hustings/internal/util/parallel"
)

// Count is the count of a verified mix.
type Count struct {
	Result *count.Result
	// Seed is what the lots were drawn from.
	Seed count.Seed
	// Poll holds the plaintext papers, as for a BLT file or a recount.
	Poll *count.Poll
}

// countVotes counts once every stack is open.
func (v *Verifier) countVotes(ctx context.Context) error {
	if _, err := v.Wait(ctx, func(s Status) bool { return s.Closed }); err != nil {
		return err
	}
	tallies, lots := make([]*count.Tally, len(v.election.Boxes)), make([][]byte, len(v.election.Boxes))
	for _, b := range v.Stacks() {
		opened, err := await(ctx, b.watchOpened, func(opened *openedStack) bool { return opened != nil })
		if err != nil {
			return err
		}
		for i, part := range b.Parts {
			tallies[part.Box], lots[part.Box] = opened.tallies.ofBox[i], opened.lot
		}
	}
	t := transcript.New("hustings/v1/lot-seed", v.election.ID)
	for _, lot := range lots {
		t.Append("plaintext", lot)
	}
	digest := t.Digest("seed")
	seed := count.Seed(digest[:])
	poll := v.election.Poll(v.config.State.Facts(), tallies)
	counted := &Count{Result: poll.Count(seed), Seed: seed, Poll: poll}
	v.update(func() { v.count = counted })
	return nil
}

func (b *Stack) watchOpened() (*openedStack, <-chan struct{}) {
	b.v.mu.Lock()
	defer b.v.mu.Unlock()
	if b.folded != nil && b.folded.opened != nil {
		return b.folded.opened, b.changed.Next()
	}
	return b.opened, b.changed.Next()
}

// tallies gives each of a stack's plaintexts to the tally of the box in whose rows it lies.
type tallies struct {
	width int
	ofBox []*count.Tally
	ends  []int // the row at which each box ends
}

func (m *Mix) newTallies() tallies {
	t, end := tallies{width: m.Stack.Width()}, 0
	for _, part := range m.Stack.Parts {
		end += part.Count
		t.ofBox = append(t.ofBox, count.NewTally(m.Election.Boxes[part.Box].Layout))
		t.ends = append(t.ends, end)
	}
	return t
}

// addSlices takes all the plaintexts, whose chunks were dealt out to the slices in turn.
func (t tallies) addSlices(ctx context.Context, parts []lists.List) error {
	return parallel.Ranges(len(parts), 1, func(i, _ int) error {
		for chunk := range parts[i].(blobList).Hashes {
			plaintexts, err := parts[i].Chunk(ctx, chunk)
			if err != nil {
				return err
			}
			t.addChunk(chunk*len(parts)+i, plaintexts)
		}
		return nil
	})
}

// addChunk takes the chunk of the plaintexts that has a number.
func (t tallies) addChunk(number int, plaintexts []byte) {
	const elementsPerTask = 2048
	size := t.width * group.ElementSize
	first := number * lists.ChunkRows(size)
	parallel.Do(len(plaintexts)/size, elementsPerTask/t.width, func(lo, hi int) {
		for lo < hi {
			box, _ := slices.BinarySearch(t.ends, first+lo+1)
			end := min(hi, t.ends[box]-first)
			addPlaintexts(t.ofBox[box], t.width, plaintexts[lo*size:end*size])
			lo = end
		}
	})
}

func addPlaintexts(tally *count.Tally, width int, plaintexts []byte) {
	payloads := make([]count.Payload, 0, len(plaintexts)/group.ElementSize)
	for row := range slices.Chunk(plaintexts, width*group.ElementSize) {
		start := len(payloads)
		for element := range slices.Chunk(row, group.ElementSize) {
			payload, ok := group.Extract((*group.Element)(element))
			if !ok {
				payloads = payloads[:start]
				break
			}
			payloads = append(payloads, payload)
		}
	}
	tally.Add(payloads)
	tally.AddSpoiled((len(plaintexts)/group.ElementSize - len(payloads)) / width)
}
