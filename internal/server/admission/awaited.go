package admission

import (
	"context"

	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// Awaited is a value, such as a key, that a node gets from the board after it
// has begun to listen. Requests wait for it, so that a restart refuses nobody.
type Awaited[T any] struct {
	missing error
	set     chan struct{}
	value   T
}

// NewAwaited returns a value that is not yet set, for the given reason.
func NewAwaited[T any](why string) *Awaited[T] {
	return &Awaited[T]{missing: remote.Problemf(remote.Busy, "%s", why), set: make(chan struct{})}
}

// Set stores the value. It may be called once.
func (a *Awaited[T]) Set(value T) {
	a.value = value
	close(a.set)
}

// Ready returns nil once the value is set, and the reason until then.
func (a *Awaited[T]) Ready() error {
	select {
	case <-a.set:
		return nil
	default:
		return a.missing
	}
}

// Done returns a channel that is closed once the value is set.
func (a *Awaited[T]) Done() <-chan struct{} { return a.set }

// Wait returns the value, or the reason if ctx ends before it is set.
func (a *Awaited[T]) Wait(ctx context.Context) (value T, err error) {
	if !wait.For(ctx, a.set) {
		return value, a.missing
	}
	return a.value, nil
}
