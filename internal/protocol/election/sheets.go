package election

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"hustings/internal/crypto/hashtree"
	"hustings/internal/protocol/count"
)

// A manifest of many classes is too large for a phone. Its identity is therefore the hash of a short head, which names
// the whole manifest and the root of a Merkle tree with a sheet for each class. A device loads the head and its own sheet.
// Everyone else works both out from the manifest, so an identity whose sheets say anything else is that of no election.

// mostWithoutSheets is the most classes whose contests a device loads all together.
const mostWithoutSheets = 16

// headPrefix begins every head, and no manifest.
const headPrefix = `{"sheets":`

// head is what a device needs besides its sheet.
type head struct {
	Sheets struct {
		Manifest Hash `json:"manifest"`
		Root     Hash `json:"root"`
		Classes  int  `json:"classes"`
		Contests int  `json:"contests"`
		Width    int  `json:"width"`
	} `json:"sheets"`
	// Languages are those of the manifest's translations.
	Languages []string `json:"languages"`
	// The content is the manifest without its classes, contests and translations.
	line[Manifest]
}

// A line is a part of the manifest, with the translations of its strings: each a language, a text and what that becomes.
type line[T any] struct {
	Content      T           `json:"content"`
	Translations [][3]string `json:"translations"`
}

type classLine struct {
	line[ClassSpec]
	Boxes []boxLine `json:"boxes"`
}

type boxLine struct {
	Index    int   `json:"index"`
	Contests []int `json:"contests"`
}

type contestLine struct {
	line[Contest]
	Index int `json:"index"`
}

// sheets is nil in an election without them. A device's election has only the head.
type sheets struct {
	head head
	// classes and contests hold encoded lines. lists holds the indexes of the contests on each class's sheet.
	classes, contests [][]byte
	lists             [][]int
	tree              *hashtree.Tree
}

// HasSheets reports whether a device loads only the head and its own class's sheet.
func (e *Election) HasSheets() bool { return e.sheets != nil }

// Everyone is a class of no contests, which only the entries that concern all classes do. Its index is -1.
func (e *Election) Everyone() *Class { return &Class{Index: -1, e: e} }

// IsPartial reports whether the election was loaded from its head. Its contests and classes are then
// blank but for those of the sheets that it was given, and it has no Bytes and no Boxes.
func (e *Election) IsPartial() bool { return e.sheets != nil && e.sheets.tree == nil }

// ManifestHash is the SHA-256 of the whole manifest.
func (e *Election) ManifestHash() Hash {
	if e.HasSheets() {
		return e.sheets.head.Sheets.Manifest
	}
	return e.ID
}

// compact encodes a value as JavaScript's JSON.stringify does.
func compact(value any) []byte {
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic("election: a part of an encoded manifest does not encode: " + err.Error())
	}
	return bytes.TrimSuffix(out.Bytes(), []byte("\n"))
}

var jsonString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// translations maps the encoding of each text that has translations to those, in the order of their languages.
type translations map[string][][3]string

func newLine[T any](content T, all translations) line[T] {
	l := line[T]{content, [][3]string{}}
	if len(all) == 0 {
		return l
	}
	seen := map[string]bool{}
	for _, text := range jsonString.FindAllString(string(compact(content)), -1) {
		if !seen[text] {
			seen[text] = true
			l.Translations = append(l.Translations, all[text]...)
		}
	}
	return l
}

// makeSheets sets Head, which follows from Bytes.
func (e *Election) makeSheets() {
	e.Head = e.Bytes
	if !e.Rules().Sheets || len(e.Classes) <= mostWithoutSheets {
		return
	}
	s := &sheets{head: head{Languages: append([]string{}, slices.Sorted(maps.Keys(e.Translations))...)}}
	translated := translations{}
	for _, language := range s.head.Languages {
		for from, to := range e.Translations[language] {
			text := string(compact(from))
			translated[text] = append(translated[text], [3]string{language, from, to})
		}
	}
	indexOf, hashes := map[string]int{}, make([]Hash, len(e.Contests))
	for i, contest := range e.Contests {
		contest.Classes = nil
		s.contests = append(s.contests, compact(contestLine{newLine(contest, translated), i}))
		indexOf[contest.ID], hashes[i] = i, sha256.Sum256(s.contests[i])
	}
	leaves := make([][]byte, len(e.Classes))
	for i, class := range e.Classes {
		spec := class.ClassSpec
		spec.ListedAs = nil
		own := classLine{line: newLine(spec, translated)}
		for _, box := range class.Boxes {
			own.Boxes = append(own.Boxes, boxLine{box.Index, box.Contests})
		}
		s.classes, s.lists = append(s.classes, compact(own)), append(s.lists, e.sheetContests(class, indexOf))
		leaves[i] = new(sha256.Sum256(s.classes[i]))[:]
		for _, contest := range s.lists[i] {
			leaves[i] = append(leaves[i], hashes[contest][:]...)
		}
	}
	s.tree = hashtree.New(len(leaves), func(i int) []byte { return leaves[i] })
	rest, counts := e.Manifest, &s.head.Sheets
	rest.ClassList, rest.Contests, rest.Translations = nil, nil, nil
	s.head.line = newLine(rest, translated)
	counts.Manifest, counts.Root = sha256.Sum256(e.Bytes), s.tree.Root
	counts.Classes, counts.Contests, counts.Width = len(e.Classes), len(e.Contests), e.width
	e.sheets, e.Head = s, compact(s.head)
}

// sheetContests adds to a class's contests those whose winners leave one of them, since its ballot names those too.
func (e *Election) sheetContests(class *Class, indexOf map[string]int) []int {
	indexes := slices.Clone(class.Contests)
	for _, contest := range class.Contests {
		for _, id := range e.Contests[contest].WithoutWinnersOf {
			indexes = append(indexes, indexOf[id])
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// Sheet returns a class's sheet: a line for its path to the root, one for the class, and one for each contest.
// The election must have sheets, and must not be partial.
func (e *Election) Sheet(class int) []byte {
	lines := [][]byte{compact(e.sheets.tree.Path(class)), e.sheets.classes[class]}
	for _, contest := range e.sheets.lists[class] {
		lines = append(lines, e.sheets.contests[contest])
	}
	return bytes.Join(lines, []byte("\n"))
}

// LoadHead is Load for a device, which may have only a head. The caller must check the identity, on which all of that rests.
func LoadHead(data []byte, allowInsecure bool) (*Election, error) {
	if !bytes.HasPrefix(data, []byte(headPrefix)) {
		return Load(data, allowInsecure)
	}
	var h head
	if err := decodeLine(data, &h); err != nil {
		return nil, fmt.Errorf("the manifest's head: %w", err)
	}
	m, counts := h.Content, h.Sheets
	e, err := newElection(m)
	switch {
	case err != nil:
		return nil, err
	case counts.Classes <= mostWithoutSheets || counts.Classes > MaxClasses || counts.Contests < 1 || counts.Contests > count.MaxContests ||
		counts.Width < 1 || counts.Width > count.MaxWidth:
		return nil, errors.New("the manifest's head has impossible numbers")
	case e.Insecure() && !allowInsecure:
		return nil, ErrInsecure
	}
	if err := m.validateParties(); err != nil {
		return nil, fmt.Errorf("the manifest's head: %w", err)
	}
	e.ID, e.Head, e.sheets, e.width = sha256.Sum256(data), data, &sheets{head: h}, counts.Width
	e.Contests, e.Translations = make([]Contest, counts.Contests), map[string]map[string]string{}
	for i := range counts.Classes {
		e.Classes = append(e.Classes, &Class{Index: i, e: e})
	}
	for _, language := range h.Languages {
		e.Translations[language] = map[string]string{}
	}
	e.addTranslations(h.Translations)
	return e, nil
}

func decodeLine(data []byte, line any) error {
	if len(data) > MaxManifestSize {
		return errManifestSize
	}
	if err := checkListItems(data); err != nil {
		return err
	}
	return json.Unmarshal(data, line)
}

func (e *Election) addTranslations(added [][3]string) {
	for _, t := range added {
		if texts := e.Translations[t[0]]; texts != nil {
			texts[t[1]] = t[2]
		}
	}
}

// LacksSheet reports whether the election is partial, and has not been given a class's sheet.
func (e *Election) LacksSheet(class int) bool { return e.Classes[class].Boxes == nil }

var errSheet = errors.New("it is not the sheet that the election has for this class")

// WithSheet returns a copy of a partial election that also has a class and its contests.
func (e *Election) WithSheet(index int, sheet []byte) (*Election, error) {
	lines, err := e.provedLines(index, sheet)
	if err != nil {
		return nil, err
	}
	next := *e
	next.Contests, next.Classes, next.Translations = slices.Clone(e.Contests), slices.Clone(e.Classes), map[string]map[string]string{}
	for language, texts := range e.Translations {
		next.Translations[language] = maps.Clone(texts)
	}
	for _, data := range lines[1:] {
		var l contestLine
		if decodeLine(data, &l) != nil || l.Index < 0 || l.Index >= len(e.Contests) {
			return nil, errSheet
		}
		next.Contests[l.Index] = l.Content
		next.addTranslations(l.Translations)
	}
	var own classLine
	if decodeLine(lines[0], &own) != nil || len(own.Boxes) == 0 {
		return nil, errSheet
	}
	next.addTranslations(own.Translations)
	class := &Class{ClassSpec: own.Content, Index: index, e: &next}
	for _, b := range own.Boxes {
		if slices.ContainsFunc(b.Contests, func(i int) bool { return i < 0 || i >= len(e.Contests) }) {
			return nil, errSheet
		}
		layout, err := next.newLayout(b.Contests)
		if err != nil || layout.Width() > e.width {
			return nil, cmp.Or(err, errSheet)
		}
		class.Boxes = append(class.Boxes, &Box{Index: b.Index, Contests: b.Contests, Weight: class.Weight, Layout: layout})
		class.Contests = append(class.Contests, b.Contests...)
	}
	slices.Sort(class.Contests)
	next.Classes[index] = class
	return &next, nil
}

// provedLines returns the lines of a sheet after its path, if that leads to the head's root.
func (e *Election) provedLines(class int, sheet []byte) (lines [][]byte, err error) {
	lines = bytes.SplitN(sheet, []byte("\n"), 2+count.MaxContests)
	var path, leaf []byte
	for _, data := range lines[1:] {
		leaf = append(leaf, new(sha256.Sum256(data))[:]...)
	}
	if json.Unmarshal(lines[0], &path) != nil || leaf == nil || !hashtree.IsLeaf(e.sheets.head.Sheets.Root, len(e.Classes), class, leaf, path) {
		return nil, errSheet
	}
	return lines[1:], nil
}
