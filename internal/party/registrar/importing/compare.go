package importing

import (
	"context"
	"errors"
	"slices"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// comparison works out what a list does to the book. The book, the list and any slot file stream past it together,
// in the order of their keys. It keeps a few bytes for each member, and the details only of those who differ.
type comparison struct {
	*edit
	list *members.List
	// file is nil if there is no slot file.
	file *slotIndex
	// misfits holds the ways in which the slot file does not fit the list.
	misfits []string
	// usurped holds the id of each published slot that the slot file gives to another.
	usurped    map[int]string
	nameChecks []nameCheck
	unmatched  []unmatched
	// needsSlot says which of the list's members have no slot that they can keep.
	needsSlot []bool
	// seats holds their new slots, or NoSlot, by the same index.
	seats []int32
	// leavers holds the other new slots.
	leavers []store.Entry
	// rows holds the members who need a slot and whose details are not simply the list's, by the same index.
	rows map[int]members.Row
	// histories holds the events of the members whose slots are dropped, by the same index.
	histories map[int][]event.Event
	// superseded holds the published slots that each id had before its present one, in order.
	superseded map[members.Key][]store.Entry
	// movers holds, by the same index, the members who give up a published slot for a new one.
	movers map[int]bool
	// reinstated holds the slots that are their id's present one again, since a later one is dropped.
	reinstated map[members.Key]store.Entry
	// struck holds the ids that Strike counts.
	struck map[members.Key]bool
	// voters holds the members who have claimed, and whose id the list lacks or gives to another name.
	voters members.Lookalikes
	// awaitCodes holds the members who keep their slot and are due a new code, with their new details.
	awaitCodes []members.Listed
	// mustRedraw says that the unpublished slots cannot stay as they are.
	mustRedraw bool
	// reclassed says that an unpublished slot changes its class, so that earlier slot files are out of date.
	reclassed bool
}

// errRedraw ends a comparison that had left the unpublished slots as they are.
var errRedraw = errors.New("the unpublished slots must be drawn again")

// compare leaves the unpublished slots as they are if it can. A published one can be struck, but those have to be drawn again.
func (b *Importer) compare(ctx context.Context, list *members.List, file *slotIndex, papers PaperChoice) (*comparison, error) {
	if err := b.keepDerivedIDs(list, file); err != nil {
		return nil, err
	}
	for redraws := false; ; redraws = true {
		e, err := b.beginEdit(ctx, event.ByList, papers)
		if err != nil {
			return nil, err
		}
		e.Redraws = redraws
		c := &comparison{
			edit: e, list: list, file: file, voters: members.Lookalikes{}, movers: map[int]bool{}, struck: map[members.Key]bool{}, usurped: map[int]string{},
			rows: map[int]members.Row{}, histories: map[int][]event.Event{}, superseded: map[members.Key][]store.Entry{}, reinstated: map[members.Key]store.Entry{},
		}
		if err := c.run(); !errors.Is(err, errRedraw) {
			return c, err
		}
	}
}

// A pair is a slot's member, and the list's with the same id.
type pair struct {
	store.Entry
	listed members.Listed
	// isMovedOn says that the first registrar has published a later slot for a listed member.
	isMovedOn bool
}

func (p pair) isListed() bool { return p.listed.Index >= 0 }

func (c *comparison) run() error {
	c.Difference.list = c.list
	c.Change.First = c.facts.Size
	if c.Redraws {
		c.Change.First = c.facts.Owned
		c.Change.Dropped = c.facts.Size - c.facts.Owned
	}
	c.Added = c.list.Len()
	c.isAdded = slices.Repeat([]bool{true}, c.list.Len())
	c.needsSlot = slices.Clone(c.isAdded)
	if c.book.DB == nil {
		return nil
	}
	return c.scan()
}

// scan reads the book once, and judges each of its slots.
func (c *comparison) scan() error {
	dropped, err := c.droppedEvents()
	if err != nil {
		return err
	}
	finder, err := c.list.Finder()
	if err != nil {
		return err
	}
	return c.book.eachID(c.file, func(id holding) error {
		listed, err := finder.Find(id.key)
		if err != nil {
			return err
		}
		if err := c.compareID(id, listed, dropped); err != nil {
			return err
		}
		if c.mustRedraw && !c.Redraws {
			return errRedraw
		}
		return c.checkSize()
	})
}

// checkSize stops a comparison before it outgrows the memory.
func (c *comparison) checkSize() error {
	if len(c.misfits)+len(c.usurped) > maxDiffering {
		return errOtherList
	}
	return checkDiffering(max(len(c.lines), len(c.rows), len(c.leavers)))
}

// droppedEvents returns the events of each slot that is drawn again.
func (c *comparison) droppedEvents() (map[int][]event.Event, error) {
	dropped := map[int][]event.Event{}
	if !c.Redraws {
		return dropped, nil
	}
	err := c.book.DB.EventsAfter(0, func(e event.Event) {
		c.Change.LastSeen = e.N
		if e.Slot >= c.Change.First {
			dropped[e.Slot] = append(dropped[e.Slot], e)
		}
	})
	return dropped, err
}

func (c *comparison) compareID(id holding, listed members.Listed, dropped map[int][]event.Event) error {
	for _, e := range id.earlier {
		if err := c.checkSlot(pair{Entry: e, listed: members.Listed{Index: -1}}, id.filings); err != nil {
			return err
		}
		if e.Slot < c.Change.First {
			c.superseded[id.key] = append(c.superseded[id.key], e)
		}
	}
	p := pair{Entry: id.present, listed: listed}
	if err := c.checkSlot(p, id.filings); err != nil {
		return err
	}
	if p.Slot >= c.Change.First {
		p.Entry = c.reinstate(id.key, p.Entry)
	}
	if p.isListed() {
		p.isMovedOn = c.isMovedOn(p.Slot, id.filings)
		c.Added--
		c.isAdded[listed.Index] = false
		c.needsSlot[listed.Index] = p.Slot >= c.Change.First
		if history := dropped[p.Slot]; history != nil {
			c.histories[listed.Index] = history
		}
	}
	if p.isListed() && c.list.Over(listed.Row, p.Row) == p.Row && !c.isUnusual(p.Entry) && !p.isMovedOn {
		c.Unchanged++
		c.keepRow(listed, p.Row)
	} else if err := c.judge(p); err != nil {
		return err
	}
	for _, e := range c.superseded[id.key] {
		if err := c.leave(e, p.isListed()); err != nil {
			return err
		}
	}
	return nil
}

// keepRow notes the details with which a member gets a new slot, if they need one.
func (c *comparison) keepRow(listed members.Listed, row members.Row) {
	if c.needsSlot[listed.Index] && row != listed.Row {
		c.rows[listed.Index] = row
	}
}

// reinstate returns the last slot that a dropped slot's id had before, if there is one.
func (c *comparison) reinstate(key members.Key, e store.Entry) store.Entry {
	earlier := c.superseded[key]
	if len(earlier) == 0 {
		return e
	}
	last := len(earlier) - 1
	c.superseded[key] = earlier[:last]
	c.Change.Reinstated = append(c.Change.Reinstated, earlier[last])
	c.reinstated[key] = earlier[last]
	return earlier[last]
}

// isUnusual reports whether a slot needs a look even if the list has its member unchanged.
func (c *comparison) isUnusual(e store.Entry) bool {
	v := c.view
	return v.IsStruck(e.Slot) || v.Removals[e.Slot] != 0 || len(c.duties[e.Slot]) > 0 || v.Holds.Covers(e.Slot) || c.hasVoted(e)
}

// isNeedless reports whether a member has a slot that is not published, and could as well keep their earlier one.
func (c *comparison) isNeedless(e store.Entry, row members.Row) bool {
	if e.Slot < c.facts.Owned || len(c.superseded) == 0 {
		return false
	}
	earlier := c.superseded[members.KeyOf(e.ID())]
	if len(earlier) == 0 {
		return false
	}
	last := earlier[len(earlier)-1]
	return !c.view.IsLost(last.Slot) && c.book.slotClass(last.Row) == c.book.slotClass(row)
}

// hasVoted reports whether an earlier slot of the same id has claimed.
func (c *comparison) hasVoted(e store.Entry) bool {
	if len(c.superseded) == 0 {
		return false
	}
	for _, earlier := range c.superseded[members.KeyOf(e.ID())] {
		if c.view.Claimed(earlier.Slot) {
			return true
		}
	}
	return false
}

func (c *comparison) rowOf(listed members.Listed) members.Row {
	if row, found := c.rows[listed.Index]; found {
		return row
	}
	return listed.Row
}

// judge decides what becomes of one slot.
func (c *comparison) judge(p pair) error {
	published := p.Slot < c.facts.Owned
	hasVoted := c.hasVoted(p.Entry) || c.view.Claimed(p.Slot) && p.isMovedOn
	switch gone := !p.isListed() && !c.list.Skips(p.ID()) || hasVoted; {
	case gone && published:
		return c.leave(p.Entry, p.isListed())
	case gone:
		c.mustRedraw = true
		c.countStrike(lineDropped, p.Row, "")
		return nil
	case !p.isListed() && p.Slot >= c.Change.First:
		return errors.New("the members who are not yet published must be drawn again, so none of their rows can be skipped: mend the list's problems")
	case !p.isListed():
		c.Unchanged++
		return nil
	}
	history, err := c.book.EventsOf(p.Slot)
	if err != nil {
		return err
	}
	row := c.keepAddresses(p.Entry, c.withCorrections(p.listed, p.Row, history))
	c.keepRow(p.listed, row)
	moves := c.book.slotClass(row) != c.book.slotClass(p.Row)
	switch {
	case p.Slot >= c.Change.First:
		c.histories[p.listed.Index] = append(c.histories[p.listed.Index], c.book.corrections(event.NoSlot, p.Row, row, event.ByList)...)
		c.countChange(lineChanged, p.Row, row)
	case !published:
		c.reclassed = c.reclassed || moves
		c.mustRedraw = c.mustRedraw || moves && (c.book.Identity().Self.Index > 0 || c.isNeedless(p.Entry, row)) || p.isMovedOn
		c.update(p.Entry, row, history)
	case c.view.Claimed(p.Slot):
		c.keepVoter(p.Entry, row, history)
	case c.view.IsLost(p.Slot):
		c.Readmit++
		c.note(lineReadmitted, p.Row, row)
		c.supersede(p, row, history)
	case moves || p.isMovedOn:
		c.countStrike(lineMoved, p.Row, row)
		c.supersede(p, row, history)
	default:
		c.stay(p, row, history)
	}
	return nil
}

// withCorrections returns a listed member with the corrections that the list has not heard of.
func (c *comparison) withCorrections(listed members.Listed, present members.Row, history []event.Event) members.Row {
	given := c.list.Over(listed.Row, present)
	row, undoes := keepCorrections(given, present, history)
	if undoes {
		c.Undo++
		c.note(lineUndone, present, row)
	}
	if row != given {
		c.Kept++
		c.note(lineKept, given, row)
	}
	return row
}

// supersede gives a member a new slot, whose code waits until the old one is struck. Their corrections go with them,
// and so does the notice that their paper will not count.
func (c *comparison) supersede(p pair, row members.Row, history []event.Event) {
	c.watched[p.Slot] = true
	notices := c.strikePaper(p.Entry, history)
	corrections := slices.DeleteFunc(history, func(e event.Event) bool { return !slices.Contains(aboutDetails, e.Kind) })
	c.histories[p.listed.Index] = slices.Concat(corrections, c.book.corrections(event.NoSlot, p.Row, row, event.ByList), notices)
	c.needsSlot[p.listed.Index] = true
	c.keepRow(p.listed, row)
	c.movers[p.listed.Index] = true
	c.Change.Superseded = append(c.Change.Superseded, p.Entry)
	c.Change.Expected = append(c.Change.Expected, p.Row)
	if !c.view.IsStruck(p.Slot) {
		c.strike(p.Slot)
	}
}

// strikePaper returns the event for a member's new slot, if a return code of their old one may have gone out.
func (c *comparison) strikePaper(old store.Entry, history []event.Event) []event.Event {
	m := c.view.Member(old, event.SumUp(history))
	if !c.book.Election().TakesPaper() || !c.book.MayHaveSentPaper(old, history, c.gaps) && !m.Sent.Notice.IsDue() {
		return nil
	}
	var envelopes []string
	for _, e := range history {
		if e.Kind == event.Returned {
			envelopes = append(envelopes, e.Detail)
		}
	}
	if m.HasPosted() {
		c.note(lineVoided, old.Row, "")
	}
	return []event.Event{c.book.NewEvent(event.PaperStruck, event.NoSlot, 0, strings.Join(envelopes, ", "))}
}

// stay is for a member who keeps a published slot that has not claimed.
func (c *comparison) stay(p pair, row members.Row, history []event.Event) {
	duty, owed := c.duty(p.Slot, 0)
	byHand := !owed && c.view.IsStriking(p.Slot, event.SumUp(history))
	if owed || byHand {
		c.Change.Events = append(c.Change.Events, c.book.NewEvent(event.Resumed, p.Slot, 0, ""))
	}
	if owed {
		c.Change.Cleared = append(c.Change.Cleared, duty)
		c.Resumed++
	}
	if byHand {
		c.Readmit++
		c.note(lineResumed, p.Row, "")
	} else if c.view.Removals[p.Slot] != 0 {
		c.note(lineAsked, p.Row, "")
	}
	if c.update(p.Entry, row, history) || c.view.Holds.Covers(p.Slot) {
		p.listed.Row = row
		c.awaitCodes = append(c.awaitCodes, p.listed)
	}
}

// leave is for a published slot that must not vote.
func (c *comparison) leave(e store.Entry, isListed bool) error {
	if c.view.IsStruck(e.Slot) {
		return nil
	}
	history, err := c.book.EventsOf(e.Slot)
	if err != nil {
		return err
	}
	switch _, owed := c.duty(e.Slot, 0); {
	case c.view.Claimed(e.Slot):
		e.Row = c.holder(e, history)
		c.voters.Add(e.Row)
		if !isListed {
			c.VotedAndLeft++
		}
		if !wasDecided(history, "") || c.isBlocking(e.Slot) {
			c.decide(lineVoterLeft, e, "", "")
			c.noteUnknownVoter(e, history)
		}
	case owed:
	case c.view.IsStriking(e.Slot, event.SumUp(history)):
		if !c.view.IsEnding() { // No amendment can follow then.
			c.owe(e.Slot, 0)
		}
	default:
		c.strike(e.Slot)
		c.countStrike(lineStruck, e.Row, "")
	}
	return nil
}

// countStrike shows and counts a member once, however many of their slots are struck.
func (c *comparison) countStrike(kind lineKind, was, now members.Row) {
	key := members.KeyOf(was.ID())
	if !c.struck[key] {
		c.struck[key] = true
		c.Strike++
		c.note(kind, was, now)
	}
}

// keepVoter is for a listed member who has claimed. They keep their slot and class, and the book takes their other details.
func (c *comparison) keepVoter(e store.Entry, row members.Row, history []event.Event) {
	was, now := e.Member(), row.Member()
	class := c.book.slotClass(row)
	moves := class != c.book.slotClass(e.Row)
	if moves {
		now.Class = was.Class
	}
	voter := store.Entry{Slot: e.Slot, Row: c.holder(e, history)}
	if !members.SameWords(voter.Member().Name, now.Name) {
		c.voters.Add(voter.Row)
	}
	if registrar.Differences(was, now).Any() || moves && !wasDecided(history, "class "+class) || c.isBlocking(e.Slot) {
		c.decide(lineVoterChanged, voter, row, "class "+class)
		c.noteUnknownVoter(voter, history)
		c.rewrite(e, now.Row())
	} else {
		c.update(e, now.Row(), history)
	}
}

// noteUnknownVoter says so if the book cannot tell who had the code that a slot has used.
func (c *comparison) noteUnknownVoter(e store.Entry, history []event.Event) {
	if c.view.Member(e, event.SumUp(history)).MissedReplacement() {
		c.note(lineVoterUnknown, e.Row, "")
	}
}

// A holding is the slots of one id.
type holding struct {
	key     members.Key
	present store.Entry
	// earlier holds those that it has superseded, in order.
	earlier []store.Entry
	// filings holds those that a slot file gives the id.
	filings []filing
}

// eachID gives each id's slots to use, in the order of their keys, until that fails. file may be nil.
func (b *Importer) eachID(file *slotIndex, use func(holding) error) error {
	superseded, err := b.DB.Superseded()
	if err != nil {
		return err
	}
	earlier := map[members.Key][]store.Entry{}
	for _, e := range superseded {
		key := members.KeyOf(e.ID())
		earlier[key] = append(earlier[key], e)
	}
	var filed *filingCursor
	if file != nil {
		filed, err = file.cursor()
		if err != nil {
			return err
		}
	}
	return b.DB.MembersInBatches(func(batch []store.Entry) (err error) {
		for _, e := range batch {
			key := members.KeyOf(e.ID())
			id := holding{key: key, present: e, earlier: earlier[key]}
			if filed != nil {
				id.filings, err = filed.take(key)
				if err != nil {
					return err
				}
			}
			if err := use(id); err != nil {
				return err
			}
		}
		return nil
	})
}
