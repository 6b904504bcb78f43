package verifier

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// idleCheck is how often a busy node looks for an idle core.
const idleCheck = 10 * time.Millisecond

// takeRoots takes the roots of stored chunks, on a core that would be idle. A busy node does better to
// leave them to the check, which need not store them or read the chunk twice.
func (v *Verifier) takeRoots(ctx context.Context, src chunk.Source, hashes []election.Hash, memory int64) {
	if v.roots == nil {
		return
	}
	for _, h := range hashes {
		for v.roots.needs(h) && parallel.Busy() > parallel.Cores() {
			if !wait.Sleep(ctx, idleCheck) {
				return
			}
		}
		if !v.roots.needs(h) {
			continue
		}
		// A chunk that cannot be read comes up again when it is checked.
		if size, err := v.config.Store.Size(h); err != nil || size < leastRooted {
			continue
		}
		if data, err := src.Get(ctx, h); err == nil {
			v.roots.take(h, data, memory)
		}
	}
}

// decodeAhead takes the roots of each chunk that arrives after the close, as long
// as lists are still to be checked, and deletes them all at the end.
func (v *Verifier) decodeAhead(ctx context.Context, src chunk.Source) error {
	status, err := v.Wait(ctx, func(s Status) bool { return s.Closed })
	if err != nil {
		return err
	}
	var size int64
	for _, input := range status.Inputs() {
		size += input.Size()
	}
	// A mixer falls behind while it proves, and keeps memory for the two lists of its hop. Others keep up, and need their disks for the record.
	memory, limit := int64(rootsInMemory), 2*size
	if v.config.Scope == ScopeChain {
		memory, limit = rootsInMemory/2-2*size, int64(len(v.election.Mixers))*size
	}
	ahead, stop := context.WithCancel(ctx)
	var taking errgroup.Group
	taking.SetLimit(1 + max(1, parallel.Cores()-1)) // One core is left to the network.
	arrivals := v.config.Store.Arrivals(ahead)
	taking.Go(func() error {
		for h := range arrivals {
			if v.roots.awaitRoom(ahead, limit) {
				taking.Go(func() error {
					v.takeRoots(ahead, src, []election.Hash{h}, memory)
					return nil
				})
			}
		}
		return nil
	})
	_, err = v.Wait(ctx, func(s Status) bool { return s.Count != nil || v.config.Scope < ScopeCount && s.Complete })
	stop()
	_ = taking.Wait() // No task fails.
	if err == nil && v.config.Scope < ScopeCount {
		// A mixer still needs the last lists' roots to decrypt.
		_, err = v.Wait(ctx, func(Status) bool { return v.config.State.Summary().Phase == election.Final })
	}
	if err == nil {
		v.roots.clear()
	}
	return err
}
