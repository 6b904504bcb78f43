package main

// These scenarios leave the board just enough members, or just too few, or make them all slow.

import (
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// allSay waits until each of some replicas has some words in its account of what it waits for.
func (c *cluster) allSay(words string, replicas ...string) bool {
	ok := wait(10, func() bool {
		return !slices.ContainsFunc(replicas, func(b string) bool { return !strings.Contains(c.statusOf(b).Waiting, words) })
	})
	for _, b := range replicas {
		say("step", "%s says: %s", b, c.statusOf(b).Waiting)
	}
	return ok
}

// noMixers kills every mixer, and then a replica. Only the plain quorum outlasts both.
func noMixers(c *cluster) {
	sayFor(event{K: "promised", Who: "D45"}, "every mixer is down")
	c.kill(mixers...)
	sleep(15)
	o := c.order()
	c.kill(o[0])
	if c.plain {
		sayFor(event{K: "promised", Who: "D45"}, "%s is down too", o[0])
		sleep(15)
	} else {
		say("case", "%s is down too", o[0])
		c.expect(c.allSay("5 of 5 replicas, or 3 replicas and 5 of 7 mixers", o[1:]...), "D58 a board that lacks a quorum says so")
	}
	sayFor(event{K: "promised", Who: "D45"}, "five mixers return")
	c.up(mixers[:5]...)
	sleep(12)
	say("case", "    the others return")
	c.up(all...)
	c.recovers(all...)
	c.stopPoll()
}

// twoGone follows the runbook when only three replicas return, which is no hearing under the plain quorum.
func twoGone(c *cluster) {
	o := c.order()
	gone, left := o[0][1:]+","+o[1][1:], o[2:]
	say("case", "kill -9 all five; three return, without the leader %s and %s", o[0], o[1])
	c.kill(boards...)
	sleep(2)
	c.up(left...)
	c.expect(!c.healthy(20, left...), "set-up the three replicas wait for the others")
	say("step", "OPERATORS restart %v with --without %s --accept-risk", left, gone)
	for _, name := range left {
		c.signal(syscall.SIGTERM, name)
		c.start(name, "--without", gone, c.consent(name))
	}
	c.expect(c.healthy(30, left...), "D46 three replicas resume within 30 s of --without")
	sayFor(event{K: "promised", Who: "D46"}, "the three go on alone")
	sleep(15)
	say("case", "the two return with their old disks")
	c.up(o[:2]...)
	c.recovers(boards...)
	sleep(3)
	c.stopPoll()
}

// consent returns --accept-risk, with the name that a replica gave its log when it stopped.
func (c *cluster) consent(replica string) string {
	sleep(0.5) // Its last lines are still in the pipe.
	names := regexp.MustCompile(`"log":"(\d+-\w+)"`).FindAllSubmatch(must(os.ReadFile(c.path(replica+".log"))), -1)
	return "--accept-risk=" + string(names[len(names)-1][1])
}

// slowDisks stalls the disk of every replica and mixer, each in a rhythm of its own.
func slowDisks(c *cluster) {
	stall := func(period float64) (undo func()) {
		var undos []func()
		for _, name := range c.disks {
			undos = append(undos, stutter(period*(0.9+0.2*rand.Float64()), c.freeze, c.thaw, name))
		}
		return func() {
			for _, undo := range undos {
				undo()
			}
		}
	}
	sayFor(event{K: "promised", Who: "D80"}, "every disk stalls 90 ms in 100")
	undo := stall(0.1)
	sleep(15)
	undo()
	sayFor(event{K: "promised", Who: "D80"}, "every disk stalls 0.5 s in 0.55")
	undo = stall(0.55)
	sleep(25)
	dead := c.order()[0]
	sayFor(event{K: "promised", Who: "D80"}, "and %s is killed", dead)
	c.kill(dead)
	sleep(25)
	say("case", "    mended")
	undo()
	c.up(dead)
	c.recovers(all...)
	c.stopPoll()
}

// thirdIssuer restarts an issuer while two others and two replicas are down: first as it was, and then without its checkpoint.
func thirdIssuer(c *cluster) {
	down := names("b1 b2 s1 s2")
	say("promised", "%v are killed", down)
	c.kill(down...)
	sleep(5)
	for _, harm := range []func(...string){c.kill, c.restoreKeys} {
		say("case", "s3 restarts")
		harm("s3")
		c.up("s3")
		c.recovers("s3")
		say("promised", "%v are still down", down)
		sleep(12)
	}
	say("case", "they return")
	c.up(down...)
	c.recovers(all...)
	c.stopPoll()
}
