package members

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// This file sums up the cells of a column that is not read, in bounded memory. questions.go judges the sum.

// A shape is what one cell looks like. It can look like several things: 20121012 is a date, a number and a Danish phone number.
type shape struct {
	text string
	date date
	// isContact is for a phone number or an email address, and isName for a few words with no digit.
	isBlank, isBareDate, isNumber, isContact, isName bool
	// hasWords is false for a code such as "SW1A 1AA", in which every part has a digit.
	hasWords bool
	// says is what its words say, if they are known.
	says standing
}

// nothings are what programs and people write in place of an empty cell.
var nothings = strings.Fields("n/a none null nan 00000000")

// otherCalendar matches what has a phone number's digits, but may be a date of another calendar, such as 01/03/2567.
var otherCalendar = regexp.MustCompile(`^(\d\d?[-./] ?\d\d?[-./] ?\d{3,4}|\d{3,4}[-./] ?\d\d?[-./] ?\d\d?)(\D?$| \d+:)`)

func shapeOf(text string, today day) shape {
	s := shape{text: text}
	var digits, letters, others int
	for _, r := range text {
		switch {
		case unicode.IsDigit(r):
			digits++
		case unicode.IsLetter(r) || unicode.IsMark(r):
			letters++
		case !unicode.IsSpace(r) && !strings.ContainsRune("-.,'’", r):
			others++
		}
	}
	if digits > 0 {
		s.date, s.isBareDate, s.isBlank = today.readDate(text)
	}
	if s.isBlank || strings.Trim(text, dashes) == "" || len(text) <= 8 && slices.Contains(nothings, strings.ToLower(text)) {
		return shape{isBlank: true}
	}
	isDate := s.date.side() != 0
	s.isBareDate = s.isBareDate && isDate
	s.isNumber = digits > 0 && letters+others == strings.Count(text, "%") && !strings.Contains(text[1:], "-") && (!isDate || s.isBareDate)
	// A long phone number may have a word beside it, as in "020 7946 0000 (work)".
	isPhone := (digits >= 7 && letters == 0 || digits >= 10 && letters <= 8) && !otherCalendar.MatchString(text)
	s.isContact = isPhone && (!isDate || s.isBareDate) || IsEmail(text)
	s.isName = digits+others == 0 && strings.Count(text, " ") < 4 && !isYesOrNo(text)
	if letters+others > 0 && (letters > 0 || digits == 0) {
		s.says = standingByWords(text, everyday, 0)
		s.hasWords = !s.isContact && slices.ContainsFunc(strings.Fields(text), isWord)
	}
	return s
}

func isWord(text string) bool { return !strings.ContainsFunc(text, unicode.IsDigit) }

// maxValues is the most different values that a tally tells apart.
const maxValues = 30

// A tally counts the first values that it is given, and the rest together.
type tally struct {
	values map[string]*occurrence
	rest   int
}

type occurrence struct{ count, firstLine int }

func (t *tally) add(value string, line int) {
	const longest = 200
	value = value[:min(len(value), longest)]
	switch seen := t.values[value]; {
	case seen != nil:
		seen.count++
	case len(t.values) > maxValues:
		t.rest++
	default:
		if t.values == nil {
			t.values = map[string]*occurrence{}
		}
		t.values[strings.Clone(value)] = &occurrence{1, line}
	}
}

// commonestFirst returns the values in that order.
func (t *tally) commonestFirst() []string {
	return slices.SortedFunc(maps.Keys(t.values), func(a, b string) int {
		return cmp.Or(t.values[b].count-t.values[a].count, t.values[a].firstLine-t.values[b].firstLine)
	})
}

// String shows all the values if they are few, and otherwise some.
func (t *tally) String() string {
	values, rest := t.commonestFirst(), t.rest
	var parts []string
	for i, value := range values {
		seen, name := t.values[value], fmt.Sprintf("%.40q", value)
		if value == "" {
			name = "empty"
		}
		switch {
		case len(values) > maxValues && i >= 5:
			rest += seen.count
		case seen.count == 1:
			parts = append(parts, fmt.Sprintf("%s (1, on line %d)", name, seen.firstLine))
		default:
			parts = append(parts, fmt.Sprintf("%s (%d, from line %d)", name, seen.count, seen.firstLine))
		}
	}
	if rest > 0 {
		parts = append(parts, fmt.Sprintf("others (%d)", rest))
	}
	return strings.Join(parts, ", ")
}

// A survey sums up the shapes of one column's cells.
type survey struct {
	tally
	rows, filled                                             int
	dates, bareDates, numbers, contacts, names, oneWordNames int
	// withWords counts the cells that have words, and worded those whose words speak of leaving.
	withWords, worded int
	// sides holds the dates' sides for each order of day and month, and unfit says that some date cannot be in that order.
	sides date
	unfit [2]bool
	series
}

// series tells amounts from the numbers that only label a member.
type series struct {
	first, last, length int
	// isUneven says that they differ in length or have fractions, and isUnordered that they do not count upwards.
	isUneven, isUnordered bool
}

func (s *survey) add(c shape, line int) {
	s.tally.add(c.text, line)
	s.rows++
	if c.isBlank {
		return
	}
	s.filled++
	count := func(n *int, holds bool) {
		if holds {
			*n++
		}
	}
	count(&s.dates, c.date.side() != 0)
	count(&s.bareDates, c.isBareDate)
	count(&s.numbers, c.isNumber)
	count(&s.contacts, c.isContact)
	count(&s.names, c.isName)
	count(&s.oneWordNames, c.isName && !strings.Contains(c.text, " "))
	count(&s.withWords, c.hasWords)
	count(&s.worded, c.says != stays)
	for order, side := range c.date {
		s.sides[order] |= side
		s.unfit[order] = s.unfit[order] || side == 0 && c.date.side() != 0
	}
	if c.isNumber {
		s.series.add(c.text, s.numbers == 1)
	}
}

func (s *series) add(text string, isFirst bool) {
	value, err := strconv.Atoi(text)
	if isFirst {
		*s = series{first: value, last: value - 1, length: len(text)}
	}
	s.isUneven = s.isUneven || len(text) != s.length || strings.ContainsAny(text, ".,%")
	s.isUnordered = s.isUnordered || err != nil || value <= s.last
	s.last = value
}

// areLabels reports whether some rows' numbers are like postcodes, or number the rows.
func (s *series) areLabels(rows int) bool {
	return !s.isUneven && s.length >= 4 || !s.isUnordered && s.last-s.first < 2*rows
}

// side says where the dates lie. If one is 25/12/2026, then 05/01/2027 is in January.
func (s *survey) side() side {
	switch s.unfit {
	case [2]bool{true, false}:
		return s.sides[1]
	case [2]bool{false, true}:
		return s.sides[0]
	}
	return s.sides.side()
}

// commonest is the number of rows that have the commonest value.
func (s *survey) commonest() (count int) {
	for _, seen := range s.values {
		count = max(count, seen.count)
	}
	return count
}
