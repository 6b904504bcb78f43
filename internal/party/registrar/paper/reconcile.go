package paper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// This file holds what must agree before anybody signs: the envelopes with the marks, the marks with the papers, and the papers with the desk.

const cure = "run 'hustings paper mark' on the last envelope file, and pass its own file from registrar to registrar until no row says 'wait'"

// Books is what a registrar knows of the paper ballots.
type Books struct {
	// Envelopes holds those of its Register and of its desk.
	Register, Envelopes []Envelope
	// Keyed holds the papers on which its clerks agree.
	Keyed []Paper
}

// undecided names the envelopes of a register that are neither opened nor set aside.
// A registrar need not hear what became of one that it has announced: the others cannot attest until they have seen that one.
func (t *trail) undecided(envelopes []Envelope) (names []string) {
	for _, v := range envelopes {
		if _, slot := v.spelling(t.e); v.Action() != SetAside && !t.IsMarked(slot) && !v.Announced {
			names = append(names, v.name())
		}
	}
	return names
}

// checkPicks fails if a registrar's command ended between completing a mark and picking its envelope.
func (t *trail) checkPicks(self int, register []Envelope) error {
	for _, v := range register {
		if _, slot := v.spelling(t.e); v.Action() == Wait && t.IsMarked(slot) && t.picks(self, slot) {
			return fmt.Errorf("%s has yet to say whether envelope %.60s is opened: %s", registrarAt(self), v.name(), cure)
		}
	}
	return nil
}

// checkEnvelopes fails if a registrar's register, or the log, shows an envelope that is undecided.
func (t *trail) checkEnvelopes(self int, envelopes []Envelope) error {
	if waiting := t.undecided(envelopes); len(waiting) > 0 {
		return fmt.Errorf("%s knows of %s neither opened nor set aside (%s): %s", registrarAt(self), count.Plural(len(waiting), "envelope"), some(waiting), cure)
	}
	seen := map[int]listing{}
	for _, v := range envelopes {
		_, slot := v.spelling(t.e)
		for registrar, check := range v.Checks {
			if check == accepted || strings.HasSuffix(check, thoughListed) {
				seen[slot] = seen[slot].with(registrar)
			}
		}
	}
	for registrar := range t.e.Registrars {
		unseen := 0
		for slot, listing := range t.listings {
			if listing.has(registrar) && !t.IsMarked(slot) && !seen[slot].has(registrar) {
				unseen++
			}
		}
		if unseen > 0 {
			return fmt.Errorf("%s has accepted %s in a file that %s has not checked: %s", registrarAt(registrar), count.Plural(unseen, "envelope"), registrarAt(self), cure)
		}
	}
	return nil
}

// some lists the first of some names.
func some(names []string) string {
	const most = 10
	if len(names) > most {
		return fmt.Sprintf("%.600s, and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return fmt.Sprintf("%.600s", strings.Join(names, ", "))
}

// checkKeyed fails unless the batch has each of a desk's papers, under its number, as the clerks now agree on it.
func (b *Batch) checkKeyed(papers []Paper) error {
	var differing []string
	for _, p := range papers {
		if number := strconv.Itoa(p.Number); b.rows[number] != p.content() {
			differing = append(differing, number)
		}
	}
	if len(differing) > 0 {
		return fmt.Errorf("the files lack %s as the desk's clerks have keyed them (%s): mend any mistake at the desk, "+
			"run 'hustings paper keyed' again, and give its file unchanged", count.Plural(len(differing), "paper"), some(differing))
	}
	return nil
}

// Missing counts the marked envelopes that were found to hold no paper.
type Missing struct {
	// Unplaced counts those whose class is not named, and InClass the others, by the index of their class.
	Unplaced int
	InClass  [election.MaxPaperClasses]int
}

// AddMissing takes a number of empty envelopes, as N or CLASS=N.
func (b *Batch) AddMissing(typed string) error {
	id, digits, hasClass := strings.Cut(typed, "=")
	if !hasClass {
		digits = typed
	}
	n, err := strconv.Atoi(digits)
	if err != nil || n < 0 || n > count.MaxBallots {
		return errors.New("give a number of envelopes in digits, as N or CLASS=N")
	}
	if !hasClass {
		b.Missing.Unplaced = n
		return nil
	}
	class, err := b.findClass(id)
	if err != nil {
		return err
	}
	b.Missing.InClass[class.Index] = n
	return nil
}

// checkPapers fails unless, in every box and contest, the marks equal the papers and the empty envelopes together.
func (t *trail) checkPapers(b *Batch) error {
	sums := b.sums()
	empty, left := t.placeMissing(b, sums)
	var faults []string
	for _, box := range t.e.Boxes {
		for _, contest := range box.Contests {
			marks, papers := t.BoxMarks(box.Index), sums[[2]int{box.Index, contest}].papers
			have := fmt.Sprintf("%s has %s for %s, of which %d are said to be empty", t.placeName(box, contest),
				count.Plural(papers, "paper"), count.Plural(marks, "marked envelope"), inBox(box, empty))
			if short := marks - papers - inBox(box, empty); short > 0 {
				faults = append(faults, fmt.Sprintf("the files have no paper for %d of the marked envelopes: %s", short, have))
			} else if short < 0 {
				faults = append(faults, "the files have more papers than the marked envelopes held: "+have)
			}
		}
	}
	if len(faults) > 0 {
		return errors.New(strings.Join(faults, "\n") + "\nGive every file, and see that no paper is given twice. Key any paper that is lacking, and give a contest whose sheet did not come as blank. " +
			"To see that every envelope was opened, have each registrar run 'hustings paper mark' again. " +
			"If some envelopes held no paper at all, say how many with --missing N, or with --missing CLASS=N for each class")
	}
	if left > 0 {
		return fmt.Errorf("--missing counts %d more than the marked envelopes that have no paper: see that no paper is given twice, "+
			"and if there are classes, give --missing CLASS=N for each", left)
	}
	return nil
}

func (t *trail) placeName(box *election.Box, contest int) string {
	if len(box.Classes) == len(t.e.Classes) {
		return t.e.Contests[contest].ID
	}
	var ids []string
	for _, class := range box.Classes {
		ids = append(ids, t.e.Classes[class].ID)
	}
	return fmt.Sprintf("%s (%s)", t.e.Contests[contest].ID, some(ids))
}

func inBox(box *election.Box, byClass []int) (sum int) {
	for _, class := range box.Classes {
		sum += byClass[class]
	}
	return sum
}

// placeMissing returns each class's empty envelopes, and the number that fit no class. An envelope
// whose class is not named goes to one that is short of a paper in every contest, those with the most boxes first.
func (t *trail) placeMissing(b *Batch, sums map[[2]int]sum) (empty []int, left int) {
	empty, left = slices.Clone(b.Missing.InClass[:]), b.Missing.Unplaced
	widest := func(a, b *election.Class) int { return cmp.Compare(len(b.Boxes), len(a.Boxes)) }
	for _, class := range slices.SortedStableFunc(slices.Values(t.e.Classes), widest) {
		room := left
		for _, box := range class.Boxes {
			for _, contest := range box.Contests {
				room = min(room, t.BoxMarks(box.Index)-sums[[2]int{box.Index, contest}].papers-inBox(box, empty))
				room = min(room, t.ClassMarks(class.Index)-b.ofClass[[2]int{class.Index, contest}]-empty[class.Index])
			}
		}
		empty[class.Index] += max(room, 0)
		left -= max(room, 0)
	}
	return empty, left
}
