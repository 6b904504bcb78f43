package registrar

import (
	"fmt"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// A member who changes class gets a new slot at once, and keeps the earlier one until the officer amends the roll.

// EarlierSlots holds, by member, the superseded slots whose codes still work.
type EarlierSlots map[members.Key][]store.Entry

// EarlierSlots returns those of the book, by a view.
func (b *Book) EarlierSlots(v *View) (EarlierSlots, error) {
	superseded, err := b.DB.Superseded()
	live := EarlierSlots{}
	for _, e := range superseded {
		if key := members.KeyOf(e.ID()); v.HasLiveCode(e.Slot) {
			live[key] = append(live[key], e)
		}
	}
	return live, err
}

// CheckCorrectable refuses a correction that would reach only a member's new slot.
func (s EarlierSlots) CheckCorrectable(id string) error {
	if s[members.KeyOf(id)] == nil {
		return nil
	}
	return fmt.Errorf("member %q is changing class, and the code for their earlier class still works: "+
		"first have the officer amend the roll, or import a list that takes the change back", id)
}
