package registrar

import (
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/util/parallel"
)

// A nameCheck compares a member with the marks that a slot file has for their slot.
type nameCheck struct {
	row   members.Row
	marks members.Marks
	// earlier holds the persons at the other slots of the same id.
	earlier []members.Person
	differs bool
}

// checkName queues such a check, since hashing the names of millions needs all cores.
func (c *comparison) checkName(row members.Row, own filing, filings []filing) {
	check := nameCheck{row: row, marks: own.marks}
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
	salt := c.book.id.Election.ID[:]
	parallel.Do(len(c.nameChecks), 1<<10, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			check := &c.nameChecks[i]
			m := check.row.Member()
			check.differs = !m.Fits(salt, check.marks) || c.file.isNamesake(m, salt, check)
		}
	})
	for _, check := range c.nameChecks {
		if check.differs {
			c.Differ++
			c.note(lineDiffers, check.row, "")
		}
	}
	c.nameChecks = c.nameChecks[:0]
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
