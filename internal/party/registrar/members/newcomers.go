package members

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"unicode"
)

// Earlier is the members whom earlier lists added, by slot.
type Earlier struct {
	Rows []Row
	// Former holds, for a member who was corrected, the details that they had before.
	Former   map[int][]Member
	IsStruck func(slot int) bool
}

// lacks reports whether the list has no row for an earlier member who can still vote.
func (l *List) lacks(earlier Earlier, slot int) bool {
	_, listed := l.Find(earlier.Rows[slot].ID())
	return !listed && !earlier.IsStruck(slot)
}

// listBoth is the advice for a row that may be a member whom the list lacks.
// A row that is left out cannot say that they are two people, since a member may have lapsed and joined again under a new id.
func (l *List) listBoth() string {
	advice := "If they are two people, list both, or import the whole list of members. "
	if len(l.notVoting) > 0 {
		advice += "A row that is left out for its status is not on the list: strike that member, or give them a status that may vote. "
	}
	return advice + "If that member has been struck, run 'hustings roll status' first"
}

// CompareNew keeps an earlier member from being added again under another id.
//
// A list that has both ids says that they are two people, and is judged as isDuplicate does. But any member whom
// the list lacks, and who can still vote, may be on it under a new id. So a new row must be shown to be someone else
// than each of those: the two must have a kind of detail in common, the row no detail that the member has or had,
// and their ids must differ in more than zeros.
func (l *List) CompareNew(isNew func(i int) bool, earlier Earlier) (problems, warnings Problems) {
	if len(earlier.Rows) == 0 {
		return nil, nil
	}
	c := comparison{twins: map[Key][]Member{}, alike: map[likeness]Row{}, sharers: map[trait]Row{}, padded: map[Key]Row{}}
	var added []int
	for i, row := range l.Rows {
		if isNew(i) {
			added = append(added, i)
			c.want(row.Member())
		}
	}
	for slot := 0; slot < len(earlier.Rows) && len(added) > 0; slot++ {
		c.note(earlier.Rows[slot], earlier.Former[slot], l.lacks(earlier, slot))
	}
	advice := "keep the earlier id. " + l.listBoth()
	for _, i := range added {
		m := l.Rows[i].Member()
		padded, possible := c.twinOf(m, l)
		for _, hash := range m.likenesses() {
			possible = max(possible, c.alike[hash])
		}
		switch sharer, twin, unlike := c.sharerWith(m), c.padded[KeyOf(unpadded(m.ID))], c.incomparableWith(m); {
		case padded != "":
			problems.Add(l.Line(i), "%q is likely a duplicate of %q, who was imported before, and would get a second vote: "+
				"a spreadsheet drops the zeros at the start of an id, so export the list again with its ids as text", m.ID, padded.ID())
		case sharer != "":
			problems.Add(l.Line(i), "%q is likely a duplicate of %q, who is not on this list and has or had the same name or address, and would get a second vote: %s", m.ID, sharer.ID(), advice)
		case twin != "":
			problems.Add(l.Line(i), "%q is likely a duplicate of %q, who is not on this list and has the same id but for its zeros, and would get a second vote: %s", m.ID, twin.ID(), advice)
		case unlike != "":
			problems.Add(l.Line(i), "%q has no name or address that can be compared with those of %q, who is not on this list and might get a second vote: %s", m.ID, unlike.ID(), advice)
		case possible != "":
			warnings.Add(l.Line(i), "warning: %q may be a duplicate of %q (%s), who was imported before; each gets a vote", m.ID, possible.ID(), possible.Member().Describe())
		}
	}
	return problems, warnings
}

// A comparison holds, for what the new rows have, an earlier member who has it too.
// The order of the earlier members is secret, so it is always the greatest row that is kept.
type comparison struct {
	// twins is by the id without its zeros, and has each version of each member.
	twins map[Key][]Member
	alike map[likeness]Row
	// padded, sharers and byKinds hold only members whom the list lacks.
	padded  map[Key]Row
	sharers map[trait]Row
	byKinds [1 << detailKinds]Row
}

func (c *comparison) want(m Member) {
	c.twins[KeyOf(unpadded(m.ID))] = nil
	for _, hash := range m.likenesses() {
		c.alike[hash] = ""
	}
	for _, t := range m.traits() {
		c.sharers[t] = ""
	}
}

func (c *comparison) note(row Row, former []Member, isLacking bool) {
	now := row.Member()
	versions, key := append([]Member{now}, former...), KeyOf(unpadded(now.ID))
	if found, wanted := c.twins[key]; wanted {
		if c.twins[key] = append(found, versions...); isLacking {
			c.padded[key] = max(c.padded[key], row)
		}
	}
	for _, m := range versions {
		raise(c.alike, m.likenesses(), row)
		if isLacking {
			raise(c.sharers, m.traits(), row)
		}
	}
	if isLacking {
		c.byKinds[now.kinds()] = max(c.byKinds[now.kinds()], row)
	}
}

// raise offers a row to those of some keys that a table has.
func raise[K comparable](table map[K]Row, keys []K, row Row) {
	for _, key := range keys {
		if found, wanted := table[key]; wanted {
			table[key] = max(found, row)
		}
	}
}

// twinOf finds the earlier members whose ids differ from a member's only in their zeros.
func (c *comparison) twinOf(m Member, l *List) (likely, possible Row) {
	for _, twin := range c.twins[KeyOf(unpadded(m.ID))] {
		if _, listed := l.Find(twin.ID); overlap(m.likenesses(), twin.likenesses()) || !listed && overlap(m.traits(), twin.traits()) {
			likely = max(likely, twin.Row())
		} else if !listed {
			possible = max(possible, twin.Row())
		}
	}
	return likely, possible
}

func overlap[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(x T) bool { return slices.Contains(b, x) })
}

func (c *comparison) sharerWith(m Member) (found Row) {
	for _, t := range m.traits() {
		found = max(found, c.sharers[t])
	}
	return found
}

func (c *comparison) incomparableWith(m Member) (found Row) {
	for kinds, row := range c.byKinds {
		if kinds&m.kinds() == 0 {
			found = max(found, row)
		}
	}
	return found
}

const detailKinds = 3

func (m Member) details() [detailKinds]string { return [...]string{m.Name, m.Email, m.Address} }

// kinds has a bit for each detail that a member has.
func (m Member) kinds() (bits int) {
	for i, text := range m.details() {
		if text != "" {
			bits |= 1 << i
		}
	}
	return bits
}

// A trait is a hash that two details share if they differ only in case and spaces, or have the same Words in any order.
type trait uint64

func (m Member) traits() (traits []trait) {
	for _, text := range m.details() {
		if text == "" {
			continue
		}
		traits = append(traits, trait(maphash.Bytes(likenessSeed, appendFolded(nil, text))))
		if words := Words(text); len(words) > 0 {
			slices.Sort(words)
			traits = append(traits, trait(maphash.String(likenessSeed, strings.Join(words, " "))))
		}
	}
	return traits
}

// Words returns a text's words without what a spreadsheet or a tidy hand may change: case, punctuation and leading zeros.
func Words(text string) (words []string) {
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }) {
		if word = unpadded(word); word != "" {
			words = append(words, string(appendFolded(nil, word)))
		}
	}
	return words
}

// CompareMoved refuses a list that gives one id the person whom it takes from another, as when ids are row numbers and a row
// was put in or taken out. replaced holds, by their index in the list, the members whom the import would change, as they were before.
func (l *List) CompareMoved(isNew func(i int) bool, replaced map[int]Row, earlier Earlier) (problems Problems) {
	taken, renamed := map[trait]Row{}, map[int]bool{}
	for i, was := range replaced {
		person := was.Member().person()
		if renamed[i] = !overlap(person, l.Over(i, was).Member().traits()); renamed[i] {
			for _, t := range person {
				taken[t] = max(taken[t], was)
			}
		}
	}
	lacking := l.findLacking(renamed, replaced, earlier)
	for i := 0; i < len(l.Rows) && len(taken) > 0; i++ {
		if !isNew(i) && !renamed[i] {
			continue
		}
		var from Row
		for _, t := range l.Rows[i].Member().traits() {
			from = max(from, taken[t])
		}
		if from != "" {
			problems.Add(l.Line(i), "%q is likely the member who had the id %q, and would get a second vote: give every member the id that they had. "+
				"If they are two people, first import only the change to %[2]q", l.Rows[i].ID(), from.ID())
		} else if from = lacking[i]; from != "" {
			problems.Add(l.Line(i), "%q is likely the member who had the id %q, which is not on this list, and would get a second vote: "+
				"give every member the id that they had. %s", l.Rows[i].ID(), from.ID(), l.listBoth())
		}
	}
	return problems
}

// findLacking returns, by index, the member whom the list lacks and whom a renamed row would become:
// the row gains a detail of theirs, and keeps none that tells the two apart.
func (l *List) findLacking(renamed map[int]bool, replaced map[int]Row, earlier Earlier) map[int]Row {
	gainers, kept, found := map[trait][]int{}, map[int][]trait{}, map[int]Row{}
	for i, was := range replaced {
		if !renamed[i] {
			continue
		}
		had := was.Member().traits()
		for _, t := range l.Over(i, was).Member().traits() {
			if slices.Contains(had, t) {
				kept[i] = append(kept[i], t)
			} else {
				gainers[t] = append(gainers[t], i)
			}
		}
	}
	for slot := 0; slot < len(earlier.Rows) && len(gainers) > 0; slot++ {
		if !l.lacks(earlier, slot) {
			continue
		}
		theirs := earlier.Rows[slot].Member().traits()
		for _, t := range theirs {
			for _, i := range gainers[t] {
				if !slices.ContainsFunc(kept[i], func(own trait) bool { return !slices.Contains(theirs, own) }) {
					found[i] = max(found[i], earlier.Rows[slot])
				}
			}
		}
	}
	return found
}

// person returns the traits of what says most about who a member is.
func (m Member) person() []trait { return Member{Name: cmp.Or(m.Name, m.Email, m.Address)}.traits() }
