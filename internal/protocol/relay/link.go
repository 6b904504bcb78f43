package relay

import "time"

// Priority says how urgent a chunk is. Its value is the urgency of RFC 9218.
type Priority int

// The priorities.
const (
	// First is for data that everything else waits for. While it flows, the receiver
	// starts no other download.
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
	relayShare = 0.7
)

// link divides a node's bandwidth between the priorities.
//
// While a node receives urgent data, it downloads nothing else. It also slows its uploads to
// below the rate of that download. The requests and acknowledgements for the data leave on
// the uplink, so a queue there would slow it too.
type link struct {
	// window is that of the node's downloads. It is also the only measure of the link's speed.
	window
	receiving direction
}

// direction is the state of the urgent data that flows to a node.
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

func (l *link) noteUrgent(bytes int) {
	d, now := &l.receiving, time.Now()
	if left := d.credit.Sub(now); left > 0 {
		d.credit = now.Add(min(left+l.timeFor(urgentCredit*bytes), maxCredit))
	} else if -left >= retryAfter {
		d.credit = now.Add(retryCredit)
	}
	d.until = now.Add(urgentGap)
	d.opposite = min(d.opposite+int(relayShare*float64(bytes)), l.size/4)
}

// maySend reports whether the node should serve a request for so many bytes now.
func (l *link) maySend(priority Priority, bytes int) bool {
	if priority == First || !l.receiving.flowing() {
		return true
	}
	if l.receiving.opposite <= 0 {
		return false
	}
	l.receiving.opposite -= bytes
	return true
}

// mayFetch reports whether the node should ask for a piece that is not urgent,
// given whether it still lacks urgent ones.
func (l *link) mayFetch(lacksUrgent bool) bool { return !lacksUrgent || !l.receiving.flowing() }
