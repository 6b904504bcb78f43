package prompt

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"hustings/internal/protocol/election"
)

// parseMarks reads a voter's choices in one contest, in order of preference: numbers
// separated by commas or spaces, or whole names separated by commas. An empty text
// leaves the contest blank. A number that is also another option's name needs # before it.
func parseMarks(contest election.Contest, text string) ([]int, error) {
	names := contest.OptionNames()
	for i, name := range names {
		if strings.Contains(name, ",") && strings.Contains(betweenCommas(text), betweenCommas(name)) {
			return nil, fmt.Errorf("%.40q is the name of option %d, and a comma also separates choices: give numbers, as in #%[2]d", name, i+1)
		}
	}
	var marks []int
	for part := range strings.SplitSeq(text, ",") {
		part = strings.TrimSpace(part)
		if !strings.ContainsFunc(part, func(r rune) bool { return !unicode.IsDigit(r) && !unicode.IsSpace(r) && r != '#' }) {
			for number := range strings.FieldsSeq(part) {
				n, err := strconv.Atoi(strings.TrimPrefix(number, "#"))
				if err != nil {
					return nil, fmt.Errorf("%.20q is not the number of an option", number)
				}
				if i := slices.Index(names, number); i >= 0 && i+1 != n && !strings.HasPrefix(number, "#") {
					return nil, fmt.Errorf("%.20q is the name of option %d: write #%[2]d for that one, and # before any other number that is also a name", number, i+1)
				}
				marks = append(marks, n)
			}
			continue
		}
		named := func(name string) bool { return strings.EqualFold(name, part) }
		i := slices.IndexFunc(names, named)
		if i < 0 {
			return nil, fmt.Errorf("no option is called %.40q: give its number, from 1 to %d", part, len(names))
		}
		if slices.ContainsFunc(names[i+1:], named) {
			return nil, fmt.Errorf("more than one option is called %.40q: give its number", part)
		}
		marks = append(marks, i+1)
	}
	if err := contest.Counting().CheckMarks(marks); err != nil {
		return nil, err
	}
	return marks, nil
}

// betweenCommas puts a bare comma on each side of each part of a text, in small letters.
func betweenCommas(text string) string {
	parts := strings.Split(strings.ToLower(text), ",")
	for i, part := range parts {
		parts[i] = strings.TrimSpace(part)
	}
	return "," + strings.Join(parts, ",") + ","
}
