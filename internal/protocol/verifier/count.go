package verifier

import (
	"context"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
	"hustings/internal/protocol/count"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// Count is the count of a verified mix.
type Count struct {
	Result *count.Result
	// Seed is what the lots were drawn from.
	Seed count.Seed
	// Poll holds the plaintext papers, as for a BLT file or a recount.
	Poll *count.Poll
}

// countVotes counts once every box is open.
func (v *Verifier) countVotes(ctx context.Context) error {
	t, tallies := transcript.New("hustings/v1/lot-seed", v.election.ID), make([]*count.Tally, len(v.Boxes))
	for i, b := range v.Boxes {
		for tallies[i] == nil {
			v.mu.Lock()
			opened, changed := b.opened, b.changed.Next()
			if b.folded != nil && b.folded.opened != nil {
				opened = b.folded.opened
			}
			v.mu.Unlock()
			if opened != nil {
				tallies[i] = opened.tally
				t.Append("plaintext", opened.lot)
			} else if !wait.For(ctx, changed) {
				return nil
			}
		}
	}
	digest := t.Digest("seed")
	seed := count.Seed(digest[:])
	poll := v.election.Poll(v.config.State.Facts(), tallies)
	counted := &Count{Result: poll.Count(seed), Seed: seed, Poll: poll}
	v.update(func() { v.count = counted })
	return nil
}

func (m *Mix) addPlaintexts(tally *count.Tally, plaintexts []byte) {
	const elementsPerTask = 2048
	w, size := m.Box.Width(), m.Params.ShareSize()
	parallel.Do(len(plaintexts)/size, elementsPerTask/w, func(lo, hi int) {
		payloads := make([]count.Payload, 0, (hi-lo)*w)
		for row := range slices.Chunk(plaintexts[lo*size:hi*size], size) {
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
		tally.AddSpoiled(hi - lo - len(payloads)/w)
	})
}
