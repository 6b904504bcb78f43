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
	// DropUnpublished lets the import begin again with the members whom this registrar has not published,
	// if the list lacks any of them, or does not fit them in another way.
	DropUnpublished bool
	// DryRun only says what the import would do.
	DryRun bool
	// Say, if not nil, is told by line whom a valid import changes, whose corrections
	// it keeps, the first few whom it adds to earlier members, and who may be a duplicate.
	Say func(members.Problem)
	// Approve, if not nil, is then told what the import will do, and how many slots that leaves. Its error stops it.
	Approve func(done Imported, slots int) error
}

func (o ImportOptions) updates() bool { return o.Update || o.UndoCorrections }

// Imported says what an import did with a list's members.
type Imported struct {
	Added, Updated, Unchanged int
	// Kept counts the members of whom the list gives a detail that has since been corrected.
	Kept int
	// Absent is the number of earlier members that the list lacks, and who keep their vote.
	Absent int
	// Struck is the number of the list's members who have no vote under their id.
	Struck int
	// Dropped is the number of unpublished members that the list lacks, and who go.
	Dropped int
	// Unmatched counts the members who have neither the name nor the address that the slot file marks for their id. With Update it is 0.
	Unmatched int
	// OtherLanguage counts the list's members whose language the election lacks.
	OtherLanguage int
}

// Advice returns a sentence for each step that may be left for the registrar.
func (done Imported) Advice() (sentences []string) {
	if done.Struck > 0 {
		sentences = append(sentences, fmt.Sprintf("Members on this list who are struck, and have no vote under that id: %d. 'hustings roll list --state struck' names them.", done.Struck))
	}
	if done.Updated > 0 {
		sentences = append(sentences, "A new address gets no code if one has gone to the old. If that one was wrong, replace the code with 'hustings roll reissue'.")
	}
	return sentences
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
	var rows []members.Row
	facts, err := b.facts()
	if err == nil {
		rows, err = b.rows()
	}
	if err != nil && !errors.Is(err, errEmpty) {
		return Imported{}, err
	}
	if err := FitClasses(list, &b.id.Election.Manifest, false); err != nil {
		return Imported{}, err
	}
	m, err := b.merge(list, rows, nil, facts.Owned, o)
	if unpublished := rows[facts.Owned:]; o.DropUnpublished && len(unpublished) > 0 {
		if absent := countAbsent(list, unpublished); err != nil || absent > 0 {
			corrected, last, unread := b.correctedAmong(list, rows, facts.Owned)
			if unread != nil {
				return Imported{}, unread
			}
			m, err = b.merge(list, rows[:facts.Owned], corrected, facts.Owned, o)
			m.change.Dropped, m.change.LastSeen, m.Dropped = len(unpublished), last, absent
		}
	}
	if err != nil {
		return Imported{}, err
	}
	if o.Say != nil && m.notes.Err() != nil { // That sorts them, since the order of the slots is secret.
		for _, note := range m.notes {
			o.Say(note)
		}
	}
	if o.Approve != nil {
		err = o.Approve(m.Imported, len(m.rows))
	}
	if err == nil && !o.DryRun {
		err = b.store(m.change)
	}
	return m.Imported, err
}

func countAbsent(list *members.List, rows []members.Row) (absent int) {
	for _, row := range rows {
		if _, listed := list.Find(row.ID()); !listed {
			absent++
		}
	}
	return absent
}

// merge works out what a list does to the earlier members, of whom the first owned are published.
func (b *Book) merge(list *members.List, earlier []members.Row, corrected map[int]carried, owned int, o ImportOptions) (*merger, error) {
	m := &merger{book: b, list: list, carried: corrected, placed: make([]bool, list.Len())}
	m.change.First, m.rows = len(earlier), append(make([]members.Row, 0, len(earlier)+list.Len()), earlier...)
	err := m.matchEarlier(o, owned)
	if err == nil && !list.Has(members.Class) && slices.Contains(m.placed, false) {
		err = FitClasses(list, &b.id.Election.Manifest, true)
	}
	switch {
	case err != nil:
	case o.Slots != nil:
		err = m.follow(o, owned)
	case b.id.Self.Index > 0 && slices.Contains(m.placed, false):
		err = fmt.Errorf("%s %w: ask %s to run 'hustings roll slots', and name that file with --slots",
			b.id.Self, ErrNeedsSlots, b.id.Election.Registrars[0].Name)
	default:
		m.draw()
	}
	if err == nil && len(m.rows) > b.id.Election.MaxSlots() {
		err = fmt.Errorf("a roll has at most %d members", b.id.Election.MaxSlots())
	}
	m.moveHistories()
	m.countLanguages(letter.NewLanguages(b.id.Election))
	m.change.Added = m.rows[m.change.First:]
	m.Added = len(m.change.Added)
	return m, err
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
	// carried holds, by their index in the list, the members who take a history to a new slot.
	carried map[int]carried
	change  store.Change
	// reclassed says that an unpublished slot changes its class, so that earlier slot files are out of date.
	reclassed bool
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
	for i, placed := range m.placed {
		if !placed {
			m.rows = append(m.rows, m.newRow(i))
		}
	}
	var seed [32]byte
	crand.Read(seed[:])
	added := m.rows[first:]
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
	if len(added) > 0 || m.reclassed {
		var name election.Draw
		crand.Read(name[:])
		m.noteDraw(name)
	}
}
