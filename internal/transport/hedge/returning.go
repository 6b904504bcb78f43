package hedge

import (
	"maps"
	"time"
)

// Returning remembers members who have left a node unserved, until their devices must have come back.
// The zero value is ready. It is not safe for concurrent use.
type Returning struct {
	// since gives, by the second in which some are due, when the first of those began to wait.
	since map[int64]time.Time
	// stranger is when NoteStranger last did any work.
	stranger time.Time
}

// Note adds a member who has waited for some time, and is back within another.
func (r *Returning) Note(waited, back time.Duration) {
	now := time.Now()
	due, since := now.Add(back).Unix(), now.Add(-waited)
	first, found := r.since[due]
	if !found {
		r.forget()
	}
	if !found || since.Before(first) {
		r.since[due] = since
	}
}

// NoteStranger adds a member of whom nothing is known. They may be the one who has waited longest.
func (r *Returning) NoteStranger() {
	if time.Since(r.stranger) >= shortestGap {
		r.stranger = time.Now()
		waited := r.Waited()
		r.Note(waited, shortestGap+ReturnTime(waited))
	}
}

// Waited returns the longest that any of them has waited by now, or 0.
func (r *Returning) Waited() (longest time.Duration) {
	r.forget()
	for _, since := range r.since {
		longest = max(longest, time.Since(since))
	}
	return longest
}

func (r *Returning) forget() {
	if r.since == nil {
		r.since = map[int64]time.Time{}
	}
	now := time.Now().Unix()
	maps.DeleteFunc(r.since, func(due int64, _ time.Time) bool { return due < now })
}
