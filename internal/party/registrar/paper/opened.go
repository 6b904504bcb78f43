package paper

import (
	"errors"
	"fmt"
	"slices"
)

// The log shows that an envelope of a slot was opened, but not which. This file keeps a registrar to the one that was.

// recallOpened fails if the registrar has picked an envelope of some slot, and neither its register nor the file shows which.
func (m *Marking) recallOpened() error {
	isKnown, said := map[int]bool{}, map[int][]int{}
	for i, v := range m.gathered {
		found := m.findings[i]
		isKnown[found.Slot] = isKnown[found.Slot] || v.Action() == Open || v.Chosen || v.Announced
		if v.saidOpen && (found.refusal == nil || errors.Is(found.refusal, errCancelled)) {
			said[found.Slot] = append(said[found.Slot], i)
		}
	}
	var names []string
	for i, found := range m.findings {
		switch v := &m.gathered[i]; {
		case isKnown[found.Slot] || !m.trail.IsMarked(found.Slot) || !m.trail.picks(m.registrar.Self.Index, found.Slot):
		case len(said[found.Slot]) != 1:
			names = append(names, v.name())
		case said[found.Slot][0] == i:
			v.Checks = slices.Repeat([]string{accepted}, len(v.Checks))
		}
	}
	if names == nil {
		return nil
	}
	return fmt.Errorf("this registrar has marked the members of these envelopes, and its folder no longer shows which were opened (%s): give the last file that it wrote. "+
		"If that is lost, look at the envelopes, and in the latest file write 'open' in the column 'action' for the one of each member that was opened, or else is to be", some(names))
}

// keepOpened lets no later cancellation set an opened envelope aside, which would make room for a second.
func (m *Marking) keepOpened() {
	for i, v := range m.gathered {
		if found := &m.findings[i]; errors.Is(found.refusal, errCancelled) && v.Action() == Open && m.trail.IsMarked(found.Slot) {
			found.refusal = nil
			m.Overtaken = append(m.Overtaken, v.name())
		}
	}
}
