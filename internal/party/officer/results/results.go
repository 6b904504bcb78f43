// Package results writes a verified count as files for people and for other
// programs. It writes nothing for a record that the checker did not accept.
package results

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// The files that Write makes, beside a BLT file for each STV contest.
const (
	ReportFile  = "report.html"
	CountsFile  = "results.csv"
	TurnoutFile = "turnout.csv"
	JSONFile    = "results.json"
)

const jsonVersion = 1

// Write puts the files into the folder dir, and returns their paths.
func Write(dir string, r *audit.Report) (paths []string, err error) {
	if !r.OK {
		return nil, errors.New("the record is not verified, so it has no result")
	}
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	write := func(name string, fill func(io.Writer) error) {
		paths = append(paths, filepath.Join(dir, name))
		err = errors.Join(err, durable.WriteStream(filepath.Join(dir, name), 0o644, fill))
	}
	s := summarise(r)
	write(ReportFile, s.writeHTML)
	write(CountsFile, s.writeCounts)
	write(TurnoutFile, s.writeTurnout)
	write(JSONFile, s.writeJSON)
	for i, c := range s.Contests {
		if c.Rule == count.ScottishSTV {
			papers, _ := r.Poll.Papers(i)
			blt := count.BLT{Title: c.Title, Seats: c.Seats, Names: c.Names, Blank: c.Result.Blank, Papers: papers}
			write(c.BLT, blt.Write)
		}
	}
	return paths, err
}

// summary is a report with the names and sums that every format shows.
type summary struct {
	*audit.Report
	Lines    []line
	Contests []contest
}

// line is a number in the reconciliation. It is a part of the nearest line above
// that has a lower Depth, and a line's parts add up to it.
type line struct {
	Depth int
	Key   string
	Label string
	Count int
}

type contest struct {
	election.Contest
	Result *count.ContestResult
	// Names holds the options: the candidates, or the answers to a motion.
	Names []string
	// Margin is empty if nobody lost.
	Margin string
	// Close says that the unused credentials are not too few to matter.
	Close bool
	// BLT is the name of the ballot file.
	BLT string
}

func summarise(r *audit.Report) *summary {
	s := &summary{Report: r, Lines: []line{
		{0, "slots", "Places on the roll", r.Members + r.Struck},
		{1, "struck", "Struck out before the opening", r.Struck},
		{1, "members", "Members entitled to vote", r.Members},
		{2, "unclaimed", "Claimed no credential", r.Members - r.Claims},
		{2, "credentials", "Credentials issued", r.Claims},
		{3, "unused_credentials", "Not used", r.UnusedCredentials},
		{3, "ballots", "Ballots cast, mixed and counted", r.Result.Ballots},
		{4, "spoiled", "Spoiled", r.Result.Spoiled},
		{4, "blank", "Blank in every contest", r.Result.Blank},
		{4, "marked", "Marked", r.Result.Ballots - r.Result.Blank - r.Result.Spoiled},
	}}
	for i, listed := range r.Manifest.Contests {
		c := contest{Contest: listed, Result: &r.Result.Contests[i], Names: listed.OptionNames(), BLT: fmt.Sprintf("contest-%d.blt", i+1)}
		if margin, ok := r.Margins[c.ID]; ok {
			c.Margin = margin.Short()
			c.Close = r.UnusedCredentials > 0 && count.Votes(r.UnusedCredentials)*count.OneVote >= margin
		}
		s.Contests = append(s.Contests, c)
	}
	return s
}

// Outcome says in a sentence who or what won.
func (c contest) Outcome() string {
	switch {
	case c.Rule != count.Motion:
		return "Elected: " + c.List(c.Result.Winners)
	case c.Result.Winners[0] == count.For:
		return "The motion is carried."
	}
	return "The motion is not carried."
}

// List names some options.
func (c contest) List(options []int) string {
	names := make([]string, len(options))
	for i, option := range options {
		names[i] = c.Names[option-1]
	}
	return strings.Join(names, "; ")
}

// Action says what moved at a stage.
func (c contest) Action(stage count.Stage) string {
	switch {
	case stage.Surplus != 0:
		return "Surplus of " + c.Names[stage.Surplus-1]
	case stage.Excluded != 0:
		return "Exclusion of " + c.Names[stage.Excluded-1]
	case c.Rule == count.ScottishSTV:
		return "First preferences"
	}
	return "Votes"
}

// Event says what a stage decided for the option at an index, if anything.
func (c contest) Event(stage count.Stage, index int) string {
	switch {
	case c.Rule == count.Motion:
	case slices.Contains(stage.Elected, index+1):
		return "elected"
	case stage.Excluded == index+1:
		return "excluded"
	}
	return ""
}

// writeJSON writes the checker's report, with the manifest's names for its numbers.
func (s *summary) writeJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", " ")
	return encoder.Encode(struct {
		Version int `json:"version"`
		*audit.Report
		Contests []election.Contest `json:"contests"`
	}{jsonVersion, s.Report, s.Manifest.Contests})
}
