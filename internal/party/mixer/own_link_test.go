package mixer_test

import (
	"context"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/mixtest"
)

// cancelling is an honest prover whose first output has two changes that cancel when its columns are joined.
type cancelling struct{ mixer.Prover }

func (p cancelling) Shuffle(ctx context.Context, t shuffling.Task, work lists.Work) (*shuffling.Output, error) {
	output, err := p.Prover.Shuffle(ctx, t, work)
	if err != nil || t.Number > 1 {
		return output, err
	}
	var rows []byte
	if err := chunk.Stream(ctx, output.Store, output.Blob, func(more []byte) { rows = append(rows, more...) }); err != nil {
		return nil, err
	}
	g := t.Shuffler.Group
	for c, change := range []int{2, -1} {
		element := rows[c*group.ElementSize:]
		changed := vec.Weighted(g, []group.Scalar{vec.One, vec.Signed(change)}, group.Element(element), g.Generator())
		copy(element, changed[:])
	}
	changed := chunk.NewWriterLike(output.Store.Put, output.Blob)
	if _, err := changed.Write(rows); err != nil {
		return nil, err
	}
	blob, err := changed.Finish()
	return &shuffling.Output{Store: output.Store, Blob: blob, Hashes: changed.Hashes()}, err
}

// The proof passes its maker's search for faults, and is logged. The mixer shuffles again only because it checks
// its own link as it does any other.
func TestAMixerRefusesItsOwnLinkThatPassedItsSearchForFaults(t *testing.T) {
	t.Parallel()
	wrap := mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return cancelling{honest} }}
	c := mixtest.New(t, mixtest.Config{Ballots: 7, Options: map[int]mixer.Options{2: wrap}})
	c.StopPoll()
	report := c.Verify()
	wantOrder(t, report, "mixer:1", "mixer:2", "mixer:3")
	if len(report.Rejected) != 1 || report.Rejected[0].Party != "mixer:3" {
		t.Errorf("rejected: %v", report.Rejected)
	}
}
