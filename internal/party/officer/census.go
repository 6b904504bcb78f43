package officer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// This file makes an election's classes: one for each combination of constituencies that some member has.

// maxCombinations bounds the different rows of cells that a member list may have, of which several may make one class.
const maxCombinations = 10 * election.MaxClasses

// A Census counts the members who have each combination of constituencies.
type Census struct {
	draft *Draft
	// doc takes the problems of the member list's rows.
	doc *document
	// written holds each combination by its cells as they are written, and spelled as the spreadsheet spells them.
	written, spelled map[string]*combination
}

type combination struct {
	// cells and of have an item for each level. Where a member has no constituency, they are empty and nil.
	cells   []string
	of      []*constituency
	members int
}

// NewCensus begins one of the member list in a file, for a draft that has constituencies.
func (d *Draft) NewCensus(file string) *Census { return d.newCensus(&document{name: file}) }

func (d *Draft) newCensus(doc *document) *Census {
	return &Census{draft: d, doc: doc, written: map[string]*combination{}, spelled: map[string]*combination{}}
}

// Add counts the member on a line, who has a cell in each of the manifest's ConstituencyColumns.
func (c *Census) Add(line int, cells []string) {
	if len(c.doc.problems) > maxSheetProblems {
		return
	}
	key := strings.Join(cells, "\x00")
	found := c.written[key]
	if found == nil {
		var err error
		if found, err = c.find(cells); err != nil {
			c.doc.failLine(line, err)
			return
		}
		if len(c.written) < maxCombinations {
			c.written[key] = found
		}
	}
	found.members++
}

func (c *Census) find(cells []string) (*combination, error) {
	all := c.draft.constituencies
	found := &combination{cells: make([]string, len(cells)), of: make([]*constituency, len(cells))}
	for level, cell := range cells {
		listed, known := all.listings[level][cellKey(cell)]
		switch heading := all.Columns[level]; {
		case known:
			found.cells[level], found.of[level] = listed.name, listed.of
		case cellKey(cell) != "":
			return nil, fmt.Errorf("%.40q is %.60q, which is no constituency in %s: correct the spelling, or add it there", heading, cell, all.File)
		case levelOf(all.MayBeEmpty, heading) < 0:
			return nil, fmt.Errorf("%.40q is empty, so this member has no such constituency: fill it in, or allow that with may_be_empty = [%.40[1]q]", heading)
		}
	}
	if all.first == 0 && len(found.voting()) == 0 {
		return nil, errors.New("this member would have no contest to vote in: give them a constituency that has one, or take them off the list")
	}
	key := strings.Join(found.cells, "\x00")
	if c.spelled[key] == nil && len(c.spelled) == maxCombinations {
		return nil, fmt.Errorf("the members have more than %d different combinations of constituencies", maxCombinations)
	}
	c.spelled[key] = cmp.Or(c.spelled[key], found)
	return c.spelled[key], nil
}

// voting returns those of the constituencies that have a contest.
func (c *combination) voting() []*constituency {
	return slices.DeleteFunc(slices.Clone(c.of), func(own *constituency) bool { return own == nil || len(own.contests) == 0 })
}

func compareVoting(a, b *combination) int {
	return slices.CompareFunc(a.voting(), b.voting(), func(x, y *constituency) int { return x.index - y.index })
}

// countListedMembers takes the census from the member list that the election file names.
func (d *Draft) countListedMembers() error {
	all := d.constituencies
	isColumn := func(key string) bool { return levelOf(all.Columns, key) >= 0 }
	var census *Census
	err := readSheet(d.locate(cmp.Or(all.Members, "members.csv")), fmt.Sprintf("%q", all.Columns[0]), isColumn, func(s *sheet) error {
		var columns []int
		for _, heading := range all.Columns {
			column := s.column(heading)
			columns = append(columns, column)
			if column < 0 {
				s.failLine(s.headerLine, fmt.Errorf("no column is headed %.40q, which chooses constituencies", heading))
			}
		}
		if len(s.problems) > 0 {
			return nil
		}
		census = d.newCensus(s.document)
		return s.rows(columns, census.Add)
	})
	if errors.Is(err, fs.ErrNotExist) && d.confined {
		return d.errorAt("constituencies/file", errors.New("the constituencies need their member list: choose that file too"))
	} else if errors.Is(err, fs.ErrNotExist) {
		return d.errorAt("constituencies/members", fmt.Errorf(`the classes follow from the member list, so name it, as in members = "members.csv" (%s)`, err.Error())) // It is not the election file that is missing.
	} else if err != nil {
		return err
	}
	return census.MakeClasses()
}

// recount takes the census from the classes of a manifest that was made from this draft, since the member list may have changed.
// It gives each class a size that leads to the same open votes.
func (d *Draft) recount(m *election.Manifest) error {
	if !slices.Equal(m.ConstituencyColumns, d.Manifest.ConstituencyColumns) {
		return errors.New("the difference is in: constituency_columns")
	}
	census := d.NewCensus("the manifest's classes")
	for _, class := range m.ClassList {
		for _, cells := range class.ListedAs {
			found, err := census.find(cells)
			if err != nil {
				return fmt.Errorf("the difference is in the constituencies: %w", err)
			}
			if !class.OpenVotes {
				found.members = election.MinBoxMembers
			}
		}
	}
	return census.MakeClasses()
}

// MakeClasses completes the draft with the classes that the census has found. Its error names each mistake by its row.
func (c *Census) MakeClasses() error {
	if err := c.doc.err(); err != nil {
		return err
	}
	d, all := c.draft, c.draft.constituencies
	classes := c.listClasses()
	if n := len(d.Manifest.ClassList); n > election.MaxClasses {
		return d.errorAt("constituencies/columns", fmt.Errorf("the members have %d different sets of contests, and the limit is %d: use fewer columns, or hold several elections", n, election.MaxClasses))
	}
	var lines []int // by contest
	for _, own := range all.list {
		if len(own.contests) > 0 && classes[own] == nil {
			all.doc.failLine(own.line, fmt.Errorf("the constituency %.60q has no members: no row of %s has it under %.40q", own.name, c.doc.name, all.Columns[own.level]))
		}
		for range own.contests {
			d.Manifest.Contests[all.first+len(lines)].Classes = classes[own]
			lines = append(lines, own.line)
		}
	}
	if err := all.doc.err(); err != nil {
		return err
	}
	e, err := election.SortIntoBoxes(&d.Manifest)
	if err == nil {
		err = checkRoomForParties(&d.Manifest)
	}
	if err != nil {
		return d.errorAt("constituencies", err)
	}
	for _, box := range e.SmallBoxes(d.members) {
		small := fmt.Sprintf("has %s, and fewer than %d cannot vote in secret", count.Plural(box.Members(d.members), "member"), election.MinBoxMembers)
		switch last := box.Contests[len(box.Contests)-1]; {
		case d.openVotes:
			for _, class := range box.Classes {
				d.Manifest.ClassList[class].OpenVotes = true
			}
		case last < all.first:
			return d.errorAt("constituencies", fmt.Errorf("the election %s: to allow that, write open_votes = true near the top", small))
		default:
			all.doc.failLine(lines[last-all.first], fmt.Errorf("%.60q %s: merge it with another, write yes under open_votes, "+
				"or allow all such by open_votes = true in the election file", d.Manifest.Contests[last].Constituency, small))
		}
	}
	return all.doc.err()
}

// checkRoomForParties refuses now a ballot that would make the manifest too large once every card is in.
func checkRoomForParties(m *election.Manifest) error {
	const forParties = 256 << 10
	text, err := json.MarshalIndent(m, "", " ")
	if over := len(text) + forParties - election.MaxManifestSize; over > 0 {
		return fmt.Errorf("an election holds at most %d MiB, and this one is %d KiB over: shorten the statements", election.MaxManifestSize>>20, over>>10+1)
	}
	return err
}

// listClasses puts the classes in the manifest, and returns the ids of each constituency's. Their order does not depend on the member list's.
func (c *Census) listClasses() map[*constituency][]string {
	d, ids, classes := c.draft, idGiver{}, map[*constituency][]string{}
	sorted := slices.SortedFunc(maps.Values(c.spelled), func(a, b *combination) int {
		return cmp.Or(compareVoting(a, b), slices.Compare(a.cells, b.cells))
	})
	for i, found := range sorted {
		if i == 0 || compareVoting(sorted[i-1], found) != 0 {
			class := newClass(found.voting(), ids)
			for _, own := range found.voting() {
				classes[own] = append(classes[own], class.ID)
			}
			d.Manifest.ClassList = append(d.Manifest.ClassList, class)
			d.members = append(d.members, 0)
		}
		last := len(d.members) - 1
		d.Manifest.ClassList[last].ListedAs = append(d.Manifest.ClassList[last].ListedAs, found.cells)
		d.members[last] += found.members
	}
	return classes
}

func newClass(of []*constituency, ids idGiver) election.ClassSpec {
	const longestTitle = 120 // in characters, each of which has at most 4 bytes
	class := election.ClassSpec{Weight: 1}
	var titles []string
	for _, own := range of {
		titles = append(titles, own.title)
		class.OpenVotes = class.OpenVotes || own.openVotes == "yes"
	}
	class.Title = fmt.Sprintf("%.*s", longestTitle, cmp.Or(strings.Join(titles, ", "), "Other members"))
	class.ID = ids.give(class.Title, "class")
	return class
}
