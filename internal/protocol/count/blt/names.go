package blt

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/protocol/count"
)

var (
	ballotLine   = regexp.MustCompile(`^\d+[\d\s,;]*[\s,;]0$`)
	quotedField  = regexp.MustCompile(`"(?:[^"]|"")*"`)
	quotedFields = regexp.MustCompile(`^((?:"(?:[^"]|"")*"[\s,;]*)+)(?:#.*)?$`)
	// nestedQuotes is a quoted name whose own quotes are not doubled, as in "Ann "Red" Lee".
	nestedQuotes = regexp.MustCompile(`^"((?:[^"]*\s)?"[^"\s][^"]*"(?:[^"]*\s"[^"\s][^"]*")*[^"]*)"$`)
	// labelledName is how PrefLib gives a name, and so the files that were converted from it.
	labelledName = regexp.MustCompile(`(?i)^#\s*ALTERNATIVE NAME (\d{1,9})\s*:\s*(.*)$`)
)

// nameList reads what follows the ballots: the candidates' names, the title,
// and any remarks. Programs lay these out in three ways:
//
//	"Ann" "Green Party"         a line for each candidate, with or without quotes
//	"Ann" "Bo" "Cy"             a quoted field for each candidate
//	# ALTERNATIVE NAME 1: Ann   a comment for each candidate
//
// A wrong guess would print the wrong winner, so a file that fits two is refused.
type nameList struct {
	candidates int
	// lines holds the fields of each line that is no comment, as far as the title.
	lines     [][]string
	firstLine int
	labelled  map[int]string
	// comment is the first line that starts with # where a name could stand, and
	// tight the first such line with no space after the #.
	comment, tight int
	unquoted       bool
}

func (b *nameList) add(number int, line string) error {
	if match := labelledName.FindStringSubmatch(count.OneLine(line)); match != nil {
		candidate, _ := strconv.Atoi(match[1]) // The pattern allows only a short number.
		if _, twice := b.labelled[candidate]; twice || candidate < 1 || candidate > b.candidates {
			return fmt.Errorf("candidate %d is named twice, or is not one of the %d", candidate, b.candidates)
		}
		b.labelled[candidate] = joinFields(splitFields(match[2]))
		return nil
	}
	switch {
	case ballotLine.MatchString(line):
		return fmt.Errorf("the ballot %.40q comes after the 0 that ends the ballots", line)
	case line[0] == '#' && len(b.lines) < b.candidates:
		b.comment = cmp.Or(b.comment, number)
		if rest := strings.TrimLeft(line, "#"); rest != "" && rest == strings.TrimSpace(rest) {
			b.tight = cmp.Or(b.tight, number)
		}
	case line[0] != '#' && len(b.lines) <= b.candidates:
		b.firstLine = cmp.Or(b.firstLine, number)
		b.unquoted = b.unquoted || len(b.lines) < b.candidates && !quotedFields.MatchString(line)
		b.lines = append(b.lines, splitFields(line))
	}
	return nil
}

// finish returns a name for each candidate, and the title if there is one.
func (b *nameList) finish() (names []string, title string, err error) {
	n := b.candidates
	texts, err := b.texts()
	switch {
	case err != nil:
		return nil, "", err
	case len(b.labelled) == 0 && (b.comment > 0 && len(texts) <= n || b.tight > 0 && b.unquoted):
		return nil, "", fmt.Errorf("line %d starts with #, and could be a comment or a name: delete it, or put the name in quotes", cmp.Or(b.tight, b.comment))
	case len(texts) < n:
		return nil, "", fmt.Errorf("line %d: the file has %d candidates, but %d names from here on", b.firstLine, n, len(texts))
	case len(texts) > n:
		title = texts[n]
	}
	return texts[:n], title, nil
}

// texts returns the names and the title in order, by the layout that fits.
func (b *nameList) texts() (texts []string, err error) {
	n, fields := b.candidates, slices.Concat(b.lines...)
	for _, line := range b.lines {
		texts = append(texts, joinFields(line))
	}
	if len(b.labelled) > 0 || len(b.lines) == 0 && b.comment == 0 {
		return b.numbered(texts)
	}
	if len(b.lines) == 0 {
		return nil, nil
	}
	first := len(b.lines[0])
	even := len(b.lines) >= n && !slices.ContainsFunc(b.lines[:n], func(line []string) bool { return len(line) != first })
	allOnFirstLine := !even && (first == n || first == n+1) && len(fields) == first+len(b.lines)-1
	switch {
	case len(fields) == len(b.lines) || even:
		return texts, nil
	case len(fields) == n || len(fields) == n+1 || allOnFirstLine && n > 2:
		return fields, nil
	case len(b.lines) > n && !allOnFirstLine:
		return texts, nil // Some candidates have a party beside their name, and some have none.
	}
	return nil, fmt.Errorf("line %d: it is not clear which of these texts name the %d candidates: "+
		"give each candidate one line, and then the title", b.firstLine, n)
}

// numbered takes the names from comments. A file with no names at all gets numbers.
func (b *nameList) numbered(lines []string) (texts []string, err error) {
	for candidate := 1; candidate <= b.candidates; candidate++ {
		name, named := b.labelled[candidate]
		if !named && len(b.labelled) > 0 {
			return nil, fmt.Errorf("comments name the other candidates, but none names candidate %d", candidate)
		}
		texts = append(texts, cmp.Or(name, "Candidate "+strconv.Itoa(candidate)))
	}
	if len(lines) > b.candidates {
		lines = lines[b.candidates:] // The names are given both ways.
	}
	return append(texts, lines...), nil
}

// splitFields returns the quoted fields of a line, or else the whole line.
func splitFields(line string) []string {
	match := quotedFields.FindStringSubmatch(line)
	if match == nil {
		return []string{count.OneLine(nestedQuotes.ReplaceAllString(line, "$1"))}
	}
	fields := quotedField.FindAllString(match[1], -1)
	for i, field := range fields {
		fields[i] = count.OneLine(strings.ReplaceAll(field[1:len(field)-1], `""`, `"`))
	}
	return fields
}

func joinFields(fields []string) string { return count.OneLine(strings.Join(fields, " ")) }
