// Package chair conducts a meeting: it puts each round, closes it, and checks its record as that grows.
//
//  1. A chair stores nothing. All that it has done is in the meeting's log or a round's, so any step can be
//     repeated after a crash, or from a second desk that has the same key.
//  2. It puts no round while it knows another to be open.
//  3. A round has a result only once this machine has checked its whole record.
package chair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// A Chair conducts one meeting. It is safe for concurrent use.
type Chair struct {
	// State is kept up to date by Run, which the other methods need.
	State wait.Value[State]

	id *node.Identity
}

// New returns the chair of the meeting whose officer id is. It asks no server.
func New(id *node.Identity) (*Chair, error) {
	if !id.Election.IsMeeting() {
		return nil, errors.New("this election is not a meeting")
	}
	c := &Chair{id: id}
	c.State.Set(State{rolls: make([]election.Hash, len(id.Election.Registrars))})
	return c, nil
}

// Meeting returns the meeting's own manifest.
func (c *Chair) Meeting() *election.Election { return c.id.Election }

// RecordURLs are the addresses of the meeting's public record, one for each replica.
func (c *Chair) RecordURLs() []string { return c.id.Network.URLs(c.id.Election, election.Board) }

// maxPrepared leaves room, among a meeting's live rounds, for one that is being counted and one from the floor.
const maxPrepared = election.MaxLiveRounds - 2

// Prepare has a round's keys made, so that a later Put of the same contests is quick. It returns the round's number.
func (c *Chair) Prepare(ctx context.Context, contests []election.Contest) (int, error) {
	s, err := c.caughtUp(ctx)
	if err != nil {
		return 0, err
	}
	others := slices.DeleteFunc(slices.Clone(s.Rounds), func(r Round) bool { return !r.waits() || r.has(contests) })
	if len(others) >= maxPrepared {
		return 0, fmt.Errorf("%d votes are prepared already: put or withdraw one of them first", len(others))
	}
	r, err := c.prepare(ctx, contests)
	return r.Number, err
}

// Put opens a round, and returns its number once it is open. It goes on with any round that has the same contests and has not closed.
func (c *Chair) Put(ctx context.Context, contests []election.Contest) (int, error) {
	s, err := c.caughtUp(ctx)
	if err == nil {
		err = s.checkNoneOpen(contests)
	}
	if err != nil {
		return 0, err
	}
	r, err := c.prepare(ctx, contests)
	if err == nil {
		err = c.State.Load().checkNoneOpen(contests)
	}
	if err == nil && !r.approved {
		err = c.submit(ctx, r, r.approval)
	}
	if err == nil {
		r, err = c.await(ctx, r.Number, func(_ State, r Round) bool { return r.Put })
	}
	if err == nil && !r.Put {
		err = r.endedError()
	}
	return r.Number, err
}

func (s State) checkNoneOpen(except []election.Contest) error {
	if i := slices.IndexFunc(s.Rounds, func(r Round) bool { return r.Stage == Open && !r.has(except) }); i >= 0 {
		return fmt.Errorf("vote %d is still open: close it first", i+1)
	}
	return nil
}

// prepare returns a round with these contests that lacks only the officer's approval, or has it.
// If a group is omitted meanwhile, it goes on in a new round.
func (c *Chair) prepare(ctx context.Context, contests []election.Contest) (Round, error) {
	for {
		r, err := c.announce(ctx, contests)
		if err == nil {
			r, err = c.await(ctx, r.Number, func(s State, r Round) bool { return r.Stage != Preparing || r.approved || s.outdates(r) })
		}
		switch {
		case err != nil:
			return r, err
		case r.Stage.Ended() && !r.Put:
			return r, r.endedError()
		case !c.State.Load().outdates(r):
			return r, nil
		}
	}
}

// outdates reports whether a round waits to be put with other groups than the chair now wants.
func (s State) outdates(r Round) bool {
	return r.waits() && !r.approved && !slices.Equal(r.Omitted, s.Omitted)
}

// announce returns the round for some contests, after posting its notice unless the log has that.
func (c *Chair) announce(ctx context.Context, contests []election.Contest) (Round, error) {
	s := c.State.Load()
	if s.Adjourned {
		return Round{}, errors.New("the meeting is adjourned")
	}
	for _, r := range s.Rounds {
		switch {
		case !r.has(contests):
		case s.outdates(r):
			if err := c.Void(ctx, r.Number, "It was prepared again, with other groups."); err != nil {
				return r, err
			}
		case r.Stage == Open || r.waits():
			return r, nil
		}
	}
	notice, _, err := c.id.Election.NewNotice(len(s.Rounds)+1, election.Agenda{Rolls: s.rolls, Omitted: s.Omitted, Contests: contests}, c.id.Key.Signing())
	if err == nil {
		_, err = c.id.Board.Post(ctx, c.id.Sign(notice))
	}
	if errors.As(err, new(*boardapi.TakenError)) {
		return Round{}, errors.New("another vote has just been begun: look at it before you go on with this one")
	} else if err != nil {
		return Round{}, err
	}
	return c.await(ctx, notice.Number, func(_ State, r Round) bool { return r.id != nil })
}

// submit puts an entry into a round's log. It gives up without an error if the round is over first, since its replicas then stop.
func (c *Chair) submit(ctx context.Context, r Round, entry election.Entry) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	isOver := func(s State) bool { return s.Round(r.Number).isOver() }
	go func() {
		c.State.Until(running, isOver)
		stop()
	}()
	if _, err := r.id.Board.Post(running, r.id.Sign(entry)); err != nil && !isOver(c.State.Load()) {
		return err
	}
	return nil
}

// caughtUp waits until the meeting's log has been read, and that of every round that may be under way.
func (c *Chair) caughtUp(ctx context.Context) (State, error) {
	if e := c.id.Election; time.Now().Unix() < e.Opens {
		return State{}, fmt.Errorf("the meeting does not begin until %s", officer.FormatTime(e.Opens, time.Local))
	}
	s, ok := c.State.Until(ctx, func(s State) bool {
		return s.begun && !slices.ContainsFunc(s.Rounds, func(r Round) bool { return r.size == 0 && !r.isFiled() })
	})
	if !ok {
		return s, fmt.Errorf("the replicas do not answer: %w", context.Cause(ctx))
	}
	return s, nil
}

// await returns a round once it has ended, or done is true of it.
func (c *Chair) await(ctx context.Context, number int, done func(State, Round) bool) (Round, error) {
	s, ok := c.State.Until(ctx, func(s State) bool { return s.Round(number).Stage.Ended() || done(s, s.Round(number)) })
	r := s.Round(number)
	if !ok {
		return r, fmt.Errorf("vote %d is held up: %w. %s", number, context.Cause(ctx), r.Waiting)
	}
	return r, nil
}

func (r Round) endedError() error {
	return fmt.Errorf("vote %d has ended, and is %s. %s", r.Number, r.Stage, r.Reason)
}

// Omit leaves a group's issuer and mixer out of the rounds that follow, if the charter allows that.
func (c *Chair) Omit(ctx context.Context, group string) error {
	if _, err := c.caughtUp(ctx); err != nil {
		return err
	}
	var err error
	c.State.Update(func(s State) State {
		if slices.Contains(s.Omitted, group) {
			return s
		}
		omitted := append(slices.Clip(s.Omitted), group)
		if _, err = c.id.Election.SampleRound(omitted); err == nil {
			s.Omitted = omitted
		}
		return s
	})
	return err
}

// Include takes a group back into the rounds that follow.
func (c *Chair) Include(ctx context.Context, group string) error {
	if _, err := c.caughtUp(ctx); err != nil {
		return err
	} else if !slices.ContainsFunc(slices.Concat(c.Meeting().Issuers, c.Meeting().Mixers), func(card election.Card) bool { return card.Name == group }) {
		return fmt.Errorf("%.80q has no issuer or mixer", group)
	}
	c.State.Update(func(s State) State {
		s.Omitted = slices.DeleteFunc(slices.Clone(s.Omitted), func(name string) bool { return name == group })
		return s
	})
	return nil
}

// Adjourn ends the meeting. It makes a prepared round void, and waits for any count. A round that is open must be closed first.
func (c *Chair) Adjourn(ctx context.Context) error {
	s, err := c.caughtUp(ctx)
	if err != nil || s.Adjourned {
		return err
	}
	if err := s.checkNoneOpen(nil); err != nil {
		return err
	}
	for _, r := range s.Rounds {
		if r.waits() {
			err = c.Void(ctx, r.Number, "It was prepared, and the meeting was adjourned.")
		} else if !r.isFiled() {
			_, err = c.awaitEnd(ctx, r.Number)
		}
		if err != nil {
			return err
		}
	}
	if _, err := c.id.Board.Post(ctx, c.id.Sign(&election.Adjourn{Rounds: len(s.Rounds)})); err != nil {
		return err
	}
	if _, ok := c.State.Until(ctx, func(s State) bool { return s.Adjourned }); !ok {
		return context.Cause(ctx)
	}
	return nil
}
