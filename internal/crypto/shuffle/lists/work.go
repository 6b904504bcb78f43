package lists

import (
	"context"
	"sync"

	"hustings/internal/crypto/shuffle/secret"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Work holds the optional hooks of a long operation.
type Work struct {
	// Store keeps finished steps, so that a restart skips them. Only Shuffle,
	// Prove and Shares use it.
	Store Store
	// Progress hears the fraction done, one call at a time. It rises from 0, and
	// reaches 1 on success however short the list.
	Progress func(fraction float64)
}

// Store is a cache of sealed steps, safe for concurrent use. It need not be
// durable, private or free of damage. Shuffle and Shares put about 1 MiB for
// each chunk; Prove puts some hundreds of values of under 3 KB. A name holds
// lower-case letters, digits and dashes.
type Store interface {
	// Get returns the last data put under name, or nil.
	Get(name string) []byte
	// Put keeps data if it can.
	Put(name string, data []byte)
}

// Job is one long operation.
type Job struct {
	Work
	Ctx  context.Context
	mu   sync.Mutex
	done float64
}

// Start begins an operation.
func (w Work) Start(ctx context.Context) *Job {
	j := &Job{Work: w, Ctx: ctx}
	j.Advance(0)
	return j
}

// Advance reports that a share of the job is done.
func (j *Job) Advance(share float64) {
	if j.Progress == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.done = min(j.done+share, 1)
	j.Progress(j.done)
}

// Finish reports that all is done.
func (j *Job) Finish() { j.Advance(1) }

// Each runs n tasks on every core. Together they are the given share of the job.
func (j *Job) Each(share float64, n int, task func(i int) error) error {
	return parallel.Ranges(n, 1, func(i, _ int) error {
		if err := j.Ctx.Err(); err != nil {
			return err
		}
		if err := task(i); err != nil {
			return err
		}
		j.Advance(share / float64(n))
		return nil
	})
}

// Stream makes the chunks of a list of count rows on every core, as the whole
// job, and gives them to emit in order. A nil emit drops them.
func (j *Job) Stream(count, rowSize int, emit Sink, produce func(lo, hi int) ([]byte, error)) error {
	per := ChunkRows(rowSize)
	chunks := vec.CeilDiv(count, per)
	// emitted[i] says whether all chunks before i were emitted.
	emitted := make([]chan bool, chunks+1)
	for i := range emitted {
		emitted[i] = make(chan bool, 1)
	}
	emitted[0] <- true
	return parallel.Ranges(count, per, func(lo, hi int) error {
		var chunk []byte
		err := j.Ctx.Err()
		if err == nil {
			chunk, err = produce(lo, hi)
		}
		if emit != nil {
			due := <-emitted[lo/per]
			if due && err == nil {
				err = emit(chunk)
			}
			emitted[lo/per+1] <- due && err == nil
		}
		if err == nil {
			j.Advance(1 / float64(chunks))
		}
		return err
	})
}

// Step returns the stored result of the named step, or computes and stores it.
// The result must be a function of key, name and input.
func (j *Job) Step(key *secret.Source, name string, input []byte, compute func() ([]byte, error)) ([]byte, error) {
	if j.Store == nil {
		return compute()
	}
	sealer := key.Sealer(name)
	if result, err := sealer.Open(nil, nil, j.Store.Get(name), input); err == nil {
		return result, nil
	}
	result, err := compute()
	if err == nil {
		j.Store.Put(name, sealer.Seal(nil, nil, result, input))
	}
	return result, err
}
