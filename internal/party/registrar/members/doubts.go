package members

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// This file holds what stops a list until a person has decided, because a wrong guess would give a member two votes or none.

// Two stray quotation marks make one cell of all the rows between them. So a hidden row always shows as a line break in a cell.

// checkLineBreaks refuses a row, or the header, with a line break in a column that the options do not name.
func (h *header) checkLineBreaks(cells []string) error {
	for i, text := range cells {
		switch {
		case !strings.Contains(text, "\n") && !strings.Contains(text, "\r"):
		case i >= len(h.columns):
			return fmt.Errorf("cell %d has a line break, so a stray quotation mark may hide other rows in it", i+1)
		case !h.allowsLines(h.columns[i]):
			return fmt.Errorf("a cell under %.40q has a line break, so a stray quotation mark may hide other rows in it: take the break out, "+
				"or give --multiline %.40[1]q and --expect-members with the number of members", h.columns[i].Heading)
		}
	}
	return nil
}

func (h *header) allowsLines(c Column) bool {
	return h.options.Corrections && c.Field == Address || names(h.options.Multiline, c)
}

// names reports whether an option's headings include a column's.
func names(headings []string, c Column) bool {
	return slices.ContainsFunc(headings, func(heading string) bool { return simplify(heading) == simplify(c.Heading) })
}

// judgeNumber compares the number of members with the one that the options give.
func (l *List) judgeNumber() {
	switch o, line := l.header.options, l.header.above+1; {
	case o.Members == 0 && len(o.Multiline) > 0:
		l.spoil(line, "--multiline needs --expect-members, with the number of members who may vote by your membership system, which shows that no row is hidden")
	case o.Members != 0 && o.Members != l.Len():
		l.spoil(line, "--expect-members is %d, and the members who may vote by this list are %d: look for a stray quotation mark", o.Members, l.Len())
	}
}

// codeStates are those that any release has written in a listing of the roll.
var codeStates = strings.Fields("unpublished waiting failed mailed printed exported claimed striking struck")

const useCorrect = "it has members who were struck, so export a list from your membership system. To correct names and addresses, give it to 'hustings roll correct'"

// checkNoListing refuses a listing of the roll as a member list.
func (h *header) checkNoListing() error {
	if h.options.Corrections || !slices.ContainsFunc(h.columns, func(c Column) bool { return simplify(c.Heading) == simplify(codeStateHeading) }) {
		return nil
	}
	return fmt.Errorf("the heading %s shows that this is a listing of a roll, and no member list: %s", codeStateHeading, useCorrect)
}

// checkNoOldListing does the same for a row of an earlier release's listing, whose column "state" would be read as part of the address.
func (h *header) checkNoOldListing(cells []string) error {
	for _, i := range h.fields[Address] {
		if strings.EqualFold(h.columns[i].Heading, "state") && slices.Contains(codeStates, cell(cells, i)) {
			return fmt.Errorf("the column \"state\" holds the states of codes, so this is a listing of a roll, and no member list: %s, with that heading changed to %s", useCorrect, codeStateHeading)
		}
	}
	return nil
}

// The headings of a column in which any date or yes means that the member is gone: parts of one, and whole ones.
var (
	departureStems    = strings.Fields("deceased death inactive lapsed resign expelled suspended terminated verstorben décédé fallecido")
	departureHeadings = strings.Fields("dead isdead died datedied left hasleft dateleft leftdate lefton leavingdate dateofleaving former " +
		"expired isexpired archived isarchived deleted isdeleted cancelled canceled")
	blanks = slices.Concat(noes, []string{"", "na", "none", "null", "nan", "00000000"})
)

// assignVetoes finds the columns, beside the status, that can say that a member has no vote.
func (h *header) assignVetoes() {
	for i, c := range h.columns {
		heading := simplify(c.Heading)
		switch {
		case c.Field != "" || c.told:
		case slices.Contains(strings.Fields(strings.Join(headings[Status], " ")), heading):
			h.columns[i].Field = otherStatus
		case slices.Contains(departureHeadings, heading) || slices.ContainsFunc(departureStems, func(stem string) bool { return strings.Contains(heading, stem) }):
			h.columns[i].Field = departure
		}
	}
}

// longestDeparture is more than the length of any of the departures, however it is spelled.
const longestDeparture = 16

// checkVetoes refuses a row in which such a column, or one that is not read at all, says that the member is dead or inactive.
func (h *header) checkVetoes(cells []string) (err error) {
	for i, c := range h.columns {
		written, vetoes := trim(cell(cells, i)), false
		switch {
		case written == "" || c.told:
		case (c.Field == departure || c.Field == otherStatus) && slices.Contains(formulaErrors, written):
			return unclear{fmt.Errorf("%.40q is %s, which is a spreadsheet's error: mend the formula", c.Heading, written)}
		case c.Field == departure:
			vetoes = !slices.Contains(blanks, simplify(written)) && !isZero(written)
		case c.Field == otherStatus:
			vetoes = slices.Contains(departures, simplify(written)) || isZero(written)
		case c.Field == "" && len(written) <= longestDeparture:
			vetoes = slices.Contains(departureWords, simplify(written))
		}
		if vetoes && names(h.options.LeaveOut, c) {
			return errVetoed
		} else if vetoes && err == nil {
			err = noVote{fmt.Errorf("%.40q is %.40q, so this member may have no vote: --leave-out %.40[1]q leaves such members out, and --ignore %.40[1]q gives them a vote", c.Heading, written)}
		}
	}
	return err
}

// isZero also knows the 0.0 and 0,00 that some programs write for no.
func isZero(text string) bool {
	number, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return err == nil && number == 0
}
