package registrar

import (
	"context"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
)

// Status is a book in a few numbers.
type Status struct {
	// Members counts the members in each state.
	Members map[State]int `json:"members"`
	// InDoubt counts the members who are waiting, and whose addresses a person must confirm.
	InDoubt int `json:"in_doubt"`
	// NeedLetters counts the other members who are waiting and have no email address.
	NeedLetters int `json:"need_letters"`
	// CanSignIn counts the members who are waiting, and need nothing sent since they can sign in.
	CanSignIn int `json:"can_sign_in,omitempty"`
	// AskedAgain counts the members who have asked for a code that must be written to a file again.
	AskedAgain int `json:"asked_again,omitempty"`
	// AskedForMail counts those who have asked for one by mail, which has yet to go.
	AskedForMail int `json:"asked_for_mail,omitempty"`
	// Stranded counts the members whom mail has not reached, and whose letter has no postal address.
	Stranded int `json:"stranded"`
	// Disputed counts the members who are struck because the registrars have published them in different classes.
	Disputed int `json:"disputed"`
	// Owed counts the strikes and replacements that an import or a correction has called for, and that the board does not show.
	// Overtaken counts those among them whose member has claimed first.
	Owed      int `json:"owed"`
	Overtaken int `json:"overtaken"`
	// Behind lists the registrars who have published fewer slots than the book has.
	Behind []string `json:"behind"`
	// NeedsConfirming says that no mailing begins until Vouch has been called.
	NeedsConfirming bool `json:"needs_confirming,omitempty"`
	// Ended says that the poll has closed or been stopped, so that nothing more can be done for anyone.
	Ended bool `json:"ended,omitempty"`
	// NeedsOfficer says that a change to the roll now also takes the officer's amendment.
	NeedsOfficer bool `json:"needs_officer"`
}

// NeedsOfficer reports whether, at the last reading of the board, a change to the roll also took the officer's amendment.
func (b *Book) NeedsOfficer() bool { return b.View().Fixed && b.id.Election.Has(election.KindAmend) }

// Status reads the board, counts the members, and brings the board's count of codes sent up to date.
func (b *Book) Status(ctx context.Context) (Status, error) {
	if err := b.Sync(ctx); err != nil {
		return Status{}, err
	}
	s := Status{Members: map[State]int{}, Behind: b.Behind(), NeedsOfficer: b.NeedsOfficer()}
	g, err := b.Gaps()
	if err != nil {
		return Status{}, err
	}
	s.NeedsConfirming = g.NeedsVouching
	s.Ended = b.View().IsEnding()
	s.Owed = b.View().Holds.undone
	s.Overtaken = b.View().Holds.claimed
	for _, state := range States {
		s.Members[state] = 0
	}
	l, err := b.each(func(m Member) {
		s.Members[m.State]++
		if m.State == Waiting && b.needsOnlySignIn(m) {
			s.CanSignIn++
		} else if m.AwaitsMail() {
			s.AskedForMail++
		} else if m.AwaitsCopy() {
			s.AskedAgain++
		} else if m.State == Waiting && m.InDoubt() {
			s.InDoubt++
		} else if m.State == Waiting && !m.HasEmail() {
			s.NeedLetters++
		} else if m.IsDisputed {
			s.Disputed++
		} else if m.isStranded() {
			s.Stranded++
		}
	})
	if err == nil {
		b.ReportDelivery(ctx, l)
	}
	return s, err
}

// Published reads the board, and returns the number of slots that each registrar has published.
func (b *Book) Published(ctx context.Context) ([]int, error) {
	err := b.Sync(ctx)
	return slices.Clone(b.View().Lengths), err
}

// Behind lists the registrars who have published fewer slots than the book has.
func (b *Book) Behind() []string {
	parties := []string{}
	for i, length := range b.View().Lengths {
		if length < b.Len() {
			parties = append(parties, election.Party{Role: election.Registrar, Index: i}.String())
		}
	}
	return parties
}

// Standing is one member's part of the status. It holds no code and no slot.
type Standing struct {
	members.Member
	State State
	// Reason is what the mail server said, if it refused or deferred the code, or why the member must be named or added again.
	Reason string
	// HasPosted says that the desk has an envelope from the member that can count. Only Members gives it.
	HasPosted bool `json:"-"`
}

// List reads the board, and gives use the members whose state passes keep, in the order of their ids.
func (b *Book) List(ctx context.Context, keep func(State) bool, use func(Standing)) error {
	if err := b.Sync(ctx); err != nil {
		return err
	}
	list, l, err := b.Gather(func(m Member) bool { return keep(m.State) }, oneRank)
	if err != nil {
		return err
	}
	defer list.Drop()
	return list.Each(func(m Member) error {
		use(Standing{Member: m.Member(), State: m.State, Reason: l.reasonFor(m)})
		return nil
	})
}

func (l *ledger) reasonFor(m Member) string {
	switch {
	case m.InDoubt():
		return m.Doubt()
	case m.State == Held:
		return whyHeld
	case m.IsDisputed:
		return WhyDisputed
	case m.isStranded():
		return whyStranded
	case m.State.Undelivered():
		return l.reasons[m.Slot]
	}
	return ""
}
