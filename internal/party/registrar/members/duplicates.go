package members

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"hustings/internal/util/parallel"
)

// A likeness is a hash that two rows share if they have the same name, and the
// same email address or postal address.
type likeness uint64

var likenessSeed = maphash.MakeSeed()

func (m Member) likenesses() []likeness {
	hashes := make([]likeness, 0, 2)
	contacts := []string{m.Email, m.Address}
	if !m.hasAddress() {
		contacts = []string{unpadded(m.ID)}
	}
	name := append(appendFolded(make([]byte, 0, 256), cmp.Or(m.Name, unpadded(m.ID))), 0)
	for _, contact := range contacts {
		if contact != "" {
			hashes = append(hashes, likeness(maphash.Bytes(likenessSeed, appendFolded(name, contact))))
		}
	}
	return hashes
}

// unpadded is an id as a spreadsheet leaves it after reading it as a number.
func unpadded(id string) string { return strings.TrimLeft(id, "0") }

// shards is the number of parts in the tables of ids and likenesses. Millions of rows
// make tables far larger than a processor's cache, so each part is searched on its own core.
const shards = 16

// earlierRows numbers the rows of a file from 1, and finds those that are like another.
type earlierRows struct {
	// ids holds the first row with each key, and alike the latest with each likeness.
	ids   [shards]map[Key]int32
	alike [shards]map[likeness]int32
	// loadedAs holds the index in the list of each row's member, or of the one whom it repeats, or -1.
	loadedAs []int32
}

func newEarlierRows() (e earlierRows) {
	for s := range shards {
		e.ids[s], e.alike[s] = map[Key]int32{}, map[likeness]int32{}
	}
	e.loadedAs = []int32{-1}
	return e
}

// note numbers the next rows, and tells each of the earlier ones that it is like.
func (e *earlierRows) note(batch []parsedRow) {
	first := int32(len(e.loadedAs))
	for i := range batch {
		batch[i].number, e.loadedAs = first+int32(i), append(e.loadedAs, -1)
	}
	parallel.Do(shards, 1, func(s, _ int) {
		for i := range batch {
			r := &batch[i]
			if r.problem != nil {
				continue
			}
			if int(r.key[0])%shards == s {
				if earlier, taken := e.ids[s][r.key]; taken {
					r.sameID = earlier
				} else {
					e.ids[s][r.key] = r.number
				}
			}
			for j, hash := range r.likenesses {
				if int(hash%shards) == s {
					if earlier, seen := e.alike[s][hash]; seen {
						r.alike[j] = earlier
					}
					e.alike[s][hash] = r.number
				}
			}
		}
	})
}

// isDuplicate looks for an earlier row that may be the same person, who would
// then have two votes. If the ids also differ only in leading zeros, the row is
// refused. Otherwise it stays with a warning, since a parent and child may share
// a name and an address.
func (l *List) isDuplicate(r *parsedRow) bool {
	warned := false
	for _, earlier := range r.alike {
		switch i, id := l.earlier.loadedAs[earlier], r.member.ID; {
		case i < 0:
		case KeyOf(unpadded(l.Rows[i].ID())) == KeyOf(unpadded(id)):
			l.earlier.loadedAs[r.number] = i
			l.Problems.Add(r.line, "%q is likely a duplicate of %q on line %d, with the same name and address: delete one", id, l.Rows[i].ID(), l.lines[i])
			return true
		case !warned:
			l.Warnings.Add(r.line, "%q may be a duplicate of %q on line %d, with the same name and address; each gets a vote", id, l.Rows[i].ID(), l.lines[i])
			warned = true
		}
	}
	return false
}

// CompareNew looks for the same person among the rows that an import would add, and the members whom
// earlier lists added. It judges as isDuplicate does. But an earlier member's details may have been
// corrected since, so if the list lacks them, their id without its zeros needs only one detail beside it.
// A row that is like a member whom the list lacks is taken for that member under a new id, unless they were struck.
// If either has no address, their name is enough for that. If either has no name, an address is.
func (l *List) CompareNew(isNew func(i int) bool, earlier []Row, isStruck func(at int) bool) (problems, warnings Problems) {
	if len(earlier) == 0 {
		return nil, nil
	}
	// These hold, for the traits of the new rows, the earlier members who have them.
	twins, alike, lacking := map[Key][]Row{}, map[likeness]Row{}, map[likeness]Row{}
	sharers := map[Key]sharer{}
	var added []int
	for i, row := range l.Rows {
		if isNew(i) {
			added, twins[KeyOf(unpadded(row.ID()))] = append(added, i), nil
			m := row.Member()
			for _, hash := range m.likenesses() {
				alike[hash] = ""
			}
			for _, d := range m.details() {
				sharers[d.key] = sharer{}
			}
		}
	}
	for at := 0; at < len(earlier) && len(added) > 0; at++ {
		row := earlier[at]
		key := KeyOf(unpadded(row.ID()))
		if found, wanted := twins[key]; wanted {
			twins[key] = append(found, row)
		}
		was := row.Member()
		isLacking := func() bool {
			_, listed := l.Find(was.ID)
			return !listed && !isStruck(at)
		}
		for _, d := range was.details() {
			if found, wanted := sharers[d.key]; wanted && isLacking() {
				if found.any = max(found.any, row); d.alone {
					found.alone = max(found.alone, row)
				}
				sharers[d.key] = found
			}
		}
		for _, hash := range was.likenesses() {
			// The order of the earlier members is secret, so it must not decide which is named.
			if found, wanted := alike[hash]; wanted {
				alike[hash] = max(found, row)
				if isLacking() {
					lacking[hash] = max(lacking[hash], row)
				}
			}
		}
	}
	for _, i := range added {
		m := l.Rows[i].Member()
		var likely, renumbered, possible Row
		for _, d := range m.details() {
			if renumbered = max(renumbered, sharers[d.key].alone); d.alone {
				renumbered = max(renumbered, sharers[d.key].any)
			}
		}
		for _, hash := range m.likenesses() {
			renumbered, possible = max(renumbered, lacking[hash]), max(possible, alike[hash])
		}
		for _, twin := range twins[KeyOf(unpadded(m.ID))] {
			_, listed := l.Find(twin.ID())
			if was := twin.Member(); m.isLike(was) || !listed && m.sharesDetail(was) {
				likely = max(likely, twin)
			} else if !listed {
				possible = max(possible, twin)
			}
		}
		switch {
		case likely != "":
			problems.Add(l.Line(i), "%q is likely a duplicate of %q, who was imported before, and would get a second vote: "+
				"a spreadsheet drops the zeros at the start of an id, so export the list again with its ids as text", m.ID, likely.ID())
		case renumbered != "":
			problems.Add(l.Line(i), "%q is likely a duplicate of %q, who was imported before with a name or address in common, and would get a second vote: "+
				"keep the earlier id, or list both if they are two people, or run 'hustings roll status' first if that member has been struck", m.ID, renumbered.ID())
		case possible != "":
			warnings.Add(l.Line(i), "warning: %q may be a duplicate of %q (%s), who was imported before; each gets a vote", m.ID, possible.ID(), possible.Member().Describe())
		}
	}
	return problems, warnings
}

// A detail is a member's name, or one of their addresses. It is alone if they have nothing of the other kind.
type detail struct {
	key   Key
	alone bool
}

func (m Member) details() (details []detail) {
	for i, text := range [...]string{m.Name, m.Email, m.Address} {
		if text != "" {
			details = append(details, detail{KeyOf(text), i == 0 && !m.hasAddress() || m.Name == ""})
		}
	}
	return details
}

// A sharer holds two of the members with one detail whom a list lacks: any, and one for whom it is alone.
type sharer struct{ any, alone Row }

func (m Member) hasAddress() bool { return m.Email != "" || m.Address != "" }

func (m Member) isLike(other Member) bool {
	return slices.ContainsFunc(m.likenesses(), func(hash likeness) bool { return slices.Contains(other.likenesses(), hash) })
}

func (m Member) sharesDetail(other Member) bool {
	same := func(a, b string) bool { return a != "" && KeyOf(a) == KeyOf(b) }
	return same(m.Name, other.Name) || same(m.Email, other.Email) || same(m.Address, other.Address)
}
