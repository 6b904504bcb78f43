package board

import (
	"context"
	"sync"
	"time"
)

// A signal wakes one goroutine. Raising it twice is the same as raising it once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// await waits for the signal, and reports false if ctx ends first.
func (s signal) await(ctx context.Context) bool { return await(ctx, s) }

// watched is a value whose changes any number of goroutines can wait for.
type watched[T any] struct {
	mu      sync.Mutex
	value   T
	changed chan struct{}
}

// get returns the value, and a channel that is closed when it is next set.
func (w *watched[T]) get() (T, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.value, w.changed
}

func (w *watched[T]) load() T {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.value
}

func (w *watched[T]) set(value T) { w.update(func(T) T { return value }) }

func (w *watched[T]) update(change func(T) T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.value = change(w.value)
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

// until waits for a value that satisfies ok. If ctx ends first, it returns the current one and false.
func (w *watched[T]) until(ctx context.Context, ok func(T) bool) (T, bool) {
	for {
		value, changed := w.get()
		if ok(value) {
			return value, true
		}
		if !await(ctx, changed) {
			return value, false
		}
	}
}

// await receives from c, and reports false if ctx ends first.
func await[T any](ctx context.Context, c <-chan T) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

// sleep waits for d, and reports false if ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		await(ctx, time.After(d))
	}
	return ctx.Err() == nil
}
