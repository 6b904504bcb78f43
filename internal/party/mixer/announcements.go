package mixer

import (
	"context"
	"maps"
	"sync"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/mixerapi"
)

// maxLoans bounds one series of loans. No blob has more chunks.
const maxLoans = election.MaxIndexSize/len(election.Hash{}) + 1

// announced is what one mixer has said of a stack: its last release and half, and the shares that it lends.
type announced struct {
	mixerapi.Release
	half   mixerapi.Half
	shares []election.Hash
}

// announcements is never changed in place, since snapshots share it.
type announcements map[election.Party]announced

// listen follows the other mixers' announcements.
func (m *mixer) listen(ctx context.Context) error {
	var wg sync.WaitGroup
	for i, peer := range m.Peers(election.Mixer) {
		if other := (election.Party{Role: election.Mixer, Index: i}); other != m.Self {
			wg.Go(func() {
				mixerapi.Watch(ctx, peer, func(status mixerapi.Report) {
					for _, loan := range status.Lent {
						m.hear(loan.Box, other, func(a *announced) { a.shares = withLoan(a.shares, loan) })
					}
					for _, half := range status.Halves {
						m.hear(half.Box, other, func(a *announced) { a.half = half })
					}
					for _, release := range status.Released {
						m.hear(release.Box, other, func(a *announced) { a.Release = release })
					}
					m.Verifier.Preview(status.Entry)
				})
			})
		}
	}
	wg.Wait()
	return nil
}

func (m *mixer) hear(box int, from election.Party, change func(*announced)) {
	if box < 0 || box >= len(m.heardOf) {
		return
	}
	m.heardOf[box].Update(func(old announcements) announcements {
		heard, theirs := announcements{}, old[from]
		maps.Copy(heard, old)
		change(&theirs)
		heard[from] = theirs
		return heard
	})
}

func withLoan(series []election.Hash, loan mixerapi.Loan) []election.Hash {
	if loan.At == 0 {
		series = nil
	}
	if loan.At == len(series) && loan.At < maxLoans && loan.Hash != (election.Hash{}) {
		return append(series, loan.Hash)
	}
	return series
}
