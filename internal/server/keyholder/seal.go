package keyholder

import (
	"context"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// checkSeal goes by this machine's clock as well as by the log, so that replicas who sign early open nothing.
func (v *View) checkSeal() error {
	switch {
	case v.State.Summary().Sealed:
		return ErrSealed
	case time.Now().Unix() < v.sealedUntil():
		return ErrHeld
	}
	return nil
}

// sealedUntil is the second before which an honest replica does not sign the log's unseal entry.
func (v *View) sealedUntil() int64 {
	if v.State.Summary().Incomplete {
		return v.State.PapersBy()
	}
	return v.Election.HeldUntil
}

// AwaitUnsealing returns once no seal keeps the party from decrypting.
func (v *View) AwaitUnsealing(ctx context.Context) error {
	if v.checkSeal() == nil {
		return nil
	}
	v.logger.Info("waiting for the ballots to be unsealed")
	if err := v.Await(ctx, func(s election.Summary) bool { return !s.Sealed }); err != nil {
		return err
	}
	until := time.Unix(v.sealedUntil(), 0)
	if time.Until(until) > time.Second {
		v.logger.Warn("the replicas have unsealed the ballots before their time by this machine's clock, so it goes on waiting", "until", until)
	}
	// Short sleeps notice a clock that is put right, and a machine that was suspended.
	for v.checkSeal() != nil {
		if !wait.Sleep(ctx, min(time.Until(until), time.Second)) {
			return context.Cause(ctx)
		}
	}
	return nil
}
