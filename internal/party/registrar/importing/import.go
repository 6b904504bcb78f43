package importing

import (
	"context"
	crand "crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// A list is always the whole membership. An import works out the difference by id, has a person confirm it, and stores it
// together with the entries that it owes the board. Nothing is guessed about who is who, because of these rules:
//
//  1. An id that the list lacks is struck.
//  2. A code is replaced if the name or address to which it may have gone changes.
//  3. No new code goes out until the board shows all those strikes and replacements.
//  4. If such a slot claims first, a person decides. Its id never gets another code.
//
// So each row has one code that works, and it has gone only to that row's present address.

// ErrNeedsSlots is the error of an import of new members without the slot file that it needs.
var ErrNeedsSlots = errors.New("must give members the same slots as the first registrar")

// ErrNeedsComparison is the error of an import that MustCompare stops.
var ErrNeedsComparison = errors.New("the list strikes, readmits or renames members, so it must be compared with the first registrar's")

// ImportOptions changes how a list is imported.
type ImportOptions struct {
	// Slots, if not nil, gives the members' slots. Every registrar but the first needs it to add members.
	Slots SlotFile
	// OwnSlots says that this registrar wrote the slot file, so that its marks show where the codes have gone.
	OwnSlots bool
	// MustCompare refuses a list that changes who is on a published roll, unless there is a slot file to compare it with.
	MustCompare bool
	// Agree, if not nil, is called once such a list is confirmed, and before it is stored. Its error stops that.
	Agree func(Order) error
	// TrustSlots takes the slot file's order for the published one, even if it was written before that.
	TrustSlots bool
	// SkipProblems leaves out the rows that the list refused, and imports the rest. A member who has a slot keeps it,
	// unless the problem is that they have no vote.
	SkipProblems bool
	// DryRun only works out the difference.
	DryRun bool
	Confirmer
}

// Confirmer is the person who sees a Difference before it is applied. The error of either function stops that.
type Confirmer struct {
	// Show, if not nil, is called first.
	Show func(*Difference)
	// Decide is called if the difference has any Decisions. If it is nil, they are refused.
	Decide func([]Decision) error
	// Approve, if not nil, is called last.
	Approve func(*Difference) error
	// Papers is what they say of the papers that have gone to a name or address which changes.
	Papers PaperChoice
}

func (c Confirmer) confirm(d *Difference) error {
	if c.Show != nil {
		c.Show(d)
	}
	if d.unshown != nil {
		return d.unshown
	}
	if decisions := d.Decisions(); len(decisions) > 0 {
		if c.Decide == nil {
			return Undecided(decisions)
		}
		if err := c.Decide(decisions); err != nil {
			return err
		}
	}
	if c.Approve == nil {
		return nil
	}
	return c.Approve(d)
}

// Import makes the book equal to a list. It does all of that or nothing. It reads the board if any slot is
// published, and posts nothing: Settle and Publish do that.
func (b *Importer) Import(ctx context.Context, list *members.List, o ImportOptions) (*Difference, error) {
	if err := FitClasses(list, &b.Election().Manifest, b.Len() == 0); err != nil {
		return nil, err
	}
	if err := list.Refusal(o.SkipProblems); err != nil {
		return nil, err
	}
	if err := CheckLimit(list.Len(), &b.Election().Manifest); err != nil {
		return nil, err
	}
	if !o.DryRun { // A club makes one whenever its list is saved, which is just when its operator imports that.
		turn, err := b.TakeTurn(registrar.ChangingSlots)
		if err != nil {
			return nil, err
		}
		defer turn.Close()
	}
	var err error
	var file *slotIndex
	if o.Slots != nil {
		file, err = b.readSlotFile(o.Slots)
		if err != nil {
			return nil, err
		}
		defer file.drop()
		file.isOwn = o.OwnSlots
		if o.TrustSlots {
			file.published = file.len()
		}
	}
	c, err := b.compare(ctx, list, file, o.Papers)
	if err != nil {
		return nil, err
	}
	if err := c.place(ctx); err != nil {
		return nil, err
	}
	if err := c.countLanguages(letter.NewLanguages(b.Election())); err != nil {
		return nil, err
	}
	if o.MustCompare && file == nil && c.changesWho() {
		return nil, ErrNeedsComparison
	}
	if file == nil && c.facts.Owned > 0 && len(b.Election().Registrars) > 1 {
		c.findExchanges()
	}
	if o.DryRun {
		return &c.Difference, nil
	}
	answers, err := b.noteAnswers(list)
	if err != nil {
		return nil, err
	}
	c.Change.Events = append(c.Change.Events, answers...)
	return &c.Difference, c.apply(ctx, o.Confirmer, o.Agree)
}

// place gives slots to the members who need them.
func (c *comparison) place(ctx context.Context) error {
	e := c.book.Election()
	c.seats = slices.Repeat([]int32{event.NoSlot}, c.list.Len())
	c.Change.Added.Each = c.eachAdded
	if c.Added > 0 && !c.list.Has(members.Class) {
		if err := FitClasses(c.list, &e.Manifest, true); err != nil {
			return err
		}
	}
	switch {
	case c.file != nil:
		if err := c.follow(ctx); err != nil {
			return err
		}
	case c.book.Identity().Self.Index > 0 && slices.Contains(c.needsSlot, true):
		return fmt.Errorf("%s %w: ask %s to run 'hustings roll slots', and name that file with --slots", c.book.Identity().Self, ErrNeedsSlots, e.Registrars[0].Name)
	default:
		c.draw()
	}
	c.Slots = c.Change.First + c.Change.Added.Count
	if err := CheckLimit(c.Slots, &e.Manifest); err != nil {
		return err
	}
	if err := c.checkKnown(ctx); err != nil {
		return err
	}
	if late := c.Slots - max(c.facts.Size, c.Change.Owned); late > 0 && c.view.IsEnding() {
		return fmt.Errorf("the poll has closed or been stopped, so no member can be added, and the list has %d more", late)
	}
	if err := c.checkVoters(); err != nil {
		return err
	}
	return c.problems.Err()
}

// CheckLimit refuses a roll that would have more slots than the election allows.
func CheckLimit(slots int, m *election.Manifest) error {
	if slots > m.MaxSlots() {
		return fmt.Errorf("the roll would hold %d members, counting any who have left, and the election's max_members allows %d. Only a new election can have a higher limit", slots, m.MaxSlots())
	}
	return nil
}

// checkKnown keeps an old copy of the book from giving away slots that are published already.
func (c *comparison) checkKnown(ctx context.Context) error {
	// Only a copy can have published without knowing of it. Any other new book needs no board.
	if c.facts.Owned == 0 && c.gaps.Forgotten == 0 {
		return nil
	}
	if c.facts.Owned == 0 {
		if err := c.readBoard(ctx); err != nil {
			return err
		}
	}
	return c.book.CheckKnown(c.view, max(c.facts.Owned, c.Change.Owned))
}

// draw gives the newcomers the next slots in a secret order, so that knowing the list tells nobody whose a slot is.
func (c *comparison) draw() {
	newcomers := make([]int32, 0, c.Added)
	for i, needs := range c.needsSlot {
		if needs {
			newcomers = append(newcomers, int32(i))
		}
	}
	var seed [32]byte
	crand.Read(seed[:])
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(newcomers), func(i, j int) { newcomers[i], newcomers[j] = newcomers[j], newcomers[i] })
	for n, i := range newcomers {
		c.seat(int(i), c.Change.First+n)
	}
	if len(newcomers) > 0 || c.reclassed {
		var name election.Draw
		crand.Read(name[:])
		c.noteDraw(name)
	}
}

// seat gives a slot to the list's member at an index, with any history that they bring from a slot that is dropped.
func (c *comparison) seat(i, slot int) {
	c.seats[i] = int32(slot)
	c.Change.Added.Count++
	for _, ev := range c.histories[i] {
		ev.Slot = slot
		c.Change.Events = append(c.Change.Events, ev)
	}
}

func (c *comparison) isSeated(i int) bool { return c.seats[i] != event.NoSlot }

// eachAdded gives put the member of each new slot.
func (c *comparison) eachAdded(put func(store.Entry) error) error {
	err := c.list.Some(c.isSeated, func(m members.Listed) error {
		return put(store.Entry{Slot: int(c.seats[m.Index]), Row: c.rowOf(m)})
	})
	for i := 0; i < len(c.leavers) && err == nil; i++ {
		err = put(c.leavers[i])
	}
	return err
}

// checkVoters treats a row as a duplicate if its code is still to come, and it has the name and address of someone who has claimed under another id.
// In a list without ids a new address makes a new id, so there the name is enough.
func (c *comparison) checkVoters() error {
	if len(c.voters) == 0 {
		return nil
	}
	find, likeness, remedy := c.voters.Find, "name and address", "give this member that id"
	if !c.list.Has(members.ID) {
		find = c.voters.FindName
		likeness = "name"
		remedy = "put back the email address that this member had, or leave them out"
	}
	check := func(m members.Listed) {
		if voter, found := find(m.Row); found && !m.IsDistinct {
			c.problems.Add(m.Line, `%q has the %s of %q, who has used their code: %s; or if they are two people, write yes for this one in a column headed "distinct"`,
				m.ID(), likeness, voter.ID(), remedy)
		}
	}
	for _, m := range c.awaitCodes {
		check(m)
	}
	return c.list.Some(c.isSeated, func(m members.Listed) error {
		m.Row = c.rowOf(m)
		check(m)
		return nil
	})
}

func (c *comparison) countLanguages(languages *letter.Languages) error {
	if !c.list.Has(members.Language) {
		return nil
	}
	return c.list.Each(func(m members.Listed) error {
		if _, found := languages.Find(m.Member().Language); !found {
			c.OtherLanguage++
		}
		return nil
	})
}

// noteDraw records the name of the order of the slots as they now are.
func (c *comparison) noteDraw(draw election.Draw) {
	c.Change.Events = append(c.Change.Events, c.book.NewEvent(event.Drawn, event.NoSlot, c.Change.First+c.Change.Added.Count, hex.EncodeToString(draw[:])))
}
