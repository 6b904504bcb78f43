package journal

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"hustings/internal/util/durable"
)

// A tombstone ends a generation. It is erasedMark, or the next generation's locator, sealed under the journal's key.
const erasedMark = header + "erased\n"

// requestsAtOnce bounds the copies and deletions in flight.
const requestsAtOnce = 8

// successor returns where the journal has moved to, or nil if it has no tombstone.
func (j *Journal) successor(ctx context.Context) (*Locator, error) {
	tombstone, err := j.store.Get(ctx, j.endedName())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case string(tombstone) == erasedMark:
		return nil, j.fail(ErrErased, "nothing more can be stored")
	}
	next, err := Unseal(tombstone, j.locator.key)
	if err != nil || next.generation <= j.locator.generation {
		return nil, j.fail(ErrLost, "%s is damaged", j.endedName())
	}
	return &next, nil
}

func (j *Journal) checkNotEnded(ctx context.Context) error {
	next, err := j.successor(ctx)
	if next != nil {
		return j.fail(ErrMoved, "it is now in %s", next.Place)
	}
	return err
}

// unlessEnded returns err, unless a tombstone accounts for what seemed lost.
func (j *Journal) unlessEnded(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, ErrLost) {
		return cmp.Or(j.checkNotEnded(ctx), err)
	}
	return err
}

// Erase ends a journal for good, and deletes all that it holds. It can be repeated. The caller then destroys each copy of the locator.
func Erase(ctx context.Context, l Locator) error {
	j, next, err := find(ctx, l)
	for err == nil {
		if next == nil {
			// If a move has just put its own tombstone there, the next round follows it.
			if err := j.store.Create(ctx, j.endedName(), []byte(erasedMark)); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
			next, err = j.successor(ctx)
			continue
		}
		j, next, err = j.finishMove(ctx, *next)
	}
	if errors.Is(err, ErrErased) {
		return j.sweep(ctx)
	}
	return err
}

// sweepIfErased takes back what a writer has stored after an erasure.
func (j *Journal) sweepIfErased(ctx context.Context, err error) error {
	if errors.Is(err, ErrErased) {
		return errors.Join(err, j.sweep(ctx))
	}
	return err
}

// sweep deletes the segments and bulk data of every generation, with any file that a killed writer left.
func (j *Journal) sweep(ctx context.Context) error {
	names, err := j.store.List(ctx, "")
	if err != nil {
		return err
	}
	return j.deleteAll(ctx, slices.DeleteFunc(names, func(name string) bool {
		return !strings.Contains(name, segmentWord) && !strings.Contains(name, bulkWord) && !durable.IsTemp(name)
	}))
}

func (j *Journal) deleteAll(ctx context.Context, names []string) error {
	return forEach(ctx, names, j.store.Delete)
}

func forEach(ctx context.Context, names []string, do func(ctx context.Context, name string) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, name := range names {
		if working.Err() == nil {
			group.Go(func() error { return do(working, name) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
