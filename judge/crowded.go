package main

// The close among members who are still being served, with nobody left, and in two controls.

import (
	"os/exec"
	"syscall"
)

// starveIntakes runs two busy loops on the intake nodes' core, until undo. Beside one, a fast core served most members as they came.
func (c *cluster) starveIntakes() (undo func()) {
	noteFault("the intakes' core", intakes...)
	loops := make([]*exec.Cmd, 2)
	for i := range loops {
		loops[i] = exec.Command("taskset", "-c", c.coresOf("intake"), "sh", "-c", "while :; do :; done")
		loops[i].SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(0, loops[i].Start())
	}
	return func() {
		for _, loop := range loops {
			must(0, loop.Process.Kill())
			_ = loop.Wait() // It was killed.
		}
		noteRepair("the intakes' core")
	}
}

// crowdAtTheIntakes has 3,600 members come in the last 15 s, which is far more than the intake nodes can serve.
func (c *cluster) crowdAtTheIntakes() (undo func()) {
	c.beforeDeadline(15)
	say("case", "the intake nodes are starved, and 240 members come each second until the deadline")
	undo = c.starveIntakes()
	c.load.stream(240, c.deadline, func() { c.load.lean(false) })
	return undo
}

// crowdStands expects that many members have claimed, and have yet to cast.
func (c *cluster) crowdStands() {
	s := c.status()
	say("step", "%.0f s after the deadline, in the phase %s, %d members wait to cast", now()-c.closes, s.Phase, s.Claims-s.Ballots)
	c.expect(s.Claims-s.Ballots > 50, "set-up a crowd stands at the intake nodes")
}

// crowdedRestarts restarts crowded intake nodes, which then know of nobody who waits, until after the close would be due without them.
func crowdedRestarts(c *cluster) {
	undo := c.crowdAtTheIntakes()
	for _, restart := range []struct {
		after   float64
		victims string
	}{{0, "t1 t2"}, {allowance + grace - 2, "t1 t2"}, {50, "t2 t3"}, {allowance + quietTime - 2, "t1 t2 t3"}} {
		until(c.closes + restart.after)
		c.crowdStands()
		say("step", "%s are killed and started", restart.victims)
		c.kill(names(restart.victims)...)
		c.up(names(restart.victims)...)
	}
	until(c.closes + afterClosing)
	undo()
	say("case", "the intake nodes have their core again")
	c.unbroken("D11")
	c.closesBy(now(), afterClosing, "the repair")
}

// endsOnTheCrowd is a control. The officer ends the poll on members who were in time, and the judge must miss their receipts.
func endsOnTheCrowd(c *cluster) {
	defer c.crowdAtTheIntakes()()
	c.enters("closing")
	c.crowdStands()
	c.officer("end")
	c.enters("mixing")
}

// slowClocks is a control. Every clock is half a minute slow, and the judge must find the latecomers who pass.
func slowClocks(c *cluster) {
	c.skew(-30, all...)
	c.enters("mixing")
}

// nobodyLeft has members vote until the closing time.
func nobodyLeft(c *cluster) {
	c.load.stream(20, c.deadline, func() { c.load.visit(c.load.member(), now()) })
	c.unbroken("D11")
	c.beforeDeadline(5)
	c.closesBy(c.closes, 15, "the deadline, with nobody left")
}
