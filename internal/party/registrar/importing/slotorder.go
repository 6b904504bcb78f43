package importing

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
	"hustings/internal/util/spill"
)

// An Order is a book's slots as other registrars are shown them: as they stand, or as an import will leave them.
type Order struct {
	book *Importer
	// pending is nil, or else a change that is not stored yet. rewritten holds its new details, by slot.
	pending   *store.Change
	rewritten map[int]members.Row
	isBackup  bool
}

// Order returns the slots as they stand.
func (b *Importer) Order() Order { return Order{book: b} }

// WriteSlots is the book's SlotFile, for the other registrars.
func (b *Importer) WriteSlots(w io.Writer) error { return b.Order().Write(w) }

// WritePublishedSlots is WriteSlots for this registrar's backup. It lacks the slots that may yet be drawn again.
func (b *Importer) WritePublishedSlots(w io.Writer) error {
	return Order{book: b, isBackup: true}.Write(w)
}

func (o Order) facts() (store.Facts, error) {
	facts, err := o.book.Facts()
	if o.pending != nil {
		facts.Size = o.pending.First + o.pending.Added.Count
		facts.Owned = max(facts.Owned, o.pending.Owned)
	}
	return facts, err
}

// Write is the order's SlotFile.
func (o Order) Write(w io.Writer) error {
	facts, err := o.facts()
	if err != nil {
		return err
	}
	b, slots, published := o.book, facts.Size, facts.Owned
	var lost map[int]lostDetails
	if o.isBackup {
		slots = min(slots, published)
		// A backup says where each code has gone, which may not be where the book now has its member.
		if lost, err = b.lostOfUnconfirmed(); err != nil {
			return err
		}
	}
	draw, err := o.draw(slots)
	if err != nil {
		return err
	}
	leavers, err := o.leavers()
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(w, 1<<20)
	fmt.Fprintf(out, "%s %d", b.slotsHeading(), published)
	if draw != (election.Draw{}) {
		fmt.Fprintf(out, " %x", draw)
	}
	fmt.Fprintln(out)
	err = o.writeBySlot(out, slots, func(e store.Entry) string {
		details, isLost := lost[e.Slot]
		if !isLost {
			details.marks = b.MarksOf(e.Row)
		}
		if !isLost && o.isBackup {
			details.prints = b.PrintsOf(e.Row)
		}
		line := e.ID() + "\t" + b.slotClass(e.Row) + "\t" + details.marks.String() + "\t"
		if leavers[e.Slot] {
			line += hasLeft
		}
		line += "\t" + b.postalMarksOf(e.Row) + "\t" + details.prints
		return strings.TrimRight(line, "\t") + "\n"
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// Digest is the same at two registrars who give every member the same slot and class.
// It leaves out the classes that the last reading of the board found disputed.
func (o Order) Digest() (election.Hash, error) {
	facts, err := o.facts()
	if err != nil {
		return election.Hash{}, err
	}
	sum, disputed := sha256.New(), o.book.View().Disputed
	err = o.writeBySlot(sum, facts.Size, func(e store.Entry) string {
		key, class := members.KeyOf(e.ID()), o.book.slotClass(e.Row)
		if disputed[e.Slot] {
			class = ""
		}
		return string(key[:]) + class + "\n"
	})
	return election.Hash(sum.Sum(nil)), err
}

func (o Order) change() *store.Change { return cmp.Or(o.pending, new(store.Change)) }

func (o Order) draw(slots int) (election.Draw, error) {
	for _, e := range o.change().Events {
		if e.Kind == event.Drawn {
			return registrar.ParseDraw(e.Detail)
		}
	}
	return o.book.DrawOf(slots)
}

// leavers returns the slots that are struck, or that this registrar means to strike, by the last reading of the board.
func (o Order) leavers() (map[int]bool, error) {
	v, change := o.book.View(), o.change()
	later := map[int][]event.Event{}
	for _, e := range change.Events {
		if v.Removals[e.Slot] != 0 {
			later[e.Slot] = append(later[e.Slot], e)
		}
	}
	slots := maps.Clone(v.Struck)
	for slot := range v.Removals {
		if slots[slot] {
			continue
		}
		history, err := o.book.EventsOf(slot)
		if err != nil {
			return nil, err
		}
		slots[slot] = v.IsStriking(slot, event.SumUp(append(history, later[slot]...))) && !v.Claimed(slot)
	}
	isCleared := map[store.Duty]bool{}
	for _, d := range change.Cleared {
		isCleared[d] = true
	}
	duties, err := o.book.DB.Duties()
	duties = slices.DeleteFunc(duties, func(d store.Duty) bool { return isCleared[d] })
	for _, d := range append(duties, change.Owed...) {
		if d.Version == 0 && !v.Claimed(d.Slot) {
			slots[d.Slot] = true
		}
	}
	return slots, err
}

// eachBatch gives use every slot, in any order.
func (o Order) eachBatch(use func([]store.Entry) error) error {
	useStored := func(batch []store.Entry) error {
		batch = slices.DeleteFunc(batch, func(e store.Entry) bool { return o.pending != nil && e.Slot >= o.pending.First })
		for i, e := range batch {
			batch[i].Row = cmp.Or(o.rewritten[e.Slot], e.Row)
		}
		return use(batch)
	}
	superseded, err := o.book.DB.Superseded()
	if err != nil {
		return err
	}
	if err := errors.Join(useStored(superseded), o.book.DB.MembersInBatches(useStored)); err != nil || o.pending == nil {
		return err
	}
	added := make([]store.Entry, 0, 1<<14)
	err = o.pending.Added.Each(func(e store.Entry) (err error) {
		if len(added) == cap(added) {
			err = use(added)
			added = added[:0]
		}
		added = append(added, e)
		return err
	})
	if err != nil {
		return err
	}
	return use(added)
}

// writeBySlot writes a text for each of the first slots, in their order. It calls describe on all cores.
func (o Order) writeBySlot(w io.Writer, slots int, describe func(store.Entry) string) error {
	const slotSize = 4
	records := spill.NewSorter(o.book.Dir())
	defer records.Drop()
	var record []byte
	add := func(batch []store.Entry) error {
		batch = slices.DeleteFunc(batch, func(e store.Entry) bool { return e.Slot >= slots })
		texts := make([]string, len(batch))
		parallel.Do(len(batch), 1<<9, func(lo, hi int) {
			for i := lo; i < hi; i++ {
				texts[i] = describe(batch[i])
			}
		})
		for i, e := range batch {
			record = binary.BigEndian.AppendUint32(record[:0], uint32(e.Slot))
			record = append(record, texts[i]...)
			if err := records.Add(record); err != nil {
				return err
			}
		}
		return nil
	}
	before, err := o.book.DrawOf(slots)
	if err != nil {
		return err
	}
	if err := o.eachBatch(add); err != nil {
		return err
	}
	after, err := o.book.DrawOf(slots)
	if err != nil {
		return err
	}
	if records.Len() != slots || after != before {
		return errors.New("a list was imported while the slots were read: try again")
	}
	return records.Each(func(record []byte) error {
		_, err := w.Write(record[slotSize:])
		return err
	})
}

// postalMarksOf returns the marks that a member would have with no email address. It is empty unless they have both kinds.
func (b *Importer) postalMarksOf(row members.Row) string {
	m := row.Member()
	if m.Email == "" || m.Address == "" {
		return ""
	}
	m.Email = ""
	return m.Marks(b.Election().ID[:]).String()
}
