package registrar

import (
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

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
	// TrustSlots takes the slot file's order for the published one, even if it was written before that.
	TrustSlots bool
	// SkipProblems leaves out the rows that the list refused, and imports the rest.
	SkipProblems bool
	// Update takes the list's name and addresses for members who are already there.
	// It never puts back one that was corrected, unless UndoCorrections is set.
	Update, UndoCorrections bool
	// DryRun only says what the import would do.
	DryRun bool
	// Say, if not nil, is told by line whom an import that succeeds changes, whose corrections
	// it keeps, the first few whom it adds to earlier members, and who may be a duplicate.
	Say func(members.Problem)
}

// Imported says what an import did with a list's members.
type Imported struct {
	Added, Updated, Unchanged int
	// Kept counts the members of whom the list gives a detail that has since been corrected.
	Kept int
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
	if err := m.matchEarlier(o, facts.Owned); err != nil {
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
		if err := m.follow(o.Slots, o.TrustSlots); err != nil {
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
	m.change.Added = m.rows[m.change.First:]
	if m.Added = len(m.change.Added); !o.DryRun {
		if err := b.store(m.change); err != nil {
			return Imported{}, err
		}
	}
	if o.Say != nil && m.notes.Err() != nil { // That sorts them, since the order of the slots is secret.
		for _, note := range m.notes {
			o.Say(note)
		}
	}
	return m.Imported, nil
}

// store makes an import's change, and the database if there is none.
func (b *Book) store(change store.Change) (err error) {
	if b.db == nil {
		err = store.Create(b.path(databaseFile), b.owner(), change)
	} else {
		err = b.db.Write(change)
	}
	if err == nil {
		_, err = b.facts()
	}
	return err
}

// merger adds a list to the members that already have slots.
type merger struct {
	Imported
	book *Book
	list *members.List
	rows []members.Row
	// placed says which of the list's members have a slot.
	placed []bool
	change store.Change
	// notes is what ImportOptions.Say is told.
	notes members.Problems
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
