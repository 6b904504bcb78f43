// Package results writes a verified count as files for people and for other
// programs. It writes nothing for a record that the checker did not accept.
package results

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// The files that Write makes, beside a BLT file for each STV contest.
const (
	ReportFile  = "report.html"
	CountsFile  = "results.csv"
	TurnoutFile = "turnout.csv"
	JSONFile    = "results.json"
	// An election with constituencies also gets a spreadsheet of them all, and a folder with a declaration for each.
	ConstituenciesFile   = "constituency-results.csv"
	ConstituenciesFolder = "constituencies"
)

const jsonVersion = 3

var errUnverified = errors.New("the record is not verified, so it has no result")

// WriteIndex puts into a record's folder a page that says all that the declaration does, and how to check it.
func WriteIndex(dir string, r *audit.Report) error {
	if !r.OK {
		return errUnverified
	}
	if r.Result == nil {
		return durable.WriteStream(filepath.Join(dir, record.IndexFile), 0o644, func(w io.Writer) error { return writeRounds(w, r) })
	}
	s := summarise(r)
	s.Index = true
	return durable.WriteStream(filepath.Join(dir, record.IndexFile), 0o644, s.writeHTML)
}

// Write puts the files into the folder dir, and returns their paths. The folder of constituencies stands for all that it holds.
func Write(dir string, r *audit.Report) (paths []string, err error) {
	if !r.OK {
		return nil, errUnverified
	} else if r.Result == nil {
		return nil, errors.New("a meeting or a void round has no result of its own: give the folder r/NUMBER of a round that was counted, or use 'hustings meeting minutes'")
	}
	type file struct {
		name string
		fill func(io.Writer) error
	}
	s := summarise(r)
	files := []file{{ReportFile, s.writeHTML}, {CountsFile, s.writeCounts}, {TurnoutFile, s.writeTurnout}, {JSONFile, s.writeJSON}}
	for i, c := range s.All {
		if c.BLT != "" {
			files = append(files, file{c.BLT, func(w io.Writer) error { return r.WriteBLT(w, i) }})
		}
	}
	folder := dir
	if s.Constituencies != nil {
		folder = filepath.Join(dir, ConstituenciesFolder)
		paths = append(paths, folder)
		files = append(files, file{ConstituenciesFile, s.writeConstituencies})
	}
	for _, c := range s.Constituencies {
		files = append(files, file{c.File, s.of(&c).writeHTML})
	}
	if err := durable.MkdirAll(folder, 0o755); err != nil {
		return nil, err
	}
	for _, f := range files {
		if path.Dir(f.name) == "." {
			paths = append(paths, filepath.Join(dir, f.name))
		}
	}
	return paths, parallel.Ranges(len(files), 1, func(i, _ int) error {
		f := files[i]
		if path.Dir(f.name) == "." {
			return durable.WriteStream(filepath.Join(dir, f.name), 0o644, f.fill)
		}
		// These can be made again from the record, and thousands of syncs would take many seconds.
		var content bytes.Buffer
		if err := f.fill(&content); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(dir, f.name), content.Bytes(), 0o644)
	})
}

// A Headline says who or what won a contest.
type Headline struct {
	Contest string `json:"contest"`
	Outcome string `json:"outcome"`
}

// A Brief is a result in a few lines. More counts the contests that it leaves out.
type Brief struct {
	Members   int        `json:"members"`
	Ballots   int        `json:"ballots"`
	Headlines []Headline `json:"headlines"`
	More      int        `json:"more"`
}

// Abridge returns the brief of a verified report.
func Abridge(r *audit.Report) Brief {
	const most = 8
	var all []contest
	for _, counted := range append([]*audit.Report{r}, r.Rounds...) {
		if counted.Result != nil {
			all = append(all, summarise(counted).All...)
		}
	}
	b := Brief{Members: r.Members, Ballots: r.Ballots, More: max(len(all)-most, 0)}
	for _, c := range all[:len(all)-b.More] {
		b.Headlines = append(b.Headlines, Headline{c.Title, c.Outcome()})
	}
	return b
}

// summary is a report with the names and sums that every format shows.
type summary struct {
	*audit.Report
	// Turnout, Lines, Changes and Contests are those that one declaration shows. That of the whole election leaves out the constituencies' contests.
	Turnout  count.Turnout
	Lines    []line
	Changes  []audit.Change
	Contests []contest
	// Constituency is set if the declaration is for that alone. The fields below are then empty.
	Constituency *constituency

	All []contest
	// Classes is empty if the manifest lists none.
	Classes        []class
	Constituencies []constituency
	// Index makes the page that of an exported record, and not the declaration.
	Index bool
}

// line is a number in the reconciliation. It is a part of the nearest line above
// that has a lower Depth, and a line's parts add up to it.
type line struct {
	Depth int
	Key   string
	Label string
	Count int
}

type class struct {
	election.ClassSpec
	count.Turnout
}

type contest struct {
	election.Contest
	Result *count.ContestResult
	// Names holds the options: the candidates, or the answers to a motion.
	Names []string
	// Electorate names the classes that could vote, unless all could.
	Electorate []string
	// Rules explains how it is counted, a paragraph each.
	Rules []string
	// Margin says how close it was.
	Margin []string
	// RollChange counts the changes to its electorate.
	RollChange audit.RollChange
	// Corrections lists the officer's corrections to the contest's texts.
	Corrections []audit.Change
	// BLT is the path of the ballot file, if it has one.
	BLT string
}

func summarise(r *audit.Report) *summary {
	turnout := count.Turnout{Members: r.Members, Claims: r.Claims, Ballots: r.Ballots - r.OnPaper, OnPaper: r.OnPaper}
	s := &summary{Report: r, Turnout: turnout, Lines: reconcile(r, turnout), Changes: r.Changes}
	for i, listed := range r.Manifest.ClassList {
		s.Classes = append(s.Classes, class{listed, r.Result.Classes[i]})
	}
	corrections := map[string][]audit.Change{}
	for _, change := range r.Changes {
		if change.Kind == election.KindCorrect.String() {
			corrections[change.Contest] = append(corrections[change.Contest], change)
		}
	}
	for i, listed := range r.Contests {
		c := contest{
			Contest: listed, Result: &r.Result.Contests[i], Names: r.Result.Contests[i].Labels(listed.OptionNames()),
			RollChange: r.RollChanges[listed.ID], Margin: r.DescribeMargin(listed), Corrections: corrections[listed.ID],
		}
		if c.Rule.Ranked() && !r.Incomplete {
			c.Rules = []string{c.Rule.Explain(len(c.Limits) > 0)}
			c.BLT = fmt.Sprintf("contest-%d.blt", i+1)
		}
		if c.BLT != "" && c.Constituency != "" {
			c.BLT = path.Join(ConstituenciesFolder, c.BLT)
		}
		c.Rules = append(c.Rules, listed.OwnRules(r.Contests, r.Manifest.Rules().OlderCount)...)
		if c.Classes != nil {
			for _, class := range r.Electorate(listed) {
				c.Electorate = append(c.Electorate, s.Classes[class].Title)
			}
		}
		s.All = append(s.All, c)
		if c.Constituency == "" {
			s.Contests = append(s.Contests, c)
		}
	}
	s.gatherConstituencies()
	return s
}

// turnoutLines says what some members did, in lines from a depth on.
func turnoutLines(r *audit.Report, t count.Turnout, depth int) []line {
	lines := []line{
		{depth, "members", "Members entitled to vote", t.Members},
		{depth + 1, "unclaimed", "Claimed no credential", t.Members - t.Claims},
	}
	if r.Manifest.TakesPaper() && !r.Incomplete {
		lines = append(lines,
			line{depth + 2, "on_paper", "Voted on paper: attested, and not proved", t.OnPaper},
			line{depth + 2, "no_ballot", "Did not vote", t.Members - t.Claims - t.OnPaper},
		)
	}
	return append(lines,
		line{depth + 1, "credentials", "Credentials issued", t.Claims},
		line{depth + 2, "unused_credentials", "Not used", t.Claims - t.Ballots},
		line{depth + 2, "ballots", "Ballots cast, mixed and counted", t.Ballots},
	)
}

func reconcile(r *audit.Report, turnout count.Turnout) []line {
	lines := []line{{0, "slots", "Places on the roll", r.Members + r.Struck}, {1, "struck", "Struck out", r.Struck}}
	lines = append(lines, turnoutLines(r, turnout, 1)...)
	// With several boxes, nobody can tell which papers came from one ballot.
	depth, papers, blank := 4, 0, "Blank in every contest"
	for _, box := range r.Result.Boxes {
		papers += box.Papers
	}
	if len(r.Result.Boxes) > 1 {
		blank = "Blank in every contest of their box"
		depth, lines = 1, append(lines, line{0, "papers", fmt.Sprintf("Papers that those ballots put into %d boxes", len(r.Result.Boxes)), papers})
	}
	return append(lines,
		line{depth, "spoiled", "Spoiled", r.Result.Spoiled},
		line{depth, "blank", blank, r.Result.Blank},
		line{depth, "marked", "Marked", papers - r.Result.Blank - r.Result.Spoiled},
	)
}

// Shufflers lists, each once, the parties who shuffled any box.
func (s *summary) Shufflers() (parties []election.Party) {
	for _, link := range s.Chain {
		if !slices.Contains(parties, link.Party) {
			parties = append(parties, link.Party)
		}
	}
	return parties
}

// Outcome says in a sentence who or what won.
func (c contest) Outcome() string { return c.Result.Outcome(c.Names) }

// Notes gives what else the declaration must say of the contest.
func (c contest) Notes() []string { return c.Result.Notes(c.Names) }

// A paperRow is one option's votes online and on paper.
type paperRow struct {
	Name             string
	Proved, Attested int
}

// PaperRows is empty unless the election had paper ballots.
func (c contest) PaperRows() (rows []paperRow) {
	if c.Result.Paper == nil {
		return nil
	}
	for i, proved := range c.Result.Paper.Proved.Votes {
		rows = append(rows, paperRow{c.Names[i], proved, c.Result.Paper.Attested.Votes[i]})
	}
	return rows
}

// OnlineRows is empty unless the result is incomplete.
func (c contest) OnlineRows() (rows []paperRow) {
	for i, votes := range c.Result.OnlineVotes {
		rows = append(rows, paperRow{Name: c.Names[i], Proved: votes})
	}
	return rows
}

// Reasons explains a stage.
func (c contest) Reasons(stage count.Stage) []string { return c.Result.Reasons(stage.Stage-1, c.Names) }

// Action says what moved at a stage.
func (c contest) Action(stage count.Stage) string { return c.Result.Action(stage, c.Names) }

// Name returns that of an option.
func (c contest) Name(option int) string { return c.Names[option-1] }

// Total returns an option's votes at a stage.
func (c contest) Total(stage count.Stage, option int) string {
	return c.Result.ShortFigure(stage.Total(option))
}

// Event says what a stage decided for an option, if anything.
func (c contest) Event(stage count.Stage, option int) string {
	switch {
	case c.Rule == count.Motion:
	case slices.Contains(c.Result.Withdrawn, option):
		return "withdrawn"
	case slices.Contains(c.Result.ElectedElsewhere, option):
		return c.Result.Won() + " elsewhere"
	case slices.Contains(stage.Elected, option):
		return c.Result.Won()
	case slices.Contains(stage.AllExcluded(), option):
		return "excluded"
	case slices.Contains(stage.Doomed, option):
		return "barred by a limit"
	case slices.Contains(stage.Guarded, option):
		return "guarded by a limit"
	case slices.Contains(c.Result.Tied, option) && stage.Stage == len(c.Result.Stages):
		return "tied"
	}
	return ""
}

// writeJSON writes the checker's report, with the corrected names for its numbers.
func (s *summary) writeJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", " ")
	return encoder.Encode(struct {
		Version int `json:"version"`
		*audit.Report
		Classes  []election.ClassSpec `json:"classes,omitempty"`
		Contests []election.Contest   `json:"contests"`
	}{jsonVersion, s.Report, s.Manifest.ClassList, s.Report.Contests})
}

// AskClosing returns when a finished poll really closed, or zeros if the replicas did not see it.
// A small count can end before they have noted the time, so it asks for a few seconds.
func AskClosing(ctx context.Context, replicas []remote.Peer) (record.Closing, error) {
	const tries, pause = 10, 500 * time.Millisecond
	for try := 1; ; try++ {
		closing, err := boardapi.AskClosing(ctx, replicas)
		if err != nil || closing.ClosedAt != 0 || try == tries || !wait.Sleep(ctx, pause) {
			return closing, err
		}
	}
}
