package members

import (
	"fmt"
	"slices"
	"strings"

	"hustings/internal/util/table"
)

// An Answer is what a person has decided about a column, by a flag or when asked. With only a heading, the column is ignored.
// A registrar stores its answers as JSON, and they hold for all its later lists.
type Answer struct {
	Heading string `json:"heading"`
	// Field is what the column is read as.
	Field Field `json:"field,omitempty"`
	// LeaveOut leaves out the members whom the column marks, and Eligible all who have none of its values.
	LeaveOut bool     `json:"leave_out,omitempty"`
	Eligible []string `json:"eligible,omitempty"`
	// ByWords says that only words such as "Lapsed" are marks, since the column has other text too.
	ByWords bool `json:"by_words,omitempty"`
	// MayBeAbsent says that a person has accepted a list without the column. The rest still holds if it comes back.
	MayBeAbsent bool `json:"may_be_absent,omitempty"`
}

// Answers returns those with which the list was read, and the earlier ones for columns that it lacks.
func (l *List) Answers() (answers []Answer) {
	h := l.header
	if h == nil {
		return nil
	}
	add := func(c Column, field Field) {
		a := Answer{Heading: c.label, LeaveOut: c.leavesOut, Eligible: c.eligible, ByWords: c.leavesOut && c.isWorded}
		if c.told {
			a.Field = field
		}
		answers = append(answers, a)
	}
	// The order of a field's columns is that of the name's or address's parts.
	for _, field := range append(slices.Clone(Fields), "") {
		for _, i := range h.fields[field] {
			if h.columns[i].isAnswered() && (field != Class || h.columns[i].Field == Class) {
				add(h.columns[i], field)
			}
		}
	}
	for _, c := range h.columns {
		if c.Field == "" && !c.told && c.isAnswered() {
			add(c, "")
		}
	}
	return append(answers, h.absentAnswers()...)
}

func (c Column) isAnswered() bool { return c.told || c.leavesOut || c.eligible != nil }

func (h *header) absentAnswers() []Answer {
	return slices.DeleteFunc(slices.Clone(h.options.Answers), func(a Answer) bool { return h.find(a.Heading) >= 0 })
}

// find returns the index of the first column with a heading, or -1.
func (h *header) find(heading string) int {
	return slices.IndexFunc(h.columns, func(c Column) bool { return c.key == keyOfHeading(heading) })
}

// splitEligible tells "Paid=yes" from a status, for which the column is -1.
func (h *header) splitEligible(named string) (column int, value string) {
	for i := range len(named) {
		if named[i] != '=' {
			continue
		}
		if column := h.find(named[:i]); column >= 0 {
			return column, trim(named[i+1:])
		}
	}
	return -1, trim(named)
}

// withAnswers returns the options with the earlier answers spelled as flags. A flag replaces the answer for its column, or its field.
func (h *header) withAnswers(flags Options) *Options {
	o := flags
	o.Columns, o.LeaveOut, o.Eligible = slices.Clone(o.Columns), slices.Clone(o.LeaveOut), slices.Clone(o.Eligible)
	namesEligible := func(column int) bool {
		return slices.ContainsFunc(flags.Eligible, func(named string) bool {
			i, _ := h.splitEligible(named)
			return i == column
		})
	}
	o.Answers = nil
	for _, a := range flags.Answers {
		i := h.find(a.Heading)
		if i < 0 {
			o.Columns = slices.DeleteFunc(o.Columns, func(c Column) bool { return ignores(c, a) })
			a.MayBeAbsent = a.MayBeAbsent || slices.ContainsFunc(flags.Columns, func(c Column) bool { return ignores(c, a) })
		}
		o.Answers = append(o.Answers, a)
		if i < 0 || slices.ContainsFunc(flags.Columns, func(c Column) bool { return h.find(c.Heading) == i || c.Field == a.Field && a.Field != "" }) {
			continue
		}
		if a.ByWords {
			o.worded = append(slices.Clone(o.worded), h.columns[i].key)
		}
		isReplaced := names(flags.LeaveOut, h.columns[i]) || namesEligible(i) || a.Field == Status && namesEligible(-1)
		if a.Field != "" || !isReplaced && !a.LeaveOut && a.Eligible == nil {
			o.Columns = append(o.Columns, Column{Heading: a.Heading, Field: a.Field})
		}
		if isReplaced {
			continue
		}
		if a.LeaveOut {
			o.LeaveOut = append(o.LeaveOut, a.Heading)
		}
		for _, value := range a.Eligible {
			o.Eligible = append(o.Eligible, a.Heading+"="+value)
		}
	}
	return &o
}

func ignores(c Column, a Answer) bool {
	return c.Field == "" && keyOfHeading(c.Heading) == keyOfHeading(a.Heading)
}

// assignAnswers gives each column what --leave-out and --eligible say of it. If no heading is that of a status,
// the status is the one unread column in which the first rows have a value that --eligible names.
func (h *header) assignAnswers(firstRows func() [][]string) error {
	var statuses []string
	for _, named := range h.options.Eligible {
		if i, value := h.splitEligible(named); i >= 0 {
			h.columns[i].eligible = append(h.columns[i].eligible, value)
		} else {
			statuses = append(statuses, value)
		}
	}
	if statuses != nil && !h.has(Status) {
		h.findStatus(statuses, firstRows())
	}
	if statuses != nil && !h.has(Status) {
		return fmt.Errorf("--eligible needs a status column, and none was found among the headings %s: %s", h.listHeadings(), nameIt(Status))
	} else if statuses != nil {
		status := &h.columns[h.column(Status)]
		status.eligible, status.told = append(status.eligible, statuses...), true
	}
	for i := range h.columns {
		c := &h.columns[i]
		c.leavesOut, c.isWorded = names(h.options.LeaveOut, *c), slices.Contains(h.options.worded, c.key)
		if c.Field == "" && !c.told && !h.options.Corrections {
			h.watched = append(h.watched, i)
			c.sense = senseOf(c.Heading)
		}
	}
	return nil
}

func (h *header) findStatus(statuses []string, rows [][]string) {
	var found []int
	for i, c := range h.columns {
		holds := func(cells []string) bool {
			return table.IsFilled(cell(cells, i)) && isAmong(statuses, trim(cell(cells, i)))
		}
		if c.Field == "" && !c.told && slices.ContainsFunc(rows, holds) {
			found = append(found, i)
		}
	}
	if len(found) == 1 {
		h.fields[Status], h.columns[found[0]].Field = found, Status
	}
}

// isAmong sees through case, spaces, full-width letters and a final full stop, which would otherwise cost a member their vote.
func isAmong(values []string, written string) bool {
	plain := func(text string) string { return string(table.AppendFolded(nil, strings.TrimSuffix(text, "."))) }
	return slices.Contains(values, written) || slices.ContainsFunc(values, func(value string) bool { return plain(value) == plain(written) })
}

// askAboutAbsentColumns is for those that said who may vote in an earlier list. Without one, whomever it left out would be added.
func (l *List) askAboutAbsentColumns() {
	for _, a := range l.header.absentAnswers() {
		if a.leavesAnyOut() && !a.MayBeAbsent && (a.Field != Status || !l.Has(Status)) {
			finding := fmt.Sprintf("%.60q said who may vote in an earlier list, and this one has no such column, so it may include members who have left.", a.Heading)
			message := fmt.Sprintf("%s Export the list with that column, or give --ignore %q if it needs none.", finding, a.Heading)
			l.Questions = append(l.Questions, Question{Column: a.Heading, Finding: finding, Message: message})
		}
	}
}

func (a Answer) leavesAnyOut() bool { return a.LeaveOut || a.Eligible != nil }

// answer asks the list's questions, up to the first answer that may end others. It returns the options for reading it again.
func (l *List) answer(o Options) (Options, error) {
	o.Columns, o.LeaveOut, o.Eligible, o.Answers = nil, nil, nil, l.Answers()
	for _, q := range l.Questions {
		a, err := o.Ask(q)
		if err != nil {
			return o, err
		}
		a.Heading = q.Column
		if l.header.find(a.Heading) < 0 {
			o.Columns = append(o.Columns, Column{Heading: a.Heading})
			continue
		}
		o.Answers = slices.DeleteFunc(o.Answers, func(earlier Answer) bool { return earlier.Heading == a.Heading })
		if a.Field != "" {
			o.Answers = l.withPartsOf(a.Field, o.Answers)
		}
		o.Answers = append(o.Answers, a)
		if a.Field != "" || a.leavesAnyOut() {
			break
		}
	}
	return o, nil
}

// withPartsOf adds the columns that a field has by their headings, so that an answer adds to them.
func (l *List) withPartsOf(field Field, answers []Answer) []Answer {
	for _, i := range l.header.fields[field] {
		if c := l.header.columns[i]; !c.isAnswered() {
			answers = append(answers, Answer{Heading: c.label, Field: field})
		}
	}
	return answers
}
