// Package wait has the ways in which a goroutine waits for time or for another
// goroutine. Every wait also ends with its context, and reports false if it did.
package wait

import (
	"context"
	"sync"
	"time"
)

// For receives from c.
func For[T any](ctx context.Context, c <-chan T) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

// Sleep waits for d. It reports false if ctx has ended, even if d is not positive.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		For(ctx, time.After(d))
	}
	return ctx.Err() == nil
}

// A Signal wakes one goroutine. Raising it twice is the same as raising it once.
type Signal chan struct{}

// NewSignal returns a signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// A Broadcast wakes all who wait for a change to something. It has no lock of
// its own: the one that guards that thing guards it too. The zero value is ready.
type Broadcast struct{ next chan struct{} }

// Next returns a channel that the next Raise closes.
func (b *Broadcast) Next() <-chan struct{} {
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// Raise says that there has been a change.
func (b *Broadcast) Raise() {
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// A Value is a variable whose changes any number of goroutines can wait for.
// The zero Value holds the zero T.
type Value[T any] struct {
	mu      sync.Mutex
	value   T
	changed Broadcast
}

// Load returns the value.
func (v *Value[T]) Load() T {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.value
}

// Watch returns the value, and a channel that is closed when it is next set.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.value, v.changed.Next()
}

// Set replaces the value.
func (v *Value[T]) Set(value T) { v.Update(func(T) T { return value }) }

// Update replaces the value by what change makes of it, in one step.
func (v *Value[T]) Update(change func(T) T) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.value = change(v.value)
	v.changed.Raise()
}

// Until waits for a value that satisfies ok. If ctx ends first, it returns the current one.
func (v *Value[T]) Until(ctx context.Context, ok func(T) bool) (T, bool) {
	for {
		value, changed := v.Watch()
		if ok(value) {
			return value, true
		}
		if !For(ctx, changed) {
			return value, false
		}
	}
}
