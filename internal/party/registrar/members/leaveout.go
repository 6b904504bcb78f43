package members

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// This file says whom --leave-out leaves out by an unread column: those with a date that has passed, and those with its one mark.
// Under "Deceased" the mark is a yes, and under "Active" a no. Where nothing shows which value it is, the question stays open.

// A sense says what a yes means under a heading.
type sense int

const (
	noSense sense = iota
	forLeavers
	forVoters
)

var (
	wordStart = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	denials   = slices.Concat(noes, strings.Fields("nein non nee não falsch faux falso onwaar alive living"))
)

func senseOf(heading string) sense {
	spaced := wordStart.ReplaceAllString(heading, "$1 $2")
	if found, hasOthers := weigh(spaced); found > 0 && !hasOthers || strings.ContainsAny(heading, daggers) {
		return forLeavers
	}
	if key := simplify(heading); isUsual(Status, key) || slices.Contains(goodStatuses, key) || strings.HasSuffix(key, "enabled") {
		return forVoters
	}
	return noSense
}

func isOnly(text, symbols string) bool { return text != "" && strings.Trim(text, symbols) == "" }

func isNo(text string) bool {
	return slices.Contains(denials, simplify(text)) || isZero(text) || isOnly(text, emptyBoxes)
}

func isYes(text string) bool { return slices.Contains(yeses, simplify(text)) || isOnly(text, ticks) }

func isYesOrNo(text string) bool { return len(text) <= 6 && (isYes(text) || isNo(text)) }

// isMark reports whether a text is a yes, a symbol or one word. A phrase is a note.
func isMark(text string) bool {
	return isYes(text) || !strings.ContainsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsDigit(r) || r == '@' || r == '?' })
}

// marking says whether a cell of a column that --leave-out names marks its member.
func (c Column) marking(s shape) standing {
	switch side := s.date.side(); {
	case s.says != stays:
		return s.says
	case s.isBlank || side == future || c.isWorded:
		return stays
	case side == past:
		return gone
	case side == bothSides || simplify(s.text) == "" && !isOnly(s.text, ticks+emptyBoxes) && c.sense != noSense:
		return mayBeGone
	case c.sense == noSense && !isMark(s.text):
		return stays
	case isNo(s.text) == (c.sense == forVoters):
		return gone
	}
	return stays
}

// marks sums up such a column, for all members.
type marks struct {
	tally
	blanks, dates, noes, worded int
	// others holds the remaining values, with every yes as one.
	others tally
}

func (m *marks) add(s shape, line int) {
	m.tally.add(s.text, line)
	switch {
	case s.isBlank:
		m.blanks++
	case s.says != stays:
		m.worded++
	case s.date.side() != 0:
		m.dates++
	case isNo(s.text):
		m.noes++
	case isYes(s.text):
		m.others.add("yes", line)
	default:
		m.others.add(strings.ToLower(s.text), line)
	}
}

// areClear reports whether marking had only one way to read the column.
func (m *marks) areClear(c Column) bool {
	switch others := len(m.others.values); {
	case c.isWorded:
		return true
	case others > 1:
		return false
	case c.sense == forLeavers:
		return true
	case c.sense == forVoters:
		return others == 0 || m.blanks == 0 || m.noes > 0 // Otherwise an empty cell may be the no.
	case others == 1:
		return m.blanks > 0 && m.noes+m.dates+m.worded == 0 && isMark(m.others.commonestFirst()[0])
	}
	return m.noes == 0 || m.dates > 0 || len(m.values) == 1
}
