package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"hustings/internal/protocol/election"
)

// maxElections keeps a rehearsal's charter within its size.
const maxElections = 400

// Elections stands for Count separate elections. Each of its ranges has two numbers.
type Elections struct {
	Count         int       `json:"count"`
	Members       []int     `json:"members"`
	Turnout       float64   `json:"turnout"`
	OpensSeconds  []float64 `json:"opens_seconds"`
	ClosesSeconds []float64 `json:"closes_seconds"`
	Contests      []Contest `json:"contests"`
}

// An Election is one of those, as the seed draws it.
type Election struct {
	// Its electorate is Members of the list, from the one at First on, and wrapping round.
	First, Members, Voters int
	// Opens is when it is called, and Closes is a whole second.
	Opens, Closes time.Duration

	of       *Workload
	seed     Seed
	contests []Contest
}

// leastPoll is the time left to an election whose two ranges overlap, and which was drawn to close before its call.
const leastPoll = 20

// DrawElections returns each of the workload's.
func (w *Workload) DrawElections() (drawn []Election) {
	r := w.Seed.stream(streamElections, 0)
	within := func(span []float64) float64 { return span[0] + r.Float64()*(span[1]-span[0]) }
	for _, kind := range w.Elections {
		for range kind.Count {
			size := math.Exp(within([]float64{math.Log(float64(kind.Members[0])), math.Log(float64(kind.Members[1]))}))
			members, opens, closes := min(int(math.Round(size)), w.Members), within(kind.OpensSeconds), within(kind.ClosesSeconds)
			if kind.ClosesSeconds[0] <= kind.OpensSeconds[1] {
				closes = max(closes, opens+leastPoll)
			}
			drawn = append(drawn, Election{
				First: r.IntN(w.Members), Members: members, Voters: int(math.Round(kind.Turnout * float64(members))),
				Opens: seconds(opens), Closes: seconds(math.Ceil(closes)), of: w, seed: Seed(r.Uint64()), contests: kind.Contests,
			})
		}
	}
	return drawn
}

// Workload returns the election as one on its own, whose poll is open for a length of time. The faults stay with the whole.
func (e Election) Workload(open time.Duration) *Workload {
	w := *e.of
	w.Elections, w.Faults, w.Seed, w.Members, w.Contests = nil, nil, e.seed, e.Members, e.contests
	if !w.ByClock() {
		w.GraceSeconds = new(float64(minGraceSeconds))
	}
	arriving, late := max(open.Seconds()-2, 0.1), int(math.Round(0.4*float64(e.Voters)))
	segment := func(length float64, voters int) Segment { return Segment{length, (float64(voters) + 0.5) / length} }
	w.Arrivals = []Segment{segment(arriving*11/12, e.Voters-late), segment(arriving/12, late), {Seconds: 2}}
	return &w
}

func (w *Workload) validateElections() error {
	if len(w.Contests)+len(w.Arrivals)+len(w.Classes)+len(w.Constituencies) > 0 || w.TakesPaper() {
		return errors.New("elections: a workload with them has no contests, arrivals, classes, constituencies or paper of its own")
	}
	total, lastCall := 0, 0.0
	for i, kind := range w.Elections {
		at := fmt.Sprintf("elections[%d].", i)
		if len(kind.Members) != 2 || len(kind.OpensSeconds) != 2 || len(kind.ClosesSeconds) != 2 {
			return fmt.Errorf("%smembers, opens_seconds and closes_seconds must each be a range, such as [20, 300]", at)
		}
		if slices.ContainsFunc(kind.Contests, func(c Contest) bool { return c.Classes != nil }) {
			return fmt.Errorf("%scontests: such a contest has no classes", at)
		}
		err := errors.Join(
			inRange(at+"count", kind.Count, 1, maxElections), inRange(at+"turnout", kind.Turnout, 0, 1),
			inRange(at+"members[0]", kind.Members[0], 1, w.Members), inRange(at+"members[1]", kind.Members[1], kind.Members[0], maxMembers),
			inRange(at+"opens_seconds[0]", kind.OpensSeconds[0], 0, maxSeconds), inRange(at+"opens_seconds[1]", kind.OpensSeconds[1], kind.OpensSeconds[0], maxSeconds),
			inRange(at+"closes_seconds[0]", kind.ClosesSeconds[0], 0, maxSeconds), inRange(at+"closes_seconds[1]", kind.ClosesSeconds[1], max(kind.ClosesSeconds[0], kind.OpensSeconds[0]), maxSeconds),
			validateBallot(at+"contests", nil, kind.Contests),
			inRange(at+"contests: the candidates with photos", (&Workload{Contests: kind.Contests}).Photos(), 0, election.MaxImages))
		if err != nil {
			return err
		}
		total += kind.Count
		lastCall = max(lastCall, kind.OpensSeconds[1])
	}
	for i, f := range w.Faults {
		switch {
		case f.validate() != nil: // Validate names it.
		case f.Anchor() != AfterStart && !f.Anchor().IsStage():
			return fmt.Errorf("faults[%d]: with elections, a fault is at voting+Ns, or at a stage of a mixer's work", i)
		case f.Do == Destroy && w.Offset(f) <= seconds(lastCall):
			return fmt.Errorf("faults[%d].at: opening an election needs every group, so none can be destroyed before the last call", i)
		}
	}
	return inRange("elections: the count in all", total, 1, maxElections)
}
