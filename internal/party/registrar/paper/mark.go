package paper

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/parallel"
)

// ErrNoPaper is the error of any step in an election that takes no paper ballots.
var ErrNoPaper = errors.New("this election takes no paper ballots")

// ErrPollOpen is the error of a step that must wait for the close.
var ErrPollOpen = errors.New("the poll has not closed, so members can still vote online")

// trail is what the log of a closed poll says of its paper ballots.
type trail struct {
	election.PaperTrail
	// marks and attests hold each registrar's entries.
	marks   [election.MaxRegistrars][]*election.Marks
	attests [election.MaxRegistrars][]*election.Attest
}

func readTrail(ctx context.Context, id *node.Identity) (*trail, error) {
	if !id.Election.TakesPaper() {
		return nil, ErrNoPaper
	}
	entries, err := id.Board.AllEntries(ctx, election.KindClose, election.KindMarks, election.KindAttest)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 || entries[0].Kind() != election.KindClose {
		return nil, ErrPollOpen
	}
	t := &trail{PaperTrail: id.Election.NewPaperTrail(entries[1:])}
	for _, entry := range entries {
		switch entry := entry.(type) {
		case *election.Marks:
			t.marks[entry.Registrar] = append(t.marks[entry.Registrar], entry)
		case *election.Attest:
			t.attests[entry.Registrar] = append(t.attests[entry.Registrar], entry)
		}
	}
	return t, nil
}

// The refusals of CheckInTime.
var (
	ErrPublished = errors.New("the officer has published the papers")
	ErrMarked    = errors.New("an envelope of its member has been marked already")
)

// CheckInTime refuses an envelope for a slot once the log shows that it can no longer be opened.
func CheckInTime(ctx context.Context, id *node.Identity, slot int) error {
	const patience = 10 * time.Second // A clerk is waiting.
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	published, err := id.Board.Entries(ctx, 0, 0, election.KindPapers)
	if err != nil {
		return err
	}
	if len(published) > 0 {
		return ErrPublished
	}
	entries, err := id.Board.AllEntries(ctx, election.KindMarks)
	if err != nil {
		return err
	}
	listings := 0
	for _, entry := range entries {
		if slices.Contains(entry.(*election.Marks).Slots, slot) {
			listings++
		}
	}
	if listings == len(id.Election.Registrars) {
		return ErrMarked
	}
	return nil
}

// A Marking is a registrar's check of all the envelopes, ready for the log.
type Marking struct {
	// Accepted is the number of members who have an envelope that the registrar accepts.
	Accepted int
	// Refused counts the envelopes that it refuses, by reason.
	Refused map[string]int

	registrar *node.Identity
	entries   []*election.Marks
}

// NewMarking checks envelopes, and notes in each what the registrar has found. The roll must be as it was at the last call.
func NewMarking(ctx context.Context, registrar *node.Identity, roll Roll, envelopes []Envelope) (*Marking, error) {
	t, err := readTrail(ctx, registrar)
	if err != nil {
		return nil, err
	}
	self := registrar.Self.Index
	m := &Marking{Refused: map[string]int{}, registrar: registrar}
	classes := map[int]int{} // by slot
	completes := t.awaitOnly(self, len(registrar.Election.Registrars))
	for i, code := range checkAll(registrar, roll, envelopes) {
		checks := envelopes[i].Checks
		switch {
		case checks[self] != accepted:
			m.Refused[checks[self]]++
		case completes(code.Slot) && slices.ContainsFunc(checks, func(check string) bool { return check != accepted }):
			// The others may have listed the slot for another envelope. This one is left unchecked, so it waits for this registrar if they come to accept it.
			checks[self] = ""
		default:
			classes[code.Slot] = code.Class
		}
	}
	m.Accepted = len(classes)
	// Only a file that has all the envelopes shows which are a member's second.
	for _, earlier := range t.marks[self] {
		for _, slot := range earlier.Slots {
			if _, found := classes[slot]; !found {
				return nil, errors.New("the file lacks envelopes that this registrar has marked already: add new ones to the end of the earlier file")
			}
			delete(classes, slot)
		}
	}
	m.list(classes, len(t.marks[self]))
	return m, nil
}

// awaitOnly returns a test for the slots that all of some registrars have listed, except one.
func (t *trail) awaitOnly(last, registrars int) func(slot int) bool {
	listers := map[int]uint{}
	for registrar, entries := range t.marks {
		for _, entry := range entries {
			for _, slot := range entry.Slots {
				listers[slot] |= 1 << registrar
			}
		}
	}
	others := uint(1)<<registrars - 1 - 1<<last
	return func(slot int) bool { return listers[slot] == others }
}

// checkAll returns the registrar's code in each envelope that it accepts.
func checkAll(registrar *node.Identity, roll Roll, envelopes []Envelope) []Code {
	self := registrar.Self.Index
	own := make([]Code, len(envelopes))
	parallel.Do(len(envelopes), 1024, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			codes, err := Check(registrar, roll, envelopes[i].Codes)
			if err != nil {
				envelopes[i].Checks[self] = err.Error()
				continue
			}
			envelopes[i].Checks[self] = accepted
			own[i] = codes[self]
		}
	})
	return own
}

// list makes the entries for some slots and their classes, to follow a number of earlier ones.
func (m *Marking) list(classes map[int]int, earlier int) {
	byClass := make([][]int, len(m.registrar.Election.Classes))
	for _, slot := range slices.Sorted(maps.Keys(classes)) {
		byClass[classes[slot]] = append(byClass[classes[slot]], slot)
	}
	for class, all := range byClass {
		for slots := range slices.Chunk(all, election.MaxMarks) {
			m.entries = append(m.entries, &election.Marks{Registrar: m.registrar.Self.Index, Number: earlier + len(m.entries) + 1, Class: class, Slots: slots})
		}
	}
}

// Post puts the marks that are new on the log.
func (m *Marking) Post(ctx context.Context) error { return postAll(ctx, m.registrar, m.entries) }

func postAll[E election.Entry](ctx context.Context, id *node.Identity, entries []E) error {
	for _, entry := range entries {
		if _, err := id.Board.Submit(ctx, id.Sign(entry)); err != nil {
			return err
		}
	}
	return nil
}
