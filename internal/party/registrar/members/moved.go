package members

import "slices"

// Replaced is an earlier member whom an import would change.
type Replaced struct {
	// Index is that of their row in the list.
	Slot, Index int
	Was         Row
}

// A shift is what a list does to the details of one id.
type shift struct {
	// was is empty for a new id.
	was    Row
	listed bool
	// had holds every detail that the id has ever had, and given those of its row in the list.
	had, given []detail
	// kept and gained part given by whether the id had them. A column that the list lacks shows nothing of whose a row is.
	kept, gained []detail
	// lost holds those of had that the id is left without. One that the list lacks loses all.
	lost []detail
	// lostName holds the name that the id loses, or the address that stood for one.
	lostName []detail
}

func (l *List) shiftOf(i int, was Row, former []Member, now Row) *shift {
	s := &shift{was: was, listed: i >= 0}
	if was != "" {
		s.had = was.Member().details()
	}
	present := len(s.had)
	for _, m := range former {
		s.had = append(s.had, m.details()...)
	}
	if !s.listed {
		s.lost = s.had
		return s
	}
	s.given = l.Rows[i].Member().details()
	s.kept, s.gained = part(s.given, s.had)
	if was != "" {
		left := now.Member().details()
		_, s.lost = part(s.had, left)
		_, s.lostName = part(s.had[:min(1, present)], left)
	}
	return s
}

func part(details, others []detail) (among, rest []detail) {
	for _, d := range details {
		if d.isAmong(others) {
			among = append(among, d)
		} else {
			rest = append(rest, d)
		}
	}
	return among, rest
}

func anyAmong(details, others []detail) bool {
	return slices.ContainsFunc(details, func(d detail) bool { return d.isAmong(others) })
}

func allAmong(details, others []detail) bool {
	return !slices.ContainsFunc(details, func(d detail) bool { return !d.isAmong(others) })
}

// takesFrom reports whether a row may be the member who had another id: it gains a detail that the other loses,
// and neither keeps one that tells the two apart.
func (s *shift) takesFrom(other *shift) bool {
	return s != other && anyAmong(s.gained, other.lost) && allAmong(s.kept, other.had) && allAmong(other.kept, s.given)
}

// shifts finds ids by their details.
type shifts map[trait][]*shift

func (index shifts) add(s *shift, details []detail) {
	for _, d := range details {
		for _, t := range d {
			if found := index[t]; len(found) == 0 || found[len(found)-1] != s {
				index[t] = append(found, s)
			}
		}
	}
}

func (index shifts) count(details []detail) (n int) {
	for _, d := range details {
		n += len(index[d[0]]) + len(index[d[1]])
	}
	return n
}

// greatest returns the greatest row that has one of some details and passes a test, since the order of the members is secret.
func (index shifts) greatest(details []detail, passes func(*shift) bool) (found *shift) {
	for _, d := range details {
		for _, t := range d {
			for _, other := range index[t] {
				if (found == nil || other.was > found.was) && passes(other) {
					found = other
				}
			}
		}
	}
	return found
}

// CompareMoved refuses a list that gives one id the person whom it takes from another, as when ids are row numbers and a row
// was put in or taken out. earlier has the members as the import would leave them.
func (l *List) CompareMoved(isNew func(i int) bool, replaced []Replaced, earlier Earlier) (problems Problems) {
	if len(replaced) == 0 {
		return nil
	}
	changed, holders, unnamed, gainers := map[int]*shift{}, shifts{}, shifts{}, shifts{}
	for _, r := range replaced {
		s := l.shiftOf(r.Index, r.Was, earlier.Former[r.Slot], earlier.Rows[r.Slot])
		changed[r.Index] = s
		holders.add(s, s.had)
		unnamed.add(s, s.lostName)
		gainers.add(s, s.gained)
	}
	for slot := 0; slot < len(earlier.Rows) && len(gainers) > 0; slot++ {
		if l.lacks(earlier, slot) {
			if s := l.shiftOf(-1, earlier.Rows[slot], earlier.Former[slot], ""); gainers.count(s.had) > 0 {
				holders.add(s, s.had)
			}
		}
	}
	for i, row := range l.Rows {
		s := changed[i]
		if isNew(i) {
			s = l.shiftOf(i, "", nil, row)
		} else if s == nil {
			continue
		}
		switch from := s.source(holders, unnamed); {
		case from == nil:
		case from.listed:
			problems.Add(l.Line(i), "%q is likely the member who had the id %q, and would get a second vote: give every member the id that they had. "+
				"If they are two people, first import the list with only the change to %[2]q", row.ID(), from.was.ID())
		default:
			problems.Add(l.Line(i), "%q is likely the member who had the id %q, which is not on this list, and would get a second vote: "+
				"give every member the id that they had. %s", row.ID(), from.was.ID(), l.listBoth())
		}
	}
	return problems
}

// source returns the id from which a row's member may have come.
func (s *shift) source(holders, unnamed shifts) *shift {
	// A name that passes from one id to another is enough, as when only that column was sorted.
	if s.was == "" || len(s.lostName) > 0 {
		if from := unnamed.greatest(s.given, func(other *shift) bool { return other != s }); from != nil {
			return from
		}
	}
	// Thousands may share an address, so the search goes by the rarest of what the other must have had.
	rarest := s.gained
	for i := range s.kept {
		if one := s.kept[i : i+1]; holders.count(one) < holders.count(rarest) {
			rarest = one
		}
	}
	// CompareNew has compared a new id with those that the list lacks.
	return holders.greatest(rarest, func(other *shift) bool { return (s.was != "" || other.listed) && s.takesFrom(other) })
}
