package closingmodel

import (
	"flag"
	"fmt"
	"testing"

	"hustings/internal/testkit/planttest"
)

var seeds = flag.Uint64("seeds", 20, "the number of runs of each kind")

func TestThePollClosesOnNobodyWhoCameInTime(t *testing.T) {
	for _, version := range []int{7, 6} {
		for _, kind := range kinds {
			t.Run(fmt.Sprintf("%d/%s", version, kind), func(t *testing.T) {
				t.Parallel()
				members := 0
				for seed := range *seeds {
					w := newWorld(version, kind, seed)
					w.run()
					members += len(w.members)
					for broken := range w.check() {
						t.Errorf("seed %d broke %q: %v", seed, broken, w)
					}
				}
				t.Logf("%d members", members)
			})
		}
	}
}

// check returns the invariants that a run broke.
func (w *world) check() map[string]bool {
	broken := map[string]bool{}
	must := func(name string, holds bool) {
		if !holds {
			broken[name] = true
		}
	}
	must("the poll closes", w.closedAt != 0)
	must("the last call is not early", w.stopAt != 0 || w.lastCallAt >= float64(w.schedule.Cutoff()))
	if w.kind == "trickle" {
		must("a trickle delays the close for at most an hour", w.closedAt <= w.lastCallAt+w.grace+3600+5)
		return broken
	}
	must("each claim has its ballot", w.claims == w.ballots)
	if w.e.HasStamps() {
		w.checkStamps(must)
		w.checkPromptness(must)
		return broken
	}
	for _, m := range w.members {
		spent := w.latestClosing >= closes+maxDelay-5
		must("a member in time gets a receipt, within the delay", m.began > closes || m.leaves || m.stage == saved || spent || w.stopAt != 0)
	}
	return broken
}

func (w *world) checkStamps(must func(string, bool)) {
	spent, cutoff := w.closing() >= closes+maxDelay-5, float64(w.schedule.Cutoff())
	for _, m := range w.members {
		lied := m.stamp != 0 && w.doors[m.stamper] != honest
		inTime := m.stamp != 0 && w.timely(m)
		// A lying door can deny that its own members are still marking their ballots.
		denied := lied && (m.began > w.closing() || w.closedAt < w.lastCallAt+w.grace)
		must("a timely stamp gets a receipt", !inTime || m.leaves || m.dawdles || m.stage == saved || denied)
		must("whoever begins in time gets a timely stamp, within the delay", m.began > closes || inTime || spent || w.stopAt != 0 && m.began > w.stopAt)
		must("no latecomer passes an honest door", m.began <= cutoff || m.stage != saved || lied)
	}
	for _, s := range w.down[portal] {
		must("sign-in worked at the cutoff, within the delay", s.from > cutoff || s.to < cutoff+5 || spent)
	}
	must("newcomers are let in for at most the delay", w.openLate <= maxDelay+2*float64(w.schedule.Allowance)+10)
}

func (w *world) checkPromptness(must func(string, bool)) {
	switch w.kind {
	case "tidy", "short":
		must("with nobody left, the poll closes within 15 s", w.closedAt <= closes+15)
	case "healthy", "minority", "crowd", "looked", "two-liars", "stopped":
		must("only a break moves the closing time", w.closing() == closes)
		graceEnds := w.lastCallAt + w.grace
		if w.stopAt != 0 {
			graceEnds = w.lastCallAt + max(w.grace+float64(w.schedule.Allowance), quiet)
		}
		must("only claims and ballots delay the close", w.closedAt <= max(graceEnds, w.lastEntryAt+quiet)+10)
	}
}

// -planted shows that the model catches mistakes, and is off since it builds the package once for each. Turn it on, as
// `make planted` does, after changing the timetable or the model.
var planted = flag.Bool("planted", false, "plant each of a list of mistakes in the timetable")

func TestPlantedMistakesAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("it needs -planted")
	}
	const timetable, evidence, testVote = "../timetable.go", "../evidence.go", "../../../transport/testvote/testvote.go"
	for name, bug := range map[string][3]string{
		"one replica suffices":              {evidence, "times[reporters-Majority(reporters)]", "times[reporters-1]"},
		"every replica is needed":           {evidence, "times[reporters-Majority(reporters)]", "times[0]"},
		"a break is forgotten":              {evidence, "e.broke, e.mended = e.known, known", "e.broke = e.known"},
		"the delay is never spent":          {timetable, "t.budget -= unbroken(before, now)", "t.budget -= 0"},
		"an outage spends the delay":        {timetable, "t.budget -= unbroken(before, now)", "t.budget -= now - before"},
		"no wait after a break":             {timetable, "until+t.wait,", "until,"},
		"no allowance":                      {timetable, "= 12 * second, 30 * second", "= 0, 30 * second"},
		"no allowance in version 6":         {timetable, "= 12 * second, 30 * second", "= 12 * second, 0"},
		"sign-in is ignored":                {timetable, "note(&t.open, r.Open)", "note(&t.open, r.Works)"},
		"old tests suffice":                 {timetable, "t.open.known >= t.cutoff()", "true"},
		"the opening is a break":            {timetable, "note(&t.fresh, r.Fresh)", ""},
		"no wait for quiet":                 {timetable, "still >= quiet &&", "still >= 0 &&"},
		"no grace period":                   {timetable, "run >= t.grace && ", ""},
		"an outage counts as grace":         {timetable, "_, mended := t.works.lastBreak(t.now())\n", "mended := int64(0)\n"},
		"a trickle holds the poll for ever": {timetable, " || run >= t.grace+longestTrickle", ""},
		"stamped members are not awaited":   {timetable, "t.nobodyLeft() && ballots >= claims", "ballots >= claims"},
		"ballots are not awaited":           {timetable, "t.nobodyLeft() && ballots >= claims", "t.nobodyLeft()"},
		"a replica forgets at once":         {testVote, "FailureMemory = 10 * time.Second", "FailureMemory = time.Millisecond"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			planttest.Bug{File: bug[0], Right: bug[1], Wrong: bug[2]}.Fails(t, "-run", "ThePollCloses", "-failfast", ".", "-seeds", fmt.Sprint(*seeds))
		})
	}
}
