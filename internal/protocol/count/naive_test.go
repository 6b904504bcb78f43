package count_test

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	. "hustings/internal/protocol/count"
)

// naive follows docs/specification/seats.md and stv.md word by word. It keeps one slip for each vote,
// tries every set of candidates against the limits, and shares only the lot with the real count.
// Its numbers are in units of 10⁻⁹ under every rule, so it is for small contests only.
type naive struct {
	naiveStart
	slips []*slip
	state map[int]string // "continuing", "elected", "doomed" or nothing
	// options counts the candidates and the copies of "Re-open nominations".
	options int
	// size is the number of seats that can be filled, and slates the sets of that size which meet the limits.
	size   int
	slates [][]int
	totals []map[int]int64 // by stage
	quota  int64
	tied   []int
	done   bool
	// script says whom to take at each lot, under declared ties. fork is the lot that came after those.
	script, fork []int
}

// naiveStart is all that a naive count or recount starts from.
type naiveStart struct {
	Question
	seed  Seed
	piles []pile
	// absent lists those who have won elsewhere or have left. In a recount, seated lists the options that have a seat, and vacant seats are open.
	absent, seated []int
	vacant         int
}

func (s naiveStart) followsCourses() bool {
	return s.DeclareTies && s.Rule.Ranked() && !s.Older.DrawsTies
}

const tooManyCourses = "too many courses"

// count tries every way in which the lots could fall, if ties are declared. It has no short cut for those who have no votes.
func (s naiveStart) count() string {
	if !s.followsCourses() {
		return newNaive(s).count()
	}
	wins, ends, fewest, most := map[int]int{}, 0, s.Seats, 0
	for scripts := [][]int{nil}; len(scripts) > 0; scripts = scripts[1:] {
		if len(scripts) > 100 {
			return tooManyCourses
		}
		n := newNaive(s)
		n.script = scripts[0]
		n.count()
		for _, c := range n.fork {
			scripts = append(scripts, append(slices.Clone(scripts[0]), c))
		}
		if n.fork != nil {
			continue
		}
		ends++
		people := pick(n.tied, func(c int) bool { return c <= s.Candidates })
		for _, c := range people {
			wins[c] += 0
		}
		for _, c := range n.winners() {
			wins[c]++
		}
		taken := len(n.winners()) + min(n.open(), len(people))
		most = max(most, taken)
		if len(people) < len(n.tied) {
			taken = len(n.winners())
		}
		fewest = min(fewest, taken)
	}
	possible := slices.Sorted(maps.Keys(wins))
	sure := pick(possible, func(c int) bool { return wins[c] == ends })
	return fmt.Sprintln(sure, pick(possible, func(c int) bool { return wins[c] < ends }), fewest < most, most-len(sure))
}

type slip struct {
	ranking []int
	holder  int
	value   int64
	// arrived is the stage at which the holder got it.
	arrived int
}

const nano = 1_000_000_000

func newNaive(q naiveStart) *naive {
	n := &naive{naiveStart: q, state: map[int]string{}, options: q.Candidates, size: q.Seats}
	if q.vacant > 0 {
		n.size = len(q.seated) + q.vacant
	}
	for c := 1; c <= q.Candidates; c++ {
		if !n.isOut(c) {
			n.state[c] = "continuing"
		}
	}
	if len(q.Limits) > 0 {
		n.listSlates()
	}
	if q.Reopen && q.Rule.Ranked() {
		n.options += q.Seats
		n.state[q.Candidates+1] = "continuing"
	}
	for _, p := range q.piles {
		isExcused := slices.Equal(p.marks, []int{q.Candidates + 1}) || q.Older.ReopenExcuses && slices.Contains(p.marks, q.Candidates+1)
		if len(p.marks) < min(q.LeastMarks, q.Candidates-len(q.Withdrawn)) && !isExcused {
			continue
		}
		var ranking []int
		for _, c := range p.marks {
			ranking = append(ranking, c)
			for further := c + 1; c > q.Candidates && further <= n.options; further++ {
				ranking = append(ranking, further)
			}
		}
		for range p.copies * p.weight {
			n.slips = append(n.slips, &slip{ranking: ranking, value: nano, holder: n.choice(ranking), arrived: 1})
		}
	}
	return n
}

func (n *naive) isOut(c int) bool {
	return slices.Contains(n.Withdrawn, c) || slices.Contains(n.absent, c)
}

func (n *naive) needsSeat(c int) bool { return !slices.Contains(n.seated, c) }

func (n *naive) contenders() []int {
	return pick(n.having("continuing"), func(c int) bool { return n.needsSeat(c) || c > n.Candidates })
}

func (n *naive) winners() []int {
	all := slices.Compact(slices.Sorted(slices.Values(append(n.having("elected"), n.seated...))))
	return pick(all, func(c int) bool { return c <= n.Candidates })
}

// draw takes one of those who are level. Past the end of a script it takes anyone, since that count is thrown away.
func (n *naive) draw(level []int) int {
	switch {
	case len(level) == 1 || !n.followsCourses():
		return n.seed.Draw(len(n.totals)+1, level)[0]
	case len(n.script) > 0:
		taken := n.script[0]
		n.script = n.script[1:]
		return taken
	case n.fork == nil:
		n.fork = level
	}
	return level[0]
}

func pick[T any](from []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(from), func(x T) bool { return !keep(x) })
}

func (n *naive) holders(slate []int, tag string) int {
	return len(pick(slate, func(c int) bool { return slices.Contains(n.Tags[c-1], tag) }))
}

func (n *naive) listSlates() {
	n.slates = [][]int{nil}
	for _, c := range n.having("continuing") {
		for _, slate := range n.slates {
			n.slates = append(n.slates, append(slices.Clone(slate), c))
		}
	}
	for _, l := range n.Limits {
		n.slates = pick(n.slates, func(s []int) bool {
			return len(s) <= n.size && len(s)-len(pick(s, n.needsSeat)) == len(n.seated) && (l.Most == 0 || n.holders(s, l.Tag) <= l.Most)
		})
	}
	n.size = len(slices.MaxFunc(n.slates, func(a, b []int) int { return len(a) - len(b) }))
	n.slates = pick(n.slates, func(s []int) bool { return len(s) == n.size })
	for _, l := range n.Limits {
		best := 0
		for _, s := range n.slates {
			best = max(best, n.holders(s, l.Tag))
		}
		n.slates = pick(n.slates, func(s []int) bool { return n.holders(s, l.Tag) >= min(best, l.Least) })
	}
}

// possible reports whether some possible result holds in, if that is a candidate, and none of out.
func (n *naive) possible(in int, out ...int) bool {
	return len(n.Limits) == 0 || slices.ContainsFunc(n.slates, func(slate []int) bool {
		for c := 1; c <= n.Candidates; c++ {
			must := c == in || n.state[c] == "elected"
			may := must || n.state[c] == "continuing" && !slices.Contains(out, c)
			if held := slices.Contains(slate, c); held && !may || !held && must {
				return false
			}
		}
		return true
	})
}

func (n *naive) having(state string) (list []int) {
	for c := 1; c <= n.options; c++ {
		if n.state[c] == state {
			list = append(list, c)
		}
	}
	return list
}

func (n *naive) choice(ranking []int) int {
	return append(pick(ranking, func(c int) bool { return n.state[c] == "continuing" }), 0)[0]
}

func (n *naive) open() int {
	return n.size - len(n.seated) - len(pick(n.having("elected"), n.needsSeat))
}
func (n *naive) now() map[int]int64 { return n.totals[len(n.totals)-1] }

func (n *naive) field(without ...int) (field int) {
	for _, c := range pick(n.contenders(), func(c int) bool { return !slices.Contains(without, c) }) {
		field++
		if c > n.Candidates {
			field += n.open() - 1
		}
	}
	return field
}

func (n *naive) unguarded() []int {
	return pick(n.contenders(), func(c int) bool { return n.possible(0, c) })
}

func (n *naive) set(state string, candidates ...int) {
	for _, c := range candidates {
		n.state[c] = state
	}
}

// best keeps those with the highest total (sign 1) or the lowest (-1) now, and then at each of some stages.
func (n *naive) best(among []int, sign int64, stages []map[int]int64) []int {
	for _, totals := range append([]map[int]int64{n.now()}, stages...) {
		among = pick(among, func(c int) bool {
			return !slices.ContainsFunc(among, func(other int) bool { return sign*totals[other] > sign*totals[c] })
		})
	}
	return among
}

// elect takes groups in order. It returns one that was too large, if lots are not allowed.
func (n *naive) elect(qualifies func(c int) bool, history []map[int]int64, lots bool) []int {
	for left := n.having("continuing"); len(left) > 0 && n.open() > 0; {
		group := n.best(left, 1, history)
		left = pick(left, func(c int) bool { return !slices.Contains(group, c) })
		if !qualifies(group[0]) {
			break
		}
		n.set("elected", pick(group, func(c int) bool { return !n.needsSeat(c) })...)
		group = pick(group, func(c int) bool { return n.needsSeat(c) && n.possible(c) })
		if !lots && len(group) > n.open() {
			return group
		}
		for _, c := range n.seed.Draw(len(n.totals), group) {
			if n.open() > 0 && n.possible(c) {
				n.set("elected", c)
			}
		}
	}
	return nil
}

func (n *naive) endStage(totals map[int]int64, qualifies func(c int) bool) {
	n.totals = append(n.totals, totals)
	live := pick(n.having("continuing"), func(c int) bool { return c > n.Candidates })
	switch {
	case n.followsCourses():
		n.tied = n.elect(qualifies, nil, false)
	case n.Rule == ERS97:
		n.elect(qualifies, n.totals, false)
	default:
		n.elect(qualifies, nil, true)
	}
	n.done = n.open() == 0 || n.tied != nil
	if n.done {
		return
	}
	if len(live) > 0 && n.state[live[0]] == "elected" {
		n.set("continuing", live[0]+1)
	}
	n.set("doomed", pick(n.having("continuing"), func(c int) bool { return !n.possible(c) })...)
	n.fillLastSeats()
}

func (n *naive) fillLastSeats() {
	n.done = n.field() <= n.open()
	for _, c := range pick(n.contenders(), func(int) bool { return n.done }) {
		n.set("elected", c)
		for further := c + 1; c > n.Candidates && n.open() > 0; further++ {
			n.set("elected", further)
		}
	}
}

// loser draws one of those who are level, or declares their tie.
func (n *naive) loser(level []int, history []map[int]int64) []int {
	unwanted := pick(level, func(c int) bool {
		return c <= n.Candidates && !slices.ContainsFunc(n.slips, func(s *slip) bool {
			at := slices.Index(s.ranking, c)
			return at >= 0 && !slices.Contains(s.ranking[:at], n.Candidates+1)
		})
	})
	if !n.Older.DrawsTies && slices.Max(level) > n.Candidates && len(unwanted) > 0 {
		return []int{n.draw(n.best(unwanted, -1, history))}
	}
	continuing := n.contenders()
	if !n.followsCourses() && history != nil {
		level = n.best(level, -1, history)
	}
	if n.DeclareTies && len(level) > 1 && (len(level) == len(continuing) || n.field() == n.open()+1) {
		n.set("elected", pick(continuing, func(c int) bool { return !slices.Contains(level, c) })...)
		n.tied = level
		n.done = true
		return nil
	}
	if history != nil {
		level = n.best(level, -1, history)
	}
	return []int{n.draw(level)}
}

// exclude reports whether papers must move.
func (n *naive) exclude(candidates []int) bool {
	n.set("", candidates...)
	if !n.done && n.Rule != ScottishSTV && n.field() <= n.open() {
		n.totals = append(n.totals, n.now())
		n.fillLastSeats()
	}
	return !n.done
}

func (n *naive) heldBy(candidates ...int) []*slip {
	return pick(n.slips, func(s *slip) bool { return slices.Contains(candidates, s.holder) })
}

func (n *naive) move(s *slip, value int64) {
	s.value = value
	s.holder = n.choice(s.ranking)
	s.arrived = len(n.totals) + 1
	if value == 0 {
		s.holder = 0
	}
}

// held adds up the slips. Those whose surplus has moved keep the quota.
func (n *naive) held(moved []int) (totals map[int]int64, sum int64) {
	totals = map[int]int64{}
	for _, s := range pick(n.slips, func(s *slip) bool { return s.holder != 0 }) {
		totals[s.holder] += s.value
	}
	for _, c := range moved {
		totals[c] = n.quota
	}
	for _, v := range totals {
		sum += v
	}
	return totals, sum
}

func (n *naive) overQuota() []int {
	return pick(n.having("elected"), func(c int) bool { return n.now()[c] > n.quota })
}

func (n *naive) scottish() {
	_, valid := n.held(nil)
	n.quota = (valid/nano/int64(n.Seats+1) + 1) * nano
	for moved := []int(nil); !n.done; {
		totals, _ := n.held(moved)
		n.endStage(totals, func(c int) bool { return totals[c] >= n.quota })
		latestFirst := slices.Clone(n.totals)
		slices.Reverse(latestFirst)
		out := n.having("doomed")
		switch {
		case n.done:
			return
		case out == nil && len(n.overQuota()) > 0:
			from := n.draw(n.best(n.overQuota(), 1, latestFirst))
			for _, s := range n.heldBy(from) {
				n.move(s, s.value/10_000*(totals[from]-n.quota)/totals[from]*10_000)
			}
			moved = append(moved, from)
			continue
		case out == nil:
			out = n.loser(n.best(n.unguarded(), -1, nil), latestFirst)
		}
		n.exclude(out)
		for _, s := range n.heldBy(out...) {
			n.move(s, s.value)
		}
	}
}

func (n *naive) ers97() {
	const cent = nano / 100
	var moved []int
	end := func() {
		totals, sum := n.held(moved)
		if n.having("elected") == nil {
			n.quota = (sum + int64(n.Seats+1)*cent - 1) / (int64(n.Seats+1) * cent) * cent
		}
		n.endStage(totals, func(c int) bool {
			active := sum
			for _, winner := range n.having("elected") {
				active -= min(totals[winner], n.quota)
			}
			return totals[c] > 0 && (totals[c] >= n.quota || totals[c]*int64(n.Seats-len(n.having("elected"))+1) >= active)
		})
	}
	for end(); !n.done; {
		out := n.having("doomed")
		if out == nil {
			out = n.trailing()
		}
		if out == nil && len(n.overQuota()) > 0 {
			from := n.draw(n.best(n.overQuota(), 1, n.totals))
			last := slices.MaxFunc(n.heldBy(from), func(a, b *slip) int { return a.arrived - b.arrived }).arrived
			batch := pick(n.heldBy(from), func(s *slip) bool { return s.arrived == last && n.choice(s.ranking) != 0 })
			for _, s := range batch {
				n.move(s, min(s.value, (n.now()[from]-n.quota)/int64(len(batch))/cent*cent))
			}
			moved = append(moved, from)
			end()
			continue
		}
		if out == nil {
			out = n.loser(n.best(n.unguarded(), -1, nil), n.totals)
		}
		for more := n.exclude(out); more; more = !n.done && len(n.heldBy(out...)) > 0 {
			highest := int64(0)
			for _, s := range n.heldBy(out...) {
				highest = max(highest, s.value)
			}
			for _, s := range pick(n.heldBy(out...), func(s *slip) bool { return s.value == highest }) {
				n.move(s, s.value)
			}
			end()
		}
	}
}

// trailing tries each total as the line below which ERS97 excludes everyone.
func (n *naive) trailing() (most []int) {
	var surplus int64
	for _, c := range n.overQuota() {
		surplus += n.now()[c] - n.quota
	}
	lowest := n.now()[n.best(n.unguarded(), -1, nil)[0]]
	if n.Older.SurplusFirst && len(pick(n.unguarded(), func(c int) bool { return n.now()[c] < lowest+surplus })) > 1 {
		return nil
	}
	for _, next := range n.unguarded() {
		below := pick(n.unguarded(), func(c int) bool { return n.now()[c] < n.now()[next] })
		sum := surplus
		for _, c := range below {
			sum += n.now()[c]
		}
		if len(below) > len(most) && sum <= n.now()[next] && (len(below) == 1 || n.field(below...) >= n.open() && n.possible(0, below...)) {
			most = below
		}
	}
	return most
}

// up returns a times b over c, rounded up.
func up(a, b, c int64) int64 {
	product := new(big.Int).Mul(big.NewInt(a), big.NewInt(b))
	return product.Add(product, big.NewInt(c-1)).Quo(product, big.NewInt(c)).Int64()
}

func (n *naive) distribute(keep map[int]int64) (totals map[int]int64, surplus int64) {
	totals = map[int]int64{}
	var sum int64
	for _, s := range n.slips {
		left := int64(nano)
		for _, c := range pick(s.ranking, func(c int) bool { return n.state[c] != "" }) {
			kept := (left*keep[c] + nano - 1) / nano
			totals[c] += kept
			sum += kept
			left -= kept
		}
	}
	n.quota = sum/int64(n.Seats+1) + 1
	for _, c := range n.having("elected") {
		surplus += totals[c] - n.quota
	}
	return totals, max(0, surplus)
}

func (n *naive) meek() {
	keep := map[int]int64{}
	for c := 1; c <= n.options; c++ {
		keep[c] = nano
	}
	for !n.done {
		totals, surplus := n.distribute(keep)
		qualifies := func(c int) bool { return totals[c] >= n.quota }
		for before := surplus + 1; !slices.ContainsFunc(n.having("continuing"), qualifies) && surplus >= 1000 && surplus < before; {
			for _, c := range n.having("elected") {
				keep[c] = min(nano, up(up(keep[c], n.quota, nano), nano, totals[c]))
			}
			before = surplus
			totals, surplus = n.distribute(keep)
		}
		qualified := slices.ContainsFunc(n.having("continuing"), qualifies)
		n.endStage(totals, qualifies)
		if out := n.having("doomed"); out != nil {
			n.exclude(out)
		} else if !qualified && !n.done {
			lowest := totals[n.best(n.unguarded(), -1, nil)[0]]
			n.exclude(n.loser(pick(n.unguarded(), func(c int) bool { return totals[c] <= lowest+surplus }), nil))
		}
	}
}

func (n *naive) approval() {
	totals := map[int]int64{}
	for _, s := range n.slips {
		for _, c := range pick(s.ranking, func(c int) bool { return !n.isOut(c) }) {
			totals[c] += nano
		}
	}
	n.totals = append(n.totals, totals)
	n.tied = n.elect(func(c int) bool { return !n.Reopen || totals[c] > totals[n.Candidates+1] }, nil, !n.DeclareTies)
}

// count returns who won, who is tied, the seats re-opened and undecided, and every total at every stage.
func (n *naive) count() string {
	map[Rule]func(){ScottishSTV: n.scottish, ERS97: n.ers97, Meek: n.meek, Approval: n.approval}[n.Rule]()
	winners := n.winners()
	reopened, undecided := 0, 0
	if n.tied != nil {
		undecided = n.open()
	}
	if n.Reopen {
		reopened = n.Seats - len(winners) - undecided
	}
	summary := fmt.Sprintln(winners, n.tied, reopened, undecided)
	for _, totals := range n.totals {
		for c := 1; c <= max(n.options, n.Options()); c++ {
			summary += fmt.Sprintf(" %d.%09d", totals[c]/nano, totals[c]%nano)
		}
		summary += "\n"
	}
	return summary
}

// summarise writes a real count as naive.count does.
func summarise(r ContestResult) string {
	summary := fmt.Sprintln(r.Winners, r.Tied, r.Reopened, r.Undecided)
	for _, stage := range r.Stages {
		for c := range stage.Votes {
			summary += " " + string(stage.Total(c+1))
			if r.Rule != Meek {
				summary += "0000"
			}
		}
		summary += "\n"
	}
	return summary
}
