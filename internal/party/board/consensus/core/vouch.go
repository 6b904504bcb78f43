package core

import "slices"

// A replica that has restarted cannot tell whether it has lost data. If as many have as sign a checkpoint, they
// may have been its only holders, and the logs of all could agree and still lack it. So they ask the witnesses and
// issuers, who remember the log outside the replicas, and wait for those without any limit.

// mostRestarted reports whether all the signers of some checkpoint may have lost it.
func (c *Core) mostRestarted(participants []participant) bool {
	return len(those(participants, func(m participant) bool { return m.Restarted })) >= c.cfg.Witnessed.Signers
}

// vouchedFor reports whether the participants may go on from one's log, however many of them have lost data.
func (c *Core) vouchedFor(m participant, participants []participant) bool {
	if !c.mostRestarted(participants) {
		return true
	}
	knowMore := len(those(participants, func(other participant) bool { return other.Standing > m.Tree.N }))
	// The replicated log may hold what a damaged signed log has lost. Replicas that all
	// know of the loss may try that, since they sign nothing until it is made good.
	mends := knowMore == len(participants) && (len(c.peers) == 0 || m.KnownCommit > m.Applied.Index)
	return m.Vouched && knowMore == 0 || mends
}

// awaitHelp says why no participant's log will do, from what this replica has seen for itself. The board does not count
// as stalled if no turn could help: with either doubt, or if it needs the absent replica or the witnesses.
func (c *Core) awaitHelp(participants []participant, omitted int) {
	holds := func(m participant) bool { return m.Tree.N >= c.own.Standing && !m.Outvoted }
	switch {
	case slices.ContainsFunc(participants, func(m participant) bool { return !m.Waiting }):
		return // That one has ended the exchange, so its report no longer changes, and only a turn brings a new one.
	case omitted != Nobody && c.peer(omitted).now != nil:
		return
	case !onOneBranch(participants):
	case !slices.ContainsFunc(participants, holds):
		c.doubt = Outgrown
	case c.mostRestarted(participants) && !c.heard.Complete:
		c.doubt = Unvouched
	}
	if c.doubt != NoDoubt || omitted != Nobody {
		c.unstall()
	}
}
