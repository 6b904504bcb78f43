package simulation

import (
	"slices"
	"testing"
	"time"

	"hustings/internal/testkit/bugtest"
)

// These tests show bugs that are still open.

// The liar reaches both pairs while they cannot hear each other, and gives each branch to some of the witnesses.
func TestWitnessedALiarAndAPartitionLeaveNoSplit(t *testing.T) {
	bugtest.Expect(t, "journal/liar-and-partition-split-the-log.md", "voting did not resume")
	witnessed(t, func(w *world) {
		w.corrupt(w.leader())
		others := w.others(w.liar)
		w.keepWitnesses(0)
		w.liar.lies.withholds = true
		w.linkOnlyByLiar(others[:2])
		w.run(2 * time.Second)
		w.liar.lies.misled = others[:2]
		w.runLoaded(time.Second)
		w.liar.crash()
		w.keepWitnesses(7)
		w.submit(w.latestHead(w.replica(others[0])), w.witnesses[:4]...)
		w.submit(w.latestHead(w.replica(others[2])), w.witnesses[4:]...)
		if w.partition(); !w.progressWithin(longestHalt) {
			w.failf("voting did not resume")
		}
	})
}

// A replica that has fetched towards a false goal may have overwritten what it acknowledged, so it counts as restarted.
func TestWitnessedThreeGoOnThoughALiarHadGivenOneAFalseGoal(t *testing.T) {
	bugtest.Expect(t, "journal/liar-beside-a-dead-replica.md", "voting did not resume")
	witnessed(t, func(w *world) {
		p := w.takeOverLeader()
		w.replica(p.others[0]).kill()
		p.starve(p.others[1])
		p.leadOn(p.others[1], "junk", 400*ms)
		w.run(time.Second)
		if w.puppet = nil; !w.progressWithin(longestHalt) {
			w.failf("voting did not resume")
		}
	})
}

// cutOff reports whether an honest replica has heard nothing from another honest one for a second of its own clock.
func (r *replica) cutOff() bool {
	return r.lies == nil && r.w.liar != nil && slices.ContainsFunc(r.w.replicas, func(peer *replica) bool {
		return peer != r && peer.lies == nil && r.w.now-r.heardAt[peer.id] >= 100*r.tick
	})
}

// splitInPartition reports whether the logs of two honest replicas part at a batch that one of them applied while it was cut off.
func (w *world) splitInPartition() bool {
	for _, a := range w.honest() {
		for _, b := range w.honest() {
			if !a.applied.conflicts(b.applied) {
				continue
			}
			first := a.applied
			for !b.applied.extends(first.parent.tree) {
				first = first.parent
			}
			if first.inPartition {
				return true
			}
		}
	}
	return false
}
