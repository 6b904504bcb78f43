package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// A Member is a slot's member as the database and a view of the board have them.
type Member struct {
	store.Entry
	Sent  event.Summary
	State State
	// CodeVersion is that of the member's current code.
	CodeVersion int
	IsDisputed  bool
}

// WasMailed reports whether the member's present code has gone to their present address, which is not known to be dead.
func (m Member) WasMailed() bool {
	return int(m.Sent.Version) == m.CodeVersion && m.Sent.Mails > 0 && !m.Sent.Mailbox.IsDead() && m.HasEmail()
}

// IsQuoted reports whether a report has shown the member's present code.
func (m Member) IsQuoted() bool { return m.Sent.IsQuoted && int(m.Sent.Version) == m.CodeVersion }

// HasEmail is false for a member who has no address, or wants no email.
func (m Member) HasEmail() bool { return m.Member().Mailbox() != "" }

// isStranded reports whether a member's code was written out because mail had not reached them, and has no postal address to go to.
func (m Member) isStranded() bool {
	mailFailed := m.Sent.Mailbox.HasFailed() || m.Sent.Mailbox == event.MailboxUntried && m.Sent.Deferrals > 0
	return (m.State == Printed || m.State == Exported) && mailFailed && m.Member().Address == ""
}

const whyStranded = "mail has not reached them, and their letter has no postal address"

// IsBeingReplaced reports whether the board was asked to replace the member's code, and does not show that it has.
func (m Member) IsBeingReplaced() bool { return int(m.Sent.Asked) > m.CodeVersion }

// MissedReplacement reports whether the board shows one that the book has missed. The book is then an old copy,
// and may hold the very address from which the code was taken away.
func (m Member) MissedReplacement() bool { return m.CodeVersion > int(m.Sent.Known) }

// WhyMissed explains that to the registrar.
const WhyMissed = "the code was replaced after this folder was copied, or while the election's servers gave no answer, so the addresses in it may be out of date"

// InDoubt reports whether a person must look at a member's addresses before anything is sent to them.
func (m Member) InDoubt() bool {
	return m.State.CanVote() && (m.MissedReplacement() || m.Sent.IsUnconfirmed)
}

// Doubt says why, and what to do.
func (m Member) Doubt() string {
	if m.Sent.IsUnconfirmed {
		return WhyUnconfirmed
	}
	return WhyMissed + ": confirm them, and then name the member with --member"
}

// Member returns a slot's member as the view and the sum of their events have them.
func (v *View) Member(e store.Entry, sent event.Summary) Member {
	return Member{e, sent, v.state(e.Slot, sent), v.Versions[e.Slot], v.Disputed[e.Slot]}
}

// Find returns the member with an id, and their events. It reads no other member's.
func (b *Book) Find(id string) (m Member, events []event.Event, err error) {
	if b.DB == nil {
		return m, nil, ErrEmpty
	}
	entry, ok, err := b.DB.Find(id)
	if err != nil || !ok {
		return m, nil, cmp.Or(err, fmt.Errorf("%w has the id %.80q", ErrNoMember, id))
	}
	events, err = b.EventsOf(entry.Slot)
	return b.View().Member(entry, event.SumUp(events)), events, err
}

// FindAll returns the members with some ids, each once.
func (b *Book) FindAll(ids []string) ([]Member, error) {
	found := make([]Member, len(ids))
	for i, id := range ids {
		var err error
		if found[i], _, err = b.Find(id); err != nil {
			return nil, err
		}
	}
	return slices.Compact(InOrder(found)), nil
}

// InOrder sorts members by id. A list or a mailing in the order of slots would reveal which member has which slot.
func InOrder(list []Member) []Member {
	slices.SortFunc(list, func(x, y Member) int { return cmp.Compare(x.Row, y.Row) })
	return list
}

// HasPosted reports whether the desk has an envelope from the member, whose return code was not cancelled.
func (m Member) HasPosted() bool {
	return m.Sent.HasEnvelope && int(m.Sent.Returned) >= m.OldestReturnCode()
}

// WayToResend returns the kind of event that a request for the member's code makes, or nothing if it must have no effect.
func (m Member) WayToResend() event.Kind {
	wasWritten := m.State == Printed || m.State == Exported
	switch {
	case m.IsBeingReplaced() || m.InDoubt():
	case m.WasMailed() && (m.State == Mailed || m.State == Failed || wasWritten && m.Member().Address == ""):
		return event.AskedForMail
	case wasWritten && m.Sent.Wants != event.InFile:
		return event.AskedForCopy
	}
	return ""
}

// AwaitsCopy reports whether a member has asked for a code that must be written to a file again.
func (m Member) AwaitsCopy() bool {
	return m.Sent.Wants == event.InFile && (m.State == Printed || m.State == Exported)
}

// AwaitsMail reports whether a member has asked for their code, and has not been mailed it since.
func (m Member) AwaitsMail() bool {
	return m.Sent.Wants == event.ByMail && m.WayToResend() == event.AskedForMail
}

// OldestReturnCode is the first version that an envelope may hold. A cancellation stands even if the board never takes the new code.
func (m Member) OldestReturnCode() int { return int(m.Sent.Cancelled) }

// WhyUnconfirmed explains an Unconfirmed event to the registrar.
const WhyUnconfirmed = "the list from which this folder was rebuilt has another name or address for them than the lost folder had: give their right name and addresses to 'hustings roll correct'"

// PrintsOf returns a member's prints in this election.
func (b *Book) PrintsOf(row members.Row) string { return row.Member().Prints(b.id.Election.ID[:]) }

// MarksOf returns a member's marks in this election.
func (b *Book) MarksOf(row members.Row) members.Marks { return row.Member().Marks(b.id.Election.ID[:]) }

const lineSeparator = ", "

// OneLine joins the lines of an address.
func OneLine(text string) string { return strings.ReplaceAll(text, "\n", lineSeparator) }

// classOf returns the index of a member's class.
func (b *Book) classOf(row members.Row) int {
	if len(b.id.Election.Classes) == 1 {
		return 0
	}
	return b.classes[row.Class()]
}
