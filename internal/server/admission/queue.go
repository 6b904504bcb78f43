package admission

import (
	"sync"
	"time"

	"hustings/internal/server/overload"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// A queue is a node's one line. It holds entries that wait for a place, and members who wait for their turn to
// send one. Whichever has waited longest goes next, so nobody gains by the way in which they come.
type queue struct {
	// mu also guards the handler and the room that share the queue.
	mu   sync.Mutex
	line wait.Line
	// asking holds the places of those who wait for a turn.
	asking map[*wait.Place]bool
	turns  turns
}

// entriesInLine counts those who wait with their entry.
func (q *queue) entriesInLine() int { return q.line.Len() - len(q.asking) }

// nextAsks reports whether the first in line waits for a turn.
func (q *queue) nextAsks() bool { return q.asking[q.line.First()] }

// isFirst reports whether nobody in line has waited as long as since some time.
func (q *queue) isFirst(since time.Time) bool {
	return q.line.Len() == 0 || since.Before(q.line.First().Since)
}

// A turn was given on a connection, to a member who had waited since some time.
type turn struct {
	connection   overload.Connection
	since, given time.Time
}

// turns holds those of the last hedge.RoundTime. The claims of older devices do not state their
// wait for the turn, and would otherwise go to the back of the line again.
type turns struct {
	all    []*turn
	unused map[overload.Connection][]*turn
}

func (t *turns) give(connection overload.Connection, since time.Time) {
	t.forget()
	given := &turn{connection: connection, since: since, given: time.Now()}
	t.all = append(t.all, given)
	t.unused[connection] = append(t.unused[connection], given)
}

// use takes a connection's first turn, and returns since when its member has waited. Without a turn, that is now.
func (t *turns) use(connection overload.Connection) time.Time {
	t.forget()
	unused := t.unused[connection]
	if len(unused) == 0 {
		return time.Now()
	}
	t.end(unused[0])
	return unused[0].since
}

func (t *turns) forget() {
	for len(t.all) > 0 && time.Since(t.all[0].given) > hedge.RoundTime {
		t.end(t.all[0])
		t.all = t.all[1:]
	}
}

// end does nothing for a turn that has been used.
func (t *turns) end(first *turn) {
	switch unused := t.unused[first.connection]; {
	case len(unused) == 0 || unused[0] != first:
	case len(unused) == 1:
		delete(t.unused, first.connection)
	default:
		t.unused[first.connection] = unused[1:]
	}
}
