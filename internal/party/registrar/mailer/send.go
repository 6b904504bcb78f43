package mailer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/textproto"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/util/wait"
)

const (
	// mailTries is how often one mailing offers a mail.
	mailTries = 4
	// connectionTries is how often in a row a connection is pushed back before it gives up.
	connectionTries = 8
	// maxFailedInARow is the number of new mails that a relay must fail, with none taken between them, for its connections
	// to slow down. The fault is then likely to be the sender's, and should not be recorded against every member.
	maxFailedInARow = 20
	// maxHeld is the most mails that wait for another try. No new one is begun beyond it.
	maxHeld = 1000
)

// MayHaveArrived begins the Reason of a mail to which no last reply came.
const MayHaveArrived = "no answer came after the mail was sent, so it may have arrived: "

// ErrStalled ends a mailing whose relays have taken nothing for about two minutes, as when the sender has met a quota.
var ErrStalled = errors.New("it takes no mail for now")

// ErrUnreachable ends a mailing whose relays have never answered.
var ErrUnreachable = errors.New("it cannot be reached")

// Failure says why a mail did not go out, or may not have.
type Failure struct {
	Reason string
	// Later says that the mail may be tried again. Otherwise its address is dead, or it may have arrived.
	Later bool
}

// job is a mail on its way.
type job[T any] struct {
	tag  T
	mail Mail
	// tries counts its failures, and reason is the last.
	tries  int
	reason string
	due    time.Time
}

// mailing is one call of Send.
type mailing[T any] struct {
	*Server
	done func(T, *Failure) error
	// dispatch sends each job to a connection on offers. The connection answers on
	// returns, with the job if it needs another try, and otherwise with nil.
	offers, returns chan *job[T]
	// held is the jobs that wait for a connection, in the order in which they are due. It belongs to dispatch.
	held []*job[T]
	// relaysLeft counts the relays that have a connection.
	relaysLeft atomic.Int64
	standings  map[*relay]*standing
}

// standing is how one relay has done in a mailing.
type standing struct {
	connected, failedInARow atomic.Int64
	answered, delivered     atomic.Bool
}

// Send sends each mail, and calls done, from several goroutines, once it has gone or failed. A mail that is put off
// is tried again while others go on. A mail whose last reply never comes is not, since it may have arrived.
//
// A connection waits longer each time that its relay is busy or keeps failing, and in the end gives up.
// Send stops when the last has done so, when a relay refuses the sender outright, or when done fails.
// It then reports the mails that had been put off, and leaves out those that no relay has seen.
func Send[T any](ctx context.Context, s *Server, mails iter.Seq2[T, Mail], done func(T, *Failure) error) error {
	m := &mailing[T]{Server: s, done: done, offers: make(chan *job[T]), returns: make(chan *job[T]), standings: map[*relay]*standing{}}
	m.relaysLeft.Store(int64(len(s.relays)))
	group, running := errgroup.WithContext(ctx)
	running, finish := context.WithCancelCause(running)
	defer finish(nil)
	for _, r := range s.relays {
		m.standings[r] = new(standing)
		m.standings[r].connected.Store(int64(s.connections))
	}
	for _, r := range s.relays {
		for range s.connections {
			group.Go(func() error { return m.work(running, finish, &connection{relay: r}, m.standings[r]) })
		}
	}
	group.Go(func() error {
		defer finish(nil)
		return m.dispatch(running, mails)
	})
	err := group.Wait()
	return errors.Join(err, m.reportHeld())
}

// dispatch hands out new mails and those that are due again, until each has an outcome. They take turns,
// so that a slowed relay is tried on both.
func (m *mailing[T]) dispatch(ctx context.Context, mails iter.Seq2[T, Mail]) error {
	next, stop := iter.Pull2(mails)
	defer stop()
	var fresh *job[T]
	out, lastWasNew := 0, true
	// Every connection answers for its job, also once the mailing has been stopped.
	defer func() {
		for range out {
			m.hold(<-m.returns)
		}
	}()
	for {
		if fresh == nil && len(m.held) < maxHeld {
			tag, mail, more := next()
			if more {
				mail.To = withASCIIDomain(mail.To)
				fresh = &job[T]{tag: tag, mail: mail}
			}
		}
		ready := fresh
		var due <-chan time.Time
		switch {
		case len(m.held) > 0 && time.Until(m.held[0].due) <= 0 && (lastWasNew || fresh == nil):
			ready = m.held[0]
		case len(m.held) > 0 && fresh == nil:
			due = time.After(time.Until(m.held[0].due))
		case fresh == nil && out == 0:
			return nil
		}
		offers := m.offers
		if ready == nil {
			offers = nil
		}
		select {
		case offers <- ready:
			out++
			lastWasNew = ready == fresh
			if lastWasNew {
				fresh = nil
			} else {
				m.held = m.held[1:]
			}
		case j := <-m.returns:
			out--
			m.hold(j)
		case <-due:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// hold keeps a job until it is due. The job may be nil.
func (m *mailing[T]) hold(j *job[T]) {
	if j != nil {
		i, _ := slices.BinarySearchFunc(m.held, j.due, func(h *job[T], due time.Time) int { return h.due.Compare(due) })
		m.held = slices.Insert(m.held, i, j)
	}
}

// reportHeld gives an outcome to each mail that was waiting for another try when the mailing stopped.
func (m *mailing[T]) reportHeld() error {
	for _, j := range m.held {
		if j.tries == 0 {
			continue
		}
		if err := m.done(j.tag, &Failure{Reason: j.reason, Later: true}); err != nil {
			return err
		}
	}
	return nil
}

// work sends mails over one connection. dispatch reports an interrupt.
func (m *mailing[T]) work(ctx context.Context, stop context.CancelCauseFunc, c *connection, s *standing) error {
	defer c.quit()
	for pushedBack := 0; ; {
		for c.isSilent() && m.hasSpare(c.relay) && ctx.Err() == nil {
			wait.Sleep(ctx, m.pause)
		}
		var j *job[T]
		select {
		case j = <-m.offers:
		case <-ctx.Done():
			return nil
		}
		if !wait.Sleep(ctx, c.limiter.Reserve().Delay()) {
			m.returns <- j
			return nil
		}
		at, failure := m.offer(ctx, c, j.mail)
		if failure != nil && ctx.Err() != nil {
			m.returns <- j
			return nil
		}
		again, err := m.settle(c, s, j, at, failure)
		if err != nil {
			stop(err) // Another connection would otherwise take the mail, and meet the same refusal.
			m.returns <- again
			return err
		}
		m.returns <- again
		if failure == nil || judge(failure, at) != busy && s.failedInARow.Load() < maxFailedInARow {
			pushedBack = 0
			continue
		}
		pushedBack++
		// A relay that has never answered is more likely misspelled than busy.
		if pushedBack == connectionTries || pushedBack > 1 && !s.answered.Load() {
			return m.giveUp(c, s, failure)
		}
		wait.Sleep(ctx, m.pause<<(pushedBack-1))
	}
}

// offer gives up on a silent relay early if another can take the mail, and remembers that for later mailings.
func (m *mailing[T]) offer(ctx context.Context, c *connection, mail Mail) (stage, error) {
	c.patience = 0
	if m.hasSpare(c.relay) {
		c.patience = m.patience
	}
	at, failure := c.offer(ctx, mail)
	if failure == nil {
		c.silentAt.Store(nil)
	} else if isSilence(failure) && ctx.Err() == nil {
		c.silentAt.Store(new(time.Now()))
	}
	return at, failure
}

// hasSpare reports whether the mailing has another relay than one, which has not been silent.
func (m *mailing[T]) hasSpare(own *relay) bool {
	return slices.ContainsFunc(m.relays, func(r *relay) bool { return r != own && !r.isSilent() && m.standings[r].connected.Load() > 0 })
}

// giveUp retires a connection, and returns an error if it was the mailing's last.
func (m *mailing[T]) giveUp(c *connection, s *standing, failure error) error {
	if s.connected.Add(-1) > 0 {
		return nil
	}
	err := fmt.Errorf("the mail server %s: %w: %w", c.address, ErrUnreachable, failure)
	if s.answered.Load() {
		err = fmt.Errorf("the mail server %s: %w, and says %s", c.address, ErrStalled, describe(failure))
	}
	if m.relaysLeft.Add(-1) == 0 {
		return err
	}
	m.warn(fmt.Errorf("the mailing goes on without %w", err))
	return nil
}

// settle reports an offer's outcome, or returns the job if it needs another try.
func (m *mailing[T]) settle(c *connection, s *standing, j *job[T], at stage, failure error) (*job[T], error) {
	if at > opening || errors.As(failure, new(*textproto.Error)) {
		s.answered.Store(true)
	}
	if failure == nil {
		s.failedInARow.Store(0)
		s.delivered.Store(true)
		c.delivered = true
		return nil, m.done(j.tag, nil)
	}
	verdict := judge(failure, at)
	switch {
	case verdict == fatal:
		return j, fmt.Errorf("the mail server %s: %w", c.address, failure)
	case verdict == dead:
		return nil, m.done(j.tag, &Failure{Reason: describe(failure)})
	case at == opening:
		return j, nil // The relay has not seen this mail.
	case verdict == busy && !c.delivered && s.delivered.Load():
		return j, nil // Another connection works, so the fault is this one's, which will give up.
	}
	// A mail that has failed before is likely to fail again, and says nothing of the relay.
	if j.tries == 0 && !j.mail.FailedBefore {
		s.failedInARow.Add(1)
	}
	if verdict == unanswered {
		return nil, m.done(j.tag, &Failure{Reason: MayHaveArrived + describe(failure)})
	}
	j.tries++
	j.reason = describe(failure)
	if j.tries == mailTries {
		return nil, m.done(j.tag, &Failure{Reason: j.reason, Later: true})
	}
	j.due = time.Now().Add(m.pause * time.Duration(j.tries*j.tries))
	return j, nil
}

// SendOne is Send for one mail. The failure is nil if a relay took it.
func (s *Server) SendOne(ctx context.Context, mail Mail) (failure *Failure, err error) {
	err = Send(ctx, s, slices.All([]Mail{mail}), func(_ int, f *Failure) error {
		failure = f
		return nil
	})
	return failure, err
}
