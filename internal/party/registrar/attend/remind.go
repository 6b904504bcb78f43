package attend

import (
	"context"
	"time"

	"hustings/internal/util/wait"
)

const (
	// A round that fails is tried again after firstRetry, and then at doubling intervals of up to lastRetry.
	firstRetry, lastRetry = time.Minute, 30 * time.Minute
	// maxPasses is the most times that a round goes through the roll for mailboxes that put it off.
	maxPasses = 3
)

// remind sends each round when it is due, until ctx ends. A round whose successor is due already is left out.
func (a *attendant) remind(ctx context.Context) {
	for finished := 0; ctx.Err() == nil; wait.Sleep(ctx, lookEvery) {
		round := a.Sender.DueRound(time.Now())
		if round <= finished {
			continue
		}
		whole := a.sendRound(ctx, round)
		if whole {
			finished = round
		}
	}
}

// sendRound reports false if the close or the next round came first.
func (a *attendant) sendRound(ctx context.Context, round int) (whole bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		await(ctx, func() bool { return a.Sender.DueRound(time.Now()) == 0 })
		stop()
	}()
	isOvertaken := func() bool { return ctx.Err() != nil || a.Sender.DueRound(time.Now()) != round }
	passes := 0
	for pause := firstRetry; !isOvertaken(); pause = min(2*pause, lastRetry) {
		tally, err := a.Sender.RemindAsScheduled(ctx, a.Mail, round, a.Letter)
		tally.Troubles = nil // A service's log names no member.
		a.Say("Reminder %d. %s", round, tally)
		if err == nil {
			passes++
			pause = lastRetry
		} else if !isOvertaken() {
			a.warn("the reminder will be tried again", err)
		}
		if err == nil && (tally.Deferred == 0 || passes == maxPasses) {
			return true
		}
		again := time.Now().Add(pause)
		await(ctx, func() bool { return isOvertaken() || time.Now().After(again) })
	}
	return false
}
