package simulation

import (
	"time"

	"hustings/internal/server/hotstuff/core"
	"hustings/internal/server/hotstuff/wire"
)

// overhead is what TCP, TLS and an acknowledgement add to a message.
const overhead = 150

// A port is a machine's link.
type port struct {
	kbit             int
	upFree, downFree time.Duration
	sent, received   int
}

func (p *port) time(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * ms / time.Duration(p.kbit)
}

// carry moves bytes through both machines' links, in pieces, so that streams share a link as they do under TCP.
func (w *world) carry(from, to *machine, bytes int, done func()) {
	piece := min(bytes, max(1500, min(from.kbit, to.kbit)/4))
	from.sent += piece
	to.received += piece
	from.upFree = max(from.upFree, w.now) + from.time(piece)
	to.downFree = max(to.downFree, w.now) + to.time(piece)
	wait := max(from.upFree, to.downFree) - w.now
	switch {
	case piece < bytes:
		w.after(wait, func() { w.carry(from, to, bytes-piece, done) })
	case wait < ms/4: // This saves an event.
		done()
	default:
		w.after(wait, done)
	}
}

// reaches reports whether a machine can send to another. Side 0 reaches all.
func (w *world) reaches(from, to *machine) bool {
	return from.side == to.side || from.side*to.side == 0
}

// A stream is the two connections from one machine to another. It lasts while both run, and nothing breaks it.
type stream struct {
	from, to *machine
	cut      bool // one way, until it is mended
	*connection
}

type connection struct {
	sender, receiver  *core.Node
	broken            bool
	encoder, decoder  wire.Stream
	statuses, batches lane
}

// A lane delivers messages in order.
type lane struct {
	queue []message
	core.Flow
	acks   []time.Duration // when those that have arrived are known to have
	lastAt time.Duration
}

type message struct {
	bytes   int
	delay   time.Duration
	deliver func()
}

func (l *lane) hasRoom(now time.Duration) bool {
	for len(l.acks) > 0 && l.acks[0] <= now {
		l.Arrived(l.acks[0])
		l.acks = l.acks[1:]
	}
	return l.HasRoom(now)
}

func (s *stream) open() bool { return !s.cut && s.to.node != nil && s.from.w.reaches(s.from, s.to) }

// pump sends what the member has for the other, as far as the windows allow.
func (s *stream) pump() {
	w, node := s.from.w, s.from.node
	if !s.open() {
		return
	}
	if s.connection == nil || s.broken || s.sender != node || s.receiver != s.to.node {
		codec := wire.Stream{Replicas: node.Replicas}
		s.connection = &connection{sender: node, receiver: s.to.node, encoder: codec, decoder: codec}
		s.statuses.Flow = w.q.StatusFlow(s.from.id, s.to.id)
		node.Connected(s.to.id)
	}
	if s.statuses.hasRoom(w.now) {
		s.sendStatus(node.StatusFor(s.to.id))
	}
	for s.from.isReplica() && s.to.isReplica() && s.batches.hasRoom(w.now) {
		b := node.BatchFor(s.to.id)
		if b == nil {
			return
		}
		if w.supplies(s.from, s.to) {
			s.send(&s.batches, message{bytes: b.Size + 80, deliver: func() { s.to.check(s.from, s.to.node.Take(s.from.id, b)) }})
		}
	}
}

func (s *stream) sendStatus(status *core.Status) {
	if status == nil {
		return
	}
	w, c := s.from.w, s.connection
	if s.to.isReplica() {
		s.from.told = status.Summary
		s.from.statuses++
	}
	status, delay := w.tell(s.from, s.to, status)
	if status == nil {
		return
	}
	if status.Shown.Proposal != nil {
		w.sawBlock(status.Shown.Proposal.Block)
		s.from.proposal = status.Shown.Proposal
	}
	hear := func(status *core.Status) {
		if status.Shown.Proposal != nil && (s.to.proposal == nil || s.to.proposal.Block.View < status.Shown.Proposal.Block.View) {
			s.to.proposal = status.Shown.Proposal
		}
		s.to.check(s.from, s.to.node.Hear(s.from.id, status, w.now))
	}
	data := c.encoder.Append(make([]byte, 0, 512), status)
	s.send(&s.statuses, message{len(data), delay, func() {
		read, err := c.decoder.Read(data)
		if err != nil {
			w.fail("a status of member %d: %v", s.from.id, err)
			return
		}
		hear(read)
	}})
	if w.chaos && w.oneIn(100) { // No stream does this, but safety must not rest on that.
		w.after(w.upTo(3*time.Second), func() {
			if w.chaos && s.to.node != nil {
				hear(status)
				s.to.step()
			}
		})
	}
}

func (s *stream) send(l *lane, m message) {
	l.Sent(m.bytes)
	l.queue = append(l.queue, m)
	if len(l.queue) == 1 {
		s.transmit(s.connection, l)
	}
}

func (s *stream) transmit(c *connection, l *lane) {
	w, m := s.from.w, l.queue[0]
	w.carry(s.from, s.to, m.bytes+overhead, func() {
		delay := w.delay + w.upTo(w.jitter) + m.delay
		if w.chaos && w.oneIn(100) {
			delay += w.upTo(1500 * ms)
		} else if w.chaos {
			delay += w.upTo(15 * ms)
		}
		if phase := (w.now + delay) % (200 * ms); (s.from.stutters || s.to.stutters) && phase > 20*ms {
			delay += 200*ms - phase
		}
		l.lastAt = max(l.lastAt, w.now+delay)
		w.after(l.lastAt-w.now, func() { s.arrive(c, l, m) })
		l.queue = l.queue[1:]
		if len(l.queue) > 0 && c == s.connection && c.sender == s.from.node {
			s.transmit(c, l)
		}
	})
}

func (s *stream) arrive(c *connection, l *lane, m message) {
	w := s.from.w
	if c.broken || c.receiver != s.to.node || !s.open() || w.chaos && w.oneIn(200) {
		c.broken = true
		return
	}
	l.acks = append(l.acks, w.now+w.delay)
	if !l.HasRoom(w.now) {
		s.from.later(w.delay, func() {})
	}
	m.deliver()
	s.to.step()
}
