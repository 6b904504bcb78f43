package members

import (
	"slices"
	"strings"
	"unicode"

	"hustings/internal/util/spill"
)

// This file gives ids to the members of a list that has none.

// maxDerivedIDs is the most rows of a list without ids, which must all be seen before any has its id.
const maxDerivedIDs = 100_000

// noteSharedEmails prepares for derivedID.
func (h *header) noteSharedEmails(rows []parsedRow) {
	h.emails = map[Key]int{}
	for _, r := range rows {
		h.emails[KeyOf(h.cell(r.cells, Email))]++
	}
}

// derivedID is the id of a member on a list that has none. It does not depend on the order of the rows.
func (h *header) derivedID(m Member) string {
	switch {
	case m.Email == "":
		return m.Name
	case h.emails[KeyOf(m.Email)] > 1:
		return m.longID()
	}
	return m.Email
}

func (m Member) longID() string { return trim(m.Name + " <" + m.Email + ">") }

// KeepIDs gives each member of a list without ids the one that they already hold, if holds says that they do.
// Their id would otherwise change whenever another member comes to share their email address, or ceases to.
func (l *List) KeepIDs(holds func(m Member, id string) bool) error {
	taken := map[Key]bool{}
	err := l.Each(func(m Listed) error {
		taken[KeyOf(m.ID())] = true
		return nil
	})
	if err != nil {
		return err
	}
	renamed := spill.NewSorter(l.scratch)
	err = l.InFileOrder(func(listed Listed) error {
		m := listed.Member()
		choices := []string{m.longID(), m.Email}
		held := slices.IndexFunc(choices, func(id string) bool { return holds(m, id) })
		if m.Email != "" && held >= 0 && !taken[KeyOf(choices[held])] {
			delete(taken, KeyOf(m.ID))
			m.ID = choices[held]
			taken[KeyOf(m.ID)] = true
		}
		listed.Row = m.Row()
		return renamed.Add(appendRecord(nil, KeyOf(m.ID), listed, ""))
	})
	if err != nil {
		return err
	}
	l.Drop()
	l.rows = renamed
	clear(l.refused)
	clear(l.classes)
	return nil
}

// PossibleIDs returns the keys of all the ids that KeepIDs may ask about.
func (l *List) PossibleIDs() (map[Key]bool, error) {
	keys := map[Key]bool{}
	err := l.Each(func(listed Listed) error {
		m := listed.Member()
		keys[KeyOf(m.longID())] = true
		keys[KeyOf(m.Email)] = true
		return nil
	})
	return keys, err
}

// isOnlyAName reports whether a row has neither an id nor an address, like a footer.
func (h *header) isOnlyAName(m Member) bool { return !h.has(ID) && m.Name != "" && !m.hasAddress() }

// mayBeFooter reports whether such a row holds a number, as a count or a date does.
func (h *header) mayBeFooter(m Member) bool {
	return h.isOnlyAName(m) && strings.ContainsFunc(m.Name, unicode.IsDigit)
}

// isFooter reports whether such a row is a total, or holds no word.
func (h *header) isFooter(m Member) bool {
	if !h.isOnlyAName(m) {
		return false
	}
	words := strings.FieldsFunc(strings.ToLower(m.Name), func(r rune) bool { return !unicode.IsLetter(r) })
	return len(words) == 0 || h.mayBeFooter(m) && slices.Contains(totals, words[0])
}
