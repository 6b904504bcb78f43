package checker

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"hustings/internal/protocol/count"
)

// Vacancy is the recount after one candidate has left: who Departed, who was Protected,
// the Recount itself, and the Replacement, which is 0 if there is none.
type Vacancy = count.Vacancy

var errNoResult = errors.New("the record is not verified, so it has no result")

// DropBallots frees the memory of the decrypted ballots, which only a recount or a BLT file needs.
func (r *Report) DropBallots() { r.poll = nil }

func (r *Report) checkContest(index int) error {
	if !r.OK {
		return errNoResult
	}
	if r.Incomplete {
		return count.ErrIncomplete
	}
	if r.poll == nil {
		return errors.New("the report's ballots have been dropped")
	}
	if index < 0 || index >= len(r.Contests) {
		return fmt.Errorf("there is no contest with the index %d", index)
	}
	return nil
}

// Recount fills casual vacancies in the contest at an index. Each departed candidate, numbered
// from 1, leaves in turn, and those who still sit are protected. It also returns who sits in the end.
func (r *Report) Recount(contest int, departed ...int) (vacancies []Vacancy, sitting []int, err error) {
	return r.RecountAfter(contest, count.Departures(contest, departed...)...)
}

// Event is a departure from a contest, or a decision on a declared tie.
type Event = count.Event

// The kinds of Event.
const (
	Left      = count.Left
	WonTie    = count.WonTie
	Unchanged = count.Unchanged
)

// RecountAfter is Recount for a contest that has had declared ties, or is linked to others. It takes all their events, in order.
func (r *Report) RecountAfter(contest int, events ...Event) (vacancies []Vacancy, sitting []int, err error) {
	if err := r.checkContest(contest); err != nil {
		return nil, nil, err
	}
	return r.poll.FillVacancies(contest, r.Seed, events)
}

// WriteBLT writes the rankings of the STV contest at an index, for any STV program to count.
func (r *Report) WriteBLT(w io.Writer, contest int) error {
	if err := r.checkContest(contest); err != nil {
		return err
	}
	c := r.Contests[contest]
	if !c.Rule.Ranked() {
		return fmt.Errorf("contest %q has no rankings", c.ID)
	}
	result := r.Result.Contests[contest]
	file := count.BLT{Title: c.Title, Seats: c.Seats, Names: c.OptionNames(), Withdrawn: slices.Concat(result.Withdrawn, result.ElectedElsewhere)}
	slices.Sort(file.Withdrawn)
	file.Rules = r.poll.Questions[contest].BLTRules()
	file.Rules.DrawsUnvoted = r.Manifest.Rules().OlderCount.DrawsUnvoted && result.Valid == 0
	file.Papers, file.Blank = r.poll.Papers(contest)
	return file.Write(w)
}
