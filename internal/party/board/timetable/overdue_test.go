package timetable

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/planttest"
)

const hour, day = int64(3600), int64(24 * 3600)

// A lossyPoll is one replica's view of an election in which keys may be lost. Its clock moves by the hour.
type lossyPoll struct {
	*electiontest.Poll
	*rand.Rand
	t      *testing.T
	limits Limits
	// now is the time, awake is when the replica last started or woke, and looked is when it last looked at its clock.
	now, awake, looked int64
}

func (v *lossyPoll) start() {
	v.limits.Uptime = NewUptime(time.Unix(v.now, 0))
	v.awake, v.looked = v.now, v.now
}

// await lets time pass, with a spell in which the replica is off or asleep, until something is due. It returns that, and
// fails unless it falls due at the first hour that is a limit after from, and a notice after the replica's start or waking.
func (v *lossyPoll) await(from, limit int64) election.Entry {
	if v.IntN(3) == 0 {
		v.now += v.Int64N(30*24) * hour
		if v.IntN(2) == 0 {
			v.start()
		}
	}
	if v.now > v.looked+hour {
		v.awake = v.now
	}
	want := max(from+limit, v.awake+min(limit, day), v.now)
	for ; v.now <= want; v.now += hour {
		v.looked = v.now
		if due := v.limits.Due(time.Unix(v.now, 0)); due != nil {
			if v.now < want {
				v.t.Fatalf("a %s entry is due %d hours early", due.Kind(), (want-v.now)/hour)
			}
			return due
		}
	}
	v.t.Fatal("the saved ballots stay uncounted")
	return nil
}

// close returns the closing time as last announced.
func (v *lossyPoll) close(endLimit int64) (closing int64) {
	closing = v.Closes
	if v.IntN(2) == 0 {
		closing += (1 + v.Int64N(500)) * hour
		v.Post(&election.Extend{Deadline: closing})
	}
	v.now = closing
	if v.IntN(3) == 0 {
		v.now = v.Opens
		v.Post(&election.Stop{}, &election.LastCall{})
		v.limits.Chart.Closing.Set(record.Closing{LastCallAt: v.now})
	}
	if v.HasStamps() && v.IntN(2) == 0 { // The issuers are gone, and so is the officer.
		v.Post(v.await(v.now, endLimit))
		if due := v.State.Due().Entry; due != nil {
			v.Post(due)
		}
		v.Report(election.Report{}, 1000*v.now, 1000*(v.now+v.GraceSeconds+5))
		if v.State.Due().Entry == nil {
			v.t.Fatal("the replicas' end does not close the poll")
		}
	} else {
		v.now += v.Int64N(2) * v.Int64N(600) * hour // The board may be down.
	}
	if v.State.Summary().Phase == election.Voting {
		v.LastCall()
	}
	v.Post(v.AwaitClose())
	v.limits.Chart.Closing.Set(record.Closing{ClosedAt: v.now})
	return closing
}

// paperSteps returns all that the registrars would log, without the officer, for two papers against the motion.
func (v *lossyPoll) paperSteps() []election.Entry {
	last := &election.Papers{By: election.Party{Role: election.Registrar, Index: v.IntN(2)}, Piles: []election.Pile{electiontest.Pile(2, 2, count.Against)}}
	first := &election.Papers{By: election.Party{Role: election.Registrar}, Next: v.PapersHash(last), Piles: []election.Pile{electiontest.Pile(0, 2, 2)}}
	return []election.Entry{
		&election.Marks{Number: 1, Slots: []int{3, 4}}, &election.Marks{Registrar: 1, Number: 1, Slots: []int{3, 4}},
		&election.Attest{Number: 1, Papers: v.PapersHash(first)}, &election.Attest{Registrar: 1, Number: 1, Papers: v.PapersHash(first)}, first, last,
	}
}

// Whichever keys of the officer and the registrars are lost, and whenever, the saved ballots are counted at the
// limit and no earlier. The papers count whole or not at all, and without them nobody wins.
func TestNoLostKeyLeavesBallotsUncounted(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			papersLimit, endLimit := 14*day, 14*day
			p := electiontest.New(t, electiontest.Config{Members: 6, Mixers: 1, Issuers: 1, Replicas: 1, Edit: func(m *election.Manifest) {
				electiontest.TakePaper(m)
				m.ClosesByHand, m.GraceSeconds = true, 10*random.Int64N(3)
				if random.IntN(2) == 0 {
					m.HeldUntil = m.Closes + (1+random.Int64N(700))*hour
				}
				if random.IntN(2) == 0 {
					papersLimit, endLimit = (1+random.Int64N(60))*hour, (1+random.Int64N(60))*hour
					m.PapersBySeconds, m.EndBySeconds = papersLimit, endLimit
				}
			}})
			p.Open()
			p.Vote(count.Marks{{1}, {1}, {count.For}})
			v := &lossyPoll{Poll: p, Rand: random, t: t, limits: Limits{State: p.State, Chart: new(Chart)}, now: p.Opens}
			v.start()
			closing := v.close(endLimit)
			checkResumedLimit(t, p, max(closing, p.HeldUntil)+papersLimit)

			steps := v.paperSteps()
			done := min(len(steps), random.IntN(len(steps)+3))
			p.Post(steps[:done]...)
			if done == len(steps) {
				p.Post(v.await(p.HeldUntil, 0))
				if r := p.Expected(); r.Incomplete || r.OnPaper != 2 || r.Contests[2].Winners[0] != count.Against {
					t.Errorf("with all its papers, the result is %+v", r)
				}
				return
			}
			p.Post(v.await(max(closing, p.HeldUntil, v.now), papersLimit))
			for _, late := range append(steps[done:], &election.Marks{Number: 1 + min(done, 1), Slots: []int{5}}) {
				if refusal := p.State.Peek(late).Refusal; refusal == nil || refusal.Reason != election.TooLate {
					t.Errorf("a late %s entry meets %v", late.Kind(), refusal)
				}
			}
			r := p.Expected()
			hasOutcome := slices.ContainsFunc(r.Contests, func(c count.ContestResult) bool { return len(c.Winners)+len(c.Stages) > 0 || c.Valid != 1 })
			if !r.Incomplete || r.Ballots != 1 || hasOutcome || !slices.Equal(r.Contests[2].OnlineVotes, []int{1, 0, 0}) {
				t.Errorf("after %d steps of the papers, the result is %+v", done, r)
			}
		})
	}
}

// checkResumedLimit looks at the deadline that a restarted mixer goes by.
func checkResumedLimit(t *testing.T, p *electiontest.Poll, want int64) {
	closed, _ := p.State.ClosedPoll()
	resumed, err := election.Resume(p.Election, closed)
	if err != nil {
		t.Fatal(err)
	}
	if got := resumed.PapersBy(); got != want {
		t.Errorf("a restarted mixer waits until %d, not %d", got, want)
	}
}

func TestPlantedBugsInTheLimits(t *testing.T) {
	const rules = "../../../protocol/election/"
	for name, bug := range map[string]planttest.Bug{
		"a hold uses up the time":         {File: rules + "overdue.go", Right: "max(s.Schedule().Closing, s.e.HeldUntil)", Wrong: "s.Schedule().Closing"},
		"a restart forgets an extension":  {File: rules + "resume.go", Right: "max(e.Closes, poll.Closing)", Wrong: "e.Closes"},
		"a part of the papers counts":     {File: rules + "unseal.go", Right: "s.paper = paper{givenUp: true}", Wrong: "s.paper.givenUp = true"},
		"papers follow the unsealing":     {File: rules + "unseal.go", Right: "if s.paper.givenUp &&", Wrong: "if false &&"},
		"the online ballots elect":        {File: rules + "../count/poll.go", Right: "if p.Incomplete {", Wrong: "if false {"},
		"a late close uses up the time":   {File: "overdue.go", Right: "max(l.State.PapersBy(), l.Chart.closedAt()+limit)", Wrong: "l.State.PapersBy()"},
		"a replica acts as it starts":     {File: "overdue.go", Right: "+min(limit, longestNotice)", Wrong: ""},
		"a replica acts as it wakes":      {File: "overdue.go", Right: "now.Sub(u.seen) > longestAbsence", Wrong: "false"},
		"a stopped poll waits for longer": {File: "overdue.go", Right: "cmp.Or(lastCall, schedule.Closing)", Wrong: "cmp.Or(schedule.Closing, lastCall)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug.Fails(t, "-run", "NoLostKey", "-failfast", ".")
		})
	}
}
