// Package count packs a voter's marks into payloads, and counts them. It opens
// no file or socket. docs/specification/count.md gives every formula.
//
//  1. Each valid marking has one encoding, and each payload that encodes none
//     is a spoiled ballot. No payload stops a count.
//  2. A result depends on the set of ballots and the seed alone: not on the
//     order of the ballots, nor on the number of cores.
//  3. All arithmetic is on integers.
//
// Options (candidates, or the answers to a motion) are numbered from 1.
package count

import (
	"errors"
	"fmt"
	"slices"
)

// Limits on a ballot and a count.
const (
	MaxContests   = 10_000
	MaxCandidates = 1000
	// MaxWidth is the most payloads that one ballot may need.
	MaxWidth   = 256
	MaxBallots = 1_000_000_000
	// MaxWeight is the most votes that one ballot may carry.
	MaxWeight = 1_000_000
	// MaxVotes bounds the weight of all ballots together, so that totals fit in 64 bits.
	MaxVotes = 90_000_000_000_000
	// MaxReopenSeats bounds the copies of "Re-open nominations" that an STV count makes.
	MaxReopenSeats = 100
)

// Rule says how a contest is marked and counted.
type Rule string

// The rules.
const (
	// ScottishSTV ranks any number of candidates, and counts by the Weighted
	// Inclusive Gregory method of Scottish council elections.
	ScottishSTV Rule = "scottish-stv"
	// Meek ranks likewise, and counts by the Proportional Representation Foundation's reference Meek rule.
	Meek Rule = "meek"
	// ERS97 ranks likewise, and counts by the Electoral Reform Society's rules of 1997.
	ERS97 Rule = "ers97"
	// Approval marks up to Seats candidates. Those with most marks win.
	Approval Rule = "approval"
	// Motion marks one of For, Against and Abstain.
	Motion Rule = "motion"
)

// Ranked reports whether the rule is one of the three kinds of STV.
func (r Rule) Ranked() bool { return r == ScottishSTV || r == Meek || r == ERS97 }

// The options of a motion.
const (
	For = iota + 1
	Against
	Abstain
)

// Contest is one question on the ballot. A motion ignores Seats and Candidates.
type Contest struct {
	ID         string
	Rule       Rule
	Seats      int
	Candidates int
	// Reopen makes "Re-open nominations" one more option, after the candidates.
	Reopen bool
	// LeastMarks and MostMarks bound the marks on a paper that is not blank. Each is 0 if it is not given.
	LeastMarks, MostMarks int
	// ChairDecides gives a motion the option LeftToChair.
	ChairDecides bool
}

// Marks holds, for each contest, the chosen options in order of preference.
// An empty list leaves that contest blank.
type Marks [][]int

// Options is the number of things that a voter can choose from.
func (c Contest) Options() int {
	switch {
	case c.Rule == Motion && c.ChairDecides:
		return LeftToChair
	case c.Rule == Motion:
		return Abstain
	case c.Reopen:
		return c.Candidates + 1
	default:
		return c.Candidates
	}
}

// MaxMarks is the most options that a voter may choose.
func (c Contest) MaxMarks() int {
	switch {
	case c.Rule == Motion:
		return 1
	case c.MostMarks != 0:
		return c.MostMarks
	case c.Rule == Approval:
		return min(c.Seats, c.Options())
	default:
		return c.Options()
	}
}

// MinMarks is the fewest options that a voter may choose, unless they choose none or only "Re-open nominations",
// when some number of candidates have withdrawn.
func (c Contest) MinMarks(withdrawn int) int { return min(c.LeastMarks, c.Candidates-withdrawn) }

// IsShort reports whether a valid marking has too few marks, when some number of candidates have withdrawn.
func (c Contest) IsShort(options []int, withdrawn int, older Older) bool {
	isExcused := slices.Contains(options, c.Candidates+1) && (len(options) == 1 || older.ReopenExcuses)
	return len(options) > 0 && len(options) < c.MinMarks(withdrawn) && !isExcused
}

// Validate checks the rule, and the numbers of candidates, seats and marks.
func (c Contest) Validate() error {
	switch {
	case c.Rule == Motion:
		return nil
	case !c.Rule.Ranked() && c.Rule != Approval:
		return fmt.Errorf("unknown rule %q: use %s, %s, %s, %s or %s", c.Rule, ScottishSTV, Meek, ERS97, Approval, Motion)
	case c.Candidates < 1 || c.Candidates > MaxCandidates:
		return fmt.Errorf("candidates must be from 1 to %d, not %d", MaxCandidates, c.Candidates)
	case c.Seats < 1 || c.Seats > MaxCandidates:
		return fmt.Errorf("seats must be from 1 to %d, not %d", MaxCandidates, c.Seats)
	case c.Reopen && c.Seats > MaxReopenSeats:
		return fmt.Errorf("a contest with reopen has at most %d seats, not %d", MaxReopenSeats, c.Seats)
	}
	return c.CheckMarkLimits()
}

// CheckMarkLimits is the part of Validate that checks LeastMarks and MostMarks.
func (c Contest) CheckMarkLimits() error {
	switch {
	case c.MostMarks < 0 || c.MostMarks > c.Options():
		return fmt.Errorf("most_marks must be from 1 to the %d options, not %d", c.Options(), c.MostMarks)
	case c.LeastMarks != 0 && (c.LeastMarks < 2 || c.LeastMarks > c.MaxMarks()):
		return fmt.Errorf("least_marks must be from 2 to the most marks, which is %d, not %d: a member may always leave a contest blank", c.MaxMarks(), c.LeastMarks)
	}
	return nil
}

// CheckMarks reports whether options is a valid marking of the contest.
func (c Contest) CheckMarks(options []int) error {
	if len(options) > c.MaxMarks() {
		return fmt.Errorf("%d marks, but at most %d are allowed", len(options), c.MaxMarks())
	}
	for i, option := range options {
		if option < 1 || option > c.Options() {
			return fmt.Errorf("there is no option %d: they run from 1 to %d", option, c.Options())
		}
		if slices.Contains(options[:i], option) {
			return fmt.Errorf("option %d is chosen twice", option)
		}
	}
	return nil
}

// ValidateContests checks the contests of one election.
func ValidateContests(contests []Contest) error {
	if len(contests) < 1 || len(contests) > MaxContests {
		return fmt.Errorf("an election has 1 to %d contests, not %d", MaxContests, len(contests))
	}
	seen := make(map[string]bool, len(contests))
	for _, c := range contests {
		if c.ID == "" {
			return errors.New("a contest has no id")
		}
		if seen[c.ID] {
			return fmt.Errorf("two contests have the id %q", c.ID)
		}
		seen[c.ID] = true
		if err := c.Validate(); err != nil {
			return fmt.Errorf("contest %q: %w", c.ID, err)
		}
	}
	return nil
}
