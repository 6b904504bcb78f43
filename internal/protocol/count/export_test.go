package count

// The tests lie outside the package, since package blt reads their ballots. This is what they need from inside.

// Count counts the tally as a whole election of version 1, which has one box.
func (t *Tally) Count(seed Seed) *Result {
	p := Poll{Form: 1, Boxes: []Box{{Weight: 1, Tally: t}}, Classes: []Turnout{{Ballots: t.papers}}}
	for i, c := range t.layout.contests {
		p.Questions, p.Boxes[0].Questions = append(p.Questions, Question{Contest: c, Older: Older{DrawsUnvoted: true}}), append(p.Boxes[0].Questions, i)
	}
	return p.Count(seed)
}

func (t *Tally) Papers(contest int) *Papers           { return &t.contests[contest].papers }
func (l *Layout) Contests() []Contest                 { return l.contests }
func (s Share) Of(total int) int                      { return s.of(total) }
func (s Seed) Draw(stage int, candidates []int) []int { return s.draw(stage, candidates) }

func CountMotion(q Question, valid int, marks Totals) ContestResult {
	return countMotion(q, &contestVotes{valid: valid, marks: marks}, Seed{})
}

// Surveyed returns the contest with every fork left to a survey of some number of steps.
func (q Question) Surveyed(steps int) Question {
	q.effort = effort{exploration: 1, survey: steps}
	return q
}

// Recount counts the first contest's papers under the rules of q, with some options seated already.
func (p *Poll) Recount(q Question, seated []int) ContestResult {
	return q.count(p.gather(0), Seed{}, seated)
}
