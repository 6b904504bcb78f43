package daemon

import (
	"context"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// This file shares the machine's processors among the elections. See journal/operating/trials/fifty-elections.md.

const (
	// An office of at most tiny members has polls whose processes mostly wait. Up to small, they get a thread for each membersPerThread.
	tiny, small, membersPerThread = 1_000, 20_000, 5_000
	// crowd is how many elections must be under way before the tiny ones give way.
	crowd = 8
	// Their threads then get a third of the usual share of a busy core, and a tenth of that once the poll is open.
	openingNiceness, pollNiceness = 5, 15
)

// isTiny is false for a meeting, all of whose members vote at once.
func isTiny(c ledger.Case) bool { return c.Office.MaxMembers <= tiny && !c.Election.IsMeeting() }

// budget returns the settings that keep a small election's process from sizing itself by the whole machine, which it shares with many.
func budget(c ledger.Case) []string {
	if c.Office.MaxMembers > small {
		return nil
	}
	threads := min(parallel.Cores(), 2+c.Office.MaxMembers/membersPerThread)
	if isTiny(c) {
		threads = 1 // A second would be woken for each message, and find nothing to do.
	}
	return []string{"GOGC=200", fmt.Sprint("GOMAXPROCS=", threads)}
}

// giveWay lowers the priority of a tiny election's process on a crowded server. The system shares
// the cores by thread, so fifty such polls would otherwise starve a large one, and every election that has yet to open.
func (d *daemon) giveWay(ctx context.Context, name string, pid int) {
	for has := 0; has < pollNiceness; {
		state, changed := d.ledger.Watch()
		if wanted := niceness(state.Cases, name); wanted > has {
			has = wanted
			if err := lowerPriority(pid, wanted); err != nil {
				d.Log.Debug("cannot lower a process's priority", "election", name, "error", err)
			}
		}
		if !wait.For(ctx, changed) {
			return
		}
	}
}

func niceness(cases map[string]ledger.Case, name string) int {
	underWay := 0
	for _, c := range cases {
		if c.Ended == 0 {
			underWay++
		}
	}
	switch c := cases[name]; {
	case underWay < crowd || !isTiny(c):
		return 0
	case c.Phase < election.Voting:
		return openingNiceness
	}
	return pollNiceness
}
