package count_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	. "hustings/internal/protocol/count"
)

var stvRules = []Rule{ScottishSTV, Meek, ERS97}

func by(copies int, marks ...int) pile { return pile{copies, 1, marks} }

func withTies(rule Rule, candidates, seats int, reopen bool) Question {
	return Question{Contest: Contest{ID: "c", Rule: rule, Seats: seats, Candidates: candidates, Reopen: reopen}, DeclareTies: true}
}

func TestASeatThatTurnsOnATieIsDeclared(t *testing.T) {
	for name, c := range map[string]struct {
		candidates, seats int
		reopen            bool
		piles             []pile
		want              string // the winners, the tied, and the seats undecided and re-opened
	}{
		"no earlier stage settles a final tie": {3, 1, false, []pile{by(4, 1), by(5, 2), by(2, 3, 1), by(1, 3, 2)}, "[] [1 2] 1 0"},
		"an earlier lot would pick the winner": {4, 2, false, []pile{by(7, 1), by(5, 2, 3), by(5, 3, 4), by(5, 4, 2)}, "[1] [2 3 4] 1 0"},
		"one candidate is tied for one seat":   {3, 5, true, []pile{by(2, 1), by(8, 2), by(8, 3), by(2, 4)}, ""},
		"a tie that changes nothing is no tie": {4, 1, false, []pile{by(5, 1), by(3, 2), by(2, 3), by(2, 4)}, "[1] [] 0 0"},
	} {
		for _, rule := range stvRules {
			r := countOf(withTies(rule, c.candidates, c.seats, c.reopen), c.piles...)
			if got := fmt.Sprint(r.Winners, r.Tied, r.Undecided, r.Reopened); c.want != "" && got != c.want || r.Undecided > 1 {
				t.Errorf("%s, by %s: got %s", name, rule, got)
			}
		}
	}
}

func TestDeclaredTiesNeverReadTheSeed(t *testing.T) {
	eachRandomContest(t, func(t *testing.T, q Question, piles []pile) {
		q.Limits = nil
		q.DeclareTies = true
		p := pollOf(q, piles...)
		one, other := p.Count(Seed{1}).Contests[0], p.Count(Seed{2}).Contests[0]
		other.Seed = one.Seed
		if !reflect.DeepEqual(one, other) {
			t.Errorf("%+v became %+v", one, other)
		}
	})
}

// crowdedPolls have more courses than a count may follow. In each, twelve candidates have one vote.
func crowdedPolls() (polls []*drawnPoll) {
	for _, rule := range stvRules {
		for _, piles := range [][]pile{{by(3, 13), by(4, 14)}, {by(4, 14)}, {by(3, 13), by(4, 14), by(3, 15)}} {
			q := withTies(rule, 150, 2, false)
			for c := 1; c <= 12; c++ {
				piles = append(piles, by(1, c))
			}
			polls = append(polls, drawnPollOf(q, piles))
		}
	}
	return polls
}

func TestTheWorkOnTiesIsBounded(t *testing.T) {
	for i, p := range crowdedPolls() {
		r := p.Count(Seed{}).Contests[0]
		if got, want := fmt.Sprint(r.Winners, len(r.Tied), r.TooManyTies), []string{"[13 14] 0 false", "[14] 12 true", "[14] 2 true"}[i%3]; got != want {
			t.Errorf("%s: got %s, want %s", r.Rule, got, want)
		}
	}
}

func TestARecountSeatsNobodyBelowReopenNominations(t *testing.T) {
	for _, rule := range stvRules {
		for _, piles := range [][]pile{
			{by(8, 1, 4), by(12, 4)},
			{by(7, 1), by(7, 3), by(3, 4), by(2, 2)},
		} {
			q := Question{Contest: Contest{ID: "c", Rule: rule, Seats: 3, Candidates: 3, Reopen: true}, Older: Older{DrawsTies: true}}
			vacancies, _, err := pollOf(q, piles...).FillVacancies(0, Seed{}, Departures(0, 1))
			// Meek and ERS97 lower the votes that a seat needs, until two of the second poll's last five are enough.
			if isEnough := len(piles) == 4 && rule != ScottishSTV; err != nil || vacancies[0].Replacement != 0 && !isEnough {
				t.Errorf("%s: %+v, %v", rule, vacancies, err)
			}
		}
	}
}

func TestARecountDeclaresItsTieAndCanGoOnFromIt(t *testing.T) {
	for _, rule := range stvRules {
		q := withTies(rule, 4, 2, false)
		q.Older.DrawsTies = true
		p := pollOf(q, by(5, 1, 3), by(5, 1, 4), by(8, 2), by(5, 3, 2), by(5, 4, 2))
		for _, c := range []struct {
			events []Event
			want   []int
		}{
			{[]Event{left(1)}, []int{2}},
			{[]Event{left(1), left(3)}, []int{2, 4}},
			{[]Event{left(1), won(3)}, []int{2, 3}},
			{[]Event{left(1), won(4), left(2)}, []int{3, 4}},
			{[]Event{left(1), left(2), won(4)}, []int{3, 4}},
		} {
			if _, sitting, err := p.FillVacancies(0, Seed{}, c.events); err != nil || !slices.Equal(sitting, c.want) {
				t.Errorf("%s, %v: %v sit: %v", rule, c, sitting, err)
			}
		}
		if _, _, err := p.FillVacancies(0, Seed{}, Departures(0, 1, 2)); !errors.Is(err, ErrUnsettledTie) {
			t.Errorf("%s: a member leaves during a tie: %v", rule, err)
		}
		for _, chosen := range [][]Event{{won(2)}, {won(5)}, {won(3), won(4)}} {
			if _, _, err := p.FillVacancies(0, Seed{}, append(Departures(0, 1), chosen...)); err == nil {
				t.Errorf("%s: %v won the tie", rule, chosen)
			}
		}
	}
}

// The limit bars only two candidates who have no votes, and a lot decides between two others.
func TestALimitGetsNoCreditForALot(t *testing.T) {
	staff := []string{"Staff"}
	q := Question{Contest: Contest{ID: "c", Rule: ScottishSTV, Seats: 2, Candidates: 5}, Limits: []Limit{{Tag: "Staff", Most: 1}}, Tags: [][]string{staff, nil, nil, staff, staff}}
	for seed := range byte(16) {
		if r := pollOf(q, by(5, 1), by(4, 2), by(4, 3)).Count(Seed{seed}).Contests[0]; r.WithoutLimits != nil {
			t.Errorf("seed %d: %v win, and %v without the limit", seed, r.Winners, r.WithoutLimits)
		}
	}
}

func TestERS97OrdersEqualWinnersByTheirEarliestTotals(t *testing.T) {
	q := Question{Contest: Contest{ID: "c", Rule: ERS97, Seats: 2, Candidates: 4}}
	r, names := countOf(q, by(4, 1), by(5, 2), by(4, 3), by(2, 4, 1), by(1, 4, 2)), strings.Split("ABCD", "")
	if got := r.Outcome(names); got != "Elected: B; A (in order of election)" || len(r.Notes(names)) > 0 {
		t.Error(got, r.Notes(names))
	}
}

func TestOnlyALoneMarkForReopenNominationsIsExcused(t *testing.T) {
	q := Question{Contest: Contest{ID: "c", Rule: Approval, Seats: 3, Candidates: 4, Reopen: true, LeastMarks: 3}}
	if r := countOf(q, by(6, 1, 2, 3), by(4, 1, 2, 4), by(3, 4, 5), by(1, 5)); r.Short != 3 || !slices.Equal(r.Winners, []int{1, 2, 3}) {
		t.Errorf("got %+v", r)
	}
}
