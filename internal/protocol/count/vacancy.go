package count

import (
	"fmt"
	"slices"
)

// Vacancy is the recount after one candidate has left.
type Vacancy struct {
	Departed int `json:"departed"`
	// Replacement is 0 if the departed candidate held no seat, or if no candidate was left.
	Replacement int `json:"replacement"`
	// Protected lists those who kept their seats.
	Protected []int `json:"protected"`
	// Recount is nil if the departed candidate held no seat.
	Recount *ContestResult `json:"recount,omitempty"`
}

// FillVacancies takes candidates out of the contest at an index, one after another. Each
// time that this empties a seat, it counts the same papers again with the same seed,
// protecting those who still sit. It also returns who sits in the end.
func (p *Poll) FillVacancies(question int, seed Seed, departed []int) (vacancies []Vacancy, sitting []int, err error) {
	again := *p
	again.Questions, seed = slices.Clone(p.Questions), seed.forContest(question)
	q := &again.Questions[question]
	if q.Rule == Motion {
		return nil, nil, fmt.Errorf("contest %q is a motion, and has no seats", q.ID)
	}
	sitting = again.count(question, seed, nil).Winners
	for _, c := range departed {
		if c < 1 || c > q.Candidates {
			return nil, nil, fmt.Errorf("there is no candidate %d: they run from 1 to %d", c, q.Candidates)
		}
		if slices.Contains(q.Withdrawn, c) {
			return nil, nil, fmt.Errorf("candidate %d has withdrawn or left already", c)
		}
		q.Withdrawn = slices.Sorted(slices.Values(append(slices.Clone(q.Withdrawn), c)))
		v := Vacancy{Departed: c, Protected: slices.DeleteFunc(slices.Clone(sitting), func(other int) bool { return other == c })}
		if len(v.Protected) < len(sitting) {
			v.Recount = new(again.count(question, seed, v.Protected))
			sitting = v.Recount.Winners
			if i := slices.IndexFunc(sitting, func(c int) bool { return !slices.Contains(v.Protected, c) }); i >= 0 {
				v.Replacement = sitting[i]
			}
		}
		vacancies = append(vacancies, v)
	}
	return vacancies, sitting, nil
}
