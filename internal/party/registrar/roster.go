package registrar

import (
	"encoding/binary"
	"errors"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/util/spill"
)

// A roster is some members in an order. They need not fit in memory.
type roster struct {
	size int
	// each gives them to use, until that fails.
	each func(use func(member) error) error
	// drop frees their room on the disk.
	drop func()
}

// errEnough ends a pass over a roster early.
var errEnough = errors.New("no more members are needed")

// unlessEnough returns any other error.
func unlessEnough(err error) error {
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func rosterOf(list []member) roster {
	each := func(use func(member) error) error {
		for _, m := range list {
			if err := use(m); err != nil {
				return err
			}
		}
		return nil
	}
	return roster{len(list), each, func() {}}
}

// gather returns the members who pass keep, by their rank and then in the order of their ids. The caller must drop them.
func (b *Book) gather(keep func(member) bool, rank func(member) uint8) (roster, *ledger, error) {
	l, err := b.readLedger()
	if err != nil {
		return roster{}, nil, err
	}
	// A record is a rank, a row, a zero and a slot.
	const slotSize = 4
	records, v := spill.NewSorter(b.dir), b.view()
	var record []byte
	err = b.eachAsOf(l, v, func(m member) error {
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
		return roster{}, nil, err
	}
	each := func(use func(member) error) error {
		return records.Each(func(record []byte) error {
			slotAt := len(record) - slotSize
			e := store.Entry{Slot: int(binary.BigEndian.Uint32(record[slotAt:])), Row: members.Row(record[1 : slotAt-1])}
			return use(v.member(e, l.of(e.Slot)))
		})
	}
	return roster{records.Len(), each, records.Drop}, l, nil
}

func oneRank(member) uint8 { return 0 }

func (r roster) len() int { return r.size }

// first returns at most n of the members.
func (r roster) first(n int) roster {
	each := func(use func(member) error) error {
		left := n
		return unlessEnough(r.each(func(m member) error {
			if left == 0 {
				return errEnough
			}
			left--
			return use(m)
		}))
	}
	return roster{min(n, r.size), each, r.drop}
}

// without returns the members who fail a test.
func (r roster) without(test func(member) bool) (roster, error) {
	rest := roster{drop: r.drop}
	rest.each = func(use func(member) error) error {
		return r.each(func(m member) error {
			if test(m) {
				return nil
			}
			return use(m)
		})
	}
	err := rest.each(func(member) error {
		rest.size++
		return nil
	})
	return rest, err
}

// find returns the first member who passes a test.
func (r roster) find(test func(member) bool) (first member, found bool, err error) {
	err = r.each(func(m member) error {
		if !test(m) {
			return nil
		}
		first = m
		found = true
		return errEnough
	})
	return first, found, unlessEnough(err)
}

// inParts is each for up to n members at a time.
func (r roster) inParts(n int, use func([]member) error) error {
	part := make([]member, 0, min(n, r.size))
	err := r.each(func(m member) error {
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
