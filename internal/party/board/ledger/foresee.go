package ledger

import (
	"bytes"
	"slices"
	"sync"

	"hustings/internal/server/hotstuff/core"
)

// maxForeseen is how many blocks are checked ahead at once. Further ones wait for Apply, which checks them together.
const maxForeseen = 3

// Foresee implements hotstuff.Board. What it proves is remembered, and a forgery is left for Apply to find.
func (l *Ledger) Foresee(batches []*core.Batch) {
	l.foresight.start(batches, func() {
		var raws [][]byte
		for _, b := range batches {
			if mayBringKeys(b) || len(raws) >= maxRun {
				break // No verdict outlasts such a batch.
			}
			if bytes.HasPrefix(b.Data, []byte{noticeBatch}) {
				continue
			}
			opened := l.open(b)
			if !l.suspects(opened) {
				raws = append(raws, opened.entries...)
			}
		}
		l.checkAll(raws)
	})
}

// A foresight is the checks that run ahead of their commits.
type foresight struct {
	mu      sync.Mutex
	running []*foreseen
	all     sync.WaitGroup
}

type foreseen struct {
	batches []*core.Batch
	done    chan struct{}
}

// start runs the check of some batches in the background, if there is room.
func (f *foresight) start(batches []*core.Batch, check func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.running) == maxForeseen {
		return
	}
	own := &foreseen{batches, make(chan struct{})}
	f.running = append(f.running, own)
	f.all.Go(func() {
		defer close(own.done)
		check()
		f.mu.Lock()
		defer f.mu.Unlock()
		f.running = slices.DeleteFunc(f.running, func(other *foreseen) bool { return other == own })
	})
}

// await returns once no check of a batch is running.
func (f *foresight) await(batch core.Ref) {
	f.mu.Lock()
	running := slices.Clone(f.running)
	f.mu.Unlock()
	for _, check := range running {
		if slices.ContainsFunc(check.batches, func(b *core.Batch) bool { return b.Ref == batch }) {
			<-check.done
		}
	}
}
