package registrar

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"hustings/internal/party/registrar/event"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// The board cannot show whose a slot is, and no member can vote with codes from two orders of the slots. So the first
// registrar gives each order that it draws a random name, which goes with the slot file and with its keys on the board.

// DrawOf returns the name of the order of the book's first slots, or zero if it has none.
func (b *Book) DrawOf(slots int) (draw election.Draw, err error) {
	name := ""
	err = b.DB.EventsOf(event.NoSlot, func(e event.Event) {
		if e.Kind == event.Drawn && e.Number == slots {
			name = e.Detail
		}
	})
	if err != nil {
		return draw, err
	}
	return ParseDraw(name)
}

// ParseDraw reads the name of a draw, which may be empty.
func ParseDraw(name string) (draw election.Draw, err error) {
	decoded, err := hex.DecodeString(name)
	if err != nil || name != "" && len(decoded) != len(draw) {
		return draw, fmt.Errorf("%.40q is not the name of a draw", name)
	}
	copy(draw[:], decoded)
	return draw, nil
}

// awaitSameDraw returns nil once the first registrar has published the order that this book has.
func (b *Book) awaitSameDraw(ctx context.Context) error {
	if b.id.Self.Index == 0 || !b.id.Election.Rules().Draws {
		return nil
	}
	first := b.id.Election.Registrars[0].Name
	for told := false; ; told = true {
		if err := b.Sync(ctx); err != nil {
			return err
		}
		v, size := b.View(), b.Len()
		if v.Lengths[v.Self] == size || v.LastCall {
			return nil // There is nothing that could be published.
		}
		// If the first has published fewer slots than this book has, the rest may be to come.
		if common := min(size, v.Lengths[0]); common == size || common > b.Owned() {
			if same, err := b.sharesDraw(v, common); err != nil || same && common == size {
				return err
			} else if !same {
				return fmt.Errorf("%s has published other slots than those of the slot file that you imported, and no member could vote with codes from both: "+
					"ask it for a new slot file, and import the list with --slots", first)
			}
		}
		if !told {
			b.WarnOf(fmt.Errorf("waiting for %s to publish these slots first, since it may yet draw them again", first))
		}
		if !wait.Sleep(ctx, time.Second) {
			return fmt.Errorf("%s has yet to publish these slots: %w", first, context.Cause(ctx))
		}
	}
}

// sharesDraw reports whether the first registrar has published the order of the book's first slots.
// If either has no name for it, only a slot file's word that they are published shows that.
func (b *Book) sharesDraw(v *View, slots int) (bool, error) {
	own, err := b.DrawOf(slots)
	if none := (election.Draw{}); own == none || v.Draws[slots] == none {
		return b.Owned() >= slots, err
	}
	return own == v.Draws[slots], err
}
