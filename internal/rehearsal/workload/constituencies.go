package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// Constituencies stands for Count constituencies, each with a class of its own and copies of the Contests.
type Constituencies struct {
	Count int `json:"count"`
	// Members is the range from which each size is drawn, before all are scaled to the roll.
	Members  []int     `json:"members"`
	Contests []Contest `json:"contests"`
}

// Ballot returns the election's classes and contests, with every constituency's written out.
func (w *Workload) Ballot() (classes []Class, contests []Contest) {
	classes, contests = slices.Clone(w.Classes), slices.Clone(w.Contests)
	for _, kind := range w.Constituencies {
		for range kind.Count {
			class := Class{ID: fmt.Sprint("c", len(classes)+1)}
			classes = append(classes, class)
			for _, c := range kind.Contests {
				c.ID = class.ID + "-" + c.ID
				c.Classes = []string{class.ID}
				contests = append(contests, c)
			}
		}
	}
	return classes, contests
}

// contestsOf returns the contests in which the class at an index votes, in the ballot's order.
func (w *Workload) contestsOf(class int) []Contest {
	if len(w.Constituencies) == 0 {
		return slices.DeleteFunc(slices.Clone(w.Contests), func(c Contest) bool { return !w.openTo(c, class) })
	}
	kind := 0
	for ; class >= w.Constituencies[kind].Count; kind++ {
		class -= w.Constituencies[kind].Count
	}
	return slices.Concat(w.Contests, w.Constituencies[kind].Contests)
}

// drawConstituencies draws their sizes log-uniformly, and scales them to the roll. Each keeps at least one member.
func (w *Workload) drawConstituencies() Roll {
	r := w.Seed.stream(streamSizes, 0)
	var ends []float64
	total := 0.0
	for _, kind := range w.Constituencies {
		least, most := float64(kind.Members[0]), float64(kind.Members[1])
		for range kind.Count {
			total += least * math.Pow(most/least, r.Float64())
			ends = append(ends, total)
		}
	}
	roll, before := make(Roll, len(ends)), 0
	for i, end := range ends {
		later := len(ends) - 1 - i
		roll[i] = min(max(int(math.Round(end/total*float64(w.Members))), before+1), w.Members-later)
		before = roll[i]
	}
	return roll
}

func (w *Workload) validateConstituencies() error {
	if len(w.Constituencies) == 0 {
		return nil
	}
	if len(w.Classes) > 0 {
		return errors.New("classes: each of the constituencies is a class, so a workload cannot have both")
	}
	classes, contests := 0, len(w.Contests)
	for i, kind := range w.Constituencies {
		at := fmt.Sprintf("constituencies[%d]", i)
		if len(kind.Members) != 2 {
			return fmt.Errorf("%s.members must be a range, such as [20, 3000]", at)
		}
		if slices.ContainsFunc(kind.Contests, func(c Contest) bool { return c.Classes != nil }) {
			return fmt.Errorf("%s.contests: a constituency's contest has no classes", at)
		}
		err := errors.Join(
			inRange(at+".count", kind.Count, 1, election.MaxClasses),
			inRange(at+".members[0]", kind.Members[0], 1, maxMembers),
			inRange(at+".members[1]", kind.Members[1], kind.Members[0], maxMembers),
			validateBallot(at+".contests", w.Contests, kind.Contests))
		if err != nil {
			return err
		}
		classes += kind.Count
		contests += kind.Count * len(kind.Contests)
	}
	return errors.Join(
		inRange("constituencies: the count in all, which members also bounds,", classes, 1, min(election.MaxClasses, w.Members)),
		inRange("constituencies: the contests in all", contests, 1, count.MaxContests))
}
