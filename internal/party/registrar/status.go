package registrar

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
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
func (b *Book) NeedsOfficer() bool { return b.view().Fixed && b.id.Election.Has(election.KindAmend) }

// Status reads the board, counts the members, and brings the board's count of codes sent up to date.
func (b *Book) Status(ctx context.Context) (Status, error) {
	if err := b.sync(ctx); err != nil {
		return Status{}, err
	}
	s := Status{Members: map[State]int{}, Behind: b.behind(), NeedsOfficer: b.NeedsOfficer()}
	g, err := b.gaps()
	if err != nil {
		return Status{}, err
	}
	s.NeedsConfirming = g.needsVouching
	s.Ended = b.view().isEnding()
	s.Owed = b.view().holds.undone
	s.Overtaken = b.view().holds.claimed
	for _, state := range States {
		s.Members[state] = 0
	}
	l, err := b.each(func(m member) {
		s.Members[m.state]++
		if m.state == Waiting && b.needsOnlySignIn(m) {
			s.CanSignIn++
		} else if m.awaitsMail() {
			s.AskedForMail++
		} else if m.awaitsCopy() {
			s.AskedAgain++
		} else if m.state == Waiting && m.inDoubt() {
			s.InDoubt++
		} else if m.state == Waiting && !m.hasEmail() {
			s.NeedLetters++
		} else if m.isDisputed {
			s.Disputed++
		} else if m.isStranded() {
			s.Stranded++
		}
	})
	if err == nil {
		b.report(ctx, l)
	}
	return s, err
}

// Published reads the board, and returns the number of slots that each registrar has published.
func (b *Book) Published(ctx context.Context) ([]int, error) {
	err := b.sync(ctx)
	return slices.Clone(b.view().Lengths), err
}

func (b *Book) behind() []string {
	parties := []string{}
	for i, length := range b.view().Lengths {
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
	if err := b.sync(ctx); err != nil {
		return err
	}
	list, l, err := b.gather(func(m member) bool { return keep(m.state) }, oneRank)
	if err != nil {
		return err
	}
	defer list.drop()
	return list.each(func(m member) error {
		use(Standing{Member: m.Member(), State: m.state, Reason: l.reasonFor(m)})
		return nil
	})
}

func (l *ledger) reasonFor(m member) string {
	switch {
	case m.inDoubt():
		return m.doubt()
	case m.state == Held:
		return whyHeld
	case m.isDisputed:
		return dispute
	case m.isStranded():
		return whyStranded
	case m.state.Undelivered():
		return l.reasons[m.Slot]
	}
	return ""
}

// Search returns the member whose id is text, and then others who have each of its words in their
// id, name or addresses. It returns at most limit, and needs Index.
func (b *Book) Search(ctx context.Context, text string, limit int) (found []Standing, err error) {
	if err := b.glance(ctx); err != nil {
		return nil, err
	}
	entries, err := b.db.Search(text, limit)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(x, y store.Entry) int { return cmp.Compare(x.Row, y.Row) })
	ids := []string{text}
	for _, e := range entries {
		ids = append(ids, e.ID())
	}
	for _, id := range ids {
		if m, _, err := b.find(id); err == nil && (found == nil || m.ID() != found[0].ID) {
			found = append(found, Standing{Member: m.Member(), State: m.state})
		} else if err != nil && !errors.Is(err, ErrNoMember) {
			return nil, err
		}
	}
	return found[:min(limit, len(found))], nil
}
