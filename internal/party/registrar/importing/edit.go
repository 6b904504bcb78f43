package importing

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// An edit gathers one change to the book's members, from a list, a file of corrections or the help desk.
type edit struct {
	Difference
	book   *Importer
	source event.Source
	papers PaperChoice
	// vouched holds the details that a person has given as right, whether or not they change.
	vouched registrar.Changes
	Change  store.Change
	// The edit goes by these, as they were when it began.
	facts   store.Facts
	view    *registrar.View
	duties  map[int][]store.Duty
	gaps    registrar.Gaps
	earlier registrar.EarlierSlots
	// watched holds the slots for which it goes by where their codes had gone.
	watched map[int]bool
	// rewritten holds the new details of the slots that are in the book.
	rewritten map[int]members.Row
	// renames says that it changes a name which registrars compare.
	renames  bool
	problems members.Problems
}

func (b *Importer) beginEdit(ctx context.Context, from event.Source, papers PaperChoice) (*edit, error) {
	e := &edit{book: b, source: from, papers: papers, view: &registrar.View{}, duties: map[int][]store.Duty{}, watched: map[int]bool{}, rewritten: map[int]members.Row{}}
	if err := b.CatchUp(); err != nil && !errors.Is(err, registrar.ErrEmpty) {
		return nil, err
	}
	if err := e.watch(); err != nil {
		return nil, err
	}
	if err := e.look(ctx); err != nil || b.DB == nil {
		return e, err
	}
	e.Earlier = e.facts.Size
	duties, err := b.DB.Duties()
	if err != nil {
		return nil, err
	}
	for _, duty := range duties {
		e.duties[duty.Slot] = append(e.duties[duty.Slot], duty)
	}
	e.earlier, err = b.EarlierSlots(e.view)
	if err != nil {
		return nil, err
	}
	e.gaps, err = b.Gaps()
	return e, err
}

// watch makes the change fail if, from now on, a watched slot's code goes out or its envelope comes.
func (e *edit) watch() (err error) {
	if e.book.DB == nil {
		return nil
	}
	e.Change.Overtakes = func(ev event.Event) bool {
		return e.watched[ev.Slot] && ev.Is(event.Offered, event.Drafted, event.SignedIn, event.Returned)
	}
	e.Change.Since, err = e.book.DB.LastEvent()
	return err
}

// look reads the book's facts, and the board if that can have anything to say.
func (e *edit) look(ctx context.Context) (err error) {
	e.facts, err = e.book.Facts()
	if err != nil && !errors.Is(err, registrar.ErrEmpty) {
		return err
	}
	if e.facts.Owned == 0 && len(e.Change.Owed) == 0 {
		return nil
	}
	return e.readBoard(ctx)
}

func (e *edit) readBoard(ctx context.Context) error {
	err := e.book.ReadBoard(ctx)
	e.view = e.book.View()
	return err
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
	e.Change.Owed = append(e.Change.Owed, duty)
}

// strike notes that a slot must be struck. If the board has an earlier request, which a list took back, that stands again.
func (e *edit) strike(slot int) {
	e.owe(slot, 0)
	if e.view.IsAsked(slot) {
		e.Change.Events = append(e.Change.Events, e.book.NewEvent(event.StruckOut, slot, 0, ""))
	}
}

// isBlocking reports whether other codes wait for an entry about a slot.
func (e *edit) isBlocking(slot int) bool { return slices.ContainsFunc(e.duties[slot], e.view.Blocks) }

// decide puts to a person a slot that has claimed. Their decision is recorded with a detail, and ends the slot's duties.
func (e *edit) decide(kind lineKind, was store.Entry, now members.Row, detail string) {
	e.Claimed++
	e.note(kind, was.Row, now)
	e.Change.Events = append(e.Change.Events, e.book.NewEvent(event.Decided, was.Slot, 0, detail))
	e.Change.Cleared = append(e.Change.Cleared, e.duties[was.Slot]...)
}

func wasDecided(history []event.Event, detail string) bool {
	return slices.ContainsFunc(history, func(e event.Event) bool { return e.Kind == event.Decided && e.Detail == detail })
}

// update gives a slot's member other details. It reports whether that replaces their code.
func (e *edit) update(was store.Entry, now members.Row, history []event.Event) bool {
	e.rewrite(was, now)
	changed := registrar.Differences(was.Member(), now.Member())
	if changed.Any() {
		e.watched[was.Slot] = true
	}
	exposed, unknown := e.exposure(was, now, history), e.unknownExposure(was, now)
	if event.SumUp(history).IsUnconfirmed && e.settlesDoubt(changed.Or(e.vouched), now, history) {
		unknown = e.confirm(was, now, history)
	}
	exposed.code = exposed.code || unknown.code
	exposed.mayHavePaper = unknown.mayHavePaper && exposed.papers <= e.view.Versions[was.Slot]
	if e.papers == CancelPapers && e.book.Election().TakesPaper() && e.view.HasLiveCode(was.Slot) {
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
	e.settlePapers(e.view.Member(holder, event.SumUp(history)), exposed)
	e.recall(holder, e.view.Versions[holder.Slot]+1)
	e.Replace++
}

func (e *edit) recall(holder store.Entry, version int) {
	ev := e.book.NewEvent(event.Recalled, holder.Slot, version, "")
	ev.Was = holder.Row
	e.Change.Events = append(e.Change.Events, ev)
	e.owe(holder.Slot, version)
}

// settlePapers records whether a replacement keeps or cancels the papers that are exposed, or leaves that to a person.
func (e *edit) settlePapers(m registrar.Member, exposed exposure) {
	record := func(fate event.Kind, before int) {
		e.Change.Events = append(e.Change.Events, e.book.NewEvent(fate, m.Slot, before, ""))
	}
	switch {
	case exposed.papers == 0 && !exposed.mayHavePaper:
		return
	case e.papers == KeepPapers:
		record(event.PaperSpared, m.CodeVersion+1)
		return
	case e.papers == AskAboutPapers:
		exposed = exposure{mayHavePaper: true}
	}
	if exposed.papers > 0 {
		record(event.PaperCancelled, exposed.papers)
		e.Cancelled++
	}
	if m.HasPosted() && int(m.Sent.Returned) < exposed.papers {
		e.note(lineVoided, m.Row, "")
		e.Voided++
	}
	if exposed.mayHavePaper {
		record(event.PaperUndecided, m.CodeVersion+1)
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
		e.renames = e.renames || e.book.MarksOf(was.Row).Name() != e.book.MarksOf(now).Name()
		e.rewritten[was.Slot] = now
		e.Change.Updated = append(e.Change.Updated, now)
		e.Change.Expected = append(e.Change.Expected, was.Row)
		e.Change.Events = append(e.Change.Events, e.book.corrections(was.Slot, was.Row, now, e.source)...)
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
		if err := agree(Order{book: e.book, pending: &e.Change, rewritten: e.rewritten}); err != nil {
			return err
		}
	}
	if err := e.checkCurrent(ctx); err != nil {
		return err
	}
	b := e.book
	var err error
	if b.DB == nil {
		err = b.StoreFirst(e.Change)
	} else if !e.Change.IsEmpty() {
		err = b.DB.Write(e.Change)
	}
	if errors.Is(err, store.ErrChanged) {
		return errOvertaken
	}
	if err == nil {
		_, err = b.Facts()
	}
	return err
}

// checkInTime refuses to owe the board an entry that it would not take.
func (e *edit) checkInTime() error {
	for _, duty := range e.Change.Owed {
		switch {
		case e.view.IsEnding() && !e.mayRepeat(duty):
			return errors.New("the poll has closed or been stopped, so no member can be struck, and no code replaced")
		case duty.Version == 0 && e.view.Fixed && !e.book.Election().Has(election.KindRemoval):
			return errors.New("under this election's rules, no member can be struck once the poll is open")
		case duty.Version > election.MaxCodeVersion:
			return registrar.ErrLastVersion
		}
	}
	return nil
}

// mayRepeat reports whether a lost folder may have owed the same when the poll closed. A restored book must then owe it too, or it could mark no envelope.
func (e *edit) mayRepeat(duty store.Duty) bool {
	wasOwed := duty.Version == 0 && (e.view.IsAsked(duty.Slot) || duty.Slot >= e.facts.Owned)
	return e.book.DB == nil || e.gaps.Forgotten > 0 && wasOwed
}

var errOvertaken = fmt.Errorf("%w, or their code was sent or used: try again, and stop any long mailing first", store.ErrChanged)

// checkCurrent refuses an edit that the board has overtaken while a person looked at it.
func (e *edit) checkCurrent(ctx context.Context) error {
	if len(e.Change.Owed) == 0 {
		return nil
	}
	if err := e.look(ctx); err != nil {
		return err
	}
	overtaken := slices.ContainsFunc(e.Change.Owed, func(d store.Duty) bool {
		return e.view.Claimed(d.Slot) || d.Version > 0 && d.Version != e.view.Versions[d.Slot]+1
	})
	if overtaken {
		return errOvertaken
	}
	return e.checkInTime()
}

// PaperChoice is what a person says of a paper that went to a name or address which changes. If they
// say nothing, it is cancelled if the book shows that it went there, and left undecided if the book cannot tell.
type PaperChoice string

// The choices.
const (
	KeepPapers   PaperChoice = "keep"
	CancelPapers PaperChoice = "cancel"
	// AskAboutPapers leaves them undecided, since a person may have given their choice to a folder that is lost.
	AskAboutPapers PaperChoice = "ask"
)
