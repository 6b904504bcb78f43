package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar/members"
)

// Additions are the members of new slots, who need not fit in memory.
type Additions struct {
	Count int
	// Each gives them to put, until that fails. In the order of their keys, they are stored many times faster.
	Each func(put func(Entry) error) error
}

// InSlots returns some members as those of the slots from first on.
func InSlots(first int, rows ...members.Row) Additions {
	return Additions{len(rows), func(put func(Entry) error) error {
		entries := make([]keyedEntry, len(rows))
		for i, row := range rows {
			entries[i] = keyed(Entry{first + i, row})
		}
		slices.SortFunc(entries, func(a, b keyedEntry) int { return cmp.Compare(a.key, b.key) })
		for _, e := range entries {
			if err := put(e.Entry); err != nil {
				return err
			}
		}
		return nil
	}}
}

// A keyedEntry is a row of the table of members.
type keyedEntry struct {
	Entry
	key, sum int64
}

func keyed(e Entry) keyedEntry {
	key := keyOf(e.ID())
	return keyedEntry{e, key, int64(e.Slot) + checksum(key, string(e.Row))}
}

// add stores the new members. It fails unless each new slot gets exactly one.
func (change Change) add(c *sqlite3.Conn) error {
	if err := change.supersede(c); err != nil {
		return err
	}
	superseded := map[int]bool{}
	for _, e := range change.Superseded {
		superseded[e.Slot] = true
	}
	filled := make([]bool, change.Added.Count)
	produce := func(put func(keyedEntry) error) error {
		return change.Added.Each(func(e Entry) error {
			i := e.Slot - change.First
			if i < 0 || i >= len(filled) || filled[i] {
				return errSeats
			}
			filled[i] = true
			if superseded[e.Slot] {
				return nil
			}
			return put(keyed(e))
		})
	}
	err := inBatches(produce, func(batch []keyedEntry) error { return insert(c, batch) })
	if err == nil && slices.Contains(filled, false) {
		return errSeats
	}
	return err
}

var errSeats = errors.New("the new members do not each have one of the new slots")

// insert puts many members in a statement, which is faster.
func insert(c *sqlite3.Conn, batch []keyedEntry) error {
	const most = 100
	rest := len(batch) - len(batch)%most
	for _, part := range [][]keyedEntry{batch[:rest], batch[rest:]} {
		n := max(1, min(most, len(part)))
		err := execute(c, "INSERT INTO members VALUES "+strings.Repeat(", (?, ?, ?, ?)", n)[2:], part, n, func(s *sqlite3.Stmt, i int, e keyedEntry) error {
			return errors.Join(s.BindInt64(4*i+1, e.key), s.BindInt(4*i+2, e.Slot), s.BindText(4*i+3, string(e.Row)), s.BindInt64(4*i+4, e.sum))
		})
		if errors.Is(err, sqlite3.CONSTRAINT_PRIMARYKEY) {
			return cmp.Or(nameCollision(c, part), err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// nameCollision returns an error that names two ids with one key. One roll of 60 million in 5,000 has such a pair.
func nameCollision(c *sqlite3.Conn, batch []keyedEntry) (err error) {
	const message = "the ids %q and %q have the same 63-bit hash, so one of them must change"
	s, _, err := c.Prepare("SELECT row FROM members WHERE key = ? AND slot != ?")
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, s.Close()) }()
	for i, e := range batch {
		if i > 0 && batch[i-1].key == e.key {
			return fmt.Errorf(message, batch[i-1].ID(), e.ID())
		}
		err := eachRow(s, []int64{e.key, int64(e.Slot)}, func(s *sqlite3.Stmt) error {
			return fmt.Errorf(message, members.Row(s.ColumnText(0)).ID(), e.ID())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// inBatches runs produce and consume on a core each, until either fails. SQLite itself uses only one.
func inBatches[T any](produce func(put func(T) error) error, consume func([]T) error) error {
	const size = 10_000
	group, ctx := errgroup.WithContext(context.Background())
	ready := make(chan []T, 2)
	var batch []T
	send := func() error {
		select {
		case ready <- batch:
			batch = make([]T, 0, len(batch))
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	group.Go(func() error {
		defer close(ready)
		err := produce(func(item T) error {
			batch = append(batch, item)
			if len(batch) < size {
				return nil
			}
			return send()
		})
		if err != nil {
			return err
		}
		return send()
	})
	group.Go(func() error {
		for batch := range ready {
			if err := consume(batch); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
