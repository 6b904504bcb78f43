package count

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// BLT is one STV contest with its ballots, as the BLT file format holds it.
type BLT struct {
	Title string
	Seats int
	// Names has one name for each candidate.
	Names []string
	// Withdrawn candidates, in rising order, are passed over on every paper.
	Withdrawn []int
	// Blank is the number of papers that rank nobody.
	Blank  int
	Papers *Papers
	Rules  BLTRules
}

// BLTRulesPrefix starts the comment that gives a file's BLTRules, as JSON.
const BLTRulesPrefix = "# hustings rules 1: "

// BLTRules is what a contest's count needs beyond the standard form. Other programs know nothing of it.
type BLTRules struct {
	// Reopen says that the last name is "Re-open nominations".
	Reopen      bool    `json:"reopen,omitempty"`
	DeclareTies bool    `json:"declare_ties,omitempty"`
	Limits      []Limit `json:"limits,omitempty"`
	// Tags has a list for each candidate, if there are Limits.
	Tags [][]string `json:"tags,omitempty"`
	Older
}

// BLTRules leaves out whatever cannot change the contest's count.
func (q Question) BLTRules() BLTRules {
	rules := BLTRules{Reopen: q.Reopen, DeclareTies: q.DeclareTies, Limits: q.Limits}
	rules.DrawsTies = q.Older.DrawsTies && (q.Reopen || q.DeclareTies)
	rules.SurplusFirst = q.Older.SurplusFirst && q.Rule == ERS97
	if len(q.Limits) > 0 {
		rules.Tags = q.Tags
		rules.FreshLots = q.Older.FreshLots
	}
	return rules
}

// Question returns the file's contest, under an STV rule.
func (b *BLT) Question(rule Rule) Question {
	contest := Contest{ID: b.Title, Rule: rule, Seats: b.Seats, Candidates: len(b.Names), Reopen: b.Rules.Reopen}
	if contest.Reopen {
		contest.Candidates--
	}
	return Question{Contest: contest, Withdrawn: b.Withdrawn, DeclareTies: b.Rules.DeclareTies, Limits: b.Rules.Limits, Tags: b.Rules.Tags, Older: b.Rules.Older}
}

// Count counts the ballots by an STV rule, drawing any lots from seed. With the
// Seed of an election's ContestResult, it repeats that contest's lots.
func (b *BLT) Count(rule Rule, seed Seed) ContestResult {
	return b.Question(rule).count(&contestVotes{papers: b.Papers, unspoiled: b.Blank + b.Papers.Len()}, seed, nil)
}

// Write writes the standard form, with equal rankings merged and in sorted order.
func (b *BLT) Write(w io.Writer) error {
	weights := make(map[string]int)
	var line []byte
	for ranking, weight := range b.Papers.All() {
		line = line[:0]
		for _, candidate := range ranking {
			line = append(strconv.AppendInt(line, int64(candidate), 10), ' ')
		}
		weights[string(line)] += weight
	}
	if b.Blank > 0 {
		weights[""] = b.Blank
	}

	out := bufio.NewWriter(w) // It keeps its first error for Flush.
	fmt.Fprintf(out, "%d %d\n", len(b.Names), b.Seats)
	for _, candidate := range b.Withdrawn {
		fmt.Fprintf(out, "-%d\n", candidate)
	}
	for _, ranking := range slices.Sorted(maps.Keys(weights)) {
		fmt.Fprintf(out, "%d %s0\n", weights[ranking], ranking)
	}
	fmt.Fprintln(out, "0")
	for _, text := range slices.Concat(b.Names, []string{b.Title}) {
		fmt.Fprintf(out, "\"%s\"\n", strings.ReplaceAll(OneLine(text), `"`, `""`))
	}
	rules, err := json.Marshal(b.Rules)
	if err != nil {
		return err
	}
	if string(rules) != "{}" {
		fmt.Fprintf(out, "%s%s\n", BLTRulesPrefix, rules)
	}
	return out.Flush()
}

// OneLine turns each run of spaces and control characters into one space.
func OneLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }), " ")
}
