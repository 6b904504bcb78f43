package main

// Extensions after the last call and changes to the paper, among faults.

import (
	"math/rand/v2"
	"slices"
	"sync"
)

func (c *cluster) change(args ...string) {
	for _, name := range registrars {
		out, err := c.try(name, slices.Concat([]string{c.bin, "roll", "agree"}, args, []string{"--yes"})...)
		for try := 0; err != nil && try < 5; try++ {
			say("step", "%s: %v %s", name, err, out)
			sleep(1)
			out, err = c.try(name, slices.Concat([]string{c.bin, "roll", "agree"}, args, []string{"--yes"})...)
		}
	}
	for try := 0; !c.officer(args...) && try < 5; try++ {
		sleep(1)
	}
}

// shake kills some nodes, wipes up to two replicas and two mixers among them, and starts them.
func (c *cluster) shake() {
	victims := some(all, 3, 20)
	c.kill(victims...)
	var wiped []string
	for _, role := range [][]string{boards, mixers} {
		for _, name := range some(role, 0, 2) {
			if slices.Contains(victims, name) {
				c.wipe(name)
				wiped = append(wiped, name)
			}
		}
	}
	say("case", "in the phase %q, %v restart, and %v are wiped", c.status().Phase, victims, wiped)
	c.up(victims...)
	c.recovers(boards...)
}

func reopen(c *cluster) {
	c.load.lookAndLeave()
	c.load.stream(2, c.load.untilDry, func() { c.load.wallet(2) })
	for round := range 3 {
		c.enters("closing")
		var acting sync.WaitGroup
		acting.Go(func() { sleep(3 * rand.Float64()); c.shake() })
		sleep(1 + 5*rand.Float64())
		c.expect(c.extend(now()+30), "D13 the poll can be extended until the close")
		c.change([][]string{names("correct board 2 --name Second"), names("withdraw board 3"), names("correct --title Another")}[round]...)
		acting.Wait()
		c.shake()
	}
	if len(c.entries("withdraw")) > 0 {
		record(event{K: "withdrawn", Who: "1", Note: "3"})
	}
	c.enters("closing")
	c.shake()
	c.enters("mixing")
	c.load.dry.Store(true)
	c.shake()
}
