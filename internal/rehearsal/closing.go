package rehearsal

import (
	"context"
	"errors"
	"time"

	"hustings/internal/protocol/election"
)

// A manifest is fixed before anyone knows when the voters will start. So in a poll that
// closes by the clock, the officer extends the closing time to the end of the last segment.

// readySlack is about how long the machines take to get ready once the poll has opened.
const readySlack = 2 * time.Second

// closeAfter makes the poll close when the last segment ends, if the first starts no
// sooner than earliest. It returns the start that fits, since a closing time is a whole
// second, and never moves back.
func (c *coordinator) closeAfter(ctx context.Context, earliest time.Time) (start time.Time, err error) {
	if !c.workload.ByClock() {
		return earliest, nil
	}
	end := earliest.Add(c.workload.Duration())
	if closes := end.Unix() + 1; closes > c.closes {
		c.closes = closes
		err = c.postAsOfficer(ctx, &election.Extend{Deadline: closes})
	}
	return earliest.Add(time.Unix(c.closes, 0).Sub(end)), err
}

// stop is the officer's end of a poll whose voters have all finished. Without the end entry, the
// replicas would wait over a minute for those who gave up, or whom a restarted issuer may have stamped.
func (c *coordinator) stop(ctx context.Context) error {
	if err := c.postAsOfficer(ctx, new(election.Stop)); err != nil {
		return err
	}
	err := c.postAsOfficer(ctx, new(election.End))
	if refusal, ok := errors.AsType[*election.Refusal](err); ok && refusal.Reason == election.TooLate {
		return nil // Nobody was left, and the poll has closed by itself.
	}
	return err
}
