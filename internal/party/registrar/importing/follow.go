package importing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// Only the order of a slot file is taken on trust. It must keep every published slot of the book, and add
// exactly the list's members who need one, in the list's classes. What the first registrar has published cannot be
// taken back, though, even if it came from a wrong list. So the book takes those slots too, and strikes all but each member's last.

// isMovedOn reports whether the first registrar has published a later slot for an id than one that the book keeps.
func (c *comparison) isMovedOn(slot int, filings []filing) bool {
	return slot < c.Change.First && slices.ContainsFunc(filings, func(f filing) bool {
		return f.slot > slot && f.slot >= c.facts.Owned && f.slot < c.file.published
	})
}

func (c *comparison) differ(format string, args ...any) {
	c.misfits = append(c.misfits, fmt.Sprintf(format, args...))
}

// checkSlot compares one of the book's slots with those that the slot file has for its id, and acts on the fit.
func (c *comparison) checkSlot(p pair, filings []filing) error {
	if c.file == nil || p.Slot >= c.Change.First {
		return nil
	}
	f, found := filingAt(filings, p.Slot)
	class := c.book.slotClass(p.Row)
	hasLaterSlot := found && filings[len(filings)-1].slot >= max(p.Slot+1, c.facts.Owned)
	facts := slotFacts{
		isPublished: p.Slot < c.facts.Owned, isPublishedByFirst: p.Slot < c.file.published,
		isInFile: p.Slot < c.file.len(), hasSameID: found, hasSameClass: class == f.class,
		isSpent:  hasLaterSlot || c.view.IsStruck(p.Slot) || c.view.Claimed(p.Slot) || c.hasVoted(p.Entry),
		isListed: p.isListed(), isSkipped: !p.isListed() && c.list.Skips(p.ID()),
		hasLeft: f.hasLeft, showsLeavers: c.file.showsLeavers,
	}
	switch facts.classify() {
	case fits:
	case needsRedraw:
		c.mustRedraw = true
	case usurped:
		c.usurped[p.Slot] = p.ID()
	case inOtherClass:
		c.differ(otherClass, f.id, f.class, class)
	case onlyOurs:
		c.Differ++
		c.note(lineOnlyOurs, p.Row, "")
	case onlyTheirs:
		c.Differ++
		c.note(lineOnlyTheirs, p.Row, "")
	case needsNameCheck:
		row, err := c.correctedRow(p)
		if err != nil {
			return err
		}
		c.checkName(nameCheck{row: row, index: p.listed.Index, isNew: row != p.Row}, f, filings)
	}
	return nil
}

// correctedRow returns a listed member with the corrections that the book will keep.
func (c *comparison) correctedRow(p pair) (members.Row, error) {
	row := c.list.Over(p.listed.Row, p.Row)
	if row == p.Row {
		return row, nil
	}
	history, err := c.book.EventsOf(p.Slot)
	row, _ = keepCorrections(row, p.Row, history)
	return row, err
}

const otherClass = "%q is in the class %.40q on the first registrar's list, but in %q on yours"

var errOtherList = fmt.Errorf("the registrars' lists must agree, and the slot file differs in more than %d members: it may be of another list or another draw", maxDiffering)

// arrivals holds the published slots that are new to the book and need a look at the board.
type arrivals struct {
	// listedLeavers holds the slots among the leavers whose id the list has.
	listedLeavers map[int]bool
	strangers     []stranger
	// voters holds those who have claimed in an earlier slot that is just as new, and asked those whom this registrar has asked to strike.
	voters, asked []store.Entry
}

// follow gives the members who need slots those that the slot file gives them. A published slot that no listed member can have is struck.
func (c *comparison) follow(ctx context.Context) error {
	f := c.file
	if f.published > c.Change.First {
		if err := c.readBoard(ctx); err != nil {
			return err
		}
	}
	finder, err := c.list.Finder()
	if err != nil {
		return err
	}
	a := &arrivals{listedLeavers: map[int]bool{}}
	err = f.each(func(key members.Key, filings []filing) error {
		listed, err := finder.Find(key)
		if err != nil {
			return err
		}
		if err := c.followID(listed, filings, a); err != nil {
			return err
		}
		return errors.Join(c.checkSize(), checkDiffering(len(a.strangers)))
	})
	if err != nil {
		return err
	}
	c.runNameChecks()
	c.findNamesakes()
	if err := c.checkFit(); err != nil {
		return err
	}
	if f.draw != (election.Draw{}) && f.len() == c.Change.First+c.Change.Added.Count {
		c.noteDraw(f.draw)
	}
	c.Change.Owned = f.published
	if c.book.DB == nil && f.published > 0 {
		// If this registrar has published too, another folder has sent the codes.
		c.Change.Events = append(c.Change.Events, c.book.NewEvent(event.Forgot, event.NoSlot, f.published, ""), c.book.NewEvent(event.RecountDue, event.NoSlot, 0, ""))
	}
	return c.takeOver(a)
}

// followID deals with those of an id's slots that are new to the book. Its last is its present one.
func (c *comparison) followID(listed members.Listed, filings []filing, a *arrivals) error {
	isListed, hasVoted := listed.Index >= 0, false
	for i, f := range filings {
		if owner, found := c.usurped[f.slot]; found {
			c.differ("%.80q has the slot that already belongs to %q", f.id, owner)
		}
		isPresent, isPublished := i == len(filings)-1, f.slot < c.file.published
		switch {
		case f.slot < c.Change.First:
		case isListed && isPresent && c.needsSlot[listed.Index]:
			e := c.takeSlot(listed, f, filings, a)
			// A folder that is lost may not have told the member what became of their earlier slot.
			if i > 0 && c.book.DB == nil && isPublished && c.book.Election().TakesPaper() {
				c.Change.Events = append(c.Change.Events, c.book.LateNotice(e.Slot, e.Slot < c.view.Size))
			}
			if hasVoted {
				a.voters = append(a.voters, e)
			} else if c.view.IsAsked(e.Slot) && !c.view.IsLost(e.Slot) && !c.view.Claimed(e.Slot) {
				a.asked = append(a.asked, e)
			}
		case isListed && !isPublished:
			c.differ("%q is given a second slot, and your list calls for none: if the lists agree, the first registrar must import its list again", f.id)
		case !isListed && (!isPublished || c.list.Skips(f.id)):
			c.differ("%.80q is on the first registrar's list, and not on yours", f.id)
		default:
			e := store.Entry{Slot: f.slot, Row: members.Member{ID: f.id, Class: f.class}.Row()}
			c.Change.Added.Count++
			c.leavers = append(c.leavers, e)
			a.listedLeavers[e.Slot] = isListed
			hasVoted = hasVoted || c.view.Claimed(e.Slot)
			if err := c.makeRoom(e, isPresent); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeSlot seats a listed member where one of their filings says.
func (c *comparison) takeSlot(listed members.Listed, f filing, filings []filing, a *arrivals) store.Entry {
	c.keepVotersClass(listed, f)
	c.seat(listed.Index, f.slot)
	e := store.Entry{Slot: f.slot, Row: c.rowOf(listed)}
	if own := c.book.slotClass(e.Row); own != f.class {
		c.differ(otherClass, f.id, f.class, own)
	}
	if !c.file.isOwn {
		c.checkName(nameCheck{row: e.Row, index: listed.Index, isNew: true}, f, filings)
	} else if lost := (lostDetails{f.marks, f.prints}); c.book.doubts(lost, e.Row).Any() {
		a.strangers = append(a.strangers, stranger{e, lost})
	}
	return e
}

// checkFit names each way in which the slot file and the list differ.
func (c *comparison) checkFit() error {
	isUnplaced := func(i int) bool { return c.needsSlot[i] && c.seats[i] == event.NoSlot }
	err := c.list.Some(isUnplaced, func(m members.Listed) error {
		if c.movers[m.Index] {
			c.differ("%q needs a new slot, since they were struck or change their class: the first registrar must import its list again, with that class", m.ID())
		} else {
			c.differ("%q is on line %d of your list, and not on the first registrar's", m.ID(), m.Line)
		}
		return c.checkSize()
	})
	if err != nil || c.misfits == nil {
		return err
	}
	slices.Sort(c.misfits)
	return fmt.Errorf("the registrars' lists must agree, and these differences were found (%d):\n  %s", len(c.misfits), strings.Join(c.misfits, "\n  "))
}

// keepVotersClass gives a listed member the class of their slot, if they have claimed in it.
func (c *comparison) keepVotersClass(listed members.Listed, f filing) {
	row := c.rowOf(listed)
	if f.slot >= c.file.published || c.book.slotClass(row) == f.class || !c.view.Claimed(f.slot) {
		return
	}
	voter := row.Member()
	voter.Class = f.class
	c.rows[listed.Index] = voter.Row()
	c.decide(lineVoterChanged, store.Entry{Slot: f.slot, Row: voter.Row()}, row, "class "+c.book.slotClass(row))
}

// makeRoom keeps one present slot for an id that the list lacks, or has at a later slot.
func (c *comparison) makeRoom(e store.Entry, isPresent bool) error {
	if !isPresent {
		c.Change.Superseded = append(c.Change.Superseded, e)
		return nil
	}
	if held, found := c.reinstated[members.KeyOf(e.ID())]; found {
		c.Change.Superseded = append(c.Change.Superseded, held)
		return nil
	}
	if c.book.DB == nil {
		return nil
	}
	held, found, err := c.book.DB.Find(e.ID())
	if found && held.Slot < c.Change.First {
		c.Change.Superseded = append(c.Change.Superseded, held)
	}
	return err
}

// takeOver strikes, doubts or readmits in the published slots that are new to the book.
func (c *comparison) takeOver(a *arrivals) error {
	// These come first, since a member is shown once, and a leaver's slot has no name.
	for _, e := range a.voters {
		if err := c.leave(e, true); err != nil {
			return err
		}
	}
	for _, e := range c.leavers {
		if err := c.leave(e, a.listedLeavers[e.Slot]); err != nil {
			return err
		}
	}
	// Only the lost folder knew whether its request was taken back.
	for _, e := range a.asked {
		c.Change.Events = append(c.Change.Events, c.book.NewEvent(event.Resumed, e.Slot, 0, ""))
		c.Readmit++
		c.note(lineResumed, e.Row, "")
	}
	for _, s := range a.strangers {
		switch {
		case c.view.Claimed(s.Slot):
			c.decide(lineVoterStranger, s.Entry, "", "class "+c.book.slotClass(s.Row))
		case !c.view.IsStruck(s.Slot):
			c.leaveUnconfirmed(s)
		}
	}
	return nil
}
