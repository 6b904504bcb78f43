package boardapi

import (
	"slices"
	"time"
)

// nearMargin is how much more than twice the shortest round trip another may take, for its replica to count as just as near.
const nearMargin = 15 * time.Millisecond

// home returns the replica to ask first: the first good one from Home on.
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
