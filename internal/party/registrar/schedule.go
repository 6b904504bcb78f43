package registrar

import (
	"context"
	"time"
)

// Stage is how far the poll had come when the board was last read.
type Stage struct {
	// Closed says that it is too late to send a code, unless the poll is extended. Over says that there is a result.
	Closed, Over bool
}

// Stage returns the poll's.
func (b *Book) Stage() Stage {
	v := b.View()
	return Stage{Closed: v.IsEnding(), Over: v.Result}
}

// DueRound returns the round of the last scheduled reminder whose time has come. It returns 0 before the first, and unless members can vote.
// It goes by the clock as well as the board, which may be out of reach.
func (b *Book) DueRound(now time.Time) (round int) {
	if v := b.View(); !v.Fixed || v.IsEnding() || now.Unix() >= v.Deadline {
		return 0
	}
	for _, at := range b.id.Election.Reminders {
		if at <= now.Unix() {
			round++
		}
	}
	return round
}

// Check reads the board, and fails if the book does not agree with it.
func (b *Book) Check(ctx context.Context) error { return b.SyncAndLearn(ctx) }
