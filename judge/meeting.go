package main

// A meeting on standing servers. Every member is present throughout, on a device with connections of its own.

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"hustings/voter"
)

// Members cast within thinking seconds of seeing a vote.
const thinking = 4

// Of each ten members, one races rival claims and ballots, and one casts only with the credential of the vote before.
const racing, replaying = 0, 1

type hall struct {
	*cluster
	meeting *cluster
	// votes holds each vote's load, by number.
	votes sync.Map
	last  *load
}

func enter(c *cluster) *hall {
	c.call("meeting", now()+3600, "meeting = true\n"+classTables)
	h := &hall{cluster: c, meeting: called(c.bin, c.path("meeting"), c.scenario)}
	c.write("meeting/officer/vote.toml", []byte(contestTables()))
	all := newLoad(h.meeting.dir)
	all.c, c.load, h.meeting.load, h.last = h.meeting, all, all, all
	all.wg.Go(c.measure)
	var classes [2]*voter.Meeting
	for class := range classes {
		classes[class] = must(voter.Enter(voter.Config{Election: all.e, Network: all.network, Class: class, Voters: c.members}))
	}
	for member := range c.members {
		codes := all.codes(member)
		all.wg.Go(func() { h.attend(classes[codes[0].Class], member, codes) })
	}
	return h
}

func (h *hall) attend(m *voter.Meeting, member int, codes []voter.Code) {
	var earlier atomic.Pointer[voter.Credential]
	for round := range m.Follow(h.load.ctx, &http.Client{Transport: tap{&http.Transport{ForceAttemptHTTP2: true}}}, voter.AnyNode) {
		vote, _ := h.votes.Load(round.Number)
		l, cl := vote.(*load), round.Client
		h.load.wg.Go(func() {
			sleep(thinking * rand.Float64())
			switch t0 := now(); member % 10 {
			case racing:
				l.race(cl, codes)
			case replaying:
				if old := earlier.Load(); old != nil {
					_, _ = l.cast(cl, sealAs(event{Who: "forger", Status: forgedCredential}, cl, *old), voter.AnyNode)
				}
				if claim, err := cl.NewClaim(l.ctx, voter.NewSecret(), codes); err == nil {
					if cred, err := l.obtain(cl, claim, round.Issuer); err == nil {
						earlier.Store(&cred)
					}
				}
			default:
				note := l.claimAndCast(cl, codes, nil, "present", round.Issuer, voter.AnyNode)
				l.record(event{K: "voter", Who: "present", T0: t0, N: codes[0].Slot, Note: note})
				if note == "cast ok" {
					l.served.Add(1)
				}
			}
		})
	}
}

func (h *hall) chair(args ...string) {
	t := now()
	out, err := h.meeting.try("officer", slices.Concat([]string{h.bin, "meeting"}, args, names("--wait 60s"))...)
	say("step", "meeting %v after %.1f s: %v %.120q", args, now()-t, err, out)
	h.expect(err == nil, "D153 each of the chair's commands succeeds within 60 s")
}

// put opens the next vote, and has each replica's log of it read.
func (h *hall) put(title string, flags ...string) {
	h.last.ending.Store(h.last.round > 0)
	l := &load{round: h.last.round + 1, ctx: h.load.ctx}
	l.c = &cluster{scenario: h.scenario, bin: h.bin, dir: h.path(fmt.Sprint("part-vote-", l.round)), nodes: map[string]*node{}, load: l}
	h.votes.Store(l.round, l)
	h.last = l
	say("case", "vote %d: %s", l.round, title)
	h.chair(append(names("put vote.toml"), flags...)...)
	for name, n := range h.meeting.nodes {
		l.c.nodes[name] = &node{url: fmt.Sprint(n.url, "/r/", l.round)}
	}
	for _, name := range boards {
		h.load.wg.Go(func() { l.read(name) })
	}
	sleep(thinking * rand.Float64() / 2)
}

func (h *hall) allVote() {
	ordinary := int64(h.members - h.members/10*2)
	h.expect(wait(30, func() bool { return h.last.served.Load() == ordinary }), "D153 everyone who is present has a receipt within 30 s")
}

func (h *hall) close() {
	h.last.record(event{K: "stop"})
	h.chair("close", fmt.Sprint(h.last.round), "--countdown", "0s")
}

// adjourn ends the meeting, and gives each vote a folder with its record.
func (h *hall) adjourn() {
	h.last.ending.Store(true)
	sleep(thinking)
	h.chair("adjourn")
	h.load.stop()
	for _, args := range [][]string{{"export", h.meeting.nodes["b1"].url, "record"}, {"verify", "record", "--election", h.meeting.id}} {
		out, err := h.meeting.try("", append([]string{h.bin}, args...)...)
		say("step", "hustings %s: %v %.200q", args[0], err, out)
		h.expect(err == nil, "B4 the whole meeting's record is exported and verified")
	}
	for number, vote := range h.votes.Range {
		c, record := vote.(*load).c, fmt.Sprint("meeting/record/r/", number)
		h.link(fmt.Sprint("part-vote-", number), "history.jsonl", "history.jsonl", "record", record, "officer/manifest.json", record+"/manifest")
		c.id = fmt.Sprintf("%x", digest(must(os.ReadFile(c.path("record", "manifest")))))
		c.verify()
	}
}

func meeting(c *cluster) {
	h := enter(c)
	h.put("no fault")
	h.allVote()
	h.close()
	for _, fault := range []struct {
		title    string
		do, undo func(...string)
		groups   string
	}{
		{"two replicas' groups are killed", c.kill, c.up, "b1 b2"},
		{"a replica's group and an intake node's are cut off", func(off ...string) { c.split(off, except(groups, off...)) }, func(...string) { c.heal() }, "b3 t2"},
		{"a group's machine is lost, and then restored", c.lose, c.restore, "b4"},
	} {
		h.put(fault.title)
		fault.do(names(fault.groups)...)
		h.allVote()
		fault.undo(names(fault.groups)...)
		h.close()
	}
	h.put("every group is killed, and returns")
	c.kill(groups...)
	c.up(groups...)
	h.allVote()
	h.close()
	h.put("it closes while members cast, and a group restarts at that moment")
	h.load.wg.Go(func() { sleep(rand.Float64()); c.kill("b2"); c.up("b2") })
	h.close()
	h.put("a group is lost for good, so the vote is made void")
	lost := now()
	c.lose("b5")
	h.last.record(event{K: "stop", Note: "void"})
	h.chair("void", fmt.Sprint(h.last.round), "A group is lost.")
	h.put("that group is left out", "--omit", "b5")
	h.expect(now()-lost < 60, "D153 the next vote is open within 60 s of losing a group")
	h.allVote()
	h.close()
	h.adjourn()
}

func meetingControl(c *cluster) {
	h := enter(c)
	h.put("the vote goes back")
	c.allGoBack(h.allVote)
	h.close()
	h.adjourn()
}

// checkVote stands in for the checks of a poll's close.
func (t *trial) checkVote() {
	t.table = readTimetable(t.log, 0)
	for e := range events(t.dir) {
		if e.K == "stop" {
			t.check("D153 a vote has a result, unless the chair made it void", t.kinds[kindResult]+t.kinds[kindVoid] == 1 && (t.kinds[kindVoid] == 1) == (e.Note == "void"))
		}
	}
	for _, v := range t.voters {
		t.check("D153 each member learns whether their ballot was saved or late", v.Note == "cast ok" || v.T > t.stop && slices.Contains([]string{"claim too-late", "cast too-late"}, v.Note))
	}
}
