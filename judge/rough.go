package main

// Scenarios with whole devices, delay on links, torn writes and random closes.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

func (c *cluster) deadline() float64 { return c.closes }

func far(c *cluster) {
	say("promised", "every link between nodes has a round trip of %v s", setting("RTT", 0.2))
	c.delay(setting("RTT", 0.2), all, all)
	c.load.stream(3, c.deadline, func() { c.load.wallet(0) })
	until(c.closes)
	c.expect(c.await("mixing", 50+grace), "D11 the close within 50 s and a grace period of the deadline")
	c.await("mixing", 100)
}

func some(names []string, least, most int) []string {
	names = slices.Clone(names)
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:least+rand.N(most-least+1)]
}

func tornWrites(c *cluster) {
	c.load.stream(2, c.load.untilDry, func() { c.load.wallet(0) })
	for end := now() + 120; now() < end; sleep(0.3 + 2*rand.Float64()) {
		victims := [][]string{all, some(all, 5, 20), boards, slices.Concat(some(boards, 3, 5), some(mixers, 3, 7))}[rand.N(4)]
		say("case", "torn writes on %v", victims)
		c.tear(victims...)
		c.up(victims...)
		if rand.N(3) > 0 && !c.recovers(all...) {
			break
		}
	}
	c.recovers(all...)
	c.load.dry.Store(true)
	c.slowMix()
	c.enters("mixing")
	for end := now() + 60; now() < end && c.status().Phase != "final"; sleep(0.5 + 2*rand.Float64()) {
		victims := [][]string{all, some(all, 5, 20), some(mixers, 1, 7)}[rand.N(3)]
		say("step", "in the phase %s, torn writes on %v", c.status().Phase, victims)
		c.tear(victims...)
		c.up(victims...)
	}
	c.result()
	c.tear(all...)
	c.up(all...)
	c.recovers(all...)
}

func (c *cluster) officer(args ...string) bool {
	out, err := c.try("officer", slices.Concat([]string{c.bin, "officer"}, args, []string{"--yes"})...)
	say("step", "officer %v: %v %.300s", args, err, out)
	if err == nil {
		record(event{K: "confirmed", Note: args[0]})
	}
	return err == nil
}

func (c *cluster) extend(to float64) bool {
	ok := c.officer("extend", "--until", time.Unix(int64(to), 0).UTC().Format("2006-01-02 15:04:05 UTC"))
	if ok {
		c.closes = float64(int64(to))
		record(event{K: "deadline", T0: c.closes})
	}
	return ok
}

// aFault does one fault, and returns its name and its repair.
func (c *cluster) aFault() (string, func()) {
	victims := [][]string{
		some(boards, 1, 2), some(boards, 3, 5), some(issuers, 1, 2), some(issuers, 3, 5), intakes, some(intakes, 1, 2), some(all, 2, 20),
		slices.Concat(some(boards, 1, 2), some(mixers, 1, 4)), slices.Concat(some(boards, 2, 2), some(issuers, 2, 2), some(intakes, 2, 2)),
	}[rand.N(9)]
	others := [][]string{all, boards, issuers, slices.Concat(issuers, intakes), some(all, 5, 15), some(boards, 2, 4)}[rand.N(6)]
	switch rand.N(6) {
	case 0, 1:
		c.kill(victims...)
		return fmt.Sprint("kill ", victims), func() { c.up(victims...) }
	case 2:
		c.pause(victims...)
		return fmt.Sprint("pause ", victims), func() { c.resume(victims...) }
	case 3:
		c.wall(victims, others)
		return fmt.Sprint(victims, " cannot call ", others), c.heal
	case 4:
		match := anyOf([]string{"ip length > 600", "numgen random mod 4 0"})
		c.drop(victims, others, match)
		return fmt.Sprint(victims, " lose packets with ", match, " to ", others), c.heal
	}
	c.drop(victims, others, "")
	c.drop(others, victims, "")
	return fmt.Sprint(victims, " are cut from ", others), c.heal
}

func randomClose(c *cluster) {
	rate := []float64{0.15, 0.5, 3}[rand.N(3)]
	c.load.stream(rate, func() float64 { return c.closes + 5 }, func() { c.load.wallet(0) })
	c.load.wg.Go(func() {
		for t := c.closes - 30; t < c.closes; t += 4 / rate * rand.Float64() {
			until(t)
			c.load.wg.Go(func() { c.load.visit(c.load.member(), now()) })
		}
	})
	var acting sync.WaitGroup
	first := c.closes
	if rand.N(3) == 0 {
		for _, name := range registrars {
			c.h(name, "roll", "agree", "withdraw", "board", "3", "--yes")
		}
		acting.Go(func() {
			until(first - 10 + 50*rand.Float64())
			c.officer("withdraw", "board", "3")
		})
	}
	if rand.N(3) == 0 {
		acting.Go(func() {
			until(first - 5 + 45*rand.Float64())
			if c.extend(max(now(), first) + 8) {
				c.load.stream(max(rate, 1), c.deadline, func() { c.load.wallet(0) })
			}
		})
	}
	until(c.closes - 25*rand.Float64())
	for i := 0; i < 4 && !c.isClosed(c.order()[0]); i++ {
		title, mend := c.aFault()
		length := []float64{0.5, 2, 6, 15, 35}[rand.N(5)] * (0.5 + rand.Float64())
		say("case", "%.1f s from the deadline, for %.1f s, in the phase %s: %s", now()-c.closes, length, c.status().Phase, title)
		sleep(length)
		mend()
		sleep([]float64{0.5, 3, 10, 20}[rand.N(4)] * rand.Float64())
	}
	say("case", "mended")
	c.recovers(all...)
	acting.Wait()
	until(c.closes)
	c.expect(c.await("mixing", afterRepair), "D11 the poll closes after the last repair")
	if len(c.entries("withdraw")) > 0 {
		record(event{K: "withdrawn", Who: "1", Note: "3"})
	}
}
