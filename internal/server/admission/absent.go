package admission

import (
	"context"
	"maps"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// An absentee is a member whose claim got no answer. The last call waits for them until they are due back.
type absentee[E election.Entry] struct {
	arrival[E]
	due time.Time
}

// noteAbsent needs the lock.
func (h *Handler[E]) noteAbsent(a arrival[E]) {
	waited := time.Since(a.since)
	switch {
	case h.kind == election.KindBallot: // It does not say how long it has waited, since that would date its claim.
		h.returning.NoteStranger()
		h.returning.Note(waited, hedge.ReturnTime(waited))
	case len(h.absent) < Limit:
		h.absent[a.id] = absentee[E]{a, time.Now().Add(hedge.ReturnTime(waited))}
	default:
		h.returning.Note(waited, hedge.ReturnTime(waited))
	}
}

// longestAbsence returns the longest wait of those who are not yet due back. The others keep their places
// for a while more, in case they were held up elsewhere. The caller holds the lock.
func (h *Handler[E]) longestAbsence() (longest time.Duration) {
	now := time.Now()
	for id, a := range h.absent {
		if now.Before(a.due) {
			longest = max(longest, now.Sub(a.since))
		} else if now.Sub(a.due) > hedge.LongestGap {
			delete(h.absent, id)
		}
	}
	return longest
}

// ForgetServed returns a task that keeps dropping the absentees whose claims are in the log.
// The poll would otherwise stay open, to newcomers too, for a minute after the last of them was served.
func (h *Handler[E]) ForgetServed(logged func(context.Context, E) bool) func(context.Context) error {
	return func(ctx context.Context) error {
		for wait.ForBeat(ctx, time.Second) {
			for _, a := range h.awaited() {
				if !logged(ctx, a.entry) {
					break // Only the longest wait matters.
				}
				h.mu.Lock()
				delete(h.absent, a.id)
				h.mu.Unlock()
			}
		}
		return nil
	}
}

// awaited returns those who are not yet due back, from the longest wait on.
func (h *Handler[E]) awaited() []absentee[E] {
	h.mu.Lock()
	absent := slices.Collect(maps.Values(h.absent))
	h.mu.Unlock()
	now := time.Now()
	absent = slices.DeleteFunc(absent, func(a absentee[E]) bool { return now.After(a.due) })
	slices.SortFunc(absent, func(a, b absentee[E]) int { return a.since.Compare(b.since) })
	return absent
}
