package relay

import (
	"time"

	"hustings/internal/protocol/election"
)

// Priority says how urgent a chunk is. Its value is the urgency of RFC 9218.
type Priority int

// The priorities.
const (
	// First is for data that everything else waits for. While it flows, the receiver
	// starts no other download, and its maker no other upload.
	First Priority = 0
	// Normal is the priority of a Swarm's own methods.
	Normal Priority = 3
)

const (
	// Urgent data keeps the link while it has credit, and has not been silent for urgentGap.
	// It starts with maxCredit, and each piece earns urgentCredit times as long as it should
	// take. So only a peer that is far slower than this node for long loses the link. Other
	// traffic could be what keeps it slow, so it gets retryCredit again after retryAfter.
	urgentGap               = time.Second
	urgentCredit            = 8
	maxCredit               = 4 * time.Second
	retryCredit, retryAfter = 2 * time.Second, 2 * time.Second
	// For each urgent byte that travels in one direction, relayShare other bytes may travel
	// in the opposite direction.
	relayShare = 0.6
	// A whole chunk may take crowdedTargets times the window's target, if its sender is sending one to every other node too.
	crowdedTargets = 4
	// maxLateness bounds what slow peers can add to the wait for a silent one.
	maxLateness = 2 * time.Second
)

// link divides a node's bandwidth between the priorities.
//
// While a node sends urgent data, it uploads nothing else. It also slows its downloads to
// below the rate of that upload. The requests and acknowledgements for the data arrive on
// the downlink, so a queue there would slow it too. The node that receives the data does
// the same with the directions reversed.
type link struct {
	// window is that of the node's downloads. It is also the only measure of the link's speed.
	window
	sending, receiving direction
	// owed is the number of bytes that were reserved as urgent and not yet asked for. It
	// bounds how long a peer can keep the uplink.
	owed int
	// reserved is the number of urgent bytes in the reservations that stand.
	reserved int
	// lateness is a moving average of how late the pieces came that did come.
	lateness time.Duration
}

func (l *link) noteLateness(late time.Duration) {
	l.lateness += (min(max(late, 0), maxLateness) - l.lateness) / 4
}

// patienceFor returns how late a piece must be before another peer is asked for it as well.
//
// On a link that is too narrow even for the smallest window, every piece is late. To ask a second peer then makes
// them later still, until the link carries little else than copies. One slow peer cannot shrink the window.
func (l *link) patienceFor(bytes int) time.Duration {
	least := max(patience, l.timeFor(2*bytes))
	if l.size < firstWindow {
		return least + 3*l.lateness
	}
	return least + crowdedTargets*l.target()*time.Duration(min(bytes, election.ChunkSize))/election.ChunkSize
}

// direction is one way in which urgent data may be flowing.
type direction struct {
	// It is flowing until the earlier of these.
	until, credit time.Time
	// opposite is how many other bytes may now go the other way.
	opposite int
}

func (d *direction) flowing() bool { return time.Now().Before(d.until) && time.Now().Before(d.credit) }

// expect reserves the link for urgent data that should take so long, and is about to be asked for.
func (d *direction) expect(length time.Duration) {
	d.credit = time.Now().Add(maxCredit)
	if until := time.Now().Add(min(urgentCredit*length, urgentGap)); until.After(d.until) {
		d.until = until
	}
}

func (d *direction) allowsOpposite() bool { return !d.flowing() || d.opposite > 0 }

func (d *direction) noteOpposite(bytes int) {
	if d.flowing() {
		d.opposite -= bytes
	}
}

func (l *link) noteUrgent(d *direction, bytes int) {
	now := time.Now()
	if left := d.credit.Sub(now); left > 0 {
		d.credit = now.Add(min(left+l.timeFor(urgentCredit*bytes), maxCredit))
	} else if -left >= retryAfter {
		d.credit = now.Add(retryCredit)
	}
	d.until = now.Add(l.timeFor(bytes) + urgentGap) // A piece that is still on its way is no silence.
	d.opposite = min(d.opposite+int(relayShare*float64(bytes)), l.size/4)
}

// reserve keeps the uplink for urgent bytes that a peer is about to ask for.
func (l *link) reserve(bytes int) {
	l.owed += bytes
	l.reserved += bytes
	l.sending.expect(l.timeFor(bytes))
}

// recall ends a reservation of urgent bytes, whether or not they were asked for.
func (l *link) recall(bytes int) {
	l.reserved -= bytes
	if l.reserved == 0 {
		l.sending.until = time.Time{}
	}
	l.owed = min(l.owed, l.reserved)
}

// noteEnclosed takes bytes that have left with a feed off what is owed, since nobody will ask for them.
func (l *link) noteEnclosed(bytes int) {
	if l.owed > 0 && bytes >= l.owed {
		l.sending.until = time.Time{}
	}
	l.owed = max(l.owed-bytes, 0)
}

// maySend reports whether the node should serve a request for so many bytes now.
func (l *link) maySend(priority Priority, bytes int) bool {
	switch {
	case priority == First && l.owed > 0:
		l.noteUrgent(&l.sending, bytes)
		l.owed = max(l.owed-bytes, 0)
		if l.owed == 0 {
			l.sending.until = time.Now().Add(min(l.timeFor(bytes), l.target())) // The last pieces are still on their way.
		}
	case priority == First:
	case l.sending.flowing() || !l.receiving.allowsOpposite():
		return false
	default:
		l.receiving.noteOpposite(bytes)
	}
	return true
}

// mayFetch reports whether the node should ask for a piece that is not urgent,
// given whether it still lacks urgent ones.
func (l *link) mayFetch(lacksUrgent bool) bool {
	return (!lacksUrgent || !l.receiving.flowing()) && l.sending.allowsOpposite()
}
