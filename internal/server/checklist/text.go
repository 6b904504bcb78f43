package checklist

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"hustings/internal/protocol/record"
)

var stateTexts = map[State]string{Reused: "INVITATION USED TWICE", Joined: "card handed in", Confirmed: "fingerprint confirmed", Down: "DOWN", Astray: "IN ANOTHER ELECTION"}

var answerTexts = map[Answer]string{
	GoodCertificate: "good certificate", Expiring: "certificate ENDS BEFORE THE CLOSE", BadCertificate: "BAD CERTIFICATE",
	PlainText: "answers without TLS", Silent: "NO ANSWER",
}

func oneLine(s string) string { return strings.Join(strings.Fields(record.Printable(s)), " ") }

// String returns the list as a table for people.
func (l *List) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, cells := range l.Cells() {
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush() // A builder cannot fail.
	return text.String() + l.Notes()
}

// Cells returns the headings of that table, and then its rows.
func (l *List) Cells() [][]string {
	cells := [][]string{{"party", "name", "state", "address or codes", "clock", "next step"}}
	for _, row := range l.Rows {
		note, clock := answerTexts[row.Address], ""
		if row.Codes != nil {
			note = fmt.Sprintf("%d sent, %d unsent", row.Codes.Sent, row.Codes.Unsent)
		}
		if row.ClockMS != nil {
			// Whole seconds keep a live list from changing at every reading.
			clock = "right"
			if *row.ClockMS/1000 != 0 {
				clock = fmt.Sprintf("%+d s", *row.ClockMS/1000)
			}
		}
		state := cmp.Or(stateTexts[row.State], oneLine(string(row.State)))
		cells = append(cells, []string{row.Party.String(), fmt.Sprintf("%.30s", oneLine(row.Name)), fmt.Sprintf("%.30s", state), note, clock, stepTexts[row.Next]})
	}
	return cells
}

// Notes returns the lines under that table.
func (l *List) Notes() string {
	var notes strings.Builder
	for _, row := range l.Rows {
		notes.WriteString(frontLine(row))
		if row.Problem != "" {
			fmt.Fprintf(&notes, "%s: %.300s\n", row.Party, oneLine(row.Problem))
		}
	}
	if l.PapersBy != 0 {
		fmt.Fprintf(&notes, "The paper ballots must be on the record by %s, or the result is incomplete and names no winner.\n", time.Unix(l.PapersBy, 0).UTC().Format(time.DateTime+" UTC"))
	}
	return notes.String() + hostLines(l.Hosts)
}
