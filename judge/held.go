package main

// Elections whose result is held, and in which members leave a motion to the chair.

import (
	"bytes"
	"encoding/json"
	"slices"
)

// leftToChair is the motion's option "The chair decides".
const leftToChair = 4

const motion = `[[contest]]
id = "accounts"
rule = "motion"
title = "Accounts"
chair_decides = true
`

func (c *cluster) heldUntil() float64 { return c.closes + float64(c.held) }

// offersShares reports whether a mixer has lent shares to the others, or has sent the board a full decryption.
func (c *cluster) offersShares(mixer string) bool {
	var report struct {
		Lent  []json.RawMessage
		Entry []byte
	}
	_, body := get(c.nodes[mixer].address() + "/status")
	_ = json.Unmarshal(body, &report) // A mixer that is down offers nothing.
	return len(report.Lent) > 0 || bytes.HasPrefix(report.Entry, []byte{kindDecryption})
}

// watchShares returns a function that waits for the result, and checks that some mixers offered no share until the hold was over.
func (c *cluster) watchShares(honest ...string) (check func()) {
	first := make(chan float64, 1)
	go func() {
		for !slices.ContainsFunc(honest, c.offersShares) {
			sleep(0.1)
		}
		first <- now()
	}()
	return func() {
		c.result()
		if c.expect(wait(2, func() bool { return len(first) > 0 }), "set-up the judge sees a mixer offer its shares") {
			late := <-first - c.heldUntil()
			say("step", "the first share was seen %.1f s after the end of the hold", late)
			c.expect(late >= 0, "D84 a mixer with a right clock offers no share during the hold")
		}
	}
}

// chainIsWhole waits until every mixer has shuffled the ballots, so that only the seal is in the way of the decryption.
func (c *cluster) chainIsWhole() {
	whole := wait(60, func() bool {
		sleep(0.3)
		return len(c.entries("completion")) >= len(mixers)
	})
	c.expect(whole, "B11 the mixers shuffle under the seal")
}

// lastMomentOfTheHold waits for it, and reports whether that came in time. The nodes must have been left in peace long enough to have decrypted, had they wanted to.
func (c *cluster) lastMomentOfTheHold() bool {
	if !c.expect(now() < c.heldUntil()-10, "set-up the faults are over 10 s before the hold is") {
		return false
	}
	until(c.heldUntil() - 2)
	c.expect(c.status().Phase == "mixing", "D84 there is no result during the hold")
	return true
}

// heldResult hits the nodes while the ballots are sealed. The chair directs after the close, as at a meeting.
func heldResult(c *cluster) {
	checkShares := c.watchShares(mixers...)
	c.snapshot(mixers...)
	c.endAfterGrace()
	c.enters("closing")
	say("step", "m3 is down from before the close until the chair has directed")
	c.kill("m3")
	c.enters("mixing")
	c.load.quiet.Store(true)
	c.sh("officer", "cp", "manifest.json", "network.json", "../chair")
	c.h("chair", "chair", "direct", "accounts", "for", "--yes")
	c.up("m3")
	c.chainIsWhole()

	say("step", "every mixer is killed; m1 and m7 are wiped, m2 is rolled back, and m7 has its first day's keys")
	c.kill(mixers...)
	c.wipe("m1", "m7")
	c.rollBack("m2")
	c.restoreKeys("m7")
	c.up(mixers...)
	c.recovers(mixers...)
	sleep(5)

	say("step", "every node is killed, and b1, b2 and m4 are wiped")
	c.kill(all...)
	c.wipe("b1", "b2", "m4")
	c.up(all...)
	c.recovers(slices.Concat(boards, mixers)...)

	if c.lastMomentOfTheHold() {
		c.expect(len(c.entries("close,unseal")) == 1, "D84 replicas with right clocks do not unseal during the hold")
	}
	checkShares()
}

// heldByOneClock puts every clock past the end of the hold, but for that of one mixer, which is then wiped.
func heldByOneClock(c *cluster) {
	checkShares := c.watchShares("m4")
	c.enters("mixing")
	c.load.quiet.Store(true)
	c.chainIsWhole()
	say("step", "every clock but m4's jumps an hour ahead")
	c.skew(3600, except(all, "m4")...)
	c.expect(wait(20, func() bool { return len(c.entries("unseal")) > 0 }), "set-up the replicas unseal early")
	sleep(5)
	say("step", "m4 is wiped")
	c.wipe("m4")
	c.up("m4")
	c.lastMomentOfTheHold()
	checkShares()
}

// earlyShares puts m4's clock ahead with all the others, so that it does offer its shares early. The judge must see them.
func earlyShares(c *cluster) {
	checkShares := c.watchShares("m4")
	c.enters("mixing")
	c.load.quiet.Store(true)
	c.chainIsWhole()
	say("step", "every clock jumps an hour ahead")
	c.skew(3600, all...)
	checkShares()
}
