package count

import (
	"cmp"
	"slices"
)

// Voters is one class of a contest's electorate.
type Voters struct {
	// Class is the class's id.
	Class  string
	Weight int
	Turnout
}

// Margin says how close a contest was. It is worked out from the result alone, so it
// takes each ballot to be the heaviest, and on the side, that would do the most.
type Margin struct {
	// Ballots is a proved bound: no fewer could have changed the outcome, had they been marked
	// differently, added or left out.
	Ballots int `json:"ballots"`
	// Unknown says that no bound is known but 1, as when STV fills several seats by transfers.
	Unknown bool `json:"unknown,omitempty"`
	// Classes says how many of those are of each class. It is empty if any would do.
	Classes map[string]int `json:"classes,omitempty"`
	// Stage is the closest stage of an STV count. That many ballots could have changed
	// that stage, which need not change who wins.
	Stage int `json:"stage,omitempty"`
	// ByUnused is false only if no ballots cast with the unused credentials could have changed the outcome.
	ByUnused bool `json:"by_unused_credentials"`
}

// A gap is what the losing side lacks. Each vote that changes sides takes changed from
// it, and each new vote takes added.
type gap struct{ size, changed, added int }

// Margin returns nil if no ballots could have changed the outcome, as when nobody lost.
func (r *ContestResult) Margin(electorate []Voters) *Margin {
	if r.IsIncomplete() {
		return nil
	}
	if !r.hasKnownMargin() {
		return &Margin{Ballots: 1, Unknown: true, ByUnused: slices.ContainsFunc(electorate, func(v Voters) bool { return v.Claims > v.Ballots })}
	}
	g, stage, contested := r.closest()
	if !contested {
		return nil
	}
	var all, unused []supply
	idle := 0
	for _, v := range electorate {
		all = append(all, supply{v.Class, v.Voted(), v.Weight * g.changed}, supply{v.Class, v.Members - v.Voted(), v.Weight * g.added})
		unused = append(unused, supply{v.Class, v.Claims - v.Ballots, v.Weight * g.added})
		idle = idle + v.Claims - v.Ballots
	}
	m := &Margin{Stage: stage}
	_, _, m.ByUnused = fill(g.size, unused)
	var possible bool
	m.Ballots, m.Classes, possible = fill(g.size, all)
	if q := r.Motion; q != nil && q.MembersNeeded > 0 {
		// A quorum counts members, whatever their weight.
		short := q.MembersNeeded - r.Valid
		if r.Winners[0] == For && 1-short <= m.Ballots {
			m.Ballots = 1 - short
			m.Classes = nil
		} else if short >= m.Ballots {
			m.Ballots = short
			m.Classes = nil
		}
		m.ByUnused = m.ByUnused && short <= idle
		possible = possible && q.MembersNeeded <= r.Electorate
	}
	if !possible {
		return nil
	}
	if !slices.ContainsFunc(electorate, func(v Voters) bool { return v.Weight != electorate[0].Weight }) {
		m.Classes = nil
	}
	return m
}

func (r *ContestResult) hasKnownMargin() bool {
	// A ballot can move the quota, and with it every surplus and the stage at which each candidate stops taking transfers.
	hasSurpluses := r.Rule.Ranked() && r.Seats > 1 && (len(r.Stages) > 1 || r.Reopen)
	return !hasSurpluses && len(r.Limits) == 0 && len(r.WithoutWinnersOf) == 0 && r.Undecided == 0
}

// supply is some members of a class, each of whom could take the same from a gap.
type supply struct {
	class         string
	members, each int
}

// fill takes the members who do the most first, until they have made up size.
func fill(size int, from []supply) (ballots int, classes map[string]int, filled bool) {
	slices.SortStableFunc(from, func(a, b supply) int { return cmp.Compare(b.each, a.each) })
	classes = map[string]int{}
	for _, s := range from {
		if size > 0 && s.members > 0 && s.each > 0 {
			n := min(s.members, (size+s.each-1)/s.each)
			ballots += n
			classes[s.class] += n
			size = size - n*s.each
		}
	}
	return ballots, classes, size <= 0
}

// closest returns the smallest gap in a count whose margin is known, and for STV its stage.
func (r *ContestResult) closest() (g gap, stage int, contested bool) {
	if r.Rule == Motion {
		return r.motionGap(), 0, true
	}
	continuing := map[int]bool{}
	for option := range r.Stages[0].Votes {
		continuing[option+1] = !r.isOut(option + 1)
	}
	leads, changed := r.approvalLeads, 2
	if r.Rule.Ranked() {
		leads = r.stvLeads
		changed = r.Seats + 1
	}
	all := leads(continuing)
	if len(all) == 0 {
		return gap{}, 0, false
	}
	least := slices.MinFunc(all, func(a, b lead) int { return cmp.Or(cmp.Compare(a.votes, b.votes), cmp.Compare(b.stage, a.stage)) })
	// To draw level is enough, since the tie might then go the other way.
	return gap{max(1, int((least.votes+OneVote-1)/OneVote)), changed, 1}, least.stage, true
}

// A lead is how far one decision of a count was from going the other way.
type lead struct {
	votes Votes
	stage int
}

func (r *ContestResult) approvalLeads(standing map[int]bool) (leads []lead) {
	votes := r.Stages[0].Votes
	for _, c := range r.Winners {
		standing[c] = false
	}
	if losers := votes.of(standing); len(losers) > 0 && len(r.Winners) > 0 {
		leads = append(leads, lead{votes: votes.lowest(r.Winners) - slices.Max(losers)})
	}
	if r.Reopened > 0 {
		standing[len(votes)] = false
		for _, loser := range votes.of(standing) {
			leads = append(leads, lead{votes: votes[len(votes)-1] - loser})
		}
	}
	return leads
}

func (r *ContestResult) stvLeads(continuing map[int]bool) (leads []lead) {
	for i, s := range r.Stages {
		if excluded := s.AllExcluded(); len(excluded) > 0 {
			each := exclusionLeads(r.Stages[i-1].Votes.of(continuing))
			if r.Rule == ERS97 { // Its stages do not show where a smaller exclusion would have led.
				each = each[len(excluded)-1:][:1]
			}
			leads = append(leads, lead{slices.Max(each), s.Stage})
		}
		for _, c := range slices.Concat(s.AllExcluded(), s.Elected) {
			continuing[c] = false
		}
	}
	last := r.Stages[len(r.Stages)-1]
	if len(last.Votes.of(continuing)) > 0 {
		// This is how far all the votes still in the count must grow before the last winner lacks a quota of them.
		spare := last.Votes.lowest(last.Elected) * Votes(r.Seats+1)
		for _, v := range last.Votes {
			spare -= v
		}
		leads = append(leads, lead{spare, last.Stage})
	}
	return leads
}

// lowest returns the least of some candidates' totals.
func (t Totals) lowest(candidates []int) Votes {
	return t[slices.MinFunc(candidates, func(a, b int) int { return cmp.Compare(t[a-1], t[b-1]) })-1]
}

// of returns some candidates' totals, in rising order.
func (t Totals) of(candidates map[int]bool) (totals []Votes) {
	for i, v := range t {
		if candidates[i+1] {
			totals = append(totals, v)
		}
	}
	slices.Sort(totals)
	return totals
}

// exclusionLeads gives how far the lowest one, the lowest two and so on of some rising totals together
// trail the next. It makes no odds which of them goes first.
func exclusionLeads(totals []Votes) (leads []Votes) {
	var behind Votes
	for k := range len(totals) - 1 {
		behind += totals[k]
		leads = append(leads, max(0, totals[k+1]-behind))
	}
	return leads
}

// motionGap is in units of one vote over the majority's denominator.
func (r *ContestResult) motionGap() gap {
	votesFor, against := int(r.Stages[0].Votes[For-1]/OneVote), int(r.Stages[0].Votes[Against-1]/OneVote)
	n, d, tie := 1, 2, 1
	if r.Motion.Majority != "" {
		n, d = r.Motion.Majority.fraction()
		tie = 0
	}
	switch spare := votesFor*(d-n) - against*n - tie; {
	case r.Winners[0] == For:
		return gap{spare + 1, d, n}
	case votesFor+against == 0:
		return gap{1, 1, 1}
	default:
		return gap{-spare, d, d - n}
	}
}
