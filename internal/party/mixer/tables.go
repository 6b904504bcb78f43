package mixer

import (
	"context"

	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/verifier"
)

// leastPrepared is the number of ballots from which building the tables would hold up a hop.
const leastPrepared = 1 << 16

// sizedTables re-encrypt up to so many ballots at their full speed.
type sizedTables struct {
	*shuffler.Tables
	enoughFor int
}

// growTables builds the public tables that re-encrypt, while nobody waits for them. It builds larger
// ones as the stacks fill. At the close, it returns them by each stack's first box.
func (m *mixer) growTables(ctx context.Context) (verifier.Status, map[int]sizedTables, error) {
	for tables, papers := map[int]sizedTables{}, 0; ; {
		s, err := m.Verifier.Wait(ctx, func(s verifier.Status) bool { return s.Closed || s.Papers() > papers })
		if err != nil || s.Closed {
			return s, tables, err
		}
		older := tables
		tables, papers = map[int]sizedTables{}, s.Papers()
		for _, filling := range s.Filling {
			own := older[filling.Params.Index]
			if filling.Ballots > max(own.enoughFor, leastPrepared) {
				own = sizedTables{shuffler.NewTables(filling.Params, 3*filling.Ballots), 3 * filling.Ballots}
				go own.Build() // The close must not wait for it.
			}
			tables[filling.Params.Index] = own
		}
	}
}

// keepTables gets the memory for the shuffle ready, and drops the tables once the chain has that shuffle.
func (b *stack) keepTables(ctx context.Context) error {
	defer b.tables.Store(nil)
	status, _ := b.checks.Status()
	s := newSnapshot(status, nil)
	if _, hasTurn := s.nextPlace(b.Self); !hasTurn && b.tables.Load() != nil {
		b.tables.Load().SetAside(s.Input.Rows)
	}
	_, err := b.await(ctx, func(s snapshot) bool { return !s.due(b.Self) })
	return err
}

// tablesFor returns the tables for a shuffle of the stack.
func (b *stack) tablesFor(s snapshot) *shuffler.Tables {
	prepared := b.tables.Load()
	if prepared != nil {
		return prepared
	}
	return shuffler.NewTables(s.Mix.Params, s.Input.Rows)
}
