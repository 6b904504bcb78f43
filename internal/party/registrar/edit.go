package registrar

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// An edit gathers one change to the book's members, from a list, a file of corrections or the help desk.
type edit struct {
	Difference
	book   *Book
	source source
	change store.Change
	// The edit goes by these, as they were when it began.
	facts  store.Facts
	view   *boardView
	duties map[int][]store.Duty
	// forgotten is the number of slots whose history may have gaps.
	forgotten int
	// unexposed holds the members who change and keep their code.
	unexposed []revision
	problems  members.Problems
}

// A revision is a slot's member, and what they become.
type revision struct {
	store.Entry
	now members.Row
}

func (b *Book) beginEdit(ctx context.Context, from source) (*edit, error) {
	e := &edit{book: b, source: from, view: &boardView{}, duties: map[int][]store.Duty{}}
	if err := e.look(ctx); err != nil || b.db == nil {
		return e, err
	}
	e.Earlier = e.facts.Size
	duties, err := b.db.Duties()
	if err != nil {
		return nil, err
	}
	for _, duty := range duties {
		e.duties[duty.Slot] = append(e.duties[duty.Slot], duty)
	}
	return e, b.db.EventsOf(noSlot, func(event store.Event) {
		if State(event.Kind) == forgot {
			e.forgotten = event.Number
		}
	})
}

// look reads the book's facts, and the board if that can have anything to say.
func (e *edit) look(ctx context.Context) (err error) {
	e.facts, err = e.book.facts()
	if err != nil && !errors.Is(err, errEmpty) {
		return err
	}
	if e.facts.Owned == 0 && len(e.change.Owed) == 0 {
		return nil
	}
	return e.readBoard(ctx)
}

func (e *edit) readBoard(ctx context.Context) error {
	err := e.book.readBoard(ctx)
	e.view = e.book.view()
	return err
}

func (b *Book) eventsOf(slot int) (events []store.Event, err error) {
	if b.db == nil {
		return nil, nil
	}
	err = b.db.EventsOf(slot, func(event store.Event) { events = append(events, event) })
	return events, err
}

func (e *edit) duty(slot, version int) (store.Duty, bool) {
	i := slices.IndexFunc(e.duties[slot], func(d store.Duty) bool { return d.Version == version })
	if i < 0 {
		return store.Duty{}, false
	}
	return e.duties[slot][i], true
}

// owe notes that a slot must get a version of its code, or be struck if that is 0.
func (e *edit) owe(slot, version int) {
	duty := store.Duty{Slot: slot, Version: version, Holds: e.view.Size}
	// A correction gives the slot to nobody else, and a slot that is not on the roll has no code that works.
	if e.source == byCorrection || slot >= e.view.Size {
		duty.Holds = store.HoldsNone
	}
	e.change.Owed = append(e.change.Owed, duty)
}

// strike notes that a slot must be struck. If the board has an earlier request, which a list took back, that stands again.
func (e *edit) strike(slot int) {
	e.owe(slot, 0)
	if e.view.isAsked(slot) {
		e.change.Events = append(e.change.Events, e.book.event(struckOut, slot, 0, ""))
	}
}

// isBlocking reports whether other codes wait for an entry about a slot.
func (e *edit) isBlocking(slot int) bool { return slices.ContainsFunc(e.duties[slot], e.view.blocks) }

// decide puts to a person a slot that has claimed. Their decision is recorded with a detail, and ends the slot's duties.
func (e *edit) decide(kind lineKind, was store.Entry, now members.Row, detail string) {
	e.Claimed++
	e.note(kind, was.Row, now)
	e.change.Events = append(e.change.Events, e.book.event(decided, was.Slot, 0, detail))
	e.change.Cleared = append(e.change.Cleared, e.duties[was.Slot]...)
}

func wasDecided(history []store.Event, detail string) bool {
	return slices.ContainsFunc(history, func(e store.Event) bool { return State(e.Kind) == decided && e.Detail == detail })
}

// update gives a slot's member other details. It reports whether that replaces their code.
func (e *edit) update(was store.Entry, now members.Row, history []store.Event) bool {
	e.rewrite(was, now)
	if exposed := e.exposure(revision{was, now}, history); exposed != nothingExposed {
		e.replace(was, exposed)
		e.countChange(lineReplaced, was.Row, now)
		if exposed == letterExposed && e.view.member(was, sumUp(history)).hasPosted() {
			e.note(lineVoided, was.Row, "")
		}
		return true
	}
	if now != was.Row {
		e.unexposed = append(e.unexposed, revision{was, now})
	}
	e.countChange(lineChanged, was.Row, now)
	return false
}

func (e *edit) replace(holder store.Entry, exposed exposure) {
	version := e.view.Versions[holder.Slot] + 1
	if exposed == letterExposed && e.book.id.Election.TakesPaper() {
		e.change.Events = append(e.change.Events, e.book.event(paperCancelled, holder.Slot, version, ""))
	}
	event := e.book.event(recalled, holder.Slot, version, "")
	event.Was = holder.Row
	e.change.Events = append(e.change.Events, event)
	e.owe(holder.Slot, version)
	e.Replace++
}

// holder returns the member to whom a slot's present code went. That is an earlier one, if its replacement has not been made.
func (e *edit) holder(present store.Entry, history []store.Event) members.Row {
	for _, event := range history {
		if State(event.Kind) == recalled && event.Number > e.view.Versions[present.Slot] {
			return event.Was
		}
	}
	return present.Row
}

func (e *edit) rewrite(was store.Entry, now members.Row) {
	if now != was.Row {
		e.change.Updated = append(e.change.Updated, now)
		e.change.Expected = append(e.change.Expected, was.Row)
		e.change.Events = append(e.change.Events, e.book.corrections(was.Slot, was.Row, now, e.source)...)
	}
}

// changes says which of the details by which a code reaches a member have changed, other than in their spelling.
type changes struct{ name, email, address bool }

func differences(was, now members.Member) changes {
	return changes{!members.SameWords(was.Name, now.Name), !members.SameEmail(was.Email, now.Email), !members.SameWords(was.Address, now.Address)}
}

func (c changes) any() bool { return c != changes{} }

// An exposure is what someone other than the member may hold.
type exposure int

const (
	nothingExposed exposure = iota
	// mailExposed is no use by post, since the first registrar mails no return code.
	mailExposed
	// letterExposed is everything that was sent.
	letterExposed
)

// exposure says whether a code that still works may have gone to a name or address that a revision takes away.
func (e *edit) exposure(r revision, history []store.Event) exposure {
	if r.Slot >= e.view.Size || e.view.claimed(r.Slot) || e.view.isStruck(r.Slot) {
		return nothingExposed
	}
	m := e.view.member(r.Entry, sumUp(history))
	oldest := m.version
	if e.book.id.Election.TakesPaper() {
		oldest = m.oldestReturnCode()
	}
	went := func(kinds ...State) bool {
		return r.Slot < e.forgotten || slices.ContainsFunc(history, func(event store.Event) bool {
			return oldest <= event.Number && event.Number <= m.version && slices.Contains(kinds, State(event.Kind))
		})
	}
	was := r.Member()
	// A mail is noted only after it has gone. So once any mailing has begun, nothing shows that a member has had none.
	byMail := went(Mailed, Exported) || e.facts.Tested && was.Mailbox() != ""
	byPost := went(Printed, Exported)
	switch changed := differences(was, r.now.Member()); {
	case changed.address && was.Address != "" && byPost, changed.name && was.Name != "" && (byMail || byPost || went(signedIn)):
		return letterExposed
	case changed.email && was.Email != "" && byMail:
		return mailExposed
	}
	return nothingExposed
}

// apply has the edit confirmed, and stores it.
func (e *edit) apply(ctx context.Context, c Confirmer) error {
	if err := e.checkInTime(); err != nil {
		return err
	}
	if err := c.confirm(&e.Difference); err != nil {
		return err
	}
	if err := e.checkCurrent(ctx); err != nil {
		return err
	}
	b := e.book
	var err error
	if b.db == nil {
		err = b.create(e.change)
	} else {
		err = b.db.Write(e.change)
	}
	if err == nil {
		_, err = b.facts()
	}
	return err
}

// create makes the database. It first destroys what an import that was killed has left, which may be nearly as large.
func (b *Book) create(first store.Change) error {
	files, err := os.ReadDir(b.dir)
	if err != nil {
		return err
	}
	for _, f := range files {
		if !durable.IsTemp(f.Name()) {
			continue
		}
		if err := durable.Shred(b.path(f.Name())); err != nil {
			return err
		}
	}
	return store.Create(b.path(databaseFile), b.owner(), first)
}

// checkInTime refuses to owe the board an entry that it would not take.
func (e *edit) checkInTime() error {
	for _, duty := range e.change.Owed {
		switch {
		case e.view.isEnding():
			return errors.New("the poll has closed or been stopped, so no member can be struck, and no code replaced")
		case duty.Version == 0 && e.view.Fixed && !e.book.id.Election.Has(election.KindRemoval):
			return errors.New("under this election's rules, no member can be struck once the poll is open")
		case duty.Version > election.MaxCodeVersion:
			return fmt.Errorf("a code can be replaced at most %d times", election.MaxCodeVersion)
		}
	}
	return nil
}

// checkCurrent refuses an edit that was overtaken while a person looked at it.
func (e *edit) checkCurrent(ctx context.Context) error {
	if len(e.change.Owed)+len(e.unexposed) == 0 {
		return nil
	}
	if err := e.look(ctx); err != nil {
		return err
	}
	overtaken := slices.ContainsFunc(e.change.Owed, func(d store.Duty) bool {
		return e.view.claimed(d.Slot) || d.Version > 0 && d.Version != e.view.Versions[d.Slot]+1
	})
	for _, r := range e.unexposed {
		history, err := e.book.eventsOf(r.Slot)
		if err != nil {
			return err
		}
		overtaken = overtaken || e.exposure(r, history) != nothingExposed
	}
	if overtaken {
		return fmt.Errorf("%w, or their code was sent or used: try again", store.ErrChanged)
	}
	return nil
}
