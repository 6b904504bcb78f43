package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// An edit gathers one change to the book's members, from a list, a file of corrections or the help desk.
type edit struct {
	Difference
	book   *Book
	source event.Source
	papers PaperChoice
	// vouched holds the details that a person has given as right, whether or not they change.
	vouched changes
	change  store.Change
	// The edit goes by these, as they were when it began.
	facts   store.Facts
	view    *boardView
	duties  map[int][]store.Duty
	gaps    gaps
	earlier earlierSlots
	// watched holds the slots for which it goes by where their codes had gone.
	watched map[int]bool
	// rewritten holds the new details of the slots that are in the book.
	rewritten map[int]members.Row
	// renames says that it changes a name which registrars compare.
	renames  bool
	problems members.Problems
}

func (b *Book) beginEdit(ctx context.Context, from event.Source, papers PaperChoice) (*edit, error) {
	e := &edit{book: b, source: from, papers: papers, view: &boardView{}, duties: map[int][]store.Duty{}, watched: map[int]bool{}, rewritten: map[int]members.Row{}}
	if err := b.CatchUp(); err != nil && !errors.Is(err, errEmpty) {
		return nil, err
	}
	if err := e.watch(); err != nil {
		return nil, err
	}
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
	e.earlier, err = b.earlierSlots(e.view)
	if err != nil {
		return nil, err
	}
	e.gaps, err = b.gaps()
	return e, err
}

// watch makes the change fail if, from now on, a watched slot's code goes out or its envelope comes.
func (e *edit) watch() (err error) {
	if e.book.db == nil {
		return nil
	}
	e.change.Overtakes = func(ev event.Event) bool {
		return e.watched[ev.Slot] && ev.Is(event.Offered, event.Drafted, event.SignedIn, event.Returned)
	}
	e.change.Since, err = e.book.db.LastEvent()
	return err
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

func (b *Book) eventsOf(slot int) (events []event.Event, err error) {
	if b.db == nil {
		return nil, nil
	}
	err = b.db.EventsOf(slot, func(ev event.Event) { events = append(events, ev) })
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
	if e.source == event.ByCorrection || slot >= e.view.Size {
		duty.Holds = store.HoldsNone
	}
	e.change.Owed = append(e.change.Owed, duty)
}

// strike notes that a slot must be struck. If the board has an earlier request, which a list took back, that stands again.
func (e *edit) strike(slot int) {
	e.owe(slot, 0)
	if e.view.isAsked(slot) {
		e.change.Events = append(e.change.Events, e.book.event(event.StruckOut, slot, 0, ""))
	}
}

// isBlocking reports whether other codes wait for an entry about a slot.
func (e *edit) isBlocking(slot int) bool { return slices.ContainsFunc(e.duties[slot], e.view.blocks) }

// decide puts to a person a slot that has claimed. Their decision is recorded with a detail, and ends the slot's duties.
func (e *edit) decide(kind lineKind, was store.Entry, now members.Row, detail string) {
	e.Claimed++
	e.note(kind, was.Row, now)
	e.change.Events = append(e.change.Events, e.book.event(event.Decided, was.Slot, 0, detail))
	e.change.Cleared = append(e.change.Cleared, e.duties[was.Slot]...)
}

func wasDecided(history []event.Event, detail string) bool {
	return slices.ContainsFunc(history, func(e event.Event) bool { return e.Kind == event.Decided && e.Detail == detail })
}

// update gives a slot's member other details. It reports whether that replaces their code.
func (e *edit) update(was store.Entry, now members.Row, history []event.Event) bool {
	e.rewrite(was, now)
	changed := differences(was.Member(), now.Member())
	if changed.any() {
		e.watched[was.Slot] = true
	}
	exposed, unknown := e.exposure(was, now, history), e.unknownExposure(was, now)
	if sumUp(history).isUnconfirmed && e.settlesDoubt(changed.or(e.vouched), now, history) {
		unknown = e.confirm(was, now, history)
	}
	exposed.code = exposed.code || unknown.code
	exposed.mayHavePaper = unknown.mayHavePaper && exposed.papers <= e.view.Versions[was.Slot]
	if e.papers == CancelPapers && e.book.id.Election.TakesPaper() && e.view.hasLiveCode(was.Slot) {
		exposed = exposure{papers: e.view.Versions[was.Slot] + 1}
	}
	if !exposed.any() {
		e.countChange(lineChanged, was.Row, now)
		return false
	}
	e.replace(was, exposed, history)
	e.Changed++
	e.note(lineReplaced, was.Row, now)
	return true
}

func (e *edit) replace(holder store.Entry, exposed exposure, history []event.Event) {
	e.settlePapers(e.view.member(holder, sumUp(history)), exposed)
	e.recall(holder, e.view.Versions[holder.Slot]+1)
	e.Replace++
}

func (e *edit) recall(holder store.Entry, version int) {
	ev := e.book.event(event.Recalled, holder.Slot, version, "")
	ev.Was = holder.Row
	e.change.Events = append(e.change.Events, ev)
	e.owe(holder.Slot, version)
}

// settlePapers records whether a replacement keeps or cancels the papers that are exposed, or leaves that to a person.
func (e *edit) settlePapers(m member, exposed exposure) {
	record := func(fate event.Kind, before int) {
		e.change.Events = append(e.change.Events, e.book.event(fate, m.Slot, before, ""))
	}
	switch {
	case exposed.papers == 0 && !exposed.mayHavePaper:
		return
	case e.papers == KeepPapers:
		record(event.PaperSpared, m.version+1)
		return
	case e.papers == AskAboutPapers:
		exposed = exposure{mayHavePaper: true}
	}
	if exposed.papers > 0 {
		record(event.PaperCancelled, exposed.papers)
		e.Cancelled++
	}
	if m.hasPosted() && int(m.sent.returned) < exposed.papers {
		e.note(lineVoided, m.Row, "")
		e.Voided++
	}
	if exposed.mayHavePaper {
		record(event.PaperUndecided, m.version+1)
		e.note(lineUndecided, m.Row, "")
	}
}

// holder returns the member to whom a slot's present code went. That is an earlier one, if its replacement has not been made.
func (e *edit) holder(present store.Entry, history []event.Event) members.Row {
	for _, ev := range history {
		if ev.Kind == event.Recalled && ev.Number > e.view.Versions[present.Slot] {
			return ev.Was
		}
	}
	return present.Row
}

func (e *edit) rewrite(was store.Entry, now members.Row) {
	if now != was.Row {
		e.renames = e.renames || e.book.marksOf(was.Row).Name() != e.book.marksOf(now).Name()
		e.rewritten[was.Slot] = now
		e.change.Updated = append(e.change.Updated, now)
		e.change.Expected = append(e.change.Expected, was.Row)
		e.change.Events = append(e.change.Events, e.book.corrections(was.Slot, was.Row, now, e.source)...)
	}
}

// changesWho reports whether the edit strikes, readmits or renames anyone on a published roll.
func (e *edit) changesWho() bool {
	return e.facts.Owned > 0 && (e.renames || e.Strike+e.Readmit+e.Resumed > 0)
}

// apply has the edit confirmed and agreed, and stores it. agree may be nil.
func (e *edit) apply(ctx context.Context, c Confirmer, agree func(Order) error) error {
	if err := e.checkInTime(); err != nil {
		return err
	}
	if err := c.confirm(&e.Difference); err != nil {
		return err
	}
	if agree != nil && e.changesWho() {
		if err := agree(Order{book: e.book, pending: &e.change, rewritten: e.rewritten}); err != nil {
			return err
		}
	}
	if err := e.checkCurrent(ctx); err != nil {
		return err
	}
	b := e.book
	var err error
	if b.db == nil {
		err = b.create(e.change)
	} else if !e.change.IsEmpty() {
		err = b.db.Write(e.change)
	}
	if errors.Is(err, store.ErrChanged) {
		return errOvertaken
	}
	if err == nil {
		_, err = b.facts()
	}
	return err
}

// create makes the database, and a local journal if the registrar has chosen no other.
func (b *Book) create(first store.Change) error {
	if b.journal == nil {
		if err := b.beginLocalJournal(); err != nil {
			return err
		}
	}
	return store.Create(b.path(databaseFile), b.owner(), b.journal, first)
}

// checkInTime refuses to owe the board an entry that it would not take.
func (e *edit) checkInTime() error {
	for _, duty := range e.change.Owed {
		switch {
		case e.view.isEnding() && !e.mayRepeat(duty):
			return errors.New("the poll has closed or been stopped, so no member can be struck, and no code replaced")
		case duty.Version == 0 && e.view.Fixed && !e.book.id.Election.Has(election.KindRemoval):
			return errors.New("under this election's rules, no member can be struck once the poll is open")
		case duty.Version > election.MaxCodeVersion:
			return errLastVersion
		}
	}
	return nil
}

// mayRepeat reports whether a lost folder may have owed the same when the poll closed. A restored book must then owe it too, or it could mark no envelope.
func (e *edit) mayRepeat(duty store.Duty) bool {
	wasOwed := duty.Version == 0 && (e.view.isAsked(duty.Slot) || duty.Slot >= e.facts.Owned)
	return e.book.db == nil || e.gaps.forgotten > 0 && wasOwed
}

var errOvertaken = fmt.Errorf("%w, or their code was sent or used: try again, and stop any long mailing first", store.ErrChanged)

// checkCurrent refuses an edit that the board has overtaken while a person looked at it.
func (e *edit) checkCurrent(ctx context.Context) error {
	if len(e.change.Owed) == 0 {
		return nil
	}
	if err := e.look(ctx); err != nil {
		return err
	}
	overtaken := slices.ContainsFunc(e.change.Owed, func(d store.Duty) bool {
		return e.view.claimed(d.Slot) || d.Version > 0 && d.Version != e.view.Versions[d.Slot]+1
	})
	if overtaken {
		return errOvertaken
	}
	return e.checkInTime()
}
