package registrar

import (
	"context"
	"iter"
	"slices"
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
)

// Status is a book in a few numbers.
type Status struct {
	// Members counts the members in each state.
	Members map[State]int `json:"members"`
	// NeedLetters counts the members who are waiting and have no email address.
	NeedLetters int `json:"need_letters"`
	// Behind lists the registrars who have published fewer slots than the book has.
	Behind []string `json:"behind"`
	// NeedsOfficer says that a change to the roll now also takes the officer's amendment.
	NeedsOfficer bool `json:"needs_officer"`
}

// Status reads the board, counts the members, and brings the board's count of codes sent up to date.
func (b *Book) Status(ctx context.Context) (Status, error) {
	if err := b.sync(ctx); err != nil {
		return Status{}, err
	}
	b.report(ctx)
	s := Status{Members: map[State]int{}, Behind: b.behind(), NeedsOfficer: b.board.Fixed && b.id.Election.Has(election.KindAmend)}
	for _, state := range States {
		s.Members[state] = 0
	}
	for slot, row := range b.rows {
		state := b.state(slot)
		if s.Members[state]++; state == Waiting && row.Member().Mailbox() == "" {
			s.NeedLetters++
		}
	}
	return s, nil
}

func (b *Book) behind() []string {
	parties := []string{}
	for i, length := range b.board.Lengths {
		if length < len(b.rows) {
			parties = append(parties, election.Party{Role: election.Registrar, Index: i}.String())
		}
	}
	return parties
}

// Standing is one member's part of the status. It holds no code and no slot.
type Standing struct {
	members.Member
	State State
	// Reason is what the mail server said, if it refused or deferred the code.
	Reason string
}

// List reads the board, and returns the members whose state passes keep, in
// the order of their ids.
func (b *Book) List(ctx context.Context, keep func(State) bool) (iter.Seq[Standing], error) {
	if err := b.sync(ctx); err != nil {
		return nil, err
	}
	slots := b.slotsWhere(func(_ int, state State) bool { return keep(state) })
	return func(yield func(Standing) bool) {
		for _, slot := range slots {
			s := Standing{Member: b.rows[slot].Member(), State: b.state(slot)}
			if s.State.Undelivered() {
				s.Reason = b.journal.reasons[slot]
			}
			if !yield(s) {
				return
			}
		}
	}, nil
}

// slotsWhere returns the slots that pass keep, in the order of their members' ids. A
// list or a mailing in the order of slots would reveal which member has which slot.
func (b *Book) slotsWhere(keep func(slot int, state State) bool) (slots []int) {
	for slot := range b.rows {
		if keep(slot, b.state(slot)) {
			slots = append(slots, slot)
		}
	}
	slices.SortFunc(slots, func(x, y int) int { return strings.Compare(string(b.rows[x]), string(b.rows[y])) })
	return slots
}
