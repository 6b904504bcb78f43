package mixer

import (
	"context"

	"hustings/internal/crypto/shuffle/shuffler"
)

// leastPrepared is the number of ballots from which building the tables would hold up a hop.
const leastPrepared = 1 << 16

// prepareTables builds the public tables that re-encrypt, while nobody waits for them. It builds larger
// ones as the box fills, and drops them once the chain has this mixer's shuffle.
func (b *box) prepareTables(ctx context.Context) error {
	defer b.tables.Store(nil)
	s, err := b.growTables(ctx)
	if err != nil {
		return err
	}
	tables := b.tables.Load()
	_, hasTurn := s.nextPlace(b.Self)
	if tables != nil && !hasTurn {
		tables.SetAside(s.Ballots)
	}
	_, err = b.await(ctx, func(s snapshot) bool { return !s.due(b.Self) })
	return err
}

// growTables keeps the tables large enough for the box until the close.
func (b *box) growTables(ctx context.Context) (snapshot, error) {
	for enoughFor := leastPrepared; ; {
		s, err := b.await(ctx, func(s snapshot) bool { return s.Ballots > enoughFor || s.Closed })
		if err != nil || s.Closed {
			return s, err
		}
		enoughFor = 3 * s.Ballots
		tables := shuffler.NewTables(s.Mix.Params, enoughFor)
		b.tables.Store(tables)
		tables.Build()
	}
}

// tablesFor returns the tables for a shuffle of the box.
func (b *box) tablesFor(s snapshot) *shuffler.Tables {
	prepared := b.tables.Load()
	if prepared != nil {
		return prepared
	}
	return shuffler.NewTables(s.Mix.Params, s.Ballots)
}
