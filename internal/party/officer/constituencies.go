package officer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/util/table"
)

// This file reads the spreadsheet of constituencies and their candidates. census.go makes the classes from it.

type draftConstituencies struct {
	File string `toml:"file"`
	// Members is a list that has the Columns. It needs no names.
	Members string   `toml:"members"`
	Columns []string `toml:"columns"`
	// MayBeEmpty names columns in which a member may have no constituency. It is none by default, since an empty cell usually costs a vote by
	// mistake. Name a column that only some members have, such as a youth section. See journal/counting/constituencies.md.
	MayBeEmpty []string `toml:"may_be_empty"`
	// Ignore names the columns of File that are not read.
	Ignore []string `toml:"ignore"`
	// These hold for every contest in File, as they do in a draftContest.
	Shuffle     bool `toml:"shuffle"`
	Reopen      bool `toml:"reopen"`
	DeclareTies bool `toml:"declare_ties"`
}

// A constituency is all the rows of the spreadsheet that have one name and level.
type constituency struct {
	// name is the spreadsheet's, and title tells it from a namesake at another level.
	name, title string
	// level is the index of the member list's column that chooses it.
	level int
	// line is that of its first row.
	line      int
	includes  string
	openVotes string
	contests  []*listedContest
	// index is its place in the spreadsheet.
	index int
}

// A listedContest is all of a constituency's rows that have one contest.
type listedContest struct {
	name, text, rule, seats string
	line                    int
	candidates              []election.Candidate
	// lines holds that of each candidate, by their folded name.
	lines map[string]int
}

// A listing is a name that the member list may give at one level.
type listing struct {
	name string
	of   *constituency
}

// constituencies is the whole spreadsheet.
type constituencies struct {
	draftConstituencies
	// doc takes the problems of its rows.
	doc  *document
	list []*constituency
	// listings holds, for each level, the names that choose a constituency, by their keys.
	listings []map[string]listing
	// first is the index of its first contest in the manifest.
	first int
}

// The columns of the spreadsheet.
const (
	inConstituency = iota
	inLevel
	inIncludes
	inOpenVotes
	inContest
	inText
	inRule
	inSeats
	inName
	inStatement
)

var constituencyHeadings = [...][]string{
	inConstituency: {"constituency"}, inLevel: {"level"}, inIncludes: {"includes"}, inOpenVotes: {"open_votes"},
	inContest: {"contest"}, inText: {"text"}, inRule: {"rule"}, inSeats: {"seats"},
	inName: {"name", "candidate"}, inStatement: {"statement"},
}

func isConstituencyHeading(key string) bool {
	return slices.ContainsFunc(slices.Concat(constituencyHeadings[:]...), func(h string) bool { return headingKey(h) == key })
}

// checkConstituencies checks the settings, and notes the columns.
func (d *Draft) checkConstituencies(f *draftFile) {
	const at = "constituencies/"
	c := f.Constituencies
	switch {
	case len(f.Classes) > 0:
		d.doc.failf("class/0/", "the classes follow from [constituencies], so remove every [[class]]")
	case c.File == "":
		d.doc.failf(at+"file", `name the spreadsheet of constituencies and candidates, as in file = "constituencies.csv"`)
	case len(c.Columns) == 0 || len(c.Columns) > election.MaxConstituencyColumns:
		d.doc.failf(at+"columns", `name from 1 to %d columns of the member list that choose constituencies, as in columns = ["Branch"]`, election.MaxConstituencyColumns)
	default:
		for i, heading := range c.Columns {
			c.Columns[i] = strings.TrimSpace(heading)
			d.doc.check(at+"columns", election.CheckLine("a column's heading", heading))
			if levelOf(c.Columns, heading) != i {
				d.doc.failf(at+"columns", "the column %.40q is named twice", heading)
			}
		}
		if i := slices.IndexFunc(c.MayBeEmpty, func(heading string) bool { return levelOf(c.Columns, heading) < 0 }); i >= 0 {
			d.doc.failf(at+"may_be_empty", "%.40q is not among the columns", c.MayBeEmpty[i])
		}
		d.Manifest.ConstituencyColumns = c.Columns
	}
}

// levelOf returns the index of a heading among some, or -1.
func levelOf(headings []string, heading string) int {
	return slices.IndexFunc(headings, func(h string) bool { return headingKey(h) == headingKey(heading) })
}

// addConstituencies reads the spreadsheet, and adds its contests to the manifest. They have no classes yet.
func (d *Draft) addConstituencies(settings draftConstituencies) error {
	c := &constituencies{draftConstituencies: settings, first: len(d.Manifest.Contests)}
	for range c.Columns {
		c.listings = append(c.listings, map[string]listing{})
	}
	d.constituencies = c
	return readSheet(d.locate(c.File), `"constituency"`, isConstituencyHeading, func(s *sheet) error {
		c.doc = s.document
		if err := c.read(s); err != nil || len(s.problems) > 0 {
			return err
		}
		c.listIncluded()
		c.giveTitles()
		d.addListedContests()
		return nil
	})
}

func (c *constituencies) read(s *sheet) error {
	columns := make([]int, len(constituencyHeadings))
	for i, headings := range constituencyHeadings {
		columns[i] = s.column(headings...)
		if needed := i == inConstituency || i == inRule || i == inLevel && len(c.Columns) > 1; needed && columns[i] < 0 {
			s.failLine(s.headerLine, fmt.Errorf("no column is headed %q", headings[0]))
		}
	}
	for _, heading := range s.headings {
		if table.IsFilled(heading) && !isConstituencyHeading(headingKey(heading)) && levelOf(c.Ignore, heading) < 0 {
			s.failLine(s.headerLine, fmt.Errorf("the column %.40q is not known: correct its heading, or name it in the election file, as in ignore = [%.40[1]q]", heading))
		}
	}
	if len(s.problems) > 0 {
		return nil
	}
	named, contests, candidates := map[string]*constituency{}, 0, 0
	err := s.rows(columns, func(line int, cells []string) {
		if contests > count.MaxContests || candidates > election.MaxAllCandidates || len(c.list) > count.MaxContests {
			s.failLine(line, fmt.Errorf("an election has at most %d constituencies or contests, and %d candidates", count.MaxContests, election.MaxAllCandidates))
			return
		}
		own, err := c.constituencyIn(named, line, cells)
		if err == nil {
			before := len(own.contests)
			err = own.add(line, cells)
			contests += len(own.contests) - before
			candidates += min(1, len(cells[inName]))
		}
		if err != nil {
			s.failLine(line, err)
		}
	})
	if len(c.list) == 0 && len(s.problems) == 0 {
		s.failLine(s.headerLine, errors.New("there are no rows below the header"))
	}
	return err
}

// constituencyIn returns a row's constituency, and adds it if it is new.
func (c *constituencies) constituencyIn(named map[string]*constituency, line int, cells []string) (*constituency, error) {
	name, level := oneLine(cells[inConstituency]), 0
	if name == "" {
		return nil, errors.New("the constituency is empty: write it on every row")
	}
	if err := election.CheckLine("the constituency", name); err != nil {
		return nil, err
	}
	if len(c.Columns) > 1 || cells[inLevel] != "" {
		level = levelOf(c.Columns, cells[inLevel])
		if level < 0 {
			return nil, fmt.Errorf("the level is %.40q: write the column of the member list that chooses this constituency, which is one of %q", cells[inLevel], c.Columns)
		}
	}
	key := fmt.Sprint(level, " ", cellKey(name))
	if named[key] == nil {
		named[key] = &constituency{name: name, title: name, level: level, line: line, index: len(c.list)}
		c.list = append(c.list, named[key])
	}
	return named[key], checkSpelling(name, named[key].name, named[key].line)
}

// checkSpelling refuses names that have one key and yet may be meant as two, like Newtown and New Town.
func checkSpelling(name, earlier string, line int) error {
	if strings.EqualFold(name, earlier) {
		return nil
	}
	return fmt.Errorf("%.60q counts as the same name as %.60q on line %d: if they are one, spell them alike, and otherwise add something that tells them apart", name, earlier, line)
}

// oneLine joins a cell's lines, and leaves any other control character to be refused.
func oneLine(cell string) string { return strings.Join(strings.Fields(cell), " ") }

// agree keeps a setting that may be written on any of several rows.
func agree(setting *string, heading, cell string) error {
	if cell != "" && *setting != "" && cellKey(cell) != cellKey(*setting) {
		return fmt.Errorf("%s is %.40q here, and %.40q on an earlier row: if these are two contests or constituencies, give each a name of its own", heading, cell, *setting)
	}
	*setting = cmp.Or(*setting, cell)
	return nil
}

var yesOrNo = map[string]string{"": "", "yes": "yes", "true": "yes", "no": "no", "false": "no"}

// add takes one of the constituency's rows. One that says nothing of a contest only lists the constituency.
func (c *constituency) add(line int, cells []string) error {
	open, known := yesOrNo[cellKey(cells[inOpenVotes])]
	if !known {
		return fmt.Errorf("open_votes is %.40q: write yes or no", cells[inOpenVotes])
	}
	err := cmp.Or(agree(&c.includes, "includes", cells[inIncludes]), agree(&c.openVotes, "open_votes", open))
	if err != nil || !slices.ContainsFunc(cells[inContest:], table.IsFilled) {
		return err
	}
	name := oneLine(cells[inContest])
	at := slices.IndexFunc(c.contests, func(other *listedContest) bool { return cellKey(other.name) == cellKey(name) })
	switch {
	case at >= 0:
		if err := checkSpelling(name, c.contests[at].name, c.contests[at].line); err != nil {
			return err
		}
	case len(c.contests) > 0 && (name == "" || c.contests[0].name == ""):
		return fmt.Errorf("%.40q has rows with a contest and rows without: write the contest on every row", c.name)
	case len(c.contests) == election.MaxBallotContests:
		return fmt.Errorf("a member can vote in at most %d contests", election.MaxBallotContests)
	default:
		at = len(c.contests)
		c.contests = append(c.contests, &listedContest{name: name, line: line, lines: map[string]int{}})
	}
	return c.contests[at].add(line, cells)
}

func (c *listedContest) add(line int, cells []string) error {
	rule := strings.Join(strings.Fields(strings.ToLower(cells[inRule])), "-")
	if err := cmp.Or(agree(&c.rule, "rule", rule), agree(&c.seats, "seats", cells[inSeats]), agree(&c.text, "text", cells[inText])); err != nil {
		return err
	}
	candidate := election.Candidate{Name: oneLine(cells[inName]), Statement: cells[inStatement]}
	if candidate.Name+candidate.Statement == "" && c.rule == string(count.Motion) {
		return nil
	}
	if earlier := c.lines[foldName(candidate.Name)]; earlier != 0 {
		return fmt.Errorf("%.60q stands in this contest on line %d too: delete one row, or add something that tells them apart", candidate.Name, earlier)
	}
	if err := cmp.Or(election.CheckLine("the candidate's name", candidate.Name), election.CheckText("the statement", candidate.Statement)); err != nil {
		return err
	}
	c.lines[foldName(candidate.Name)] = line
	c.candidates = append(c.candidates, candidate)
	return nil
}

// listIncluded notes the names by which the member list chooses each constituency.
func (c *constituencies) listIncluded() {
	for _, own := range c.list {
		names := strings.FieldsFunc(own.includes, func(r rune) bool { return r == ';' || r == '\n' })
		names = slices.DeleteFunc(names, func(name string) bool { return !table.IsFilled(name) })
		if len(names) == 0 {
			names = []string{own.name}
		}
		for _, name := range names {
			name = table.Trim(name)
			if other, taken := c.listings[own.level][cellKey(name)]; taken && other.of != own {
				c.doc.failLine(own.line, fmt.Errorf("the members of %.40q are in the constituency on line %d too: a member has one constituency at each level", name, other.of.line))
			} else if err := election.CheckLine("each name in includes", name); err != nil {
				c.doc.failLine(own.line, err)
			}
			c.listings[own.level][cellKey(name)] = listing{name, own}
		}
	}
}

// giveTitles adds its level to a name that several levels have, as a parish and its diocese may.
func (c *constituencies) giveTitles() {
	uses := map[string]int{}
	for _, own := range c.list {
		uses[cellKey(own.name)]++
	}
	lines := map[string]int{}
	for _, own := range c.list {
		if uses[cellKey(own.name)] > 1 {
			own.title = fmt.Sprintf("%s (%s)", own.name, c.Columns[own.level])
		}
		if other := lines[own.title]; other != 0 {
			c.doc.failLine(own.line, fmt.Errorf("this constituency and the one on line %d would both be declared as %.60q: rename one", other, own.title))
		}
		lines[own.title] = own.line
	}
}

// addListedContests puts each constituency's contests on the ballot, after those that are open to all.
func (d *Draft) addListedContests() {
	c, ids := d.constituencies, idGiver{}
	for _, contest := range d.Manifest.Contests {
		ids[contest.ID] = 1
	}
	for _, own := range c.list {
		d.texts[own.title] = append(d.texts[own.title], "constituencies")
		for _, listed := range own.contests {
			contest, err := c.contest(own, listed)
			if err != nil {
				c.doc.failLine(listed.line, err)
			}
			contest.ID = ids.give(contest.Title, "contest")
			for _, text := range []string{contest.Title, contest.Text} {
				d.texts[text] = append(d.texts[text], "constituencies")
			}
			for _, candidate := range contest.Candidates {
				d.texts[candidate.Name] = append(d.texts[candidate.Name], "constituencies")
				d.texts[candidate.Statement] = append(d.texts[candidate.Statement], "constituencies")
			}
			d.Manifest.Contests = append(d.Manifest.Contests, contest)
		}
	}
}

func (c *constituencies) contest(own *constituency, listed *listedContest) (election.Contest, error) {
	contest := election.Contest{Rule: count.Rule(listed.rule), Title: own.title, Text: listed.text, Constituency: own.title, Candidates: listed.candidates}
	if listed.name != "" {
		contest.Title += ": " + listed.name
	}
	if err := cmp.Or(election.CheckLine("the constituency with its contest", contest.Title), election.CheckText("the text", contest.Text)); err != nil {
		return contest, err
	}
	switch seats, err := strconv.Atoi(strings.TrimSuffix(cellKey(listed.seats), ".0")); {
	case contest.Rule == count.Motion && (listed.seats != "" || listed.candidates != nil):
		return contest, errors.New("a motion has no seats or candidates: empty those cells, or choose another rule")
	case contest.Rule == count.Motion:
		return contest, nil
	case contest.Rule == "":
		return contest, errors.New(`this contest has no rule: write one, such as "approval" or "scottish-stv", on any of its rows`)
	case err != nil:
		return contest, fmt.Errorf("seats is %.40q: write a whole number, such as 3, on any of the contest's rows", listed.seats)
	case c.Reopen && listed.lines[foldName(count.ReopenName)] != 0:
		return contest, fmt.Errorf("reopen adds %q by itself: remove the candidate of that name", count.ReopenName)
	default:
		contest.Seats, contest.Shuffle, contest.Reopen, contest.DeclareTies = seats, c.Shuffle, c.Reopen, c.DeclareTies
		return contest, contest.Counting().Validate()
	}
}

// An idGiver makes ids from titles. It counts the uses of each.
type idGiver map[string]int

// give returns a new id of idForm. A title with no word in plain Latin letters or digits gets the fallback.
func (given idGiver) give(title, fallback string) string {
	const longest = 32
	var words []string
	for word := range strings.FieldsSeq(title) {
		if plain := plainName(word); idForm.MatchString(plain) {
			words = append(words, plain)
		}
	}
	stem := cmp.Or(strings.Join(words, "-"), fallback)
	stem = strings.TrimSuffix(stem[:min(len(stem), longest)], "-")
	id := stem
	for given[id] > 0 {
		given[stem]++
		id = fmt.Sprint(stem, "-", given[stem])
	}
	given[id] = 1
	return id
}
