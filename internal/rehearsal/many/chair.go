package many

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/standing/chair"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// This file acts the part of the person in the chair, who knows only what the chair's page shows.

const (
	// glance is how often the chair looks at the page.
	glance = 50 * time.Millisecond
	// The chair omits a group that has been lost for omitAfter, and voids a count that has waited for a mixer lost for voidAfter.
	omitAfter, voidAfter = 10 * time.Second, 25 * time.Second
	// prepareAfter is how long a round has been open when the chair prepares the next, unless half its time is less.
	prepareAfter = 4 * time.Second
)

// A motion is one of the workload's rounds.
type motion struct {
	workload.Round
	index    int
	contests []election.Contest
	// prepared is how long its keys took, if they were made before it was put.
	prepared time.Duration
	// closed closes when it first has.
	closed chan struct{}
}

// A put is one of the meeting's rounds that has opened.
type put struct {
	loadgen.Put
	number   int
	election *election.Election
	// closed is when the chair pressed Close. verified is zero if the round is void.
	closed, verified time.Time
}

func (p *put) name() string { return roundName(p.number) }

func roundName(number int) string { return fmt.Sprint("r", number) }

// conduct takes the meeting through every motion, and adjourns it.
func (m *meeting) conduct(ctx context.Context) error {
	go m.watchLosses(ctx)
	preparing, cancel := context.WithTimeout(ctx, m.patience())
	defer cancel()
	m.prepare(preparing, 0)
	if err := m.startClock(ctx); err != nil {
		return err
	}
	deciding, running := errgroup.WithContext(ctx)
	for _, motion := range m.motions {
		wait.Sleep(running, time.Until(m.start.Add(motion.At())))
		deciding.Go(func() error {
			if err := m.decide(running, motion); err != nil {
				return fmt.Errorf("round %d: %w", motion.index+1, err)
			}
			return nil
		})
		if !wait.For(running, motion.closed) {
			break
		}
	}
	if err := deciding.Wait(); err != nil {
		return err
	}
	// An adjourned meeting has no leader, and no node that could lie or be flooded.
	if slices.ContainsFunc(m.workload.Faults, func(f workload.Fault) bool { return !f.Named() || f.Do.Dishonest() || f.Do == workload.Flood }) {
		if err := m.awaitEach(ctx, eventSettled, m.Machines.Hosts()); err != nil {
			return err
		}
	}
	ctx, cancel = context.WithTimeout(ctx, m.patience())
	defer cancel()
	return m.insist(ctx, m.chair.Adjourn)
}

// insist presses a button until it works, and passes on what the page says against that.
func (m *meeting) insist(ctx context.Context, press func(context.Context) error) error {
	var told string
	_, err := hedge.Retry(ctx, func() (any, error) {
		err := press(ctx)
		if err != nil && err.Error() != told && ctx.Err() == nil {
			told = err.Error()
			m.Logf("the chair tries again: %s", told)
		}
		return nil, err
	})
	return err
}

// prepare has the keys of the motion at an index made, with every group that has come back. If that fails, its Put makes them.
func (m *meeting) prepare(ctx context.Context, index int) {
	if index == len(m.motions) {
		return
	}
	m.includeReturned(ctx)
	began := time.Now()
	if _, err := m.chair.Prepare(ctx, m.motions[index].contests); err == nil {
		m.motions[index].prepared = time.Since(began)
	}
}

// decide puts a motion, again and again if need be, until it has a verified result.
func (m *meeting) decide(ctx context.Context, motion *motion) error {
	ctx, cancel := context.WithTimeoutCause(ctx, m.patience()+motion.Open(), errors.New("it has no result, long after its time"))
	defer cancel()
	for first := true; ; first = false {
		p, err := m.takeVote(ctx, motion, first)
		if err != nil {
			return err
		}
		if first {
			close(motion.closed)
		}
		r, err := m.awaitCount(ctx, p)
		if err != nil {
			return err
		}
		if err := m.announce(ctx, eventEnded+p.name(), r.Stage == chair.Void); err != nil {
			return err
		}
		if err := m.awaitEach(ctx, eventVoted+p.name()+"/", m.Machines.Generators()); err != nil {
			return err
		}
		if r.Stage == chair.Verified {
			m.Logf("round %d is verified, %.2f s after its close, with %d ballots", motion.index+1, p.verified.Sub(p.closed).Seconds(), r.Ballots)
			return m.announce(ctx, fmt.Sprint(eventDecided, motion.index), nil)
		}
		m.Logf("round %d is void, and is put again: %s", motion.index+1, r.Reason)
	}
}

// takeVote waits for the floor, puts a motion, and closes it.
func (m *meeting) takeVote(ctx context.Context, motion *motion, first bool) (*put, error) {
	select {
	case m.floor <- struct{}{}:
		defer func() { <-m.floor }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	p, err := m.put(ctx, motion)
	if err != nil {
		return nil, err
	}
	opened := m.start.Add(p.Opened)
	if err := m.events.Announce(ctx, fmt.Sprint(eventOpened, motion.index+1), opened, nil); err != nil {
		return nil, err
	}
	var preparing errgroup.Group
	open, cancel := context.WithCancel(ctx)
	defer func() { cancel(); _ = preparing.Wait() }() // It returns no error.
	preparing.Go(func() error {
		if first && wait.Sleep(open, min(prepareAfter, motion.Open()/2)) {
			m.prepare(open, motion.index+1)
		}
		return nil
	})
	m.keepOpen(ctx, p.number, opened.Add(motion.Open()))
	if m.patient {
		if err := m.awaitEach(ctx, eventVoted+p.name()+"/", m.Machines.Generators()); err != nil {
			return nil, err
		}
	}
	p.closed = time.Now()
	if err := m.insist(ctx, func(ctx context.Context) error { return m.chair.Close(ctx, p.number, 0) }); err != nil {
		return nil, err
	}
	err = m.announce(ctx, fmt.Sprint(eventClosed, motion.index+1), nil)
	if motion.index == len(m.motions)-1 {
		err = errors.Join(err, m.announce(ctx, eventClose, nil))
	}
	return p, err
}

// put opens a round, and tells the machines with voters. A round with a lost mixer could not be counted, so it first waits until that is back or omitted.
func (m *meeting) put(ctx context.Context, motion *motion) (p *put, err error) {
	awaited := func(name string) bool { return isMixer(name) && !slices.Contains(m.chair.State.Load().Omitted, name) }
	for slices.ContainsFunc(m.chair.State.Load().Lost, awaited) {
		if !wait.Sleep(ctx, glance) {
			return nil, fmt.Errorf("%w: the chair cannot omit all of %v", context.Cause(ctx), m.chair.State.Load().Lost)
		}
	}
	p = &put{Put: loadgen.Put{Index: motion.index, Pressed: time.Since(m.start)}}
	err = m.insist(ctx, func(ctx context.Context) (err error) {
		p.number, err = m.chair.Put(ctx, motion.contests)
		return err
	})
	if err != nil {
		return nil, err
	}
	p.Opened, p.election = time.Since(m.start), m.chair.State.Load().Round(p.number).Election()
	p.Manifest = p.election.Bytes
	m.puts = append(m.puts, p)
	return p, m.announce(ctx, fmt.Sprint(eventPut, len(m.puts)), opening{p.number, p.Put})
}

// keepOpen returns at a round's closing time. It puts that off while members cannot vote, and until their devices have tried again.
// The devices that followed a lost issuer may take a while to notice, so it waits for them too.
func (m *meeting) keepOpen(ctx context.Context, number int, closes time.Time) {
	putOff := func(until time.Time) {
		if until.After(closes) {
			closes = until
		}
	}
	for able := time.Now(); ; {
		if m.chair.State.Load().Round(number).CanVote {
			able = time.Now()
		} else {
			putOff(time.Now().Add(hedge.ReturnTime(time.Since(able))))
		}
		for name, since := range m.lost.Load() {
			if strings.HasPrefix(name, string(election.Issuer)) {
				putOff(since.Add(hedge.SilenceTime + hedge.AnswerTime))
			}
		}
		if !time.Now().Before(closes) || !wait.Sleep(ctx, min(glance, time.Until(closes))) {
			return
		}
	}
}

// awaitCount returns a closed round once it is verified or void.
func (m *meeting) awaitCount(ctx context.Context, p *put) (chair.Round, error) {
	voiding, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for wait.Sleep(voiding, glance) {
			for _, mixer := range p.election.Mixers {
				if since, lost := m.lost.Load()[mixer.Name]; lost && time.Since(since) >= voidAfter {
					_ = m.chair.Void(voiding, p.number, mixer.Name+" was lost.") // The result may come first, and otherwise the chair tries again.
				}
			}
		}
	}()
	s, ended := m.chair.State.Until(ctx, func(s chair.State) bool { return s.Round(p.number).Stage.Ended() })
	r := s.Round(p.number)
	switch {
	case !ended:
		return r, fmt.Errorf("%w. %s", context.Cause(ctx), r.Waiting)
	case r.Stage == chair.Wrong:
		return r, fmt.Errorf("the chair's checker did not accept the record: %s", r.Reason)
	case r.Stage == chair.Verified:
		p.verified = time.Now()
	}
	return r, nil
}

// losses holds the time since which the page has shown each group as lost.
type losses struct {
	wait.Value[map[string]time.Time]
}

func isMixer(group string) bool { return strings.HasPrefix(group, string(election.Mixer)) }

// watchLosses omits each group that stays lost, where the meeting allows that.
func (m *meeting) watchLosses(ctx context.Context) {
	for wait.Sleep(ctx, glance) {
		s, lost := m.chair.State.Load(), map[string]time.Time{}
		for _, name := range s.Lost {
			lost[name] = time.Now()
		}
		for name, since := range m.lost.Load() {
			if slices.Contains(s.Lost, name) {
				lost[name] = since
			}
		}
		m.lost.Set(lost)
		for _, name := range slices.Sorted(maps.Keys(lost)) {
			omissible := isMixer(name) || strings.HasPrefix(name, string(election.Issuer))
			if !omissible || time.Since(lost[name]) < omitAfter || slices.Contains(s.Omitted, name) {
				continue
			}
			m.includeReturned(ctx)
			if m.chair.Omit(ctx, name) == nil { // Otherwise too many are lost, and the meeting must wait.
				m.Logf("the chair omits %s", name)
			}
		}
	}
}

func (m *meeting) includeReturned(ctx context.Context) {
	s := m.chair.State.Load()
	for _, name := range s.Omitted {
		if slices.Contains(s.Lost, name) {
			continue
		} else if err := m.chair.Include(ctx, name); err != nil {
			m.Logf("the chair cannot take %s back: %v", name, err)
		}
	}
}
