package results

import (
	"io"
	"strconv"
	"strings"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/util/sheet"
)

// writeCounts writes one row for each option at each stage of each contest.
func (s *summary) writeCounts(w io.Writer) error {
	out := sheet.NewWriter(w, "contest", "title", "stage", "action", "option", "name", "votes", "event", "reasons")
	for _, c := range s.All {
		for i, row := range c.OnlineRows() {
			out.Row(sheet.Text(c.ID), sheet.Text(c.Title), "", c.Result.OnlineHeading(), strconv.Itoa(i+1), sheet.Text(row.Name), strconv.Itoa(row.Proved), "incomplete", c.Outcome())
		}
		for _, stage := range c.Result.Stages {
			// A stage's reasons stand once, on its first row.
			reasons := strings.Join(c.Reasons(stage), " ")
			if stage.Stage == 1 {
				reasons = strings.TrimSpace(strings.Join(c.Rules, " ") + " " + reasons)
			}
			row := func(option, name string, votes count.Decimal, event string) {
				out.Row(sheet.Text(c.ID), sheet.Text(c.Title), strconv.Itoa(stage.Stage), c.Action(stage), option, sheet.Text(name), c.Result.ShortFigure(votes), event, sheet.Text(reasons))
				reasons = ""
			}
			for _, option := range c.Result.Entered() {
				row(strconv.Itoa(option), c.Name(option), stage.Total(option), c.Event(stage, option))
			}
			if c.Rule.Ranked() {
				row("", "Non-transferable", stage.Lost(), "")
			}
		}
	}
	return out.Flush()
}

// writeTurnout writes the reconciliation, and each class's and each contest's own numbers.
func (s *summary) writeTurnout(w io.Writer) error {
	out := sheet.NewWriter(w, "contest", "measure", "value")
	number := func(contest, measure string, n int) { out.Row(sheet.Text(contest), measure, strconv.Itoa(n)) }
	if s.Incomplete {
		out.Row("", "incomplete", audit.IncompleteCaveat)
	}
	for _, l := range s.Lines {
		number("", l.Key, l.Count)
	}
	number("", "reissued_codes", s.Reissues)
	if s.VotedThenLeft != nil {
		number("", "voted_then_left", *s.VotedThenLeft)
	}
	for _, c := range s.Classes {
		number("", "class:"+c.ID+":weight", c.Weight)
		number("", "class:"+c.ID+":members", c.Members)
		number("", "class:"+c.ID+":credentials", c.Claims)
		number("", "class:"+c.ID+":ballots", c.Ballots)
		if s.Manifest.TakesPaper() && !s.Incomplete {
			number("", "class:"+c.ID+":on_paper", c.OnPaper)
		}
	}
	for _, c := range s.All {
		number(c.ID, "electorate", c.Result.Electorate)
		number(c.ID, "valid", c.Result.Valid)
		number(c.ID, "blank", c.Result.Blank)
		number(c.ID, "spoiled", c.Result.Spoiled)
		number(c.ID, "valid_votes", c.Result.ValidVotes)
		for i, row := range c.PaperRows() {
			number(c.ID, "option:"+strconv.Itoa(i+1)+":proved", row.Proved)
			number(c.ID, "option:"+strconv.Itoa(i+1)+":attested", row.Attested)
		}
		if c.Rule == count.ScottishSTV && !s.Incomplete {
			number(c.ID, "quota", c.Result.Quota)
		}
		if margin := s.Margins[c.ID]; margin != nil && !margin.Unknown {
			number(c.ID, "margin_in_ballots", margin.Ballots)
		}
		number(c.ID, "members_added", c.RollChange.Added)
		number(c.ID, "members_struck", c.RollChange.Struck)
		for _, note := range append(c.Notes(), c.Margin...) {
			out.Row(sheet.Text(c.ID), "note", sheet.Text(note))
		}
		out.Row(sheet.Text(c.ID), "outcome", c.Outcome())
	}
	for _, sentence := range s.DescribeClosing() {
		out.Row("", "closing", sheet.Text(sentence))
	}
	for _, change := range s.Changes {
		out.Row(sheet.Text(change.Contest), "change", sheet.Text(change.Text))
	}
	return out.Flush()
}
