package results

import (
	"io"
	"path"
	"slices"
	"strconv"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/util/sheet"
)

// This file gives each constituency a declaration of its own, and all of them one spreadsheet.

// A constituency is the contests that bear one name.
type constituency struct {
	Name     string
	Contests []contest
	// File is the path of its declaration, below the folder of results.
	File string
	// Turnout adds up that of its classes. OpenVotes says that all of those were told that their votes may not be secret.
	Turnout   count.Turnout
	OpenVotes bool
}

// gatherConstituencies needs the summary's classes and contests.
func (s *summary) gatherConstituencies() {
	for _, listed := range s.Manifest.Constituencies() {
		// A manifest may have any id, so a number names the file.
		c := constituency{Name: listed.Name, File: path.Join(ConstituenciesFolder, strconv.Itoa(len(s.Constituencies)+1)+".html"), OpenVotes: true}
		var classes []int
		for _, i := range listed.Contests {
			own := s.All[i]
			own.Electorate = nil
			c.Contests = append(c.Contests, own)
			classes = append(classes, s.Electorate(own.Contest)...)
		}
		slices.Sort(classes)
		for _, i := range slices.Compact(classes) {
			class := s.Classes[i]
			c.Turnout.Members += class.Members
			c.Turnout.Claims += class.Claims
			c.Turnout.Ballots += class.Ballots
			c.Turnout.OnPaper += class.OnPaper
			c.OpenVotes = c.OpenVotes && class.OpenVotes
		}
		s.Constituencies = append(s.Constituencies, c)
	}
}

// of returns the summary for one constituency's declaration.
func (s *summary) of(c *constituency) *summary {
	concernsOthers := func(change audit.Change) bool {
		return change.Contest != "" && !slices.ContainsFunc(c.Contests, func(own contest) bool { return own.ID == change.Contest })
	}
	return &summary{
		Report: s.Report, Constituency: c, Contests: c.Contests, Turnout: c.Turnout,
		Lines: turnoutLines(s.Report, c.Turnout, 0), Changes: slices.DeleteFunc(slices.Clone(s.Changes), concernsOthers),
	}
}

// writeConstituencies writes one row for each option of each constituency's contests.
func (s *summary) writeConstituencies(w io.Writer) error {
	out := sheet.NewWriter(w, "constituency", "declaration", "contest", "title", "seats", "electorate", "valid", "blank", "spoiled", "option", "name", "first_votes", "result", "outcome")
	for _, own := range s.Constituencies {
		for _, c := range own.Contests {
			r, outcome := c.Result, sheet.Text(c.Outcome())
			for i, name := range c.OptionNames() {
				out.Row(sheet.Text(own.Name), own.File, sheet.Text(c.ID), sheet.Text(c.Title),
					strconv.Itoa(c.Seats), strconv.Itoa(r.Electorate), strconv.Itoa(r.Valid), strconv.Itoa(r.Blank), strconv.Itoa(r.Spoiled),
					strconv.Itoa(i+1), sheet.Text(name), c.firstVotes(i+1), c.fate(i+1), outcome)
			}
		}
	}
	return out.Flush()
}

// firstVotes is an option's marks or first preferences.
func (c contest) firstVotes(option int) string {
	if c.Result.IsIncomplete() {
		return strconv.Itoa(c.Result.OnlineVotes[option-1])
	}
	if first := c.Result.Stages[0]; option <= len(first.Votes) {
		return c.Total(first, option)
	}
	return "" // The votes that were left to the chair are among the others.
}

// fate says what became of a candidate, unless they simply lost.
func (c contest) fate(option int) string {
	switch r := c.Result; {
	case c.Rule == count.Motion:
	case slices.Contains(r.Winners, option):
		return r.Won()
	case slices.Contains(r.Tied, option):
		return "tied"
	case slices.Contains(r.Withdrawn, option):
		return "withdrawn"
	case slices.Contains(r.ElectedElsewhere, option):
		return r.Won() + " elsewhere"
	}
	return ""
}
