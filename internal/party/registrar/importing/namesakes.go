package importing

import (
	"cmp"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/util/parallel"
)

// A nameCheck compares a member with the marks that a slot file has for their slot.
type nameCheck struct {
	row members.Row
	// index is the member's in the list. isNew says that the book lacks these details.
	index       int
	isNew       bool
	marks       members.Marks
	postalMarks string
	// earlier holds the persons at the other slots of the same id.
	earlier []members.Person
	differs bool
	// name is the mark of the member's name if nothing else ties their addresses to the slot, and otherwise 0.
	name uint64
}

// checkName queues such a check, since hashing the names of millions needs all cores.
func (c *comparison) checkName(check nameCheck, own filing, filings []filing) {
	check.marks = own.marks
	check.postalMarks = own.postalMarks
	for _, f := range filings {
		if f.slot != own.slot {
			check.earlier = append(check.earlier, f.marks.Person())
		}
	}
	c.nameChecks = append(c.nameChecks, check)
	if len(c.nameChecks) == 1<<15 {
		c.runNameChecks()
	}
}

func (c *comparison) runNameChecks() {
	salt := c.book.Election().ID[:]
	parallel.Do(len(c.nameChecks), 1<<10, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			check := &c.nameChecks[i]
			m := check.row.Member()
			check.differs = !m.Fits(salt, check.marks) || c.file.isNamesake(m, salt, check)
			if !check.differs && check.sharesNoAddress(m, salt) {
				check.name = check.marks[0]
			}
		}
	})
	for _, check := range c.nameChecks {
		if check.differs {
			c.Differ++
			c.note(lineDiffers, check.row, "")
		}
		if check.name != 0 {
			c.unmatched = append(c.unmatched, unmatched{check.name, int32(check.index), check.isNew})
		}
	}
	c.nameChecks = c.nameChecks[:0]
}

// sharesNoAddress reports whether a member has addresses, and the slot file has none of them for the slot.
func (check *nameCheck) sharesNoAddress(m members.Member, salt []byte) bool {
	postal, _ := members.ParseMarks(check.postalMarks) // A damaged mark matches nobody.
	persons := slices.Collect(m.Persons(salt))
	return len(persons) > 0 && !slices.Contains(persons, check.marks.Person()) && !slices.Contains(persons, postal.Person())
}

// unmatched is a member whom only their name ties to their slot.
type unmatched struct {
	name  uint64
	index int32
	isNew bool
}

// findNamesakes puts to a person, once, the members whose ids the two lists could have swapped with no sign of it.
func (c *comparison) findNamesakes() {
	slices.SortFunc(c.unmatched, func(a, b unmatched) int { return cmp.Compare(a.name, b.name) })
	c.isNamesake = make([]bool, c.list.Len())
	for i, m := range c.unmatched {
		isShared := i > 0 && c.unmatched[i-1].name == m.name || i+1 < len(c.unmatched) && c.unmatched[i+1].name == m.name
		if isShared && m.isNew {
			c.isNamesake[m.index] = true
			c.Namesakes++
		}
	}
}

// findExchanges puts to a person the members who get a namesake's address from a list that no slot file checks.
func (c *comparison) findExchanges() {
	salt, owners := c.book.Election().ID[:], map[members.Person]string{}
	for _, was := range c.Change.Expected {
		for person := range was.Member().Persons(salt) {
			if _, isShared := owners[person]; isShared {
				owners[person] = ""
			} else {
				owners[person] = was.ID()
			}
		}
	}
	for _, now := range c.Change.Updated {
		isAnothers := func(person members.Person) bool {
			return owners[person] != "" && members.KeyOf(owners[person]) != members.KeyOf(now.ID())
		}
		if slices.ContainsFunc(slices.Collect(now.Member().Persons(salt)), isAnothers) {
			c.Namesakes++
			c.note(lineExchanged, now, "")
		}
	}
}

// isNamesake reports whether a member has the name and address of another id's slot, and not those in the marks of their own.
// Registrars may hold different addresses for a member, so an address that is nobody's proves nothing.
func (x *slotIndex) isNamesake(m members.Member, salt []byte, check *nameCheck) bool {
	var others []members.Person
	for person := range m.Persons(salt) {
		if person == check.marks.Person() {
			return false
		}
		others = append(others, person)
	}
	return slices.ContainsFunc(others, func(person members.Person) bool { return x.hasMore(person, check.earlier) })
}

// hasMore reports whether the file has a person more often than some of its slots do.
func (x *slotIndex) hasMore(person members.Person, some []members.Person) bool {
	persons := x.persons()
	i, _ := slices.BinarySearch(persons, person)
	for _, other := range some {
		if other == person {
			i++
		}
	}
	return i < len(persons) && persons[i] == person
}
