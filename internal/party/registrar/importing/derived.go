package importing

import (
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// keepDerivedIDs gives the members of a list without ids those that they have in a slot file, or else in the book. file may be nil.
func (b *Importer) keepDerivedIDs(list *members.List, file *slotIndex) error {
	if list.Has(members.ID) {
		return nil
	}
	possible, err := list.PossibleIDs()
	if err != nil {
		return err
	}
	salt := b.Election().ID[:]
	holders := map[members.Key]members.Marks{}
	if b.DB != nil {
		err := b.DB.Members(func(e store.Entry) {
			if key := members.KeyOf(e.ID()); possible[key] {
				holders[key] = e.Member().Marks(salt)
			}
		})
		if err != nil {
			return err
		}
	}
	if file != nil {
		err := file.each(func(key members.Key, filings []filing) error {
			if possible[key] {
				holders[key] = filings[len(filings)-1].marks
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return list.KeepIDs(func(m members.Member, id string) bool {
		marks, found := holders[members.KeyOf(id)]
		return found && m.Fits(salt, marks)
	})
}
