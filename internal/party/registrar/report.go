package registrar

import (
	"context"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

const (
	// ReportEvery is how often a long mailing tells the board how far it has come.
	ReportEvery = 10 * time.Minute
	reportWait  = 15 * time.Second
)

// SmallRoll is the most members that are counted again after work for one or a few. To count millions takes seconds.
const SmallRoll = 100_000

// Small reports whether Status is quick.
func (b *Book) Small() bool { return b.Len() <= SmallRoll }

// ReportAfter is ReportDelivery after work for a number of members.
func (b *Book) ReportAfter(ctx context.Context, members int) {
	switch {
	case !b.Small() && members <= SmallRoll/1000:
	case b.following.Load():
		b.reportDue.Store(true)
	default:
		b.ReportDelivery(ctx, nil)
	}
}

// reportWhenDue reports for the clerks until ctx ends, so that none of them waits for it.
func (b *Book) reportWhenDue(ctx context.Context) {
	for wait.Sleep(ctx, followEvery) {
		isDue := b.reportDue.Swap(false)
		if isDue {
			b.ReportDelivery(ctx, nil)
		}
	}
}

// ReportDelivery tells the board how many of this registrar's codes have gone out, if that
// has changed. Members need their codes whatever the board does, so a failure is
// only a warning, and the next command makes up for it. l may be nil.
func (b *Book) ReportDelivery(ctx context.Context, l *ledger) {
	if !b.id.Election.Has(election.KindDelivery) || b.View().LastCall || ctx.Err() != nil || !b.reporting.TryLock() {
		return
	}
	defer b.reporting.Unlock()
	if err := b.postDelivery(ctx, l); err != nil {
		b.WarnOf(fmt.Errorf("the board's count of codes sent stays as it was until 'hustings roll status' is run: %w", err))
	}
}

func (b *Book) postDelivery(ctx context.Context, l *ledger) (err error) {
	if l == nil {
		if l, err = b.readLedger(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	// Another process may have reported meanwhile.
	if err := b.Sync(ctx); err != nil {
		return err
	}
	v := b.View()
	next := election.Delivery{Registrar: v.Self, Number: v.Delivery.Number + 1}
	for slot := range v.Lengths[v.Self] {
		switch state := v.state(slot, l.of(slot)); {
		case state == Struck || state != Claimed && v.IsStriking(slot, l.of(slot)):
		case state.Undelivered() && (state != Waiting || !b.HasPortal()):
			next.Unsent++
		default:
			next.Sent++
		}
	}
	if next.Sent == v.Delivery.Sent && next.Unsent == v.Delivery.Unsent {
		return nil
	}
	receipt, err := b.id.Board.Submit(ctx, b.id.Sign(&next))
	if err != nil {
		return err
	}
	return b.Sync(ctx, receipt)
}
