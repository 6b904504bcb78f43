package members

import (
	"errors"
	"fmt"
	"slices"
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
	return slices.ContainsFunc(headings, func(heading string) bool { return keyOfHeading(heading) == c.key })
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

// checkWholeDetails refuses corrections with only part of a name or address, since each replaces the whole of it.
func (h *header) checkWholeDetails() error {
	// group is 0 for a whole address, and -1 for a heading that only the options name.
	group := func(i int) int {
		return slices.IndexFunc(headings[Address], func(names string) bool { return slices.Contains(strings.Fields(names), simplify(h.columns[i].Heading)) })
	}
	// A third line may hold the town. The last group is the country's.
	const lastStreet, firstTown = 2, 4
	isWhole := slices.ContainsFunc(h.fields[Address], func(i int) bool { return group(i) <= 0 })
	hasStreet := slices.ContainsFunc(h.fields[Address], func(i int) bool { return group(i) <= lastStreet })
	hasTown := slices.ContainsFunc(h.fields[Address], func(i int) bool { return group(i) >= firstTown && group(i) < len(headings[Address])-1 })
	switch {
	case !h.options.Corrections:
	case h.has(Address) && !isWhole && (!hasStreet || !hasTown):
		return errors.New(`a correction replaces the whole postal address, so give all its columns, or all of it in one that is headed "address"`)
	case !h.has(Name) && h.has(FirstName) != h.has(LastName):
		return errors.New(`a correction replaces the whole name, so give both its parts, or all of it in one column that is headed "name"`)
	}
	return nil
}
