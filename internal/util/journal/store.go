package journal

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"hustings/internal/util/wait"
)

// A Store holds one journal's objects. After any error but the two named here, the call may or may not have taken effect.
type Store interface {
	// Create stores an object whole and durably. If the name is taken, it changes nothing, and the error matches fs.ErrExist.
	Create(ctx context.Context, name string, object []byte) error
	// Get returns an object that is durable. If the store is there and the object is not, the error matches fs.ErrNotExist.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the names that begin with prefix, in any order.
	List(ctx context.Context, prefix string) ([]string, error)
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
}

const (
	// patience is how long after a first failure a request is still sent again.
	patience = 5 * time.Second
	// requestLimit gives up on a store that hangs. It leaves time for the largest object on a slow line.
	requestLimit = 5 * time.Minute
)

// Through returns the same journal behind another store, with another patience. It is for tests that inject faults.
func (j *Journal) Through(wrap func(Store) Store, patience time.Duration) *Journal {
	return &Journal{locator: j.locator, store: retrying{wrap(j.store.store), j.locator.Place, patience}}
}

// retrying is a Store that repeats each request until it has an answer, and otherwise fails with ErrUnavailable.
type retrying struct {
	store    Store
	place    Place
	patience time.Duration
}

func (r retrying) Create(ctx context.Context, name string, object []byte) error {
	_, err := retry(ctx, r, func(ctx context.Context) (any, error) { return nil, r.store.Create(ctx, name, object) })
	return err
}

func (r retrying) Get(ctx context.Context, name string) ([]byte, error) {
	return retry(ctx, r, func(ctx context.Context) ([]byte, error) { return r.store.Get(ctx, name) })
}

func (r retrying) List(ctx context.Context, prefix string) ([]string, error) {
	return retry(ctx, r, func(ctx context.Context) ([]string, error) { return r.store.List(ctx, prefix) })
}

func (r retrying) Delete(ctx context.Context, name string) error {
	_, err := retry(ctx, r, func(ctx context.Context) (any, error) { return nil, r.store.Delete(ctx, name) })
	return err
}

func retry[T any](ctx context.Context, r retrying, request func(context.Context) (T, error)) (T, error) {
	var firstFailure time.Time
	for pause := r.patience / 250; ; pause = min(2*pause, r.patience/10) {
		answer, err := once(ctx, request)
		if err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
			return answer, err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		if time.Since(firstFailure) >= r.patience && ctx.Err() == nil {
			return answer, failure(r.place, ErrUnavailable, err)
		}
		if !wait.Sleep(ctx, pause) {
			return answer, interrupted{failure(r.place, ErrUnavailable, err), ctx.Err()}
		}
	}
}

// interrupted is an ErrUnavailable that also matches the context's error.
type interrupted struct{ error, context error }

func (e interrupted) Error() string   { return e.error.Error() }
func (e interrupted) Unwrap() []error { return []error{e.error, e.context} }

// once returns when the context ends, even if the request is stuck in a system call on a share that has gone.
func once[T any](ctx context.Context, request func(context.Context) (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	var answer T
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = request(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
