// Package timetable keeps a replica's time: it tries test votes, says which step of the poll is due, and charts the turnout.
//
// The rule itself is election.Timetable, a pure function of the log and of the outcomes of tests.
// From version 7 on those are logged, so every replica and checker finds the same steps. In version 6 each replica
// goes by its own tests, and remembers nothing across a start, which is therefore a break.
//  1. Tests begin at even steps, whether or not earlier ones have ended, and their outcomes are taken in that order.
//  2. A fact is withheld for testvote.FailureMemory after a test has failed it.
//  3. Nothing is reported while the board does not work, so its outage shows as a gap.
package timetable

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"time"

	"hustings/internal/party/board/services"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/testvote"
	"hustings/internal/util/wait"
)

// How often a replica looks whether a test or an entry is due, while the board is awake and while it rests.
const LookEvery, RestingLook = 50 * time.Millisecond, 250 * time.Millisecond

// A Keeper is safe for concurrent use.
type Keeper struct {
	Election *election.Election
	Self     int
	Key      ed25519.PrivateKey
	Log      *slog.Logger
	State    *election.State
	Rest     *wait.Rest
	// Now is this replica's clock. Agreed is the time that a majority's clocks have reached, if so many are heard.
	Now    func() time.Time
	Agreed func() (time.Time, bool)
	// BoardWorks reports whether the board gives receipts, here or by the word of other replicas.
	BoardWorks func() bool
	TestVote   func(ctx context.Context, ticket testvote.Ticket, schedule election.Schedule) services.Test
	// Submit offers an entry to the log, and does not wait.
	Submit func(raw []byte)

	// opening is when this replica last found the opening due.
	opening wait.Value[time.Time]
	failure wait.Value[error]

	mu sync.Mutex
	// own is the timetable of a poll of version 6. It, postponements and reported are made of the notices before followed.
	own           *election.Timetable
	postponements []election.Postpone
	// reported is the latest time in this replica's logged reports, in milliseconds.
	reported int64
	followed int64
}

// Due returns the entry that is due by the clock, or nil. The replica must have caught up, or it would think that it saw the opening.
func (k *Keeper) Due() election.Entry {
	now := k.Now()
	if k.State.Summary().Phase == election.Approved && now.Unix() >= k.Election.Opens {
		k.opening.Set(now)
		return &election.Open{}
	}
	step := k.State.Due()
	k.withOwn(func(own *election.Timetable, s election.Summary) { step = own.Due(s.Claims, s.Ballots) })
	if now.Unix() < step.NotBefore {
		return nil
	}
	return step.Entry
}

// Schedule returns the poll's times, as this replica has them.
func (k *Keeper) Schedule() election.Schedule {
	schedule := k.State.Schedule()
	k.withOwn(func(own *election.Timetable, _ election.Summary) { schedule = own.Schedule() })
	return schedule
}

// Failure says why the last test vote failed. It is nil while none are tried.
func (k *Keeper) Failure() error {
	if !k.Schedule().Testing(k.Now().Unix()) {
		return nil
	}
	return k.failure.Load()
}

// Postponements returns those in the log. The caller must not alter them.
func (k *Keeper) Postponements() []election.Postpone {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow()
	return k.postponements
}

func (k *Keeper) lastReported() time.Time {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow()
	return time.UnixMilli(k.reported)
}

// withOwn calls use only in a poll that needs tests, and has no reports in its log.
func (k *Keeper) withOwn(use func(*election.Timetable, election.Summary)) {
	if !k.Election.HasTests() || k.Election.HasStamps() {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow()
	use(k.own, k.State.Summary())
}

// follow reads the log's new notices. The caller holds the lock.
func (k *Keeper) follow() {
	if k.own == nil {
		k.own = election.NewTimetable(k.Election)
	}
	for _, notice := range k.State.Notices(k.followed) {
		k.own.Follow(notice)
		switch x := notice.Entry.(type) {
		case *election.Postpone:
			k.postponements = append(k.postponements, *x)
		case *election.Report:
			if x.Replica == k.Self {
				k.reported = max(k.reported, x.At)
			}
		}
		k.followed = notice.Index + 1
	}
}

// A test is one that has begun.
type test struct {
	began     time.Time
	admitting bool
	outcome   chan services.Test
}

// Run tries test votes while the timetable needs them, until the close.
func (k *Keeper) Run(ctx context.Context) error {
	if !k.Election.HasTests() {
		return nil
	}
	tests := make(chan test, testvote.Timeout/testvote.Interval+1)
	var running sync.WaitGroup
	defer running.Wait()
	defer close(tests)
	running.Go(func() { k.report(ctx, tests) })
	var last time.Time
	var dates dating
	for k.Rest.ForBeat(ctx, LookEvery, RestingLook) && k.State.Summary().Phase < election.Mixing {
		schedule := k.Schedule()
		now, known := k.clock()
		if !known || !schedule.Testing(now.Unix()) || stepOf(now, schedule) == stepOf(last, schedule) {
			continue
		}
		last = now
		began, inOrder := dates.next(now, k.lastReported(), schedule)
		if !inOrder {
			continue
		}
		t := test{began: began, admitting: schedule.Phase == election.Voting, outcome: make(chan services.Test, 1)}
		ticket := testvote.NewTicket(k.Election, k.Self, k.Key, k.State.Summary().Size)
		running.Go(func() { t.outcome <- k.TestVote(ctx, ticket, schedule) })
		tests <- t
	}
	return nil
}

// clock gives the time of a test. One that goes into the log cannot be taken back, so it does not rest on this replica's clock alone.
func (k *Keeper) clock() (time.Time, bool) {
	if k.Election.Rules().OwnTests {
		return k.Now(), true
	}
	return k.Agreed()
}

// stepOf numbers the intervals between tests, so that one begins with the cutoff.
func stepOf(t time.Time, schedule election.Schedule) int64 {
	interval := testvote.Interval.Milliseconds()
	return (t.UnixMilli() - schedule.Cutoff()*1000%interval) / interval
}

var (
	errBoard = errors.New("the board gives no receipts")
	errWaits = errors.New("members must wait for their turn")
)

// report turns the tests' outcomes into reports.
func (k *Keeper) report(ctx context.Context, tests <-chan test) {
	var entrance, path memory
	var empties repeats
	for t := range tests {
		outcome := <-t.outcome
		if ctx.Err() != nil {
			continue
		}
		boardWorks := k.BoardWorks()
		if !boardWorks {
			outcome.Path = errBoard
		}
		if k.State.Summary().Phase != election.Voting { // The last call has overtaken the test.
			t.admitting = false
			outcome.Entrance = nil
		}
		k.noteFailure(cmp.Or(outcome.Path, outcome.Entrance))
		if k.Election.Rules().OwnTests && t.admitting { // Without stamps, only a member who can claim at once is in time.
			outcome.Entrance = cmp.Or(outcome.Entrance, outcome.Path)
			if outcome.Entrance == nil && outcome.Waits {
				outcome.Entrance = errWaits
			}
		}
		barred, broken := entrance.note(t.began, outcome.Entrance), path.note(t.began, outcome.Path)
		if boardWorks {
			k.give(&election.Report{
				Replica: k.Self, At: t.began.UnixMilli(), Open: t.admitting && barred == nil, Works: broken == nil, Empty: outcome.Empty,
				Fresh: t.began.Sub(k.opening.Load()).Abs() <= testvote.FreshFor,
			}, &empties)
		}
	}
}

// give hands a report to the timetable. After the officer's end, even one without a fact shows that time has passed.
func (k *Keeper) give(report *election.Report, empties *repeats) {
	k.withOwn(func(own *election.Timetable, s election.Summary) { own.Note(*report, s.Claims, s.Ballots) })
	schedule := k.Schedule()
	isNews := empties.count(report.Empty, schedule) <= mostEmpties && report.Empty
	if k.Election.HasStamps() && (report.Open || report.Works || isNews || schedule.Ended) {
		k.Submit(k.Election.Sign(report, k.Key))
	}
}

// The timetable remembers Empty. So in a long outage it is reported only mostEmpties times, lest it fill the log.
const mostEmpties = 30

// repeats counts how often in a row something has held under one schedule.
type repeats struct {
	schedule election.Schedule
	times    int
}

func (r *repeats) count(holds bool, schedule election.Schedule) int {
	if !holds || schedule != r.schedule {
		*r = repeats{schedule: schedule}
	}
	r.times++
	return r.times
}

func (k *Keeper) noteFailure(err error) {
	switch was := k.failure.Load(); {
	case err != nil && was == nil:
		k.Log.Warn("a test vote has failed, which puts off the close unless most replicas' tests pass", "error", err)
	case err == nil && was != nil:
		k.Log.Info("test votes pass again")
	}
	k.failure.Set(err)
}

// A memory holds the last failure of one fact.
type memory struct {
	err error
	at  time.Time
}

// note takes a test's outcome, and returns the failure for which the fact is withheld.
func (m *memory) note(at time.Time, err error) error {
	if err != nil || at.Sub(m.at).Abs() >= testvote.FailureMemory {
		m.err = err
		m.at = at
	}
	return m.err
}
