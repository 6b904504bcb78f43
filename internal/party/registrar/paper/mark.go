package paper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/parallel"
)

// Only one envelope of a member may be opened, whatever files the registrars are given. So the registrar who lists a slot last picks it:
// it accepts one that all the others have accepted, keeps that in its register, and never accepts a second. If it forgets which, it picks no more.

// A Marking is a registrar's check of all the envelopes, ready for the log.
type Marking struct {
	// Envelopes have the registrar's checks. Nobody may act on them before Post has returned.
	Envelopes []Envelope
	// Overtaken names the envelopes that were opened before their return code was cancelled. Nobody can find their papers, so they count.
	Overtaken []string

	registrar *node.Identity
	gathered  []Envelope
	findings  []finding
	// entries follow the trail, and list the slots that classes has.
	trail   *trail
	entries []*election.Marks
	classes map[int]int
}

// A finding is the registrar's own code in an envelope, or else its slot and why it refuses the envelope.
type finding struct {
	Code
	refusal error
}

// NewMarking checks envelopes. The roll must be as it was at the last call.
func NewMarking(ctx context.Context, registrar *node.Identity, roll Roll, envelopes []Envelope) (*Marking, error) {
	t, err := readTrail(ctx, registrar)
	if err != nil {
		return nil, err
	}
	self := registrar.Self.Index
	m := &Marking{registrar: registrar, gathered: slices.Clone(envelopes), findings: checkAll(registrar, roll, envelopes), trail: t, classes: map[int]int{}}
	if err := m.recallOpened(); err != nil {
		return nil, err
	}
	m.keepOpened()
	m.judge(t)
	held := map[int]bool{}
	for i, v := range m.Envelopes {
		slot := m.findings[i].Slot
		held[slot] = true
		if v.Checks[self] == accepted && !t.listings[slot].has(self) {
			m.classes[slot] = m.findings[i].Class
		}
	}
	for slot, listing := range t.listings {
		if listing.has(self) && !held[slot] {
			return nil, errors.New("this folder lacks envelopes that its registrar has marked already: give the last envelope file")
		}
	}
	if t.published && len(m.classes) > 0 {
		return nil, fmt.Errorf("no more envelopes can count, since %w", ErrPublished)
	}
	m.list()
	return m, nil
}

func checkAll(registrar *node.Identity, roll Roll, envelopes []Envelope) []finding {
	findings := make([]finding, len(envelopes))
	parallel.Do(len(envelopes), 1024, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			codes, err := Check(registrar, roll, envelopes[i].Codes)
			findings[i].refusal = err
			if err == nil {
				findings[i].Code = codes[registrar.Self.Index]
			} else {
				_, findings[i].Slot = envelopes[i].spelling(registrar.Election)
			}
		}
	})
	return findings
}

// judge gives each envelope the check that holds once the registrar's entries follow a trail, or are in it.
func (m *Marking) judge(t *trail) {
	self := m.registrar.Self.Index
	m.Envelopes = slices.Clone(m.gathered)
	opened := m.pick(t)
	for i, found := range m.findings {
		v := &m.Envelopes[i]
		*v = v.with(self, "")
		at, hasOpened := opened[found.Slot]
		switch {
		case found.refusal != nil && t.listings[found.Slot].has(self) && !t.IsMarked(found.Slot):
			v.Checks[self] = found.refusal.Error() + thoughListed
		case found.refusal != nil:
			v.Checks[self] = found.refusal.Error()
		case hasOpened && at != i:
			v.Checks[self] = repeated
		case !hasOpened && t.picks(self, found.Slot):
			// It waits for this registrar until all the others have accepted it.
		case v.Action() != Wait && !t.listings[found.Slot].has(self):
			// Another registrar has refused it, so its slot need not be listed.
		default:
			_, listsNow := m.classes[found.Slot]
			v.Checks[self] = accepted
			v.Announced = v.Announced || listsNow
		}
		if v.Action() == Open && !hasOpened { // The log does not bear the other checks out.
			clear(v.Checks)
			v.Checks[self] = accepted
		}
	}
}

// with returns the envelope with another check by one registrar.
func (v Envelope) with(registrar int, check string) Envelope {
	v.Checks = slices.Clone(v.Checks)
	v.Checks[registrar] = check
	return v
}

// picks reports whether a registrar was the last to list a slot, or would be.
func (t *trail) picks(registrar, slot int) bool {
	l := t.listings[slot].with(registrar)
	return t.isMark(l) && int(l.last) == registrar
}

// pick returns, by slot, the index of the envelope to open: one that is open already, or else the one chosen before, or else the first that this registrar can open.
func (m *Marking) pick(t *trail) map[int]int {
	self := m.registrar.Self.Index
	picked, chosen, open := map[int]int{}, map[int]int{}, map[int]int{}
	for i, found := range slices.Backward(m.findings) {
		switch v := m.gathered[i]; {
		case found.refusal != nil:
		case t.IsMarked(found.Slot) && v.Action() == Open:
			open[found.Slot] = i
		case !t.picks(self, found.Slot) || v.with(self, accepted).Action() != Open:
		case v.Chosen:
			chosen[found.Slot] = i
		default:
			picked[found.Slot] = i
		}
	}
	maps.Copy(picked, chosen)
	maps.Copy(picked, open)
	return picked
}

// list makes the entries.
func (m *Marking) list() {
	byClass := make([][]int, len(m.registrar.Election.Classes))
	for _, slot := range slices.Sorted(maps.Keys(m.classes)) {
		byClass[m.classes[slot]] = append(byClass[m.classes[slot]], slot)
	}
	for class, all := range byClass {
		for slots := range slices.Chunk(all, election.MaxMarks) {
			m.entries = append(m.entries, &election.Marks{Registrar: m.registrar.Self.Index, Number: m.earlier() + len(m.entries) + 1, Class: class, Slots: slots})
		}
	}
}

// earlier is the number of the registrar's entries before the new ones.
func (m *Marking) earlier() int { return m.trail.marks[m.registrar.Self.Index] }

// LeavesUndecided reports whether some envelope is undecided until the log has more marks.
func (m *Marking) LeavesUndecided() bool { return len(m.trail.undecided(m.Envelopes)) > 0 }

// IsFirst reports whether the registrar has listed no slot yet, so that no envelope can have been opened.
func (m *Marking) IsFirst() bool { return m.earlier() == 0 }

// IsLast reports whether the other registrars have had their turn, and no envelope waits for another.
func (m *Marking) IsLast() bool {
	for i := range m.registrar.Election.Registrars {
		hasChecked := func(v Envelope) bool { return v.Checks[i] != "" }
		if i != m.registrar.Self.Index && !slices.ContainsFunc(m.Envelopes, hasChecked) {
			return false
		}
	}
	return m.Count(Wait) == 0
}

// Count returns the number of envelopes with an action.
func (m *Marking) Count(action Action) (n int) {
	for _, v := range m.Envelopes {
		if v.Action() == action {
			n++
		}
	}
	return n
}

// Findings returns the number of members who have an envelope that the registrar finds good, and counts those that it refuses, by reason.
func (m *Marking) Findings() (members int, refused map[string]int) {
	slots, refused := map[int]bool{}, map[string]int{}
	for _, found := range m.findings {
		if found.refusal == nil {
			slots[found.Slot] = true
		} else {
			refused[found.refusal.Error()]++
		}
	}
	return len(slots), refused
}

// Begun returns the register that must be stored before Post. It has no new check, but says for which envelopes the marks are.
func (m *Marking) Begun() []Envelope {
	register := slices.Clone(m.gathered)
	for i, v := range m.Envelopes {
		if _, listsNow := m.classes[m.findings[i].Slot]; listsNow {
			register[i].Chosen = v.Checks[m.registrar.Self.Index] == accepted
		}
	}
	return register
}

// Post puts the marks that are new on the log. It then judges the envelopes again, since another registrar's marks may have come first.
func (m *Marking) Post(ctx context.Context) error {
	if err := postAll(ctx, m.registrar, m.entries...); err != nil {
		return err
	}
	t, err := awaitTrail(ctx, m.registrar, func(t *trail) bool { return t.marks[m.registrar.Self.Index] >= m.earlier()+len(m.entries) })
	if err != nil {
		return err
	}
	m.gathered = m.Begun()
	m.judge(t)
	return nil
}
