package paper

import (
	"cmp"
	"context"
	"errors"
	"time"

	"hustings/internal/util/wait"
)

// A Vigil signs for the papers of a held result at its time. Nobody may be there to give a command again, so it outlasts every obstacle.
//
// An attestation must wait too: it names the papers by a hash, and the totals of a short ballot can be guessed from that.
type Vigil struct {
	Due time.Time
	// Intended returns ErrReplaced once the signer has agreed to other papers.
	Intended func() error
	// Check is called now and then before the time, so that an obstacle can be cleared early. Sign is called from then on.
	Check, Sign func(context.Context) error
	// Tell hears of each new obstacle.
	Tell func(error)
}

const (
	vigilPause = time.Second
	checkEvery = time.Minute
)

// Keep returns once the papers are signed for, or others have replaced them, or ctx has ended.
func (v Vigil) Keep(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go v.watch(ctx, cancel)
	told, checked := "", time.Now()
	for { // One long sleep would not count the time for which a laptop is shut.
		err := v.Intended()
		switch {
		case err != nil:
		case !time.Now().Before(v.Due):
			err = v.Sign(ctx)
			if err == nil {
				return nil
			}
		case time.Since(checked) > checkEvery:
			err = v.Check(ctx)
			checked = time.Now()
		}
		if errors.Is(err, ErrReplaced) || IsOver(err) || ctx.Err() != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if err != nil && err.Error() != told {
			told = err.Error()
			v.Tell(err)
		}
		if !wait.Sleep(ctx, vigilPause) {
			return context.Cause(ctx)
		}
	}
}

// watch ends a try that is still waiting for the board when its papers are replaced.
func (v Vigil) watch(ctx context.Context, cancel context.CancelCauseFunc) {
	for wait.Sleep(ctx, vigilPause/4) {
		if err := v.Intended(); errors.Is(err, ErrReplaced) {
			cancel(err)
		}
	}
}
