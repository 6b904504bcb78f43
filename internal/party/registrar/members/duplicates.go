package members

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
)

// A likeness is a hash that two rows share if they have the same name, and the
// same email address or postal address.
type likeness uint64

var likenessSeed = maphash.MakeSeed()

// maxLikenesses is one for each address and each way of comparing a detail.
const maxLikenesses = 2 * len(detail{})

func (m Member) likenesses() []likeness {
	texts := m.texts()
	name, id := detailOf(texts[0]), Key{}
	// An id stands in for what a row lacks. Its punctuation counts: 1-12 and 11-2 are two members.
	if m.Name == "" || !m.hasAddress() {
		id = KeyOf(unpadded(m.ID))
	}
	hashes := make([]likeness, 0, maxLikenesses)
	for _, text := range texts[1:] {
		if text == "" && m.hasAddress() {
			continue
		}
		for i, contact := range detailOf(text) {
			hashes = append(hashes, likeness(maphash.Comparable(likenessSeed, struct {
				name, contact trait
				id            Key
			}{name[i], contact, id})))
		}
	}
	return hashes
}

// unpadded is an id as a spreadsheet leaves it after reading it as a number.
func unpadded(id string) string { return strings.TrimLeft(id, "0") }

// addLikenesses sorts each of a row's likenesses, followed by its line and its place in the row, so that rows which are alike come together.
func (l *List) addLikenesses(r *parsedRow) error {
	for place, hash := range r.likenesses {
		entry := [13]byte{12: byte(place)}
		binary.BigEndian.PutUint64(entry[:], uint64(hash))
		binary.BigEndian.PutUint32(entry[8:], uint32(r.line))
		if err := l.likenesses.Add(entry[:]); err != nil {
			return err
		}
	}
	return nil
}

// A suspect is a row that shares its id or a likeness with another.
type suspect struct {
	line       int
	id, status string
	isDistinct bool
	// sameID is the first row with its key, if that is another. alike holds the latest earlier row with each of its likenesses.
	sameID *suspect
	alike  [maxLikenesses]*suspect
	// loadedAs is the row itself, or the one that it repeats.
	loadedAs *suspect
}

// suspects holds them by their lines.
type suspects map[int]*suspect

func (all suspects) at(line int) *suspect {
	if all[line] == nil {
		all[line] = &suspect{line: line}
	}
	return all[line]
}

func (all suspects) checkNumber() error {
	if len(all) > maxTroubles {
		return errTroubles
	}
	return nil
}

func (l *List) findAlike(all suspects) error {
	var lastHash uint64
	lastLine := 0
	return l.likenesses.Each(func(entry []byte) error {
		hash, line := binary.BigEndian.Uint64(entry), int(binary.BigEndian.Uint32(entry[8:]))
		if lastLine != 0 && hash == lastHash && line != lastLine {
			all.at(line).alike[entry[12]] = all.at(lastLine)
		}
		lastHash = hash
		lastLine = line
		return all.checkNumber()
	})
}

// findSameIDs also fills in what each suspect's row says.
func (l *List) findSameIDs(all suspects) error {
	describe := func(r record) *suspect {
		m, status := r.unpack()
		s := all.at(m.Line)
		s.id = strings.Clone(m.ID())
		s.status = string(status)
		s.isDistinct = m.IsDistinct
		return s
	}
	var first record
	return l.rows.Each(func(data []byte) error {
		r := record(data)
		if first != nil && r.key() == first.key() {
			describe(r).sameID = describe(first)
			return all.checkNumber()
		}
		if all[r.line()] != nil {
			describe(r)
		}
		first = append(first[:0], r...)
		return nil
	})
}

// refuseRepeats refuses each row whose member an earlier row has, or may have.
func (l *List) refuseRepeats() error {
	all := suspects{}
	if err := l.findAlike(all); err != nil {
		return err
	}
	if err := l.findSameIDs(all); err != nil {
		return err
	}
	for _, line := range slices.Sorted(maps.Keys(all)) {
		s := all[line]
		s.loadedAs = l.judgeSuspect(s)
		if s.loadedAs != s {
			l.refused[line] = true
			l.voting.remove(s.status)
		}
	}
	l.Warnings = slices.DeleteFunc(l.Warnings, func(w Problem) bool { return l.refused[w.Line] })
	return nil
}

// judgeSuspect returns the row that a suspect repeats, and notes the problem. If there is none, it returns the suspect.
func (l *List) judgeSuspect(s *suspect) *suspect {
	if s.sameID == nil {
		return l.judgeAlike(s)
	}
	earlier := s.sameID.loadedAs
	switch {
	case earlier.id == s.id:
		l.Problems.Add(s.line, "the id %q is already on line %d", s.id, earlier.line)
	case earlier != s.sameID:
		l.Problems.Add(s.line, "the id %q is already on an earlier line, which repeats line %d", s.id, earlier.line)
	default:
		l.Problems.Add(s.line, "the id %q differs only in case or spaces from %q on line %d", s.id, earlier.id, earlier.line)
	}
	return earlier
}

// judgeAlike refuses a row that may be the same person as an earlier one, who would then have two votes.
// A parent and child may share a name and an address, so the list can say that they are two.
func (l *List) judgeAlike(s *suspect) *suspect {
	for _, other := range s.alike {
		if other == nil {
			continue
		}
		earlier := other.loadedAs
		if s.isDistinct && earlier.isDistinct {
			continue
		}
		l.spoil(s.line, `%q is likely a duplicate of %q on line %d, with the same name and address: delete one, `+
			`or if they are two people, write yes for both in a column headed "distinct"`, s.id, earlier.id, earlier.line)
		return earlier
	}
	return s
}

// Lookalikes finds members by the same test as a list's duplicates.
type Lookalikes map[likeness]Row

// Add makes a member one to be found.
func (known Lookalikes) Add(row Row) {
	m := row.Member()
	for _, hash := range append(m.likenesses(), m.nameLikenesses()...) {
		known[hash] = row
	}
}

func (m Member) nameLikenesses() []likeness {
	if m.Name == "" {
		return nil
	}
	return Member{Name: m.Name}.likenesses()
}

// Find returns a member with another id than a row's, and its name and address.
func (known Lookalikes) Find(row Row) (Row, bool) { return known.find(row, row.Member().likenesses()) }

// FindName returns a member with another id than a row's, and its name.
func (known Lookalikes) FindName(row Row) (Row, bool) {
	return known.find(row, row.Member().nameLikenesses())
}

func (known Lookalikes) find(row Row, hashes []likeness) (Row, bool) {
	for _, hash := range hashes {
		if other, found := known[hash]; found && KeyOf(other.ID()) != KeyOf(row.ID()) {
			return other, true
		}
	}
	return "", false
}

func (m Member) hasAddress() bool { return m.Email != "" || m.Address != "" }
