package results

import (
	"io"
	"strconv"

	"hustings/internal/protocol/count"
	"hustings/internal/util/sheet"
)

// writeCounts writes one row for each option at each stage of each contest.
func (s *summary) writeCounts(w io.Writer) error {
	out := sheet.NewWriter(w, "contest", "title", "stage", "action", "option", "name", "votes", "event")
	for _, c := range s.Contests {
		for _, stage := range c.Result.Stages {
			row := func(option, name string, v count.Votes, event string) {
				out.Row(sheet.Text(c.ID), sheet.Text(c.Title), strconv.Itoa(stage.Stage), c.Action(stage), option, sheet.Text(name), v.Short(), event)
			}
			for i, v := range stage.Votes {
				row(strconv.Itoa(i+1), c.Names[i], v, c.Event(stage, i))
			}
			if c.Rule == count.ScottishSTV {
				row("", "Non-transferable", stage.NonTransferable, "")
			}
		}
	}
	return out.Flush()
}

// writeTurnout writes the reconciliation, and each contest's own numbers.
func (s *summary) writeTurnout(w io.Writer) error {
	out := sheet.NewWriter(w, "contest", "measure", "value")
	for _, l := range s.Lines {
		out.Row("", l.Key, strconv.Itoa(l.Count))
	}
	out.Row("", "reissued_codes", strconv.Itoa(s.Reissues))
	for _, c := range s.Contests {
		id := sheet.Text(c.ID)
		out.Row(id, "valid", strconv.Itoa(c.Result.Valid))
		out.Row(id, "blank", strconv.Itoa(c.Result.Blank))
		if c.Rule == count.ScottishSTV {
			out.Row(id, "quota", strconv.Itoa(c.Result.Quota))
		}
		out.Row(id, "margin", c.Margin)
		out.Row(id, "outcome", c.Outcome())
	}
	return out.Flush()
}
