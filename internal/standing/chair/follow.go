package chair

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"hustings/audit"
	"hustings/internal/protocol/checker"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// Run follows the meeting and checks each round. It returns nil once ctx has ended, or the meeting is adjourned and every round is checked.
func (c *Chair) Run(ctx context.Context) error {
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		watching, stop := context.WithCancel(running)
		defer stop()
		tasks.Go(func() error { c.watchHealth(watching); return nil })
		return c.follow(running, tasks)
	})
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// follow reads the meeting's log to its end, and starts the check of each round that it finds.
func (c *Chair) follow(ctx context.Context, tasks *errgroup.Group) error {
	log := remote.NewLog(c.id.Election, remote.Servers(client, c.RecordURLs()...))
	log.Patient = true
	// After a restart, the rounds that are over are checked one at a time, beside those that are under way.
	backlog := semaphore.NewWeighted(1)
	for !c.State.Load().Adjourned {
		checkpoint, err := log.Next(ctx)
		if err != nil {
			return err
		}
		before := c.State.Load()
		var entries [][]byte
		err = log.Read(ctx, checkpoint, before.size, func(_ int64, some [][]byte) error { entries = append(entries, some...); return nil })
		if err != nil {
			return err
		}
		c.State.Update(func(s State) State {
			s.Rounds = slices.Clone(s.Rounds)
			for i := 0; i < len(entries) && err == nil; i++ {
				err = c.apply(&s, entries[i])
			}
			return s
		})
		if err != nil {
			return fmt.Errorf("the meeting's log: %w", err)
		}
		for _, r := range slices.Backward(c.State.Load().Rounds[len(before.Rounds):]) {
			tasks.Go(func() error {
				if r.isFiled() {
					if err := backlog.Acquire(ctx, 1); err != nil {
						return err
					}
					defer backlog.Release(1)
				}
				return c.check(ctx, r)
			})
		}
	}
	return nil
}

// apply takes in the next entry of the meeting's log. That the log obeys its rules is left to the replicas who signed it, and to `hustings verify`.
func (c *Chair) apply(s *State, raw []byte) error {
	meeting := c.id.Election
	entry, err := meeting.Authenticate(raw)
	if err != nil {
		return err
	}
	s.size++
	switch x := entry.(type) {
	case *election.Roll:
		s.rolls = slices.Clone(s.rolls)
		s.rolls[x.Registrar] = x.Keys.Index
	case *election.Open:
		s.begun = true
	case *election.RoundNotice:
		e, err := meeting.RoundOf(x)
		if err != nil {
			return err
		}
		r := Round{Number: len(s.Rounds) + 1, Contests: e.Contests, Omitted: e.Round.Omitted, Stage: Preparing, since: time.Now()}
		if !slices.Equal(r.Omitted, s.Round(r.Number-1).Omitted) {
			s.Omitted = r.Omitted
		}
		r.id, err = c.id.InRound(e)
		s.Rounds = append(s.Rounds, r)
		return err
	case *election.Countdown:
		return s.change(x.Number, func(r *Round) {
			r.ClosesAt, r.countdowns = time.Time{}, append(slices.Clip(r.countdowns), x.Until)
			if x.Until >= meeting.Opens {
				r.ClosesAt = time.Unix(x.Until, 0)
			}
		})
	case *election.Filed:
		return s.change(x.Number, func(r *Round) {
			r.filings++
			if r.isFiled() && r.size == 0 {
				r.Stage = Counting
			}
		})
	case *election.Adjourn:
		s.Adjourned, s.Lost = true, nil
	}
	return nil
}

func (s *State) change(number int, change func(*Round)) error {
	if s.Round(number).id == nil {
		return fmt.Errorf("it speaks of round %d before that round's notice", number)
	}
	change(&s.Rounds[number-1])
	return nil
}

// check follows a round's record until the round has ended.
func (c *Chair) check(ctx context.Context, r Round) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	go c.closeWhenDue(running, r.Number)
	urls := r.recordURLs(c.State.Load().Lost)
	o := audit.Options{
		Election: r.id.Election.ID.String(), Mirrors: urls[1:], AllowInsecure: true, // The charter fixes the suite.
		Client:  client,
		Observe: func(log *election.State) { c.updateRound(r.Number, func(r *Round) { r.observe(log) }) },
	}
	for try := 0; ; try++ {
		o.Follow = try > 0 || !r.isFiled() // A follower waits for an address book, which a filed round lacks.
		report, err := audit.Verify(ctx, urls[0], o)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		c.updateRound(r.Number, func(r *Round) { r.conclude(report, err) })
		if report.Verdict != audit.Unfinished {
			return nil
		}
		if err := hedge.Pause(ctx, try); err != nil {
			return err
		}
	}
}

// recordURLs puts the lost groups last, since a check waits for the first server before it asks the next.
func (r Round) recordURLs(lost []string) []string {
	var working, others []string
	for i, url := range r.id.Network.URLs(r.id.Election, election.Board) {
		if slices.Contains(lost, r.id.Election.Replicas[i].Name) {
			others = append(others, url)
		} else {
			working = append(working, url)
		}
	}
	return append(working, others...)
}

// client lets all rounds share the connections to a group's server.
var client = &http.Client{Transport: byOrigin{}, CheckRedirect: remote.NoRedirect}

type byOrigin struct{}

func (byOrigin) RoundTrip(r *http.Request) (*http.Response, error) {
	return groupapi.At(r.URL.Scheme+"://"+r.URL.Host, "").Client.Transport.RoundTrip(r)
}

// observe notes how far a round's log has come.
func (r *Round) observe(log *election.State) {
	summary := log.Summary()
	if summary.Size < r.size {
		return // The check has begun again.
	}
	before := r.Stage
	r.size, r.classes = summary.Size, log.Facts().Turnout
	r.Turnout, r.Thin = r.Electorate(r.Contests...), nil
	r.approved, r.Put = summary.Phase >= election.Approved, summary.Phase >= election.Voting
	switch {
	case summary.Void:
		void := checker.VoidOf(log)
		r.Stage, r.Reason, r.SharesLeft = Void, void.Reason, void.SharesMayHaveLeft
		if void.Forged {
			r.Reason += " It has more ballots than claims, so credentials were forged."
		}
	case summary.Phase > election.Voting:
		r.Stage = Counting
	case r.Put:
		r.Stage, r.Thin = Open, election.ThinWarnings(log.ThinBoxes())
	case summary.Phase > election.Unstarted && !slices.ContainsFunc(log.Missing(), func(o election.Owed) bool { return o.Party.Role != election.Officer }):
		r.Stage, r.approval = Prepared, log.Proposal().Approve()
	}
	if r.Stage != before {
		r.CanVote, r.Waiting, r.since = r.Stage == Open, "", time.Now()
	}
	if r.Stage == Open && before != Open {
		r.PutAt = r.since
	}
}

// conclude notes the end of a check.
func (r *Round) conclude(report *audit.Report, err error) {
	switch {
	case report.Void != nil && report.OK:
	case report.OK:
		report.DropBallots()
		r.Stage, r.Report, r.Waiting = Verified, report, ""
	case report.Verdict == audit.Wrong:
		r.Stage, r.Reason, r.Waiting, r.CanVote = Wrong, err.Error(), "", false
	default:
		r.Waiting = fmt.Sprintf("The check begins again: %v.", err)
	}
}
