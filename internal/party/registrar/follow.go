package registrar

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// Only the order of a slot file is taken on trust. It must keep every published slot of the book, and add
// exactly the list's members who need one, in the list's classes. What the first registrar has published cannot be
// taken back, though, even if it came from a wrong list. So the book takes those slots too, and strikes all but each member's last.

// slotFile is a slot file that an import follows.
type slotFile struct {
	// lines holds the line of each slot.
	lines []string
	// published is the number of slots that can no longer be drawn again.
	published int
	draw      election.Draw
	isOwn     bool
	// persons is nil until isNamesake needs it.
	persons []filedPerson
}

func (b *Book) readSlotFile(o ImportOptions) (*slotFile, error) {
	if o.Slots == nil {
		return nil, nil
	}
	f, heading, number := &slotFile{isOwn: o.OwnSlots}, "", 1
	err := readLines("the slot file", bytes.NewReader(o.Slots), b.slotsHeading(), func(first string, line []byte) error {
		heading = first
		number++
		if len(bytes.TrimSpace(line)) == 0 {
			return nil
		}
		f.lines = append(f.lines, string(line))
		if _, _, _, err := f.slot(len(f.lines) - 1); err != nil {
			return fmt.Errorf("line %d of the slot file: %w", number, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	f.published, f.draw, err = readHeading(heading)
	f.published = min(f.published, len(f.lines))
	if o.TrustSlots {
		f.published = len(f.lines)
	}
	return f, err
}

func (f *slotFile) slot(slot int) (id, class string, marks members.Marks, err error) {
	id, rest, _ := strings.Cut(f.lines[slot], "\t")
	class, marked, _ := strings.Cut(rest, "\t")
	marks, err = members.ParseMarks(marked)
	return id, class, marks, err
}

// A filing gives the last slot that a slot file has for an id, and the last that is published. Each is 0 if there is none.
type filing struct{ last, published int32 }

func (c *comparison) findFilings() {
	if c.file == nil {
		return
	}
	c.filed = make([]filing, c.list.Len())
	for slot := c.facts.Owned; slot < len(c.file.lines); slot++ {
		id, _, _ := strings.Cut(c.file.lines[slot], "\t")
		i, listed := c.list.Find(id)
		if !listed {
			continue
		}
		c.filed[i].last = int32(slot)
		if slot < c.file.published {
			c.filed[i].published = int32(slot)
		}
	}
}

// isMovedOn reports whether the first registrar has published a later slot for a listed member.
func (c *comparison) isMovedOn(p pair) bool {
	return c.file != nil && p.index >= 0 && p.Slot < c.change.First && int(c.filed[p.index].published) > p.Slot
}

func (c *comparison) differ(format string, args ...any) {
	c.misfits = append(c.misfits, fmt.Sprintf(format, args...))
}

// checkSlot compares one of the book's slots with the slot file. i is the index of its member in the list, or -1.
func (c *comparison) checkSlot(e store.Entry, i int) {
	if c.file == nil || e.Slot >= c.change.First {
		return
	}
	published := e.Slot < c.facts.Owned
	if e.Slot >= len(c.file.lines) {
		c.mustRedraw = c.mustRedraw || !published
		return
	}
	id, class, marks, _ := c.file.slot(e.Slot) // readSlotFile has checked the marks.
	switch own := c.book.slotClass(e.Row); {
	case members.KeyOf(id) != members.KeyOf(e.ID()) && published:
		c.differ("%.80q has the slot that already belongs to %q", id, e.ID())
	case members.KeyOf(id) != members.KeyOf(e.ID()) || own != class && !published:
		c.mustRedraw = true
	// Once both have published a slot, its class cannot be mended, and must not stop every later list.
	case own != class && e.Slot >= c.file.published:
		c.differ(otherClass, id, class, own)
	// The file has the present name only at the slot where a member is still to vote.
	case i < 0 || int(c.filed[i].last) > e.Slot || c.view.isStruck(e.Slot) || c.view.claimed(e.Slot) || c.hasVoted(e):
	case !c.file.isOwn:
		c.checkName(c.list.Over(i, e.Row), marks)
	}
}

const otherClass = "%q is in the class %.40q on the first registrar's list, but in %q on yours"

func (c *comparison) checkName(row members.Row, marks members.Marks) {
	m, salt := row.Member(), c.book.id.Election.ID[:]
	if !m.Fits(salt, marks) || c.file.isNamesake(m, salt, marks) {
		c.Differ++
		c.note(lineDiffers, row, "")
	}
}

// follow gives the members who need slots those that the slot file gives them. A published slot that no listed member can have is struck.
func (c *comparison) follow(ctx context.Context) error {
	f, first := c.file, c.change.First
	// An id's last slot is its present one.
	present, earlier := make([]bool, len(f.lines)), map[members.Key]bool{}
	indexes := make([]int32, len(f.lines))
	placed := make([]bool, c.list.Len())
	for slot := len(f.lines) - 1; slot >= first; slot-- {
		id, _, _ := strings.Cut(f.lines[slot], "\t")
		if i, listed := c.list.Find(id); listed {
			indexes[slot] = int32(i)
			present[slot] = !placed[i]
			placed[i] = true
		} else {
			indexes[slot] = -1
			present[slot] = !earlier[members.KeyOf(id)]
			earlier[members.KeyOf(id)] = true
		}
	}
	var leavers, strangers []store.Entry
	for slot := first; slot < len(f.lines); slot++ {
		id, class, marks, _ := f.slot(slot) // readSlotFile has checked the marks.
		switch i := int(indexes[slot]); {
		case i >= 0 && present[slot] && c.needsSlot[i]:
			if err := c.keepVotersClass(ctx, i, slot, class); err != nil {
				return err
			}
			e := c.seat(i)
			if own := c.book.slotClass(e.Row); own != class {
				c.differ(otherClass, id, class, own)
			}
			if !f.isOwn {
				c.checkName(e.Row, marks)
			} else if marks != (members.Marks{}) && marks != e.Member().Marks(c.book.id.Election.ID[:]) {
				strangers = append(strangers, e)
			}
		case i >= 0 && slot >= f.published:
			c.differ("%q is given a second slot, and your list calls for none: if the lists agree, the first registrar must import its list again", id)
		case i < 0 && (slot >= f.published || c.list.Skips(id)):
			c.differ("%.80q is on the first registrar's list, and not on yours", id)
		default:
			e := store.Entry{Slot: slot, Row: members.Member{ID: id, Class: class}.Row()}
			c.change.Added = append(c.change.Added, e.Row)
			leavers = append(leavers, e)
			if err := c.makeRoom(e, present[slot]); err != nil {
				return err
			}
		}
	}
	for i, needs := range c.needsSlot {
		if !needs || placed[i] {
			continue
		}
		switch id := c.list.Rows[i].ID(); {
		case c.movers[i]:
			c.differ("%q needs a new slot, since they were struck or change their class: the first registrar must import its list again, with that class", id)
		default:
			c.differ("%q is on line %d of your list, and not on the first registrar's", id, c.list.Line(i))
		}
	}
	if c.misfits != nil {
		slices.Sort(c.misfits) // The order of the slots is secret.
		return fmt.Errorf("the registrars' lists must agree, and these differences were found (%d):\n  %s", len(c.misfits), strings.Join(c.misfits, "\n  "))
	}
	if f.draw != (election.Draw{}) && len(f.lines) == first+len(c.change.Added) {
		c.noteDraw(f.draw)
	}
	c.change.Owned = f.published
	if c.book.db == nil && f.published > 0 {
		// If this registrar has published too, another folder has sent the codes.
		c.change.Events = append(c.change.Events, c.book.event(forgot, noSlot, f.published, ""))
	}
	return c.takeOver(ctx, leavers, strangers)
}

// keepVotersClass gives the list's member at an index the class of their slot, if they have claimed in it.
func (c *comparison) keepVotersClass(ctx context.Context, i, slot int, class string) error {
	row := c.rowOf(i)
	if slot >= c.file.published || c.book.slotClass(row) == class {
		return nil
	}
	if c.view.asked.IsZero() {
		if err := c.readBoard(ctx); err != nil {
			return err
		}
	}
	if c.view.claimed(slot) {
		voter := row.Member()
		voter.Class = class
		c.rows[i] = voter.Row()
		c.decide(lineVoterChanged, store.Entry{Slot: slot, Row: c.rows[i]}, row, "class "+c.book.slotClass(row))
	}
	return nil
}

// makeRoom keeps one present slot for an id that the list lacks, or has at a later slot.
func (c *comparison) makeRoom(e store.Entry, isPresent bool) error {
	if !isPresent {
		c.change.Superseded = append(c.change.Superseded, e)
		return nil
	}
	if held, found := c.reinstated[members.KeyOf(e.ID())]; found {
		c.change.Superseded = append(c.change.Superseded, held)
		return nil
	}
	if c.book.db == nil {
		return nil
	}
	held, found, err := c.book.db.Find(e.ID())
	if found && held.Slot < c.change.First {
		c.change.Superseded = append(c.change.Superseded, held)
	}
	return err
}

// takeOver deals with the published slots that are new to the book, and whose members are gone or have other details than their codes went to.
func (c *comparison) takeOver(ctx context.Context, leavers, strangers []store.Entry) error {
	if c.file.published <= c.change.First {
		return nil
	}
	if err := c.readBoard(ctx); err != nil {
		return err
	}
	for _, e := range leavers {
		if err := c.leave(e); err != nil {
			return err
		}
	}
	if err := c.judgeNewSlots(leavers); err != nil {
		return err
	}
	for _, e := range strangers {
		switch {
		case c.view.claimed(e.Slot):
			c.decide(lineVoterStranger, e, "", "class "+c.book.slotClass(e.Row))
		case !c.view.isStruck(e.Slot) && e.Slot < c.view.Size:
			c.replace(e)
			c.note(lineStranger, e.Row, "")
		}
	}
	return nil
}

// judgeNewSlots strikes the slot that a member is given, if an earlier one that is just as new to the book has claimed.
// If a lost folder has asked to strike it, nothing shows whether that was taken back, so a person must readmit the member.
func (c *comparison) judgeNewSlots(leavers []store.Entry) error {
	voters := map[members.Key]bool{}
	for _, e := range leavers {
		if _, listed := c.list.Find(e.ID()); listed && c.view.claimed(e.Slot) {
			voters[members.KeyOf(e.ID())] = true
		}
	}
	for i, row := range c.change.Added {
		e := store.Entry{Slot: c.change.First + i, Row: row}
		hasVoted := len(voters) > 0 && voters[members.KeyOf(e.ID())]
		switch {
		case !hasVoted && !c.view.isAsked(e.Slot) || slices.Contains(leavers, e):
		case hasVoted:
			if err := c.leave(e); err != nil {
				return err
			}
		case !c.view.isLost(e.Slot) && !c.view.claimed(e.Slot):
			c.change.Events = append(c.change.Events, c.book.event(resumed, e.Slot, 0, ""))
			c.Readmit++
			c.note(lineResumed, e.Row, "")
		}
	}
	return nil
}
