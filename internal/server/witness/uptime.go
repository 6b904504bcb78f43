package witness

import (
	"context"
	"time"

	"hustings/internal/server/hotstuff"
	"hustings/internal/util/wait"
)

// commitLife is how long one commit shows that the board works. A mixer hears of one each second, even from an idle board.
const commitLife = 3 * time.Second

// An uptime adds up the time in which the board has been committing blocks. Each commit has a certificate, so no liar can add to it.
type uptime struct {
	lastCommit time.Time
	untilThen  time.Duration
}

func (u uptime) at(now time.Time) time.Duration {
	return u.untilThen + min(now.Sub(u.lastCommit), commitLife)
}

// Uptime is a clock that stands still while this mixer hears of no commits. In an election that has no witnesses, it never does.
func (w *Witness) Uptime() time.Duration {
	if w.streams == nil {
		return time.Since(w.mounted)
	}
	return w.uptime.Load().at(time.Now())
}

// countCommits winds that clock until ctx ends.
func (w *Witness) countCommits(ctx context.Context, member *hotstuff.Member) {
	last, changed := member.State()
	for wait.For(ctx, changed) {
		before := last.Committed
		last, changed = member.State()
		if last.Committed != before {
			now := time.Now()
			w.uptime.Update(func(u uptime) uptime { return uptime{now, u.at(now)} })
		}
	}
}
