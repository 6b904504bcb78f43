package simulation

import (
	"bytes"
	"flag"
	"os"
	"regexp"
	"strconv"
	"testing"

	"hustings/internal/testkit/planttest"
)

// -planted shows that the tests catch each of the bugs below. It is off since it builds the package once for each.
// Turn it on, as "make planted" does, after a change to any rule. See journal/board/trials/hotstuff-checks.md.
var planted = flag.Bool("planted", false, "plant bugs in the core, and check that the simulation finds each")

// Each bug replaces one piece of package core. It must be caught by a scenario, or by the seeds of one mix.
var bugs = []struct {
	name, file, right, wrong string
	scenario                 string
	mix                      int
}{
	{name: "no lock", file: "vote.go", right: "p.Block.ParentView >= m.Lock", wrong: "true", mix: 4},
	{name: "a restart forgets the lock", file: "node.go", right: "	n.startedAt = now\n", wrong: "	n.startedAt = now\n	n.mem.Lock = 0\n", mix: 4},
	{name: "three replicas are a quorum", file: "quorum.go", right: "t.Replicas >= q.Signers && q.witnessed(t)", wrong: "t.Replicas >= q.Signers", mix: 0},
	{name: "four replicas are a strict quorum", file: "quorum.go", right: "q.VotersAlone(q.Strict)", wrong: "q.Alone", mix: 7},
	{name: "vote before the sync", file: "node.go", right: "	n.saveBatches(s)\n", wrong: "	n.saveBatches(s)\n	n.publish(s.Memory)\n", mix: 0},
	{name: "batches are not synced", file: "pool.go", right: "n.unsaved = append(n.unsaved, s)", wrong: "_ = s", mix: 3},
	{name: "no rejoin", file: "rejoin.go", right: "	case !n.hearing():\n", wrong: "", mix: 2},
	{name: "a hearing of any three", file: "rejoin.go", right: "n.Hears(t, joined) && (sure > n.Replicas-n.Signers || n.vouched(t))", wrong: "t.Replicas >= n.Signers", scenario: "PowerCut"},
	{name: "serve before catching up", file: "rejoin.go", right: "n.needed > 0 && n.covered.reach() >= n.needed && n.whole()", wrong: "n.covered != nil", mix: 2},
	{name: "a base with any count", file: "vote.go", right: "!slices.Contains(n.rows, b.Base)", wrong: "!slices.Contains(n.rows, b.Base) && !n.holds(b.Base.Tree)", mix: 4},
	{name: "a block drops its parent's batches", file: "block.go", right: "	case parent.View == 0:", wrong: "	case b.End() < parent.End():\n		return true\n	case parent.View == 0:", mix: 4},
	{name: "mixers never time out", file: "pace.go", right: "asked.Replicas >= n.Signers", wrong: "asked.Replicas > n.Replicas", mix: 3},
	{name: "no fetching", file: "fetch.go", right: "s.batch == nil && n.now", wrong: "false && n.now", mix: 2},
	{name: "sign no ask", file: "notary.go", right: "if p.agreed && !stands(p.judged) {", wrong: "if false {", scenario: "Waits/four_vote"},
	{name: "sign each new ask of a peer", file: "notary.go", right: "free := !p.agreed || stands(p.judged)", wrong: "free := true", scenario: "CreepingHead"},
	{name: "sign any ask", file: "notary.go", right: "p.agreed = n.holds(p.Ask)", wrong: "p.agreed = true", mix: 4},
	{name: "cosign on one replica's word", file: "notary.go", right: "senders.Replicas >= n.Signers", wrong: "senders.Replicas >= 1", mix: 4},
	{name: "adopt any log", file: "epoch.go", right: "if b.ParentView > 0 {", wrong: "if true {", mix: 9},
	{name: "adopt without the mixers' heads", file: "epoch.go", right: "n.covers(t) && (n.witnessed(t) ||", wrong: "n.covers(t) && (true ||", mix: 10},
	{name: "timers do not grow", file: "pace.go", right: "n.lag = min(", wrong: "n.lag = min(0, ", scenario: "Waits/slow_disks"},
	{name: "mixers are always needed", file: "tell.go", right: "s.Urgent = n.now < n.urgentUntil", wrong: "s.Urgent = true", scenario: "ThinStatuses"},
	{name: "mixers are needed only for the silent", file: "pace.go", right: "(stalled ||", wrong: "(stalled && false ||", scenario: "Waits/four_vote"},
	{name: "no replica is slow", file: "slow.go", right: "slow[i] = true", wrong: "prompt.Replicas++", scenario: "SlowReplicas"},
	{name: "a batch does not end the calm", file: "rest.go", right: "|| waits ||", wrong: "|| waits && false ||", scenario: "Rest"},
	{name: "calm without commits", file: "rest.go", right: "n.now-n.committedAt > restSilence", wrong: "false", scenario: "AHaltEndsTheRest"},
	{name: "a calm replica is impatient", file: "rest.go", right: "n.calmAt = n.now", wrong: "n.calmAt = 0", scenario: "Rest"},
	{name: "no issuers beside two joined replicas", file: "rejoin.go", right: "(sure > n.Replicas-n.Signers ||", wrong: "(joined >= 2 ||", scenario: "IssuersGuard"},
	{name: "a lone replica begins no epoch", file: "epoch.go", right: "n.Replicas == 1 &&", wrong: "false &&", scenario: "LostBatches"},
}

// This is quick enough to run with the other tests.
func TestBugsCanBePlanted(t *testing.T) {
	for _, bug := range bugs {
		source, err := os.ReadFile("../core/" + bug.file)
		if err != nil || bytes.Count(source, []byte(bug.right)) != 1 {
			t.Errorf("%s: %s does not hold %q exactly once: %v", bug.name, bug.file, bug.right, err)
		}
	}
}

func TestPlanted(t *testing.T) {
	if !*planted {
		return
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			args := []string{".", "-run", bug.scenario}
			if bug.scenario == "" {
				args = []string{".", "-run", "Seeds", "-seeds", strconv.Itoa(*seeds), "-mix", strconv.Itoa(bug.mix)}
			}
			output := planttest.Bug{File: "../core/" + bug.file, Right: bug.right, Wrong: bug.wrong}.Fails(t, args...)
			t.Logf("%s", regexp.MustCompile(`_test.go:\d+: .*|panic: .*`).Find(output))
		})
	}
}
