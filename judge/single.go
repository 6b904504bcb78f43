package main

// Faults of one node at a time, between distant sites. The grace period is so long that the replicas test throughout, and any break would extend the poll.

import "strings"

// singleFaults each keep one node flaky, until undo.
func (c *cluster) singleFaults(name string) map[string]func() (undo func()) {
	one := []string{name}
	flap := func(do, undo func(...string)) func() func() {
		return func() func() {
			stop, done := make(chan bool), make(chan bool)
			go func() {
				defer close(done)
				for {
					do(name)
					sleep(2.5)
					undo(name)
					select {
					case <-stop:
						return
					case <-after(2.5):
					}
				}
			}()
			return func() { close(stop); <-done }
		}
	}
	lossy := func(match string) func() func() {
		return func() func() { c.drop(one, all, match); c.drop(all, one, match); return c.heal }
	}
	return map[string]func() func(){
		"pause":  flap(c.pause, c.resume),
		"kill":   flap(c.kill, c.up),
		"cut":    flap(func(...string) { lossy("")() }, func(...string) { c.heal() }),
		"loss5":  lossy("numgen random mod 20 0"),
		"loss20": lossy("numgen random mod 5 0"),
		"large":  lossy("ip length > 1200"),
		"narrow": func() func() { return c.throttle("500kbit", name) },
		"far": func() func() {
			c.delay(0.6, one, except(all, name))
			return func() { c.sitesApart(setting("RTT", 0.04)) }
		},
		"stutter": func() func() { return stutter(0.25, c.pause, c.resume, name) },
	}
}

func oneNode(c *cluster) {
	c.sitesApart(setting("RTT", 0.04))
	record(event{K: "unbroken", Who: "D74", N: 1})
	sleep(3)
	c.load.stream(setting("RATE", 10), c.load.untilDry, func() { c.load.lean(true) })
	sleep(4)
	for _, step := range names("b1:pause b2:kill b3:cut b4:loss5 b5:loss20 b1:large b2:narrow b3:far b4:stutter") {
		name, kind, _ := strings.Cut(step, ":")
		say("promised", "%s", step)
		undo := c.singleFaults(name)[kind]()
		sleep(15)
		undo()
		sleep(4)
	}
	c.load.dry.Store(true)
	c.beforeDeadline(0)
}
