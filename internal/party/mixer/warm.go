package mixer

import (
	"context"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// leastWarmed is the number of ballots from which a cold link costs a hop more than a round trip or two.
	leastWarmed = 1 << 12
	// staysWarm is well within the time for which idle connections are kept.
	staysWarm = 20 * time.Second
)

// warmUp gets the link from the mixer before this one ready, at the last call, and again at the close if that was slow to come.
func (m *mixer) warmUp(ctx context.Context) error {
	m.chunks.LendFillers(ctx)
	var warmed time.Time
	for _, phase := range []election.Phase{election.Closing, election.Mixing} {
		if err := m.Await(ctx, func(s election.Summary) bool { return s.Phase >= phase }); err != nil {
			return err
		}
		if s := m.State.Summary(); m.Self.Index > 0 && s.Ballots >= leastWarmed && s.Phase < election.Final && time.Since(warmed) > staysWarm {
			m.Swarm.Warm(ctx, m.Peer(election.Party{Role: election.Mixer, Index: m.Self.Index - 1}))
			warmed = time.Now()
		}
	}
	return nil
}
