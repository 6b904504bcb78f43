package issuer

import (
	"context"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// The issuer signs the stamps of all its fronts, from what it holds in memory:
//  1. It stamps from the opening until the cutoff, by the replicas' clocks, and nobody once it has seen a stop or the last call.
//  2. Until the last call is logged, the log would take any claim. So from the cutoff on, the issuer passes on only those with a stamp.
//     It goes on so after the last call. The log's refusal takes as long as a member's claim, so latecomers would fill the places of those who were in time.
//
// For example, if the poll closes at 17:00:00, a member who comes at 16:20 gets a stamp that says 17:00:00, and one who comes at 17:00:05
// gets one that says 17:00:05. One who comes at 17:00:12 gets none, and tries again until the last call or a postponement.

// lagTime is how long an issuer waits to read a closing time that a replica has named.
const lagTime = time.Second

var (
	errNotOpen = remote.Problemf(election.TooEarly, "this issuer has not seen the poll open")
	errLate    = remote.Problemf(election.TooLate, "voting has closed to members who had not opened their ballot in time")
	errBehind  = remote.Problemf(remote.Busy, "this issuer has not seen a closing time as late as the stamp's")
	errDeaf    = remote.Problemf(remote.Busy, "this issuer cannot tell whether the officer has stopped the poll")
)

// A doorState is all on which a stamp depends.
type doorState struct {
	election.Schedule
	now time.Time
	// deaf says that the officer could have stopped the poll without this issuer's knowing.
	deaf bool
}

func (b *backend) doorState() doorState {
	is, news := b.is, b.watch.News.Load()
	d := doorState{Schedule: is.follower.state.Schedule(), now: news.Now()}
	if news.Polling { // The follower may lag, or still be reading the roll.
		d.Phase = max(d.Phase, election.Voting)
	}
	d.Stopped = d.Stopped || news.Stopped
	hearsBoard := (news.CanCast || news.Heard >= election.Majority(len(is.Election.Replicas))) && time.Since(news.Latest) < hedge.NewsTime
	d.deaf = is.Election.ClosesByHand && (!hearsBoard || is.health() != nil)
	return d
}

// called reports whether the last call has come, or follows at once.
func (d doorState) called() bool { return d.Stopped || d.Phase >= election.Closing }

func (d doorState) pastCutoff() bool { return !d.Timely(d.now.Unix()) }

// refusal says why a member who comes now gets no stamp.
func (d doorState) refusal() error {
	switch {
	case d.called() || d.pastCutoff():
		return errLate
	case d.Phase < election.Voting:
		return errNotOpen
	case d.deaf:
		return errDeaf
	}
	return nil
}

// holdsBack reports whether a claim for an unused slot is a latecomer's.
func (d doorState) holdsBack(claim *election.Claim) bool {
	return (d.called() || d.pastCutoff()) && (claim.Stamp == nil || !d.Timely(claim.Stamp.Time))
}

// word leaves it to the caller to say whether every stamped slot has claimed.
func (d doorState) word(closing int64) (door frontapi.Door) {
	// An issuer that has missed a postponement turns away members who are in time.
	late := d.pastCutoff() && d.Closing >= closing
	door.Stamps = d.refusal() == nil || late && !d.called() && d.Phase == election.Voting && !d.deaf
	door.Empty = late || d.called() && d.Closing >= closing
	if d.Phase >= election.Closing && d.GraceEnds != 0 {
		door.GraceMS = new(max(0, time.Unix(d.GraceEnds, 0).Sub(d.now).Milliseconds()))
	}
	return door
}

// Stamp implements front.Backend.
func (b *backend) Stamp(_ context.Context, arrival election.Arrival) ([]byte, error) {
	is := b.is
	var d doorState
	// The slot is noted in the same step, or the door could call itself empty between the two.
	err := is.follower.stamped.admit(arrival.Slot, func() error {
		d = b.doorState()
		return d.refusal()
	})
	if err != nil {
		return nil, err
	}
	return is.Election.NewStamp(arrival, is.Self.Index, d.StampTime(d.now.Unix()), is.Key.Signing()).Bytes(), nil
}

// Door implements front.Backend.
func (b *backend) Door(ctx context.Context, closing int64) (frontapi.Door, error) {
	follower := b.is.follower
	lag, cancel := context.WithTimeout(ctx, lagTime)
	defer cancel()
	follower.size.Until(lag, func(int64) bool { return follower.state.Schedule().Closing >= closing })
	door := b.doorState().word(closing)
	door.Empty = door.Empty && follower.stamped.allClaimed()
	return door, ctx.Err()
}

// refuseLatecomer lets a claim that the log already has get its shares again, with or without a stamp.
func (b *backend) refuseLatecomer(claim *election.Claim) error {
	if !b.is.Election.HasStamps() {
		return nil
	}
	d := b.doorState()
	switch {
	case !d.Phase.Polling() || !d.holdsBack(claim) || b.is.follower.state.Slot(claim.Slot).Claim != 0:
		return nil
	case claim.Stamp != nil: // An honest issuer gives such a stamp under a later closing time.
		return errBehind
	}
	return errLate
}
