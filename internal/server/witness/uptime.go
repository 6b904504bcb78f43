package witness

import (
	"context"
	"time"

	"hustings/internal/server/hotstuff"
	"hustings/internal/util/wait"
)

// signLife is how long one sign of progress shows that the board works. A mixer gets one each second: a longer
// checkpoint from a busy board, or a later block from an idle one. It is shown commits only while its votes are needed.
const signLife = 3 * time.Second

// An uptime adds up the time in which the board has worked. Each sign has a quorum's certificate, so no liar can make one up.
type uptime struct {
	lastSign  time.Time
	untilThen time.Duration
}

func (u uptime) at(now time.Time) time.Duration {
	return u.untilThen + min(now.Sub(u.lastSign), signLife)
}

// Uptime is a clock that stands still while this mixer sees the board make no progress. In an election that has no witnesses, it never does.
func (w *Witness) Uptime() time.Duration {
	if w.streams == nil {
		return time.Since(w.mounted)
	}
	return w.uptime.Load().at(time.Now())
}

// countUptime winds that clock until ctx ends.
func (w *Witness) countUptime(ctx context.Context, member *hotstuff.Member) {
	last, changed := member.State()
	for wait.For(ctx, changed) {
		before := last
		last, changed = member.State()
		if last.Certified != before.Certified || last.Longest != before.Longest {
			now := time.Now()
			w.uptime.Update(func(u uptime) uptime { return uptime{now, u.at(now)} })
		}
	}
}
