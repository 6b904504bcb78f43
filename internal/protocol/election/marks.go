package election

import "math/bits"

// This file holds the entry by which registrars say who has voted on paper.

// MaxMarks is the most slots that a registrar puts in one Marks entry. A replica's listing of entries is sized for none longer.
const MaxMarks = 5000

// TakesPaper reports whether members may return a paper ballot.
func (m *Manifest) TakesPaper() bool { return m.ReturnAddress != "" }

// marks is what the Marks entries so far have said. A slot is marked once every registrar has listed it.
type marks struct {
	// entries counts them for each registrar.
	entries [MaxRegistrars]int
	// listed has, for each slot, a bit for each registrar who has listed it.
	listed []uint8
	// inClass and total count the marked slots.
	inClass [MaxPaperClasses]int
	total   int
}

func (m *marks) ofClass(class int) int {
	if m.total == 0 {
		return 0
	}
	return m.inClass[class]
}

func (m *marks) hasListed(registrar, slot int) bool {
	return slot < len(m.listed) && m.listed[slot]>>registrar&1 == 1
}

// Marks lists free slots of one class, in rising order, for which an envelope came back with the registrar's return code.
// It can only follow the close, so no envelope can shut a member out of voting online. A mark is no claim, and allows no ballot.
type Marks struct {
	Registrar int
	// Number counts the registrar's Marks entries from 1.
	Number int
	Class  int
	Slots  []int
}

// Kind implements Entry.
func (*Marks) Kind() Kind { return KindMarks }

func (x *Marks) fields(c *codec) {
	c.party(Registrar, &x.Registrar)
	number(c, &x.Number, 2)
	c.class(&x.Class)
	for i := range counted(c, &x.Slots, 4) {
		number(c, &x.Slots[i], 4)
	}
}

// counted is list, for items of at least some size that follow their two-byte number.
func counted[T any](c *codec, items *[]T, leastSize int) []T {
	n := len(*items)
	number(c, &n, 2)
	if c.decoding && n*leastSize > len(c.data) {
		c.fail("is cut short")
		return nil
	}
	return list(c, items, n)
}

func (x *Marks) key() uniqueKey { return keyFor(KindMarks, x.Registrar, 0, x.Number) }

func (x *Marks) check(s *State) *Refusal {
	author := Party{Registrar, x.Registrar}
	switch next := s.marks.entries[x.Registrar] + 1; {
	case s.paper.begun:
		return refuse(TooLate, "too late to mark an envelope: papers have been published")
	case x.Number != next:
		return refuse(OutOfOrder, "the marks entry of %s has number %d, not %d", author, x.Number, next)
	case len(x.Slots) == 0:
		return refuse(Malformed, "the marks entry lists no slot")
	}
	for i, slot := range x.Slots {
		if i > 0 && slot <= x.Slots[i-1] {
			return refuse(Malformed, "the marks entry's slots are not in rising order")
		}
		if s.marks.hasListed(x.Registrar, slot) {
			return refuse(OutOfOrder, "%s has listed slot %d already", author, slot)
		}
		if refusal := s.checkMarkable(slot, x.Class); refusal != nil {
			return refusal
		}
	}
	return nil
}

func (s *State) checkMarkable(slot, class int) *Refusal {
	// A resumed state has no roll. It serves a party that decrypts and does not count, so a false mark gains nothing from it.
	if s.resumed && slot < s.summary.Members+s.summary.Struck {
		return nil
	}
	if refusal := s.roll.checkFree(slot); refusal != nil {
		return refusal
	}
	if s.roll.class(slot) != class {
		return refuse(Forged, "the mark is for another class than the roll gives slot %d", slot)
	}
	return nil
}

func (x *Marks) apply(s *State) {
	m := &s.marks
	m.entries[x.Registrar]++
	lacking := x.Slots[len(x.Slots)-1] + 1 - len(m.listed)
	m.listed = append(m.listed, make([]uint8, max(0, lacking))...)
	for _, slot := range x.Slots {
		m.listed[slot] |= 1 << x.Registrar
		if bits.OnesCount8(m.listed[slot]) == len(s.e.Registrars) {
			m.inClass[x.Class]++
			m.total++
		}
	}
	clear(s.paper.attested[:]) // They were for other envelopes.
}
