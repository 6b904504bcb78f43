package registrar

import (
	"encoding/binary"
	"errors"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/util/spill"
)

// A Roster is some members in an order. They need not fit in memory.
type Roster struct {
	size int
	// Each gives them to use, until that fails.
	Each func(use func(Member) error) error
	// Drop frees their room on the disk.
	Drop func()
}

// ErrEnough ends a pass over a roster early.
var ErrEnough = errors.New("no more members are needed")

// UnlessEnough returns any other error.
func UnlessEnough(err error) error {
	if errors.Is(err, ErrEnough) {
		return nil
	}
	return err
}

// RosterOf returns a roster of a few members.
func RosterOf(list []Member) Roster {
	each := func(use func(Member) error) error {
		for _, m := range list {
			if err := use(m); err != nil {
				return err
			}
		}
		return nil
	}
	return Roster{len(list), each, func() {}}
}

// Gather returns the members who pass keep, by their rank and then in the order of their ids. The caller must drop them.
func (b *Book) Gather(keep func(Member) bool, rank func(Member) uint8) (Roster, *ledger, error) {
	l, err := b.readLedger()
	if err != nil {
		return Roster{}, nil, err
	}
	// A record is a rank, a row, a zero and a slot.
	const slotSize = 4
	records, v := spill.NewSorter(b.dir), b.View()
	var record []byte
	err = b.eachAsOf(l, v, func(m Member) error {
		if !keep(m) {
			return nil
		}
		record = append(record[:0], rank(m))
		record = append(record, m.Row...)
		record = append(record, 0)
		record = binary.BigEndian.AppendUint32(record, uint32(m.Slot))
		return records.Add(record)
	})
	if err != nil {
		records.Drop()
		return Roster{}, nil, err
	}
	each := func(use func(Member) error) error {
		return records.Each(func(record []byte) error {
			slotAt := len(record) - slotSize
			e := store.Entry{Slot: int(binary.BigEndian.Uint32(record[slotAt:])), Row: members.Row(record[1 : slotAt-1])}
			return use(v.Member(e, l.of(e.Slot)))
		})
	}
	return Roster{records.Len(), each, records.Drop}, l, nil
}

func oneRank(Member) uint8 { return 0 }

// Len counts the members.
func (r Roster) Len() int { return r.size }

// First returns at most n of the members.
func (r Roster) First(n int) Roster {
	each := func(use func(Member) error) error {
		left := n
		return UnlessEnough(r.Each(func(m Member) error {
			if left == 0 {
				return ErrEnough
			}
			left--
			return use(m)
		}))
	}
	return Roster{min(n, r.size), each, r.Drop}
}

// Without returns the members who fail a test.
func (r Roster) Without(test func(Member) bool) (Roster, error) {
	rest := Roster{Drop: r.Drop}
	rest.Each = func(use func(Member) error) error {
		return r.Each(func(m Member) error {
			if test(m) {
				return nil
			}
			return use(m)
		})
	}
	err := rest.Each(func(Member) error {
		rest.size++
		return nil
	})
	return rest, err
}

// Find returns the first member who passes a test.
func (r Roster) Find(test func(Member) bool) (first Member, found bool, err error) {
	err = r.Each(func(m Member) error {
		if !test(m) {
			return nil
		}
		first = m
		found = true
		return ErrEnough
	})
	return first, found, UnlessEnough(err)
}

// InParts is Each for up to n members at a time.
func (r Roster) InParts(n int, use func([]Member) error) error {
	part := make([]Member, 0, min(n, r.size))
	err := r.Each(func(m Member) error {
		part = append(part, m)
		if len(part) < n {
			return nil
		}
		err := use(part)
		part = part[:0]
		return err
	})
	if err != nil || len(part) == 0 {
		return err
	}
	return use(part)
}
