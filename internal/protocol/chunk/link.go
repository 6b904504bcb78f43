package chunk

import (
	"sync"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// Each urgent chunk extends the reservation of the link by urgentCredit, to at most
	// maxReservation from now. A steady stream of chunks therefore keeps the link
	// through short gaps, but a peer that stalls soon loses it.
	urgentCredit   = 50 * time.Millisecond
	maxReservation = 500 * time.Millisecond
	// urgentStart is the most time that the next mixer gets to ask for a list.
	urgentStart = time.Second
	// For each urgent chunk that travels in one direction, relayShare other chunks may
	// travel in the opposite direction. At most relayBurst such permissions are saved
	// up.
	relayShare = 0.7
	relayBurst = 4
)

// link divides a node's bandwidth between urgent chunks and all others. The urgent ones
// are the list that one mixer hands on to the next.
//
// While a mixer sends such a list, it uploads nothing else. It also slows its downloads
// to below the rate of that upload. The requests and acknowledgements for the list
// arrive on the downlink, so a queue there would slow the list too. The mixer that
// receives the list does the same with the directions reversed.
type link struct {
	mu sync.Mutex
	// unsent holds the chunks of lists handed on that the next mixer has yet to ask for.
	unsent             map[election.Hash]bool
	sending, receiving direction
}

// direction is one way in which urgent chunks may be flowing.
type direction struct {
	until time.Time
	// opposite is how many other chunks may now go the other way.
	opposite float64
}

func (d *direction) flowing() bool { return time.Now().Before(d.until) }

func (d *direction) noteUrgentChunk() {
	d.until = time.Now().Add(min(max(time.Until(d.until), 0)+urgentCredit, maxReservation))
	d.opposite = min(d.opposite+relayShare, relayBurst)
}

// allowsOpposite reports whether another chunk may go the other way now.
func (d *direction) allowsOpposite() bool { return !d.flowing() || d.opposite >= 1 }

// handOn keeps the uplink for a list that the next mixer is about to ask for.
func (l *link) handOn(hashes []election.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.sending.flowing() {
		l.unsent = map[election.Hash]bool{}
	}
	for _, h := range hashes {
		l.unsent[h] = true
	}
	if until := time.Now().Add(min(time.Duration(len(hashes))*urgentCredit, urgentStart)); until.After(l.sending.until) {
		l.sending.until = until
	}
}

// maySend reports whether the node should serve a request for a chunk now.
func (l *link) maySend(h election.Hash, urgent bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case urgent && l.unsent[h]:
		l.sending.noteUrgentChunk()
		if delete(l.unsent, h); len(l.unsent) == 0 {
			// The last chunks are still on their way.
			l.sending.until = time.Now().Add(urgentCredit)
		}
	case urgent:
	case l.sending.flowing() || !l.receiving.allowsOpposite():
		return false
	default:
		l.receiving.opposite = max(l.receiving.opposite-1, 0)
	}
	return true
}

// mayFetch reports whether the node should ask for a chunk that is not urgent,
// given whether it still lacks urgent ones.
func (l *link) mayFetch(lacksUrgent bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return (!lacksUrgent || !l.receiving.flowing()) && l.sending.allowsOpposite()
}

// fetching notes that the node has asked for a chunk.
func (l *link) fetching(urgent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if urgent {
		l.receiving.noteUrgentChunk()
	} else {
		l.sending.opposite = max(l.sending.opposite-1, 0)
	}
}
