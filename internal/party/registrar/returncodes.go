package registrar

import (
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
)

// ReturnCode is the one that goes with a voting code, or is empty if the election takes no paper.
func (b *Book) ReturnCode(c election.Code, to members.Row) string {
	if !b.id.Election.TakesPaper() {
		return ""
	}
	return b.newReturnCode(c, to).Format(b.id.Election)
}

// newReturnCode returns the one that goes with a voting code. An older club's stay as its release made them, until it has a salt.
func (b *Book) newReturnCode(c election.Code, to members.Row) paper.Code {
	e, code := b.id.Election, paper.NewCode(b.id, c.Slot, c.Version, c.Class)
	if !paper.MayLabel(e) || !e.Has(election.KindRestore) && b.Salt(c.Slot, c.Version) == (election.Salt{}) {
		return code
	}
	code.Era = b.Era(c.Slot, c.Version)
	return paper.NewLabeller(b.id).Tag(code, b.Label(to), b.HolderName(to))
}

// Era returns that of a version of a slot's code.
func (b *Book) Era(slot, version int) paper.Era {
	return paper.EraOf(b.id.Election, b.votingSalt(slot, version, b.View().drawAt(slot)))
}

// Label stands for the name and addresses to which a return code goes.
func (b *Book) Label(row members.Row) paper.Label {
	return paper.NewLabeller(b.id).Label(row.Member().Describe())
}

// HolderName stands for what never changes in a slot: its member's id and class.
func (b *Book) HolderName(row members.Row) string {
	key := members.KeyOf(row.ID())
	return string(b.id.Election.AppendClass(key[:], b.classOf(row)))
}

// LateNotice returns the event for a member who may not have been told what became of their earlier slot.
func (b *Book) LateNotice(slot int, mayHaveNewPaper bool) event.Event {
	if mayHaveNewPaper {
		return b.NewEvent(event.PaperMaybeStruck, slot, 0, "")
	}
	return b.NewEvent(event.PaperStruck, slot, 0, "")
}
