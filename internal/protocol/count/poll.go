package count

import (
	"slices"
	"sync"

	"hustings/internal/util/parallel"
)

// Poll is everything that a count starts from.
type Poll struct {
	// Form is the Version that the Result gets.
	Form      int
	Questions []Question
	Boxes     []Box
	Classes   []Turnout
	// Incomplete says that the paper ballots were given up.
	Incomplete bool
}

// Question is a contest, with the rules and facts that only its count needs.
type Question struct {
	Contest
	Older Older
	// Majority and Quorum belong to a motion, and may be empty.
	Majority Share
	Quorum   Quorum
	// Answers says that the candidates are answers to a question, and not people.
	Answers bool
	// DeclareTies leaves undecided each seat that turns on a tie.
	DeclareTies bool
	// Limits bound the seats by the candidates' Tags, which has a list for each.
	Limits []Limit
	Tags   [][]string
	// WithoutWinnersOf holds the ids of earlier contests. Their winners leave this one, if they have the same Names in both.
	WithoutWinnersOf []string
	Names            []string
	// Withdrawn lists candidates in rising order.
	Withdrawn []int
	// Direction is the option for which the chair casts the votes that were left to them, or 0.
	Direction int
	// Electorate is the number of members who may vote in the contest.
	Electorate int

	// electedElsewhere and departed list those who have won a linked contest, and those who have left since the count.
	electedElsewhere, departed []int
	// vacant is the number of seats that a recount fills.
	vacant int
	// realStages is set for the count without limits.
	realStages []Stage
	// effort lets a test survey a contest that is small enough to explore.
	effort effort
}

// isOut reports whether a candidate takes no part in the count.
func (q Question) isOut(c int) bool {
	return slices.Contains(q.Withdrawn, c) || slices.Contains(q.electedElsewhere, c) || slices.Contains(q.departed, c)
}

// among lists the candidates who have not withdrawn, and have the name of a winner of another contest.
func (q Question) among(other Question, winners []int) (list []int) {
	for i, name := range q.Names {
		won := slices.ContainsFunc(winners, func(c int) bool { return other.Names[c-1] == name })
		if won && !slices.Contains(q.Withdrawn, i+1) {
			list = append(list, i+1)
		}
	}
	return list
}

// Box is the opened papers of one ballot box.
type Box struct {
	// Questions holds, for each contest of the tally's layout, its index in the Poll.
	Questions []int
	// Weight is the number of votes that each paper carries.
	Weight int
	Tally  *Tally
	// Piles holds the paper ballots, which the Tally does not.
	Piles []Pile
}

// Count counts every contest, drawing any lots from seed. No tally may be added to meanwhile.
func (p *Poll) Count(seed Seed) *Result {
	r := &Result{Version: p.Form, Incomplete: p.Incomplete, Classes: p.Classes}
	if p.Incomplete {
		r.Contests = p.totalContests(seed)
	} else {
		r.Contests = p.countContests(seed)
		p.notePaper(r.Contests, seed)
	}
	for _, c := range p.Classes {
		r.Ballots += c.Voted()
		r.OnPaper += c.OnPaper
	}
	for _, b := range p.Boxes {
		t := b.Tally
		r.Boxes = append(r.Boxes, BoxResult{Papers: t.papers, Blank: t.blank, Spoiled: t.spoiled})
		r.Blank += t.blank
		r.Spoiled += t.spoiled
	}
	return r
}

// countContests counts all the contests at once, but for those that wait for another's winners.
func (p *Poll) countContests(seed Seed) []ContestResult {
	results := make([]ContestResult, len(p.Questions))
	counts := make([]func(), len(p.Questions))
	boxes, index := p.boxesByQuestion(), map[string]int{}
	for i, q := range p.Questions {
		index[q.ID] = i
		counts[i] = sync.OnceFunc(func() {
			for _, id := range q.WithoutWinnersOf {
				j := index[id]
				counts[j]()
				q.electedElsewhere = union(q.electedElsewhere, q.among(p.Questions[j], results[j].Winners))
			}
			results[i] = q.count(p.gatherFrom(boxes[i], i), seed.forContest(i), nil)
		})
	}
	parallel.Do(len(counts), 1, func(i, _ int) { counts[i]() })
	return results
}

func (p *Poll) boxesByQuestion() [][]Box {
	boxes := make([][]Box, len(p.Questions))
	for _, b := range p.Boxes {
		for _, question := range b.Questions {
			boxes[question] = append(boxes[question], b)
		}
	}
	return boxes
}

// count counts a contest. The protected candidates keep their seats.
func (q Question) count(votes *contestVotes, seed Seed, protected []int) (r ContestResult) {
	switch q.Rule {
	case Approval:
		r = countApproval(q, votes, protected, seed)
	case Motion:
		r = countMotion(q, votes, seed)
	default:
		r = countSTV(q, votes.papers, protected, seed)
	}
	r.Electorate = q.Electorate
	r.Short = votes.short
	r.Spoiled = votes.spoiled + votes.short
	r.Blank = votes.unspoiled - votes.short - r.Valid
	if !q.Older.DrawsUnvoted && r.restsOnLotsAlone(protected) {
		r.leaveUndecided(q, protected)
	} else if len(q.Limits) > 0 {
		q.Limits = nil
		q.Older.DrawsUnvoted = true
		if !q.Older.FreshLots {
			q.realStages = r.Stages
		}
		free := q.count(votes, seed, protected).Winners
		if !slices.Equal(free, r.Winners) {
			r.WithoutLimits = free
		}
	}
	return r
}

// contestVotes is what all the boxes hold for one contest.
type contestVotes struct {
	// These count papers, whatever their weight.
	valid, unspoiled, spoiled, short int
	// These are multiplied by the weights.
	validVotes, blankVotes int
	marks                  Totals
	papers                 *Papers
}

func (p *Poll) gather(question int) *contestVotes { return p.gatherFrom(p.Boxes, question) }

// gatherFrom looks only in some boxes, which include all that hold the contest.
func (p *Poll) gatherFrom(boxes []Box, question int) *contestVotes {
	q := p.Questions[question]
	v := &contestVotes{marks: make(Totals, q.Options()), papers: new(Papers)}
	for _, b := range boxes {
		at := slices.Index(b.Questions, question)
		if at < 0 {
			continue
		}
		c, unspoiled := &b.Tally.contests[at], b.Tally.papers-b.Tally.spoiled
		v.valid += c.valid
		v.unspoiled += unspoiled
		v.spoiled += b.Tally.spoiled
		v.validVotes += c.valid * b.Weight
		v.blankVotes += (unspoiled - c.valid) * b.Weight
		v.papers.share(&c.papers, b.Weight)
		for option, marks := range c.marks {
			v.marks[option] += marks * Votes(b.Weight)
		}
		v.addPiles(q, question, b)
	}
	if q.LeastMarks > 0 {
		v.setAsideShort(q)
	}
	return v
}

// setAsideShort takes out the papers with too few marks, and adds up the marks on the rest.
func (v *contestVotes) setAsideShort(q Question) {
	v.papers = v.papers.rewrite(func(options []int) []int {
		if q.IsShort(options, len(q.Withdrawn), q.Older) {
			return nil
		}
		return options
	})
	v.short = v.valid - v.papers.Len()
	v.valid = v.papers.Len()
	v.validVotes = 0
	for options, weight := range v.papers.All() {
		v.validVotes += weight
		for _, option := range options {
			v.marks[option-1] += Votes(weight) * OneVote
		}
	}
}

// Papers returns the rankings of the STV contest at an index as they were cast, but for the short ones,
// and the weight of the papers that leave it blank.
func (p *Poll) Papers(question int) (papers *Papers, blank int) {
	v := p.gather(question)
	return v.papers, v.blankVotes
}

// countMotion carries a motion that has both its majority and its quorum.
func countMotion(q Question, v *contestVotes, seed Seed) ContestResult {
	totals, chair := q.direct(v.marks)
	votesFor, against := int(totals[For-1]/OneVote), int(totals[Against-1]/OneVote)
	m := &MotionResult{Majority: q.Majority, VotesNeeded: (votesFor+against)/2 + 1, Quorum: q.Quorum, MembersNeeded: q.Quorum.Members(q.Electorate)}
	if q.Majority != "" {
		m.VotesNeeded = max(1, q.Majority.of(votesFor+against))
	}
	m.Chair = chair
	m.MajorityMet = votesFor >= m.VotesNeeded
	m.QuorumMet = v.valid >= m.MembersNeeded
	winner := Against
	if m.MajorityMet && m.QuorumMet {
		winner = For
	}
	return ContestResult{
		ID: q.ID, Rule: q.Rule, Valid: v.valid, ValidVotes: v.validVotes, Motion: m,
		Winners: []int{winner}, Stages: []Stage{{Stage: 1, Votes: totals}}, Seed: seed,
	}
}
