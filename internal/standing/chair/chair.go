// Package chair conducts a meeting.
package chair

import (
	"context"
	"errors"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/caller"
	"hustings/internal/util/wait"
)

// A Chair conducts one meeting. It is safe for concurrent use.
type Chair struct {
	// State is kept up to date by Run.
	State wait.Value[State]
}

// Take returns the chair of a meeting whose roll the officer has approved.
func Take(ctx context.Context, o *caller.Officer, c *charter.Called) (*Chair, error) {
	return nil, errors.ErrUnsupported
}

// Run follows the meeting and checks each round, until ctx ends. The other methods need it.
func (c *Chair) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Prepare has the next round's keys made, so that a Put of the same contests is quick. It returns the round's number.
func (c *Chair) Prepare(ctx context.Context, contests []election.Contest) (int, error) {
	return 0, errors.ErrUnsupported
}

// Put opens a round, and returns its number once it is open.
func (c *Chair) Put(ctx context.Context, contests []election.Contest) (int, error) {
	return 0, errors.ErrUnsupported
}

// Close ends a round's poll after a countdown, and returns once the board has the stop.
func (c *Chair) Close(ctx context.Context, number int, countdown time.Duration) error {
	return errors.ErrUnsupported
}

// Void ends a round without a result.
func (c *Chair) Void(ctx context.Context, number int, reason string) error {
	return errors.ErrUnsupported
}

// Omit leaves a group's issuer and mixer out of all later rounds.
func (c *Chair) Omit(ctx context.Context, group string) error { return errors.ErrUnsupported }

// Adjourn ends the meeting, once every round has ended.
func (c *Chair) Adjourn(ctx context.Context) error { return errors.ErrUnsupported }
