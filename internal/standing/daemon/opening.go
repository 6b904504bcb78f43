package daemon

import (
	"context"
	"fmt"
	"slices"
	"time"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

// A call that every group has accepted ends before its poll in two steps. First each group refuses it, and stops its replica
// for good. Then, once most replicas' groups have done so, no ballot can ever get a receipt, and each group destroys its secrets.
// If the poll opens first, a group that has refused still takes its part in the count.

const lapse = "the call has lapsed, since its roll was not approved in time for the office's shortest_poll"

// A replica is the one process that a group stops before the others.
type replica struct {
	run    func(context.Context)
	cancel context.CancelFunc
	done   chan struct{}
}

func (r *replica) start(ctx context.Context) {
	if r.done != nil {
		return
	}
	ctx, r.cancel = context.WithCancel(ctx)
	r.done = make(chan struct{})
	go func() {
		defer close(r.done)
		r.run(ctx)
	}()
}

func (r *replica) stop() {
	if r.done != nil {
		r.cancel()
		<-r.done
		r.done = nil
	}
}

func (d *daemon) lookBeforePoll(ctx context.Context, c ledger.Case, own *replica) (due time.Time, err error) {
	asking, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	decisions, _ := groupapi.AskAll(asking, c.Called) // A group that does not answer has not refused.
	self, _ := d.ledger.Group(c.Charter)
	decisions[self] = d.ledger.Decision(c)
	reason, lapsed := refusalAmong(c, decisions), time.Now().Unix() > c.Lapses()

	statuses := askReplicas(ctx, c)
	holders := c.Charter.Holders(election.Board)
	most := func(counts func(s *boardapi.Status) bool, orRefused bool) bool {
		n := 0
		for i, s := range statuses {
			if s != nil && counts(s) || orRefused && decisions[holders[i]].Verdict == charter.Refused {
				n++
			}
		}
		return n >= election.Majority(len(statuses))
	}
	if most(func(*boardapi.Status) bool { return false }, true) {
		return due, d.callOff(ctx, c.Name, reason)
	}
	for _, phase := range []election.Phase{election.Voting, election.Approved} {
		if phase > c.Phase && most(func(s *boardapi.Status) bool { return s.Phase >= phase }, false) {
			return due, d.reach(ctx, c.Name, phase)
		}
	}
	accepted := c.Verdict != charter.Refused
	switch {
	case accepted && reason != "" && most(func(s *boardapi.Status) bool { return s.Phase < election.Voting }, true):
		return due, d.refuseUnlessOpen(ctx, c, own, reason)
	case accepted && lapsed && c.Phase < election.Approved && most(func(s *boardapi.Status) bool { return s.Joined && s.Phase < election.Approved }, true):
		return due, d.refuseUnlessOpen(ctx, c, own, lapse)
	case slices.Contains(statuses, nil) && (time.Now().Unix() > c.Election.Closes || c.Election.ClosesByHand && time.Now().Unix() > c.Call.Time+charter.Slack):
		return due, d.finish(ctx, c) // This server may have been down for the whole poll.
	case accepted && c.Phase == election.Approved:
		due = time.Unix(c.Election.Opens, 0)
	}
	return due, nil
}

// refuseUnlessOpen reads the replica's log once that has stopped, since the poll may have opened after the statuses were given.
func (d *daemon) refuseUnlessOpen(ctx context.Context, c ledger.Case, own *replica, reason string) error {
	own.stop()
	opened, err := logstore.HasKind(dataOf(d.ledger.Dir, c.Name, election.Board), c.Election.ID, election.KindOpen)
	switch {
	case err != nil:
		return err
	case opened:
		return d.reach(ctx, c.Name, election.Voting)
	}
	return d.refuse(ctx, c.Name, reason)
}

func (d *daemon) reach(ctx context.Context, name string, phase election.Phase) error {
	return d.ledger.Update(ctx, name, func(c *ledger.Case) error { c.Phase = max(c.Phase, phase); return nil })
}

func (d *daemon) refuse(ctx context.Context, name, reason string) error {
	return d.ledger.Update(ctx, name, func(c *ledger.Case) error { c.Refuse(reason, time.Now()); return nil })
}

func (d *daemon) callOff(ctx context.Context, name, reason string) error {
	return d.ledger.Update(ctx, name, func(c *ledger.Case) error { c.CallOff(reason, time.Now()); return nil })
}

// askReplicas returns each replica's status, or nil if it gives none.
func askReplicas(ctx context.Context, c ledger.Case) []*boardapi.Status {
	statuses, _ := parallel.Map(groupapi.Replicas(c.Called), func(r remote.Peer) (*boardapi.Status, error) { return boardapi.AskStatus(ctx, r, askPatience) })
	return statuses
}

// giveUpRoll refuses a call for which this registrar can make no roll. If it has lost one that was approved, the ballots must still be counted.
func (d *daemon) giveUpRoll(ctx context.Context, name, reason string) error {
	statuses := askReplicas(ctx, d.caseOf(name))
	early := slices.DeleteFunc(slices.Clone(statuses), func(s *boardapi.Status) bool { return s == nil || !s.Joined || s.Phase >= election.Approved })
	if len(early) < election.Majority(len(statuses)) {
		return fmt.Errorf("%s; the call goes on until most replicas say that no roll is approved", reason)
	}
	return d.refuse(ctx, name, reason)
}
