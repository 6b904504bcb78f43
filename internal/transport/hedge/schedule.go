package hedge

import (
	"math/rand/v2"
	"time"
)

// This file is the schedule by which members' devices try again, and the waits that follow from it for the
// close of a poll. Tests hold it and the voting page to docs/specification/vectors/timings.json.
const (
	// FirstHedge is how long a device that has measured nothing waits for a node before it asks a second one as well.
	// It asks a third after twice that, whatever its first wait was, and the wait then doubles.
	FirstHedge = time.Second
	// LeastHedge is the shortest first wait of a device that has measured its round trip.
	LeastHedge = 300 * time.Millisecond
	// BallotHedge is the first wait for an intake node. If it followed anything that was measured on the claim side, a front could mark
	// a member's ballot by it. It lasts until the nodes themselves count as slow, or a crowd would send most ballots twice.
	BallotHedge = AnswerTime
	// SecondBallotHedge is the wait after that, which makes up for the long first one.
	SecondBallotHedge = passTime - BallotHedge
	// LineHedge is how long a device stands in one group's line before it joins another's as well. The wait then doubles.
	LineHedge = 3 * time.Second
	// LinePace is the least time between two of its questions to one line.
	LinePace = time.Second
	// Linger is how long a device that has asked every node waits for the silent ones, before it gives the round up.
	Linger = 3 * time.Second
	// LongestGap and shortestGap bound gapLimit.
	LongestGap  = time.Minute
	shortestGap = time.Second
	// FirstLinkWait is how long a member is taken to wait for a link in their letter before they try the next.
	// The wait then doubles.
	FirstLinkWait = 3 * time.Second

	// passTime is how long two nodes that stay silent keep a device from asking a third.
	passTime = FirstHedge + 2*FirstHedge
	// RoundTime lets a device be served by that third node.
	RoundTime = passTime + AnswerTime
	// visitSteps counts a device's questions that each wait for the one before. Before version 5, the page asks for the manifest, the
	// keys, whether it can cast, the latest changes and the credential. A visit to fronts has fewer, and spends the rest in their lines.
	visitSteps = 5
	// VisitTime lets a member load the page from the third link, after two that stay silent, and then claim, although each
	// step meets two silent nodes. It has an AnswerTime each for the page, a second opinion on the poll, and the claim.
	// A poll of version 6 has no stamps, so its last call waits that long.
	VisitTime = FirstLinkWait + 2*FirstLinkWait + visitSteps*passTime + 3*AnswerTime
)

// ReadyHedge is the first wait for a front's word on the turn, for a device that has measured a round trip.
func ReadyHedge(roundTrip time.Duration) time.Duration {
	return min(max(3*roundTrip, LeastHedge), FirstHedge)
}

// StartHedge is the first wait for start, once the site's files have taken one round trip. A new connection takes three.
func StartHedge(files time.Duration) time.Duration { return ReadyHedge(3 * files) }

// ClaimHedge is the first wait for a claim, at a front that says how long claims take. When all fronts are
// slow, every device would otherwise send its claim twice.
func ClaimHedge(roundTrip, usual time.Duration) time.Duration {
	return min(max(ReadyHedge(roundTrip), roundTrip+2*usual), AnswerTime)
}

// LineRest is how long a device that has queued for some time stays away from a line that has not called it. It loses no
// place by that, and is back within a ReturnTime. If all stood in line all the time, their requests would crowd out the claims.
func LineRest(queued time.Duration) time.Duration { return min(max(queued, LinePace), LongestGap) }

// Rounds spaces a device's rounds, in each of which it asks every node once. The zero value is ready.
//
// The gap grows with the time that the device has waited, so a crowd that builds up in an outage asks ever
// less often. With a short, fixed gap, the crowd's requests would soon be more than the nodes can even refuse.
type Rounds struct{ waited time.Duration }

// Gap draws the least time from the start of one round to the start of the next.
func (r *Rounds) Gap() time.Duration {
	half := gapLimit(r.waited) / 2
	gap := half + rand.N(half)
	r.waited += gap
	return gap
}

func gapLimit(waited time.Duration) time.Duration { return min(max(waited, shortestGap), LongestGap) }

// ReturnTime is how long after an outage of some length every device that waited through it has been served.
// The quiet that the close waits for outlasts its greatest value.
func ReturnTime(outage time.Duration) time.Duration { return Linger + gapLimit(outage) + RoundTime }
