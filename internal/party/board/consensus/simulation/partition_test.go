package simulation

import (
	"testing"
	"time"
)

// The network parts the honest replicas again and again while the liar reaches them all, and the witnesses hear mostly the liar.
func TestRandomLiesInPartitions(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.randomizeMachines()
		w.corrupt(pick(w, w.replicas...))
		w.liars.witnesses = 1 << w.rand.IntN(len(w.witnesses))
		w.startAll()
		w.progress()
		stop := w.load(150 * ms)
		for range 1 + w.rand.IntN(5) {
			w.lieInPartition()
		}
		stop()
		w.partition()
		w.startAll()
		w.recover()
	})
}

func (w *world) lieInPartition() {
	w.makeLiarLead()
	others := w.others(w.liar)
	*w.liar.lies = lies{withholds: true, echoes: w.chance(0.3)}
	cut := func() {
		w.linkOnlyByLiar(others[:pick(w, 1, 2, 2, 2)])
		for _, r := range w.replicas {
			r.isolated = r == w.liar || w.chance(0.7)
		}
	}
	if w.leader() == w.liar && w.chance(0.6) {
		w.after(w.upTo(pick(w, ms, time.Second)), cut)
		w.replaceLiar().improvise(1 + w.rand.IntN(4))
		w.puppet = nil
	} else {
		cut()
		w.run(w.upTo(2 * time.Second))
		w.liar.lies.misled = others[:2]
		w.run(w.upTo(time.Second))
	}
	for range w.rand.IntN(6) {
		w.submit(w.latestHead(w.replica(pick(w, others...))), w.someWitnesses()...)
		w.replayHead()
		w.run(w.upTo(300 * ms))
	}
	w.startAll()
	pick(w, func() {}, func() {}, w.crashOne, w.crashSeveral)()
	w.partition(others[:w.rand.IntN(2)]...)
	w.run(w.upTo(6 * time.Second))
}
