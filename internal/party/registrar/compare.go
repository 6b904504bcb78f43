package registrar

import (
	"context"
	"errors"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// comparison works out what a list does to the book. The book's members stream past it, and it keeps only those who differ.
type comparison struct {
	*edit
	list *members.List
	// file is nil if there is no slot file.
	file *slotFile
	// misfits holds the ways in which the slot file does not fit the list.
	misfits []string
	// needsSlot says which of the list's members have no slot that they can keep.
	needsSlot []bool
	// rows holds the members whose details are not simply the list's, by their index in it.
	rows map[int]members.Row
	// histories holds the events of the members whose slots are dropped, by the same index.
	histories map[int][]store.Event
	// superseded holds the published slots that each id had before its present one, in order.
	superseded map[members.Key][]store.Entry
	// movers holds, by the same index, the members who give up a published slot for a new one.
	movers map[int]bool
	// reinstated holds the slots that are their id's present one again, since a later one is dropped.
	reinstated map[members.Key]store.Entry
	// struck holds the ids that Strike counts.
	struck map[members.Key]bool
	// filed holds where the slot file puts each of the list's members, beyond the book's published slots.
	filed []filing
	// voters holds the members who have claimed, and whose id the list lacks or gives to another name.
	voters members.Lookalikes
	// awaitCodes holds the indexes of the members who keep their slot and are due a new code.
	awaitCodes []int32
	// mustRedraw says that the unpublished slots cannot stay as they are.
	mustRedraw bool
	// reclassed says that an unpublished slot changes its class, so that earlier slot files are out of date.
	reclassed bool
}

// compare leaves the unpublished slots as they are if it can. A published one can be struck, but those have to be drawn again.
func (b *Book) compare(ctx context.Context, list *members.List, o ImportOptions) (*comparison, error) {
	file, err := b.readSlotFile(o)
	if err != nil {
		return nil, err
	}
	if err := b.keepDerivedIDs(list, file); err != nil {
		return nil, err
	}
	for redraws := false; ; redraws = true {
		e, err := b.beginEdit(ctx, byList)
		if err != nil {
			return nil, err
		}
		e.Redraws = redraws
		c := &comparison{edit: e, list: list, file: file, voters: members.Lookalikes{}, movers: map[int]bool{}, struck: map[members.Key]bool{},
			rows: map[int]members.Row{}, histories: map[int][]store.Event{}, superseded: map[members.Key][]store.Entry{}, reinstated: map[members.Key]store.Entry{}}
		if err := c.run(); err != nil || redraws || !c.mustRedraw {
			return c, err
		}
	}
}

// A pair is a slot's member, and their index in the list or -1.
type pair struct {
	store.Entry
	index int
}

func (c *comparison) run() error {
	c.Difference.list = c.list
	c.change.First = c.facts.Size
	if c.Redraws {
		c.change.First = c.facts.Owned
		c.change.Dropped = c.facts.Size - c.facts.Owned
	}
	c.needsSlot = make([]bool, c.list.Len())
	known := make([]bool, c.list.Len())
	if c.book.db != nil {
		c.findFilings()
		differing, err := c.scan(known)
		if err != nil {
			return err
		}
		for _, p := range differing {
			if err := c.judge(p); err != nil {
				return err
			}
		}
		for _, slots := range c.superseded {
			for _, e := range slots {
				if err := c.leave(e); err != nil {
					return err
				}
			}
		}
	}
	for i, isKnown := range known {
		if !isKnown {
			c.needsSlot[i] = true
			c.added = append(c.added, int32(i))
		}
	}
	c.Added = len(c.added)
	return nil
}

// scan reads the book once. It marks the list's members who are there, and returns the pairs that need a closer look.
func (c *comparison) scan(known []bool) (differing []pair, err error) {
	superseded, err := c.book.db.Superseded()
	if err != nil {
		return nil, err
	}
	for _, e := range superseded {
		c.checkSlot(e, -1)
		if key := members.KeyOf(e.ID()); e.Slot < c.change.First {
			c.superseded[key] = append(c.superseded[key], e)
		}
	}
	dropped := map[int][]store.Event{}
	if c.Redraws {
		err := c.book.db.EventsAfter(0, func(e store.Event) {
			c.change.LastSeen = e.N
			if e.Slot >= c.change.First {
				dropped[e.Slot] = append(dropped[e.Slot], e)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	err = c.book.db.Members(func(e store.Entry) {
		i, listed := c.list.Find(e.ID())
		if !listed {
			i = -1
		}
		c.checkSlot(e, i)
		if e.Slot >= c.change.First {
			e = c.reinstate(e)
		}
		if listed {
			known[i] = true
			c.needsSlot[i] = e.Slot >= c.change.First
			if history := dropped[e.Slot]; history != nil {
				c.histories[i] = history
			}
		}
		if listed && c.list.Over(i, e.Row) == e.Row && !c.isUnusual(e) && !c.isMovedOn(pair{e, i}) {
			c.Unchanged++
			if c.needsSlot[i] && c.list.Rows[i] != e.Row {
				c.rows[i] = e.Row
			}
		} else {
			differing = append(differing, pair{e, i})
		}
	})
	return differing, err
}

// reinstate returns the last slot that a dropped slot's id had before, if there is one.
func (c *comparison) reinstate(e store.Entry) store.Entry {
	key := members.KeyOf(e.ID())
	earlier := c.superseded[key]
	if len(earlier) == 0 {
		return e
	}
	last := len(earlier) - 1
	c.superseded[key] = earlier[:last]
	c.change.Reinstated = append(c.change.Reinstated, earlier[last])
	c.reinstated[key] = earlier[last]
	return earlier[last]
}

// isUnusual reports whether a slot needs a look even if the list has its member unchanged.
func (c *comparison) isUnusual(e store.Entry) bool {
	v := c.view
	return v.isStruck(e.Slot) || v.Removals[e.Slot] != 0 || len(c.duties[e.Slot]) > 0 || v.holds.covers(e.Slot) || c.hasVoted(e)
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
	return !c.view.isLost(last.Slot) && c.book.slotClass(last.Row) == c.book.slotClass(row)
}

// hasVoted reports whether an earlier slot of the same id has claimed.
func (c *comparison) hasVoted(e store.Entry) bool {
	if len(c.superseded) == 0 {
		return false
	}
	for _, earlier := range c.superseded[members.KeyOf(e.ID())] {
		if c.view.claimed(earlier.Slot) {
			return true
		}
	}
	return false
}

func (c *comparison) rowOf(i int) members.Row {
	if row, found := c.rows[i]; found {
		return row
	}
	return c.list.Rows[i]
}

// judge decides what becomes of one slot.
func (c *comparison) judge(p pair) error {
	published := p.Slot < c.facts.Owned
	hasVoted := c.hasVoted(p.Entry) || c.view.claimed(p.Slot) && c.isMovedOn(p)
	switch gone := p.index < 0 && !c.list.Skips(p.ID()) || hasVoted; {
	case gone && published:
		return c.leave(p.Entry)
	case gone:
		c.mustRedraw = true
		c.countStrike(lineDropped, p.Row, "")
		return nil
	case p.index < 0 && p.Slot >= c.change.First:
		return errors.New("the members who are not yet published must be drawn again, so none of their rows can be skipped: mend the list's problems")
	case p.index < 0:
		c.Unchanged++
		return nil
	}
	history, err := c.history(p.Slot)
	if err != nil {
		return err
	}
	listed := c.list.Over(p.index, p.Row)
	row, undoes := keepCorrections(listed, p.Row, history)
	if undoes {
		c.Undo++
		c.note(lineUndone, p.Row, row)
	}
	if row != listed {
		c.Kept++
		c.note(lineKept, listed, row)
	}
	c.rows[p.index] = row
	moves := c.book.slotClass(row) != c.book.slotClass(p.Row)
	switch {
	case p.Slot >= c.change.First:
		c.histories[p.index] = append(c.histories[p.index], c.book.corrections(noSlot, p.Row, row, byList)...)
		c.countChange(lineChanged, p.Row, row)
	case !published:
		c.reclassed = c.reclassed || moves
		c.mustRedraw = c.mustRedraw || moves && (c.book.id.Self.Index > 0 || c.isNeedless(p.Entry, row)) || c.isMovedOn(p)
		c.update(p.Entry, row, history)
	case c.view.claimed(p.Slot):
		c.keepVoter(p.Entry, row, history)
	case c.view.isLost(p.Slot):
		c.Readmit++
		c.note(lineReadmitted, p.Row, row)
		c.supersede(p, history)
	case moves || c.isMovedOn(p):
		c.countStrike(lineMoved, p.Row, row)
		c.supersede(p, history)
	default:
		c.stay(p, row, history)
	}
	return nil
}

// supersede gives a member a new slot, whose code waits until the old one is struck. Their corrections go with them.
func (c *comparison) supersede(p pair, history []store.Event) {
	corrections := slices.DeleteFunc(history, func(e store.Event) bool { return State(e.Kind) != readdressed && State(e.Kind) != corrected })
	c.histories[p.index] = append(corrections, c.book.corrections(noSlot, p.Row, c.rowOf(p.index), byList)...)
	c.needsSlot[p.index] = true
	c.movers[p.index] = true
	c.change.Superseded = append(c.change.Superseded, p.Entry)
	c.change.Expected = append(c.change.Expected, p.Row)
	if !c.view.isStruck(p.Slot) {
		c.strike(p.Slot)
	}
}

// stay is for a member who keeps a published slot that has not claimed.
func (c *comparison) stay(p pair, row members.Row, history []store.Event) {
	duty, owed := c.duty(p.Slot, 0)
	byHand := !owed && c.view.isStriking(p.Slot, sumUp(history))
	if owed || byHand {
		c.change.Events = append(c.change.Events, c.book.event(resumed, p.Slot, 0, ""))
	}
	if owed {
		c.change.Cleared = append(c.change.Cleared, duty)
		c.Resumed++
	}
	if byHand {
		c.Readmit++
		c.note(lineResumed, p.Row, "")
	} else if c.view.Removals[p.Slot] != 0 {
		c.note(lineAsked, p.Row, "")
	}
	if c.update(p.Entry, row, history) || c.view.holds.covers(p.Slot) {
		c.awaitCodes = append(c.awaitCodes, int32(p.index))
	}
}

// leave is for a published slot that must not vote.
func (c *comparison) leave(e store.Entry) error {
	if c.view.isStruck(e.Slot) {
		return nil
	}
	history, err := c.history(e.Slot)
	if err != nil {
		return err
	}
	switch _, owed := c.duty(e.Slot, 0); {
	case c.view.claimed(e.Slot):
		e.Row = c.holder(e, history)
		c.voters.Add(e.Row)
		if _, listed := c.list.Find(e.ID()); !listed {
			c.VotedAndLeft++
		}
		if !wasDecided(history, "") || c.isBlocking(e.Slot) {
			c.decide(lineVoterLeft, e, "", "")
		}
	case owed:
	case c.view.isStriking(e.Slot, sumUp(history)):
		c.owe(e.Slot, 0)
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
func (c *comparison) keepVoter(e store.Entry, row members.Row, history []store.Event) {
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
	if differences(was, now).any() || moves && !wasDecided(history, "class "+class) || c.isBlocking(e.Slot) {
		c.decide(lineVoterChanged, voter, row, "class "+class)
		c.rewrite(e, now.Row())
	} else {
		c.update(e, now.Row(), history)
	}
}
