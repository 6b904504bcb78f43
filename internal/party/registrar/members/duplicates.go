package members

import (
	"cmp"
	"strings"
)

// A likeness is a hash that two rows share if they have the same name, and the
// same email address or postal address.
type likeness [8]byte

func (m Member) likenesses() []likeness {
	hashes := make([]likeness, 0, 2)
	contacts := []string{m.Email, m.Address}
	if m.Email == "" && m.Address == "" {
		contacts = []string{unpadded(m.ID)}
	}
	for _, contact := range contacts {
		if contact != "" {
			key := KeyOf(cmp.Or(m.Name, unpadded(m.ID)) + "\x00" + contact)
			hashes = append(hashes, likeness(key[:]))
		}
	}
	return hashes
}

// unpadded is an id as a spreadsheet leaves it after reading it as a number.
func unpadded(id string) string { return strings.TrimLeft(id, "0") }

// isDuplicate looks for an earlier row that may be the same person, who would
// then have two votes. If the ids also differ only in leading zeros, the row is
// refused. Otherwise it stays with a warning, since a parent and child may share
// a name and an address.
func (l *List) isDuplicate(r *parsedRow) bool {
	line, m, hashes, warned := r.line, &r.member, r.likenesses, false
	for _, hash := range hashes {
		i, seen := l.alike[hash]
		switch {
		case !seen:
		case unpadded(l.Rows[i].ID()) == unpadded(m.ID):
			l.refuse(line, "%q is likely a duplicate of %q on line %d, with the same name and address: delete one", m.ID, l.Rows[i].ID(), l.lines[i])
			return true
		case !warned:
			l.warn(line, "%q may be a duplicate of %q on line %d, with the same name and address; each gets a vote", m.ID, l.Rows[i].ID(), l.lines[i])
			warned = true
		}
	}
	for _, hash := range hashes {
		l.alike[hash] = int32(len(l.Rows))
	}
	return false
}
