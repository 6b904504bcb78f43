package paper

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/count/blt"
	"hustings/internal/protocol/election"
	"hustings/internal/util/sheet"
)

// This file reads and writes the files that hold opened papers. A contest's id has no space, so it cannot clash with these names.
const (
	numberColumn = "paper number"
	classColumn  = "member class"
	spoiledWord  = "spoiled"
	// dashes are what word processors make of a hyphen.
	dashes = "-‐‑–—−"
)

// motionWords holds the words for a motion's options, from option 1.
var motionWords = []string{"for", "against", "abstain", "chair"}

// A Paper is one opened ballot paper.
type Paper struct {
	Number int
	Class  int
	// Marks has the options of a pile for each contest of the election. They are empty where the class has no vote.
	Marks count.Marks
}

// content is the same for papers of one class with the same marks.
func (p Paper) content() string { return fmt.Sprint(p.Class, p.Marks) }

// WritePapers writes a CSV file that AddCSV reads.
func WritePapers(w io.Writer, e *election.Election, papers []Paper) error {
	header := []string{numberColumn, classColumn}
	for _, c := range e.Contests {
		header = append(header, c.ID)
	}
	out := sheet.NewWriter(w, header...)
	for _, p := range papers {
		row := []string{strconv.Itoa(p.Number), e.Classes[p.Class].ID}
		for i, options := range p.Marks {
			row = append(row, formatCell(e.Contests[i], options))
		}
		out.InertRow(row...)
	}
	return out.Flush()
}

func formatCell(c election.Contest, options []int) string {
	switch {
	case count.IsSpoiled(options):
		return spoiledWord
	case c.Rule == count.Motion && len(options) == 1:
		return motionWords[options[0]-1]
	}
	return strings.Trim(fmt.Sprint(options), "[]")
}

// parseCell allows only spaces between numbers, since a spreadsheet turns "1,10" into 1.1 and "1-2" into a date.
func parseCell(c count.Contest, cell string) ([]int, error) {
	cell = strings.ToLower(cell)
	if cell == spoiledWord || cell == "spoilt" {
		return []int{count.SpoiledMark}, nil
	}
	return readWords(c, strings.Fields(cell))
}

// readWords gives a bureau's paper the marks that clerks' keying would. Each word is
// the option with the next rank or cross, or "-" if none has that rank, or several with "=" between them.
func readWords(c count.Contest, words []string) ([]int, error) {
	numbers := make([]int, c.Options())
	for i, word := range words {
		if strings.Trim(word, dashes) == "" {
			continue
		}
		for name := range strings.SplitSeq(word, "=") {
			option, err := parseOption(c, name)
			if err != nil {
				return nil, err
			}
			if numbers[option-1] != 0 {
				return nil, fmt.Errorf("option %d is chosen twice: look at the paper, and give each option once", option)
			}
			numbers[option-1] = i + 1
		}
	}
	return ReadMarks(c, numbers), nil
}

func parseOption(c count.Contest, word string) (int, error) {
	option, err := strconv.Atoi(word)
	if c.Rule == count.Motion && slices.Contains(motionWords, word) {
		option = slices.Index(motionWords, word) + 1
	} else if err != nil {
		return 0, fmt.Errorf("%.40q is no mark: write numbers with spaces between them, or for a motion for, against or abstain", word)
	}
	return option, c.CheckMarks([]int{option})
}

// paperColumns holds the index of each column of a file, or -1.
type paperColumns struct {
	number, class int
	contests      []int
}

func (b *Batch) readHeader(names []string) (paperColumns, error) {
	at := paperColumns{number: slices.Index(names, numberColumn), class: slices.Index(names, classColumn)}
	known := []string{numberColumn, classColumn}
	for _, c := range b.e.Contests {
		known = append(known, strings.ToLower(c.ID))
		at.contests = append(at.contests, slices.Index(names, strings.ToLower(c.ID)))
	}
	for i, name := range names {
		isKnown := slices.Contains(known, name)
		if isKnown && slices.Contains(names[:i], name) || !isKnown && (slices.Contains(at.contests, -1) || mayHoldMarks(name, known[2:])) {
			return at, fmt.Errorf("the column %.40q is unknown or repeated, and may hold marks: delete it if not. The columns are %s", name, strings.Join(known, ", "))
		}
		if !isKnown && !slices.Contains(b.Ignored, name) {
			b.Ignored = append(b.Ignored, name)
		}
	}
	if at.class < 0 && len(b.e.Classes) > 1 {
		return at, fmt.Errorf("the heading lacks the column %q", classColumn)
	}
	return at, nil
}

// mayHoldMarks reports whether a column that is not known may yet bear on the count, as "board 2" or "rejected" would.
func mayHoldMarks(name string, contests []string) bool {
	words := strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) })
	return verdictHeading.MatchString(name) || slices.ContainsFunc(contests, func(id string) bool { return strings.HasPrefix(name, id) || slices.Contains(words, id) })
}

var verdictHeading = regexp.MustCompile(`spoil|reject|valid|void`)

// AddCSV adds a file with a row for each paper, and a column for some or all of the contests.
func (b *Batch) AddCSV(data []byte) error {
	var at paperColumns
	header := func(names []string) (err error) {
		at, err = b.readHeader(names)
		return err
	}
	return readTable(data, numberColumn, header, func(cells []string) error { return b.addRow(at, cells) })
}

func (b *Batch) addRow(at paperColumns, cells []string) error {
	if cells[at.number] == "" {
		return errors.New("each paper needs a number of its own, and this one has none")
	}
	number := plainNumber(cells[at.number])
	if b.rows[number] != "" {
		return fmt.Errorf("each paper needs a number of its own, in all the files together, and %.40q has come before", cells[at.number])
	}
	classID := ""
	if at.class >= 0 {
		classID = cells[at.class]
	}
	class, err := b.findClass(classID)
	if err != nil {
		return err
	}
	p := Paper{Class: class.Index, Marks: make(count.Marks, len(b.e.Contests))}
	for contest, column := range at.contests {
		c, box := &b.e.Contests[contest], boxOf(class, contest)
		switch {
		case column < 0 || box < 0 && cells[column] == "":
		case box < 0:
			return fmt.Errorf("the class %s has no vote in %s", class.ID, c.ID)
		default:
			options, err := parseCell(c.Counting(), cells[column])
			if err != nil {
				return fmt.Errorf("%s: %w", c.ID, err)
			}
			b.add(box, contest, options, 1)
			b.ofClass[[2]int{class.Index, contest}]++
			p.Marks[contest] = options
		}
	}
	b.rows[strings.Clone(number)] = p.content()
	return nil
}

func (b *Batch) findClass(id string) (*election.Class, error) {
	for _, class := range b.e.Classes {
		if strings.EqualFold(class.ID, id) || id == "" && len(b.e.Classes) == 1 {
			return class, nil
		}
	}
	return nil, fmt.Errorf("the election has no class %.40q", id)
}

// findBox returns the box for a contest's papers. The id of their class may be left out if all its voters share one.
func (b *Batch) findBox(contest int, classID string) (int, error) {
	var boxes []int
	for _, class := range b.e.Classes {
		box := boxOf(class, contest)
		if box >= 0 && !slices.Contains(boxes, box) && (classID == "" || strings.EqualFold(class.ID, classID)) {
			boxes = append(boxes, box)
		}
	}
	switch id := b.e.Contests[contest].ID; {
	case len(boxes) == 0:
		return 0, fmt.Errorf("no class %.40q votes in %s", classID, id)
	case len(boxes) > 1:
		return 0, fmt.Errorf("votes in %s have different weights, so give a file for each class, as %[1]s/CLASS=FILE", id)
	}
	return boxes[0], nil
}

// AddBLT adds the papers of a BLT file to the contest at an index. Its weights are numbers of papers.
func (b *Batch) AddBLT(contest int, classID string, data []byte) error {
	box, err := b.findBox(contest, classID)
	if err != nil {
		return err
	}
	digest := sha256.Sum256(data)
	key := pileKey{box, contest, classID + string(digest[:])}
	if b.files[key] {
		return errors.New("the same file has been given already")
	}
	b.files[key] = true
	// The names end the file, and explain a wrong file better than its ballots do.
	c := b.e.Contests[contest]
	file, err := blt.ReadPapers(bytes.NewReader(data), func([]string, int) error { return nil })
	if err != nil {
		return err
	}
	if err := checkNames(file.Names, c); err != nil {
		return err
	}
	rules := c.Counting()
	class := slices.IndexFunc(b.e.Classes, func(class *election.Class) bool { return strings.EqualFold(class.ID, classID) })
	_, err = blt.ReadPapers(bytes.NewReader(data), func(words []string, copies int) error {
		options, err := readWords(rules, words)
		if err != nil {
			return err
		}
		b.add(box, contest, options, copies)
		if class >= 0 {
			b.ofClass[[2]int{class, contest}] += copies
		}
		return nil
	})
	return err
}

// checkNames refuses a file that might number the candidates in another order than the ballot does.
func checkNames(names []string, c election.Contest) error {
	want := c.OptionNames()
	if len(names) != len(want) {
		return fmt.Errorf("it has %d candidates, and %s has %d", len(names), c.ID, len(want))
	}
	plain := func(name string) string { return norm.NFKC.String(count.OneLine(name)) }
	for i, name := range names {
		if !strings.EqualFold(plain(name), plain(want[i])) {
			return fmt.Errorf("its candidate %d is %.60q, and in the election file that is %q", i+1, name, want[i])
		}
	}
	return nil
}
