package daemon

import (
	"context"
	"errors"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/boardapi"
)

// Abandon is the ledger's, after asking the replicas, since only they know of an extension. One of several cannot prevent it.
func Abandon(ctx context.Context, l *ledger.Ledger, name, reason string, now time.Time) error {
	if c, found := l.State().Cases[name]; found {
		statuses := slices.DeleteFunc(askReplicas(ctx, c), func(s *boardapi.Status) bool { return s == nil || !s.Joined })
		alive := 0
		for _, s := range statuses {
			if s.Phase == election.Final || s.Phase < election.Mixing && s.Deadline > now.Unix() {
				alive++
			}
		}
		if _, noResult := groupapi.Result(ctx, c.Called); noResult == nil || alive > 0 && 2*alive >= len(statuses) {
			return errors.New("the replicas say that this election has its result, or is not past its closing time as that now stands")
		}
	}
	return l.Abandon(ctx, name, reason, now)
}
