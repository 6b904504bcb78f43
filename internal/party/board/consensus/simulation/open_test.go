package simulation

import (
	"slices"
	"testing"
	"time"

	"hustings/internal/party/board/consensus/wire"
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

// When the stale replica returns, it could ask every replica and witness, and none has signed what it has forgotten.
func TestWitnessedALiarBesideAStaleReplicaCannotForkTheLog(t *testing.T) {
	bugtest.Expect(t, "journal/two-bad-replicas.md", "fork: both")
	witnessed(t, func(w *world) {
		p := w.takeOverLeader()
		stale, kept, pair := w.replica(p.others[0]), p.others[1], p.others[2:]
		old, base := stale.backUp(), p.ends[kept]
		w.keepWitnesses(0)
		w.linkOnlyByLiar(p.others[:2])
		w.run(1500 * ms)
		p.give(p.batch("first branch"), kept)
		p.order(p.batch("first branch"), stale.id)
		w.run(200 * ms)
		first := w.latestHead(stale)
		if w.signed[first] != (signers{replicas: 1 << stale.id}) {
			w.failf("another has signed %v", w.logs[first.Tree])
		}

		stale.replaceDisk(old)
		w.linkOnlyByLiar([]int{kept})
		stale.start()
		second := p.batch("second branch")
		p.order(second, pair...)
		w.run(300 * ms)
		p.ends[stale.id], p.commits[stale.id] = p.ends[pair[0]], p.commits[pair[0]]
		p.admit(stale.id, p.ends[stale.id])
		p.send(&wire.FetchReply{Goal: p.ends[stale.id].Position, Prev: base, Entries: second}, stale.id)
		w.run(100 * ms)
		p.give(nil, stale.id)
		w.run(time.Second)

		p.order(nil, kept)
		w.run(200 * ms)
		w.keepWitnesses(7)
		w.submit(first, w.witnesses...)
	})
}
