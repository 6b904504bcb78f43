package relay

import (
	"sync/atomic"
	"time"
)

const (
	// A window's target is how long a piece may take, beyond the round trip. Whatever a link
	// cannot carry in that time would only wait in a queue, with requests and the board's votes
	// behind it. The target is longestQueue until the window reaches wideWindow, since a narrow link
	// needs that long to stay full. From there it falls steeply, to no less than shortestQueue.
	longestQueue, shortestQueue = 200 * time.Millisecond, 40 * time.Millisecond
	wideWindow                  = 6 << 20
	// A piece has at least minPiece bytes, and so has a window.
	minPiece    = 8 << 10
	firstWindow = 64 << 10
	// maxPeerWindow bounds the connections to one peer, and maxWindow the memory of all
	// transfers together.
	maxPeerWindow, maxWindow = 16 << 20, 64 << 20
	// mostGrowth bounds what a window gains for each byte that comes early. A short list has only a few round trips in which to find its link's speed.
	mostGrowth = 4
	// retreat is the part of its late bytes that a window loses in each longestQueue.
	retreat = 0.3
)

// A window is the number of bytes that may be in flight. It grows while pieces arrive
// early, and shrinks while they are late, so it settles at what the link carries in
// its target and a round trip. A Swarm has one for its own link, and one for each peer.
type window struct {
	size, most int
	shrunk     time.Time
}

func newWindow(most int) window { return window{size: firstWindow, most: most} }

func (w *window) target() time.Duration {
	share := min(1, wideWindow/float64(w.size))
	return max(time.Duration(share*share*float64(longestQueue)), shortestQueue)
}

// arrived takes a piece that took so long, while used bytes were in flight. A window
// that was not the limit has shown nothing, and does not grow.
func (w *window) arrived(piece, used int, took, allowed time.Duration) {
	if took < allowed && 2*used >= w.size {
		w.size = min(w.most, w.size+int(float64(piece)*min(mostGrowth, float64(allowed)/float64(took+1)-1)))
	}
}

// overran takes the number of bytes that are late now.
func (w *window) overran(now time.Time, late int) {
	if late > 0 && now.Sub(w.shrunk) >= longestQueue {
		w.size = max(minPiece, w.size-int(retreat*float64(min(late, w.size))))
		w.shrunk = now
	}
}

// timeFor estimates how long the link takes to carry so many bytes.
func (w *window) timeFor(bytes int) time.Duration {
	return time.Duration(float64(w.target()) * float64(bytes) / float64(w.size))
}

// A path holds what is known of the delays to a peer and back.
//
// A node whose uplink is busy has its requests held up. That says nothing about the room
// on the way back, so it must not make pieces late. Each answer therefore says when the
// request came. The two clocks need not agree, since only changes are used.
type path struct {
	// roundTrip is the quickest answer so far, and outward the most time that a recent
	// request lost on its way.
	roundTrip, outward time.Duration
	// offset is how much later than its sending a request arrives when nothing holds it
	// up, by the peer's clock.
	offset time.Duration
}

// answered takes the times of a request, and returns how long it was held up on its way.
// A plain web server leaves received zero.
func (p *path) answered(sent, received, answered time.Time) (lost time.Duration) {
	took := max(answered.Sub(sent), 1)
	if p.roundTrip == 0 || took < p.roundTrip {
		p.roundTrip = took
	}
	if !received.IsZero() {
		out := received.Sub(sent)
		p.offset = min(max(p.offset, out-(took-p.roundTrip)), out)
		lost = out - p.offset
	}
	p.outward = max(lost, p.outward*7/8)
	return lost
}

// A flight is the request for one piece of a chunk.
type flight struct {
	peer     *peer
	priority Priority
	size     int
	began    time.Time
	// target is that of the node's window when it began.
	target time.Duration
	// patience is how late it must be before another peer is asked as well.
	patience time.Duration
	// lost is how long the request was held up, once it is answered.
	lost     time.Duration
	answered bool
	// relisted says that the peer's feed has named the chunk since it began, which may be later than its answer.
	relisted bool
	// peerUsed and used are the bytes that were in flight once it had begun.
	peerUsed, used int
	got            atomic.Int64
	cancel         func()
}

// allowed is how long the flight may take before it is late.
func (f *flight) allowed() time.Duration {
	if f.answered {
		return f.target + f.peer.roundTrip + f.lost
	}
	return f.target + f.peer.roundTrip + f.peer.outward*3/2
}

// leeway is how much later the flight may be before its peer's window shrinks. An urgent flow
// has the link to itself, so any gap in it would be lost time.
func (f *flight) leeway() time.Duration {
	if f.priority == First {
		return f.target
	}
	return 0
}

func (f *flight) overdue(now time.Time) bool { return now.Sub(f.began) > f.allowed()+f.patience }

// load returns how much of the node's window the flight takes. One that is overdue counts
// only for twice the pace that it keeps, so a stalled peer cannot fill the window.
func (f *flight) load(now time.Time) int {
	if !f.overdue(now) {
		return f.size
	}
	return min(f.size, int(2*float64(f.got.Load())*float64(f.allowed())/float64(now.Sub(f.began))))
}
