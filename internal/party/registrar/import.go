package registrar

import (
	"bytes"
	crand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// ErrNeedsSlots is the error of an import of new members without the slot file that it needs.
var ErrNeedsSlots = errors.New("must give members the same slots as the first registrar")

// ImportOptions changes how a list is imported.
type ImportOptions struct {
	// Slots, if not nil, is the content of another registrar's slot file. Every
	// registrar but the first needs one.
	Slots []byte
	// SkipProblems leaves out the rows that the list refused, and imports the rest.
	SkipProblems bool
	// Update takes the list's name and addresses for members who are already there.
	Update bool
	// DryRun only says what the import would do.
	DryRun bool
}

// Imported says what an import did with a list's members.
type Imported struct {
	Added, Updated, Unchanged int
	// Absent is the number of earlier members that the list lacks. They stay.
	Absent int
	// OtherLanguage counts the list's members whose language the election lacks.
	OtherLanguage int
}

// Import gives a slot to each member of a list who has none. It does all of
// that or nothing, and does not use the board.
func (b *Book) Import(list *members.List, o ImportOptions) (Imported, error) {
	if err := list.Err(); err != nil && (!o.SkipProblems || list.Partial || list.Len() == 0) {
		return Imported{}, err
	}
	turn, err := b.takeTurn(changingSlots)
	if err != nil {
		return Imported{}, err
	}
	defer turn.Close()
	facts, err := b.facts()
	m := &merger{book: b, list: list, placed: make([]bool, list.Len())}
	if err == nil {
		m.rows, err = b.rows()
	}
	if err != nil && !errors.Is(err, errEmpty) {
		return Imported{}, err
	}
	m.change.First, m.rows = len(m.rows), slices.Grow(m.rows, list.Len())
	if err := FitClasses(list, &b.id.Election.Manifest, false); err != nil {
		return Imported{}, err
	}
	if err := m.matchEarlier(o.Update, facts.Owned); err != nil {
		return Imported{}, err
	}
	if !list.Has(members.Class) && slices.Contains(m.placed, false) {
		if err := FitClasses(list, &b.id.Election.Manifest, true); err != nil {
			return Imported{}, err
		}
	}
	m.countLanguages(letter.NewLanguages(b.id.Election))
	switch {
	case o.Slots != nil:
		if err := m.follow(o.Slots); err != nil {
			return Imported{}, err
		}
	case b.id.Self.Index > 0 && slices.Contains(m.placed, false):
		return Imported{}, fmt.Errorf("%s %w: ask %s to run 'hustings roll slots', and name that file with --slots",
			b.id.Self, ErrNeedsSlots, b.id.Election.Registrars[0].Name)
	default:
		m.draw()
	}
	if len(m.rows) > election.MaxMembers {
		return Imported{}, fmt.Errorf("a roll has at most %d members", election.MaxMembers)
	}
	if m.Added = len(m.rows) - m.change.First; o.DryRun {
		return m.Imported, nil
	}
	// The registrars have agreed on the slots of a slot file, so this book may send their
	// codes even if a data folder that is now lost published them.
	m.change.Added, m.change.Owned = m.rows[m.change.First:], m.followed
	if b.db == nil {
		err = store.Create(b.path(databaseFile), b.owner(), m.change)
	} else {
		err = b.db.Write(m.change)
	}
	if err != nil {
		return Imported{}, err
	}
	_, err = b.facts()
	return m.Imported, err
}

// merger adds a list to the members that already have slots.
type merger struct {
	Imported
	book *Book
	list *members.List
	rows []members.Row
	// placed says which of the list's members have a slot.
	placed []bool
	// followed is the number of slots that were read from a slot file.
	followed int
	change   store.Change
}

// matchEarlier finds the earlier members on the list. The classes of the first owned slots are fixed.
func (m *merger) matchEarlier(update bool, owned int) error {
	var problems members.Problems
	for slot, row := range m.rows {
		i, ok := m.list.Find(row.ID())
		if !ok {
			m.Absent++
			continue
		}
		m.placed[i] = true
		switch listed := m.list.Over(i, row); {
		case listed == row:
			m.Unchanged++
		case listed.ID() != row.ID():
			problems.Add(m.list.Line(i), "the id %q differs only in case or spaces from %q, which was imported before", listed.ID(), row.ID())
		case m.book.slotClass(listed) != m.book.slotClass(row) && slot < owned:
			problems.Add(m.list.Line(i), "member %q is in the class %q, which cannot change once it is published or taken from a slot file: "+
				"strike the member, and add them under another id", row.ID(), row.Member().Class)
		case update:
			m.change.Updated = append(m.change.Updated, listed)
			m.change.Events = append(m.change.Events, m.book.corrections(slot, row.Member(), listed.Member())...)
			m.rows[slot] = listed
			m.Updated++
		default:
			problems.Add(m.list.Line(i), "member %q was imported before with another name or address: give --update to change it", row.ID())
		}
	}
	return problems.Err()
}

func (m *merger) countLanguages(languages *letter.Languages) {
	for i := 0; i < m.list.Len() && m.list.Has(members.Language); i++ {
		if _, found := languages.Find(m.list.Rows[i].Member().Language); !found {
			m.OtherLanguage++
		}
	}
}

// draw gives the new members the next slots in a secret order, so that knowing
// the list tells nobody whose a slot is.
func (m *merger) draw() {
	first := len(m.rows)
	for i, row := range m.list.Rows {
		if !m.placed[i] {
			m.rows = append(m.rows, row)
		}
	}
	var seed [32]byte
	crand.Read(seed[:])
	added := m.rows[first:]
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
}

// follow gives the new members the slots that a slot file gives them. Only the order is
// taken on trust: the file must keep every earlier slot, and add exactly the list's new
// members, once each and in the list's classes.
func (m *merger) follow(slots []byte) error {
	var differences []string
	differ := func(format string, args ...any) { differences = append(differences, fmt.Sprintf(format, args...)) }
	earlier, number := len(m.rows), 1
	err := readLines("the slot file", bytes.NewReader(slots), m.book.slotsHeading(), func(_ string, line []byte) error {
		if number++; len(bytes.TrimSpace(line)) == 0 {
			return nil
		}
		id, class, _ := strings.Cut(string(line), "\t")
		slot := m.followed
		m.followed++
		var row members.Row
		switch i, listed := m.list.Find(id); {
		case slot < earlier:
			if row = m.rows[slot]; members.KeyOf(id) != members.KeyOf(row.ID()) {
				return fmt.Errorf("line %d of the slot file: %.80q has the slot that already belongs to %q", number, id, row.ID())
			}
		case !listed:
			differ("%.80q is on the first registrar's list, and not on yours", id)
			return nil
		case m.placed[i]:
			return fmt.Errorf("line %d of the slot file: %q is given a second slot", number, id)
		default:
			row = m.list.Rows[i]
			m.rows, m.placed[i] = append(m.rows, row), true
		}
		if own := m.book.slotClass(row); own != class {
			differ("%q is in the class %.40q on the first registrar's list, but in %q on yours", id, class, own)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, placed := range m.placed {
		if !placed {
			differ("%q is on line %d of your list, and not on the first registrar's", m.list.Rows[i].ID(), m.list.Line(i))
		}
	}
	if differences == nil {
		return nil
	}
	slices.Sort(differences) // The order of the slots is secret.
	return fmt.Errorf("the registrars' lists must agree, and these differences were found (%d):\n  %s", len(differences), strings.Join(differences, "\n  "))
}

func (b *Book) slotsHeading() string {
	return fmt.Sprintf("hustings-slots %d %s\n", formatVersion, b.id.Election.ID)
}

// MaxSlotsSize allows a slot file ten million members with ids of 100 bytes.
const MaxSlotsSize = 1 << 30

// SlotFile returns the slot file for the other registrars: a heading, then each
// slot's member id on a line, with a tab and their class if the election has classes.
// It lets nobody vote, but with the board it shows who has claimed.
func (b *Book) SlotFile() ([]byte, error) {
	rows, err := b.rows()
	file := []byte(b.slotsHeading())
	for _, row := range rows {
		file = append(file, strings.TrimSuffix(row.ID()+"\t"+b.slotClass(row), "\t")+"\n"...)
	}
	return file, err
}

// SlotsDigest is the same at two registrars who give every member the same slot and class.
func (b *Book) SlotsDigest() (election.Hash, error) {
	rows, err := b.rows()
	sum := sha256.New()
	for _, row := range rows {
		key := members.KeyOf(row.ID())
		sum.Write(append(key[:], b.slotClass(row)+"\n"...))
	}
	return election.Hash(sum.Sum(nil)), err
}
