package boardapi

import (
	"slices"
	"time"
)

const (
	// nearMargin is how much more than twice the shortest round trip another may take, for its replica to count as just as near.
	nearMargin = 15 * time.Millisecond
	// authorTerm is how long one replica gets all clients' claims and ballots, before the next does.
	authorTerm = 2 * time.Second
)

// author returns the replica that gets claims and ballots now. Clients that are near the same replicas agree on it, by their clocks.
//
// A round then has one batch, which each replica checks once. Most of a small check's cost is the same whatever its size.
// On a busy board it matters more that the replicas share the first check and the sending, so each client keeps to its home.
// The author gains no power: a client that gets no receipt soon asks another replica, and asks this one last for a while.
func (c *Client) author() int {
	if len(c.good.Load()) == 0 || c.rhythm.busy() {
		return c.home()
	}
	return c.firstGood(int(time.Now().UnixNano() / int64(authorTerm) % int64(len(c.replicas))))
}

// home returns the replica to read from: the first good one from Home on.
func (c *Client) home() int { return c.firstGood(c.Home) }

// firstGood returns the first of the good replicas from some index on. While none is known, any will do.
func (c *Client) firstGood(from int) int {
	good := c.good.Load()
	for i := range c.replicas {
		replica := (from + i) % len(c.replicas)
		if slices.Contains(good, replica) {
			return replica
		}
	}
	return from % len(c.replicas)
}

// goodReplicas returns the nearest of those that answer, have joined, and are not slow by the word of most that answer.
// A replica can make itself seem neither nearer than it is, nor another slow.
func goodReplicas(outlooks []*Outlook) (good []int) {
	heard, blamed := 0, make([]int, len(outlooks))
	for _, o := range outlooks {
		if o == nil || !o.Joined {
			continue
		}
		heard++
		for replica := range blamed {
			if slices.Contains(o.Slow, replica) {
				blamed[replica]++
			}
		}
	}
	var trips []time.Duration
	for replica, o := range outlooks {
		if o != nil && o.Joined && 2*blamed[replica] <= heard {
			good = append(good, replica)
			trips = append(trips, o.roundTrip)
		}
	}
	return slices.DeleteFunc(good, func(replica int) bool { return outlooks[replica].roundTrip > 2*slices.Min(trips)+nearMargin })
}
