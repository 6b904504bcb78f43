package club

import (
	"context"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// awaitClose waits for the close, and tells the officer whenever an interruption puts it off.
func (c *club) awaitClose(ctx context.Context) error {
	const every = 250 * time.Millisecond
	var told boardapi.Hold
	for {
		status, err := c.status(ctx)
		if err != nil {
			return err
		}
		if status.Phase >= election.Mixing {
			c.explainSeal(status.Sealed)
			return nil
		}
		if status.HeldOpen && status.HeldFor != told {
			c.Say("%s", status.Waiting)
			told = status.HeldFor
		}
		if !wait.Sleep(ctx, every) {
			return context.Cause(ctx)
		}
	}
}

// explainSeal says why the result does not follow the close at once.
func (c *club) explainSeal(sealed bool) {
	if sealed && c.e.TakesPaper() {
		c.Say("The result waits for the paper ballots. In %s, run 'hustings paper mark' with --keys keys/registrar, "+
			"and then 'hustings officer papers' with --keys keys/officer.", c.Dir)
	}
	if sealed && c.e.HeldUntil != 0 {
		c.Say("The result is held until %s. Keep this running until then.", officer.FormatTime(c.e.HeldUntil, time.Local))
	}
}
