package closingmodel

import (
	"cmp"
	"math"
	"slices"

	"hustings/internal/protocol/election"
)

type stage int

const (
	coming stage = iota
	marking
	queued
	claimed
	saved
	refused
	gone
)

type member struct {
	slot         int
	began, think float64
	// A member who leaves never confirms. One who reserves casts only after the closing time. One who dawdles needs more than the grace period.
	leaves, reserves, dawdles bool

	stage stage
	// stamp is when stamper saw them, or 0.
	stamp   float64
	stamper int
	// waiting is when they began to wait. door is the next that they will ask.
	waiting            float64
	door, tries, lines int
}

// claimRate is the claims that one door takes in a second.
const claimRate = 4.0

// service is what the doors and the intake nodes hold.
type service struct {
	credit, sentAway [5]float64
	room             [5][]*member
	// stamped holds the members who have yet to claim.
	stamped [5]map[*member]bool

	intakeCredit float64
	// admitted is the share of the last second's ballots that the intake nodes took.
	asked, taken, admitted float64
	lastEntryAt            float64
}

func (w *world) timely(m *member) bool { return w.schedule.Timely(int64(m.stamp)) }

func (w *world) hasTimelyStamps(d int) bool {
	for m := range w.stamped[d] {
		if w.timely(m) {
			return true
		}
	}
	return false
}

func (w *world) wake(m *member, seconds float64) { w.after(seconds, func() { w.act(m) }) }

func (w *world) act(m *member) {
	switch {
	case m.stage == coming:
		w.arrive(m)
	case m.stage == marking && m.dawdles && w.schedule.GraceEnds != 0 && w.now > float64(w.schedule.GraceEnds):
		m.stage = gone // The page no longer offers to cast.
	case m.stage == marking:
		m.stage, m.door, m.tries, m.waiting = queued, m.stamper, 0, w.now
		w.knock(m)
	case m.stage == queued:
		w.knock(m)
	default:
		w.cast(m)
	}
}

// arrive tries the next of a member's three links.
func (w *world) arrive(m *member) {
	d := (m.slot + m.tries%3) % 5
	reached := w.up(portal) && w.connects(d)
	switch {
	case w.schedule.Phase > election.Voting && (!reached || w.doors[d] != backdates):
		m.stage = refused
	case !reached:
		w.wake(m, 3*math.Exp2(float64(min(m.tries, 2))))
		m.tries++
	default:
		loading := w.between(0.1, 2)
		m.stage, m.stamp, m.stamper = marking, w.now+loading, d
		if w.doors[d] == backdates {
			m.stamp = min(m.stamp, closes)
		}
		w.stamped[d][m] = true
		if m.leaves {
			m.stage = gone
		} else {
			w.wake(m, loading+m.think)
		}
	}
}

func (w *world) takesClaims() bool {
	return w.schedule.Phase == election.Voting || w.schedule.Phase == election.Closing && w.e.HasStamps()
}

// knock asks the next door for a turn.
func (w *world) knock(m *member) {
	d := m.door
	m.door = (d + 1) % 5
	m.tries++
	next := func(seconds float64) {
		if m.tries%5 == 0 {
			seconds = w.rest(m, 1)
		}
		w.wake(m, seconds)
	}
	late := w.e.HasStamps() && !w.timely(m)
	switch {
	case !w.takesClaims(), late && w.schedule.Phase > election.Voting:
		m.stage = refused
	case !w.connects(d):
		next(1.5)
	case late || !w.canVote():
		next(step)
	case w.doors[d] == stalls:
		w.sendAway(m, longestRest)
	default:
		w.room[d] = append(w.room[d], m)
	}
}

// rest grows with the time for which a member has waited.
func (w *world) rest(m *member, least float64) float64 {
	return w.between(0.5, 1) * min(max(w.now-m.waiting, least), longestRest)
}

// sendAway tells a member when to return. Their device asks a majority of the doors before it rests that long.
func (w *world) sendAway(m *member, seconds float64) {
	m.tries = 0
	m.lines++
	if m.lines%3 != 0 {
		seconds = 1
	}
	w.wake(m, seconds)
}

// serve lets in the oldest stamps, holds two seconds' worth, and sends the rest away.
func (w *world) serve(d int) {
	room := w.room[d]
	slices.SortFunc(room, func(a, b *member) int { return cmp.Compare(a.stamp, b.stamp) })
	w.credit[d] = min(w.credit[d]+claimRate*step, claimRate)
	keep := 0
	if w.up(door+d) && w.canVote() && w.takesClaims() {
		for ; len(room) > 0 && w.credit[d] >= 1; room = room[1:] {
			w.credit[d]--
			w.claim(room[0])
		}
		keep = min(len(room), 2*claimRate)
	}
	for _, m := range room[keep:] {
		w.sentAway[d] = w.now
		w.sendAway(m, w.rest(m, 2))
	}
	w.room[d] = room[:keep]
}

func (w *world) claim(m *member) {
	delete(w.stamped[m.stamper], m)
	w.claims++
	pause := w.between(0, min(15, w.grace/4))
	if m.reserves {
		pause = max(closes+w.between(0, w.grace-1)-w.now, pause)
	}
	m.stage, m.waiting, w.lastEntryAt = claimed, w.now+pause, w.now
	w.wake(m, pause)
}

func (w *world) cast(m *member) {
	w.asked++
	switch {
	case !w.schedule.Phase.Polling():
		m.stage = refused
	case w.canCast() && (w.intakeRate == 0 || w.intakeCredit >= 1):
		w.intakeCredit--
		w.taken++
		w.ballots++
		m.stage, w.lastEntryAt = saved, w.now
	default:
		w.wake(m, w.rest(m, 1))
	}
}

func (w *world) refillIntakes() {
	w.intakeCredit = min(w.intakeCredit+w.intakeRate*step*float64(w.countUp(intake, 3))/3, w.intakeRate)
	if tick(w.now)%tick(1) == 0 {
		w.admitted, w.taken, w.asked = (w.taken+1)/(w.asked+1), 0, 0
	}
}
