package registrar

import (
	"context"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// reportEvery is how often a long mailing tells the board how far it has come.
	reportEvery = 10 * time.Minute
	reportWait  = 15 * time.Second
)

// report tells the board how many of this registrar's codes have gone out, if that
// has changed. Members need their codes whatever the board does, so a failure is
// only a warning, and the next command makes up for it.
func (b *Book) report(ctx context.Context) {
	v := b.board
	if !b.id.Election.Has(election.KindDelivery) || v.LastCall || ctx.Err() != nil {
		return
	}
	last := v.Delivery
	next := election.Delivery{Registrar: b.id.Self.Index, Number: last.Number + 1}
	for slot := range v.Lengths[b.id.Self.Index] {
		if state := b.state(slot); state.Undelivered() {
			next.Unsent++
		} else if state != Struck && state != Striking {
			next.Sent++
		}
	}
	if next.Sent == last.Sent && next.Unsent == last.Unsent {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	if receipt, err := b.id.Board.Submit(ctx, b.id.Sign(&next)); err == nil {
		b.readAtLeast(receipt)
		v.Delivery = next
	} else if b.Warn != nil {
		b.Warn(fmt.Errorf("the board's count of codes sent stays as it was until 'hustings roll status' is run: %w", err))
	}
}
