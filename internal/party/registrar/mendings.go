package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// An old copy of a book may hold an agreed reading that clerks have mended since. The key folder shows that,
// and the replicas do if the key folder went back too. See journal/restore-undid-a-mending.md.

// mended says that a clerk began to change the agreed paper with its number. Its detail is the time in nanoseconds since 1970. It has no slot.
const mended State = "paper-mended"

var errLostMending = errors.New("clerks once mended a paper, and the roll lacks that, so this folder has gone back to a snapshot: " +
	"run 'hustings roll accept-copy', and have every paper keyed again")

// noteMending must succeed before a keying that changes an agreed paper.
func (b *Book) noteMending(ctx context.Context, number int) error {
	if err := b.db.NoteMending(number); err != nil {
		return err
	}
	if err := b.record(mended, noSlot, number, strconv.FormatInt(time.Now().UnixNano(), 10)); err != nil {
		return err
	}
	if err := b.Deposit(ctx); err != nil {
		return fmt.Errorf("paper %d is unchanged, so save it again later: %w", number, err)
	}
	return nil
}

// mendings returns the time of each, in order.
func (b *Book) mendings() (times []int64, err error) {
	events, err := b.eventsOf(noSlot)
	if err != nil {
		return nil, err
	}
	for _, e := range events {
		if State(e.Kind) != mended {
			continue
		}
		at, err := strconv.ParseInt(e.Detail, 10, 64)
		if err != nil {
			return nil, err
		}
		times = append(times, at)
	}
	return times, nil
}

// knowsOfMending reports whether the book has the mending of some time, or was accepted as an old copy since, which drops outdated readings.
func (b *Book) knowsOfMending(at int64) (bool, error) {
	g, errGaps := b.gaps()
	times, err := b.mendings()
	return time.Unix(0, at).Unix() <= g.restoredAt || slices.Contains(times, at), errors.Join(errGaps, err)
}
