package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// shareTolerance lets the classes' shares be rounded in the file.
const shareTolerance = 0.001

// Class is a set of members with the same contests and the same weight.
type Class struct {
	ID    string  `json:"id"`
	Share float64 `json:"share"`
	// Weight is 1 if it is absent.
	Weight *int `json:"weight,omitempty"`
}

// Votes is the weight of each of the class's ballots.
func (c Class) Votes() int {
	if c.Weight == nil {
		return 1
	}
	return *c.Weight
}

// Roll says which slots are in which class. It holds the end of each class's run of slots.
type Roll []int

// Roll splits the members by the classes' shares, or among the constituencies. A workload with neither has one class.
func (w *Workload) Roll() Roll {
	if len(w.Constituencies) > 0 {
		return w.drawConstituencies()
	}
	roll := make(Roll, max(1, len(w.Classes)))
	total, before := w.totalShare(), 0.0
	for i, c := range w.Classes {
		before += c.Share
		roll[i] = int(math.Round(before / total * float64(w.Members)))
	}
	roll[len(roll)-1] = w.Members
	return roll
}

func (w *Workload) totalShare() (total float64) {
	for _, c := range w.Classes {
		total += c.Share
	}
	return total
}

// Class returns the index of a slot's class. A slot past the end is in the last.
func (r Roll) Class(slot int) int {
	class, _ := slices.BinarySearch(r, slot+1)
	return min(class, len(r)-1)
}

// Members is the number of slots in a class.
func (r Roll) Members(class int) int {
	if class == 0 {
		return r[0]
	}
	return r[class] - r[class-1]
}

// openTo reports whether the members of the class at an index vote in a contest.
func (w *Workload) openTo(c Contest, class int) bool {
	return c.Classes == nil || slices.Contains(c.Classes, w.Classes[class].ID)
}

func (w *Workload) validateClasses() error {
	if len(w.Classes) > election.MaxClasses {
		return fmt.Errorf("classes: there are %d, and the limit is %d", len(w.Classes), election.MaxClasses)
	}
	var problems []error
	known := map[string]bool{}
	for i, c := range w.Classes {
		at := fmt.Sprintf("classes[%d]", i)
		problems = append(problems,
			election.CheckLine(at+".id", c.ID), inRange(at+".share", c.Share, 0, 1), inRange(at+".weight", c.Votes(), 1, count.MaxWeight))
		if known[c.ID] {
			problems = append(problems, fmt.Errorf("%s.id: two classes have the id %.40q", at, c.ID))
		}
		known[c.ID] = true
		if len(w.Rounds) == 0 && !slices.ContainsFunc(w.Contests, func(contest Contest) bool { return w.openTo(contest, i) }) {
			problems = append(problems, fmt.Errorf("%s: no contest is open to %.40q", at, c.ID))
		}
	}
	if total := w.totalShare(); len(w.Classes) > 0 && math.Abs(total-1) > shareTolerance {
		problems = append(problems, fmt.Errorf("classes: each one's share adds up to %v, not 1", total))
	}
	problems = slices.DeleteFunc(problems, isNil)
	if len(problems) > 0 || len(w.Constituencies) > 0 { // Each of those weighs 1, and they may be too many to draw.
		return errors.Join(problems[:min(len(problems), maxProblems)]...)
	}
	roll, votes := w.Roll(), 0
	for i, c := range w.Classes {
		votes += roll.Members(i) * c.Votes()
	}
	return inRange("classes: the members' weight in all", votes, 0, count.MaxVotes)
}

// validateClassesOf checks the classes that the contests in a field name.
func (w *Workload) validateClassesOf(field string, contests []Contest) error {
	unknown := func(id string) bool { return !slices.ContainsFunc(w.Classes, func(c Class) bool { return c.ID == id }) }
	for i, c := range contests {
		if c.Classes != nil && len(c.Classes) == 0 {
			return fmt.Errorf("%s[%d].classes is empty: leave it out to open the contest to all", field, i)
		}
		if j := slices.IndexFunc(c.Classes, unknown); j >= 0 {
			return fmt.Errorf("%s[%d].classes: there is no class %.40q", field, i, c.Classes[j])
		}
	}
	return nil
}
