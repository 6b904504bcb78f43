package timetable

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/party/board/services"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/testvote"
)

const (
	grace    = 5 * time.Minute
	maxDelay = 20 * time.Minute
	quiet    = 70 * time.Second
)

var errDown = errors.New("it is down")

// A club is a lone replica's keeper on a test's own clock, with a log that takes whatever is due. Times count from the first closing time.
type club struct {
	*electiontest.Poll
	t *testing.T
	// world gives the outcome of a test that begins at some time, and may take a while to.
	world atomic.Pointer[func(at time.Duration) services.Test]
	// slept is how far the clock has gone on while the process stood still.
	slept atomic.Int64

	mu     sync.Mutex // guards the poll
	keeper *Keeper
	stop   func()
	// lastCall and closed are when those entries were logged.
	lastCall, closed time.Duration
}

// holdPoll runs a test on a poll of some version that opened an hour before its closing time, and has ten minutes left.
func holdPoll(t *testing.T, version int, grace time.Duration, test func(*club)) {
	t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := &club{t: t}
			c.setWorld(func(time.Duration) services.Test { return services.Test{} })
			c.Poll = electiontest.New(t, electiontest.Config{Version: version, Replicas: 1, Members: 40, Edit: func(m *election.Manifest) {
				m.Closes = time.Now().Add(10 * time.Minute).Unix()
				m.Opens = m.Closes - 3600
				m.ClosesByHand = true
				m.GraceSeconds = int64(grace.Seconds())
				if version >= 6 {
					m.MaxDelaySeconds = int64(maxDelay.Seconds())
				}
			}})
			c.Open()
			c.start()
			defer func() { c.stop() }()
			test(c)
		})
	})
}

func (c *club) setWorld(world func(at time.Duration) services.Test) { c.world.Store(&world) }

func (c *club) clock() time.Time { return time.Now().Add(time.Duration(c.slept.Load())) }

func (c *club) now() time.Duration { return c.clock().Sub(time.Unix(c.Closes, 0)) }

func (c *club) post(entry election.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Post(entry)
}

func (c *club) start() {
	c.keeper = &Keeper{
		Election: c.Election, Key: c.Key(election.Board, 0).Signing(), Log: slog.New(slog.DiscardHandler), State: c.State,
		Now: c.clock, Agreed: func() (time.Time, bool) { return c.clock(), true }, BoardWorks: func() bool { return true },
		TestVote: func(context.Context, testvote.Ticket, election.Schedule, time.Time) services.Test {
			return (*c.world.Load())(c.now())
		},
		Submit: func(raw []byte) {
			c.mu.Lock()
			defer c.mu.Unlock()
			report, err := c.Authenticate(raw)
			if err != nil {
				c.t.Error(err)
			} else if c.State.Summary().Phase.Polling() {
				c.Post(report)
			}
		},
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	done := make(chan error)
	go func(k *Keeper) { done <- k.Run(ctx) }(c.keeper)
	c.stop = func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Error(err)
		}
	}
}

func (c *club) restart() {
	c.stop()
	time.Sleep(time.Second)
	c.start()
}

// runUntil logs what falls due, until some time or the close. It reports whether the poll has closed.
func (c *club) runUntil(end time.Duration) bool {
	for c.now() < end && c.State.Summary().Phase.Polling() {
		synctest.Wait()
		switch due := c.keeper.Due(); due.(type) {
		case nil:
			time.Sleep(250 * time.Millisecond)
		case *election.LastCall:
			c.lastCall = c.now()
			c.post(due)
		default:
			c.closed = c.now()
			c.post(due)
		}
	}
	return !c.State.Summary().Phase.Polling()
}

// expect checks that something came at some time, or at most two tests later.
func (c *club) expect(what string, got, want time.Duration) {
	c.t.Helper()
	if got < want || got > want+2*testvote.Interval {
		c.t.Errorf("%s came at %v, and was due at %v", what, got, want)
	}
}

func (c *club) allowance() time.Duration {
	return time.Duration(c.keeper.Schedule().Allowance) * time.Second
}

func bothVersions(t *testing.T, grace time.Duration, test func(*club)) {
	t.Parallel()
	holdPoll(t, 6, grace, test)
	holdPoll(t, 7, grace, test)
}

func TestAPollWithNobodyLeftClosesWithin15Seconds(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{0, 700 * time.Millisecond, time.Second, 1900 * time.Millisecond} {
		holdPoll(t, 7, grace, func(c *club) {
			c.slept.Store(int64(ahead))
			c.setWorld(func(at time.Duration) services.Test { return services.Test{Empty: at >= 12*time.Second} })
			if !c.runUntil(13*time.Second) || c.lastCall < 12*time.Second {
				c.t.Errorf("the last call came at %v, and the close at %v", c.lastCall, c.closed)
			}
		})
	}
}

func TestAPollWithNoGracePeriodStopsAtOnce(t *testing.T) {
	bothVersions(t, 0, func(c *club) {
		c.setWorld(func(time.Duration) services.Test {
			c.t.Error("a test vote is tried")
			return services.Test{}
		})
		c.post(c.NewVoters(1)[0].Claim)
		c.runUntil(-time.Minute)
		c.post(&election.Stop{})
		if !c.runUntil(-time.Minute + time.Millisecond) {
			c.t.Error("the poll is still open")
		}
	})
}

func TestAPollBeforeVersion6ClosesAtItsClosingTime(t *testing.T) {
	t.Parallel()
	holdPoll(t, 5, grace, func(c *club) {
		c.setWorld(func(time.Duration) services.Test { return services.Test{Path: errDown} })
		if !c.runUntil(time.Second) || c.lastCall < 0 {
			c.t.Errorf("the last call came at %v, and the close at %v", c.lastCall, c.closed)
		}
	})
}

// The portal hangs for a minute, from 4 s before the last call would come.
func TestALateFailureOfSignInPutsOffTheLastCall(t *testing.T) {
	bothVersions(t, grace, func(c *club) {
		hangs := c.allowance() - 4*time.Second
		c.setWorld(func(at time.Duration) services.Test {
			if at < hangs || at >= hangs+time.Minute {
				return services.Test{}
			}
			time.Sleep(testvote.Timeout)
			return services.Test{Entrance: errDown}
		})
		c.runUntil(time.Hour)
		c.expect("the last call", c.lastCall, hangs+time.Minute+testvote.FailureMemory-testvote.Interval+grace+c.allowance())
		if logged := len(c.keeper.Postponements()); c.HasStamps() != (logged > 0) {
			c.t.Errorf("the log has %d postponements", logged)
		}
	})
}

// A member may need several tries in a row, so one failed test in four is a break.
func TestABarredEntrancePutsOffTheCloseByALimitedTime(t *testing.T) {
	bothVersions(t, grace, func(c *club) {
		c.setWorld(func(at time.Duration) (test services.Test) {
			if at/testvote.Interval%4 == 0 {
				test.Entrance = errDown
			}
			return test
		})
		c.runUntil(2 * time.Hour)
		c.expect("the last call", c.lastCall, maxDelay+c.allowance())
	})
}

// While a Linux or macOS machine sleeps, the clock that measures lengths of time stands still, and the other goes on.
func TestAMachineThatSleptThroughTheClosingTimeGivesAGracePeriod(t *testing.T) {
	t.Parallel()
	for grace, wait := range map[time.Duration]time.Duration{grace: grace, 30 * time.Second: quiet} {
		for _, version := range []int{6, 7} {
			holdPoll(t, version, grace, func(c *club) {
				c.runUntil(-time.Minute)
				c.slept.Store(int64(2*time.Hour + time.Minute))
				c.runUntil(3 * time.Hour)
				c.expect("the last call", c.lastCall, 2*time.Hour+wait+c.allowance())
			})
		}
	}
}

// The intake nodes are out across the closing time, and then there is a line at the issuers for good.
func TestNewcomersAloneDoNotHoldThePollOpen(t *testing.T) {
	t.Parallel()
	world := func(at time.Duration) services.Test {
		if at > -time.Minute && at < time.Minute {
			return services.Test{Path: errDown}
		}
		return services.Test{Waits: true}
	}
	holdPoll(t, 7, grace, func(c *club) {
		c.setWorld(world)
		c.runUntil(2 * time.Hour)
		c.expect("the last call", c.lastCall, c.allowance())
		c.expect("the close", c.closed, time.Minute+testvote.FailureMemory-testvote.Interval+grace)
	})
	holdPoll(t, 6, grace, func(c *club) { // Without stamps, nobody can tell who in the line was in time.
		c.setWorld(world)
		c.runUntil(2 * time.Hour)
		if c.lastCall < maxDelay || c.lastCall > maxDelay+2*time.Minute {
			c.t.Errorf("the last call came at %v", c.lastCall)
		}
	})
}

// Members hold credentials, and get through one by one, as slowly as devices may try. Nothing but their ballots shows that they wait.
func TestTheCloseWaitsForACrowdWhateverRestarts(t *testing.T) {
	bothVersions(t, 10*time.Second, func(c *club) {
		voters := c.NewVoters(21)
		for _, v := range voters {
			c.post(v.Claim)
		}
		var last time.Duration
		for i, v := range voters[1:] {
			if c.runUntil(10*time.Second + time.Duration(i)*68*time.Second) {
				c.t.Fatalf("the poll has closed on %d members", len(voters)-i)
			}
			c.post(c.NewBallot(v, c.Pack(count.Marks{{1}, {2}, {count.For}}), group.RandomScalar()))
			last = c.now()
			if i%3 == 0 {
				c.restart()
			}
		}
		c.runUntil(2 * time.Hour)
		c.expect("the close", c.closed, last+quiet)
	})
}

func TestAReplicaOfVersion6TakesItsOwnStartForABreak(t *testing.T) {
	t.Parallel()
	holdPoll(t, 6, grace, func(c *club) {
		c.runUntil(-time.Minute)
		c.restart()
		c.runUntil(time.Hour)
		c.expect("the last call", c.lastCall, -time.Minute+grace+c.allowance())
	})
}

func TestTheOfficersEndNeedsNoTestToPass(t *testing.T) {
	bothVersions(t, grace, func(c *club) {
		c.setWorld(func(time.Duration) services.Test { return services.Test{Entrance: errDown, Path: errDown} })
		c.post(c.NewVoters(1)[0].Claim)
		c.runUntil(3 * time.Hour)
		if c.lastCall != 0 {
			c.t.Fatalf("in an outage, the last call came at %v", c.lastCall)
		}
		c.post(&election.End{Deadline: c.Closes})
		c.runUntil(4 * time.Hour)
		c.expect("the close", c.closed, 3*time.Hour+grace-testvote.Interval)
	})
}

// The machine's clock was a day ahead, and is put right in the grace period. A member has claimed and left.
func TestAClockThatIsPutBackDoesNotKeepThePollFromClosing(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		for _, version := range []int{6, 7} {
			holdPoll(t, version, grace, func(c *club) {
				c.post(c.NewVoters(1)[0].Claim)
				c.post(&election.Stop{})
				c.runUntil(-9 * time.Minute)
				c.slept.Store(int64(-24 * time.Hour))
				putBack := c.now()
				if restarts {
					c.restart()
				}
				if !c.runUntil(putBack+grace+time.Minute) || c.closed < putBack+grace-time.Minute {
					c.t.Errorf("the poll is in the phase %v, %v after the clock was put back", c.State.Summary().Phase, c.now()-putBack)
				}
			})
		}
	}
}

// The log takes a clock that is a year ahead for a machine that was off. The officer's stop must still close the poll.
func TestAStopClosesAPollThatAWrongClockHasExtended(t *testing.T) {
	t.Parallel()
	holdPoll(t, 7, grace, func(c *club) {
		const year = 365 * 24 * time.Hour
		c.post(c.NewVoters(1)[0].Claim)
		c.slept.Store(int64(year))
		c.runUntil(c.now() + time.Minute)
		c.slept.Store(0)
		if c.runUntil(time.Minute) || len(c.keeper.Postponements()) != 1 {
			c.t.Fatalf("the poll stands at %+v", c.keeper.Schedule())
		}
		c.post(&election.Stop{})
		c.runUntil(time.Hour)
		c.expect("the close", c.closed, time.Minute+c.allowance()+grace)
	})
}

// Reports that are older than the log's time would use up the replica's quota, which only a later time refills.
func TestAClockThatIsPutBackBeforeTheClosingTimeSpendsNoReports(t *testing.T) {
	t.Parallel()
	holdPoll(t, 7, 2*time.Hour, func(c *club) {
		c.runUntil(-9 * time.Minute)
		c.slept.Store(int64(-40 * time.Minute))
		if !c.runUntil(6 * time.Hour) {
			c.t.Error("the poll is still open")
		}
	})
}

// A member has claimed and not cast, and the intake nodes are gone.
func TestALongOutageDoesNotFillTheLog(t *testing.T) {
	t.Parallel()
	holdPoll(t, 7, grace, func(c *club) {
		c.setWorld(func(at time.Duration) services.Test { return services.Test{Path: errDown, Empty: at >= c.allowance()} })
		c.post(c.NewVoters(1)[0].Claim)
		c.runUntil(5 * time.Minute)
		before := c.State.Summary().Size
		if c.runUntil(time.Hour) || c.State.Summary().Size != before {
			c.t.Errorf("the log has grown from %d entries to %+v", before, c.State.Summary())
		}
	})
}

// A flood that lets no member through is a break. This one lasts for 2 s in every 4 minutes.
func TestAFloodDoesNotHoldThePollOpen(t *testing.T) {
	bugtest.Expect(t, "journal/closing/flood-holds-the-poll-open.md", "hours after the closing time")
	holdPoll(t, 7, grace, func(c *club) {
		c.setWorld(func(at time.Duration) services.Test {
			if at%(4*time.Minute) < testvote.Interval {
				return services.Test{Entrance: errDown, Path: errDown}
			}
			return services.Test{}
		})
		if !c.runUntil(3 * time.Hour) {
			c.t.Error("the poll is still open three hours after the closing time")
		}
	})
}
