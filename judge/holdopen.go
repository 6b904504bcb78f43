package main

import (
	"sync"
	"sync/atomic"
)

// This file has the scenarios in which short pauses, with no outage, could hold a poll open,
// and those in which the remedy for that could close it early.

func (c *cluster) isClosed(replica string) bool {
	phase := c.statusOf(replica).Phase
	return phase == "mixing" || phase == "final"
}

// pausesInTurn pauses three replicas for some seconds, one at a time, from 10 s before the deadline. A member votes each second.
func pausesInTurn(seconds float64) func(*cluster) {
	return func(c *cluster) {
		c.beforeDeadline(10)
		order := c.order()
		steady, paused := order[0], order[1:4]
		say("promised", "%v are paused in turn for %.1f s", paused, seconds)
		c.unbroken("D74")
		var stop atomic.Bool
		var running sync.WaitGroup
		running.Go(func() {
			for !stop.Load() {
				c.load.wg.Go(func() { c.load.vote(c.load.crowd[0], "crowd", now()) })
				sleep(1)
			}
		})
		running.Go(func() {
			for turn := 0; !stop.Load(); turn++ {
				replica := paused[turn%len(paused)]
				c.pause(replica)
				sleep(seconds)
				c.resume(replica)
				sleep(1.4)
			}
		})
		closed := wait(c.closes+30-now(), func() bool {
			sleep(0.5)
			return c.isClosed(steady)
		})
		say("case", "the pauses end %.0f s after the deadline, in the phase %s", now()-c.closes, c.statusOf(steady).Phase)
		stop.Store(true)
		running.Wait()
		c.expect(closed, "D11 the close within 30 s of the deadline, with no outage and nobody left")
	}
}

// hiccupsAfter runs a scenario that ends in a repair, and then pauses every node for 1.3 s in each 40, as a starved machine does.
func hiccupsAfter(run func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		run(c)
		mended := now()
		for next := mended + 20; now() < mended+150 && !c.isClosed(boards[0]); sleep(0.3) {
			if now() > next {
				say("step", "every node is paused for 1.3 s, in the phase %s", c.status().Phase)
				c.pause(all...)
				sleep(1.3)
				c.resume(all...)
				next += 40
			}
		}
		say("step", "%.0f s after the repair, the phase is %s", now()-mended, c.status().Phase)
		c.expect(c.isClosed(boards[0]), "B11 the poll closes within 150 s of the repair")
	}
}

// trueOutage stops all voting just before the closing time, and again when the close is almost due. The fault returns at the moment when voting could resume.
// A member comes during the first outage, and one who was stamped long before casts during the second.
func trueOutage(fault func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		c.load.vote(c.load.crowd[0], "crowd", now())
		c.load.lookAndLeave()
		finish := c.load.linger(1)
		// outlasts returns how long after the fault the poll reaches a phase.
		outlasts := func(phase string, limit float64, meanwhile func()) float64 {
			say("case", "voting stops, in the phase %s", c.status().Phase)
			c.load.wg.Go(func() { sleep(1); meanwhile() })
			fault(c)
			mended := now()
			c.expect(c.await(phase, limit), "D11 the poll goes on within its limit after an outage")
			say("case", "the phase is %s %.1f s after the outage", phase, now()-mended)
			return now() - mended
		}
		c.beforeDeadline(3)
		comes := func() { c.load.vote(c.load.crowd[0], "crowd", now()) }
		c.expect(outlasts("closing", afterOutage-grace, comes) >= quietTime+allowance-2, "D10 an outage at the closing time extends the poll by 70 s")
		sleep(grace - 4)
		c.expect(outlasts("mixing", 25+quietTime+closeSlack, finish) >= quietTime-2, "D10 the close waits 70 s after an outage")
	}
}

// stallAtTheCutoff brings some members to their third link just as that stalls, for less time than a test vote may take.
// Forty come, so that each order of links is in two letters.
func stallAtTheCutoff(c *cluster) {
	c.beforeDeadline(4)
	say("case", "%v are paused", issuers[:2])
	c.pause(issuers[:2]...)
	until(c.closes - 0.3)
	for range 40 {
		c.load.wg.Go(func() { c.load.visit(c.load.member(), now()) })
	}
	until(c.closes + allowance - 3.7)
	say("case", "%v are paused too, until just after the cutoff", issuers[2:])
	c.pause(issuers[2:]...)
	until(c.closes + allowance + 0.5)
	c.resume(issuers...)
	c.closesBy(now(), afterRepair, "the repair")
}

func frozenFor(seconds float64) func(*cluster) {
	return func(c *cluster) {
		c.pause(boards...)
		sleep(seconds)
		c.resume(boards...)
	}
}

func cutFor(seconds float64) func(*cluster) {
	return func(c *cluster) {
		c.split(boards[:2], boards[2:4], boards[4:])
		sleep(seconds)
		c.heal()
	}
}

// mixedFor brings back two replicas early, which are too few to serve.
func mixedFor(seconds float64) func(*cluster) {
	return func(c *cluster) {
		c.pause(boards[:3]...)
		c.kill(boards[3:]...)
		sleep(seconds / 2)
		c.resume(boards[0])
		c.up(boards[3])
		sleep(seconds / 2)
		c.resume(boards[1:3]...)
		c.up(boards[4])
	}
}
