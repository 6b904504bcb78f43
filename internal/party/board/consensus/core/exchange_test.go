package core

import (
	"slices"
	"testing"

	"hustings/internal/party/board/consensus/wire"
)

// outgrownLog is an empty log whose replica knows that an entry stands.
type outgrownLog struct{ emptyLog }

func (outgrownLog) State() LogState { return LogState{Behind: true, Standing: 1} }

// No log will do for this replica. If the others still wait too, only the absent replica or the witnesses can help.
// But one that has ended the exchange never reports anew, though its log grows. The random seeds 10012880 and 10225134 found this.
func TestAReplicaAsksForATurnIfAnotherHasEndedAnExchangeThatItCannot(t *testing.T) {
	for name, log := range map[string]SignedLog{"no witness has answered": emptyLog{}, "more stands than any has reported": outgrownLog{}} {
		for _, ended := range []bool{false, true} {
			c := newFirstOfFive(t)
			c.cfg.Witnessed.Log, c.cfg.Witnessed.MayOmit, c.cfg.Witnessed.HeadsNeeded = log, true, 5
			views := make([]wire.View, 5)
			for id := range 4 {
				views[id] = wire.View{Nonce: wire.Nonce{byte(id)}, Extends: true, Contains: true}
			}
			views[0].Nonce = c.own.Of[0].Nonce
			for range 2 * turnTicks {
				for peer := 1; peer < 4; peer++ {
					c.hear(peer, &wire.Report{Witnessed: true, Waiting: !ended || peer == 1, Of: slices.Clone(views), Now: wire.Now{Leader: Nobody}})
				}
				c.Tick()
			}
			if asks := c.turns.wish > 0; asks != ended || c.Status().Phase != Waiting {
				t.Errorf("%s, and others have ended the exchange: %v; it is %v, and asks for a turn: %v", name, ended, c.Status().Phase, asks)
			}
		}
	}
}
