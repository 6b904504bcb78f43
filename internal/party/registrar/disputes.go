package registrar

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// A slot is disputed if the registrars have not all published it in the same class. The board treats it as struck,
// but no entry says so: the classes are in the rows of the registrars' lists.

// WhyDisputed explains such a slot to the registrar.
const WhyDisputed = "the registrars have published this member in different classes, so they cannot vote until every registrar has imported a list with the same class, and readmitted them"

// findDisputes compares the classes of the slots that every registrar has published since it last did.
func (b *Book) findDisputes(ctx context.Context, v *View) error {
	e, first, end := b.id.Election, v.Compared, slices.Min(v.Lengths)
	if len(e.Classes) == 1 || len(e.Registrars) == 1 || first >= end {
		return nil
	}
	// Chunks are tried for without end.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(remote.ReadTimeout, cancel)
	defer stalled.Stop()
	// The board counts the disputes among the slots that have joined the roll, which spares reading a large one that has none.
	if first < v.Size {
		if status, err := boardapi.BestStatus(ctx, b.id.Peers(election.Board)); err != nil {
			return err
		} else if status.Size >= v.Read && status.Disputed == 0 {
			first = v.Size
		}
	}
	var rolls []election.Entry
	if first < end {
		var err error
		if rolls, err = b.id.Board.AllEntries(ctx, election.KindRoll); err != nil {
			return err
		}
	}
	classes := make([][]uint16, len(e.Registrars))
	for _, entry := range rolls {
		roll, ok := entry.(*election.Roll)
		// A registrar's entries follow on from each other, unless the replicas have left one out.
		if !ok || roll.First+roll.Keys.Rows <= first || roll.First > first+len(classes[roll.Registrar]) {
			continue
		}
		slot := roll.First
		if err := chunk.Stream(ctx, b.id.Board.Chunks(), roll.Keys, func(rows []byte) {
			stalled.Reset(remote.ReadTimeout)
			for row := range slices.Chunk(rows, e.RollRowSize()) {
				if slot == first+len(classes[roll.Registrar]) {
					classes[roll.Registrar] = append(classes[roll.Registrar], uint16(election.ReadClass(row[group.ElementSize:])))
				}
				slot++
			}
		}); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(classes, func(own []uint16) bool { return len(own) < end-first }) {
		return errors.New("the replicas have not listed all of the roll")
	}
	disputed := map[int]bool{}
	maps.Copy(disputed, v.Disputed)
	for i := range end - first {
		if slices.ContainsFunc(classes, func(own []uint16) bool { return own[i] != classes[0][i] }) {
			disputed[first+i] = true
		}
	}
	v.Compared = end
	v.Disputed = disputed
	return nil
}
