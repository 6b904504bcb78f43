package journal

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// Move takes a journal to another place, and returns its new locator. Positions stay valid, and the old locator still leads to it while
// the old place can be reached. If Move is cut short, calling it again finishes it.
//
// It copies the objects, writes the tombstone, and copies what was added meanwhile. Every confirmed segment is then in the new place,
// since its writer found no tombstone after creating it. Only now does the new generation begin, and the old one's objects are deleted.
func Move(ctx context.Context, l Locator, to Place) (Locator, error) {
	if l.Place.String() == to.String() {
		l.Place = to // Its credentials may be new.
	}
	j, next, err := find(ctx, l)
	if errors.Is(err, ErrMissing) {
		// Its disk may be mounted under another path. If it is not, the first error is the one to report.
		l.Place = to
		if there, elsewhere := Open(ctx, l); elsewhere == nil && there.locator.Place == to {
			return there.locator, nil
		}
	}
	for err == nil {
		switch {
		case next != nil:
			j, next, err = j.finishMove(ctx, *next)
		case j.locator.Place.String() == to.String():
			j.locator.Place = to
			return j.locator, nil
		default:
			next, err = j.startMove(ctx, to)
		}
	}
	return Locator{}, err
}

// startMove returns the locator in the tombstone, which is that of another move if one came first.
func (j *Journal) startMove(ctx context.Context, to Place) (*Locator, error) {
	target, err := nextGeneration(ctx, j.locator, to)
	if err != nil {
		return nil, err
	}
	// A store that is unfit must show it before the old place is given up.
	if err := target.markIntact(ctx); err != nil {
		return nil, err
	}
	if err := j.copyTo(ctx, target); err != nil {
		return nil, j.unlessEnded(ctx, err)
	}
	if err := j.endFor(ctx, target); err != nil {
		return nil, err
	}
	return j.successor(ctx)
}

func (j *Journal) endFor(ctx context.Context, target *Journal) error {
	if err := j.store.Create(ctx, j.endedName(), target.locator.Seal(j.locator.key)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// finishMove does what is left after the tombstone, and returns what follow does.
func (j *Journal) finishMove(ctx context.Context, l Locator) (*Journal, *Locator, error) {
	found, next, err := follow(ctx, l)
	if errors.Is(err, ErrMissing) {
		target := attach(l)
		if failed := j.copyTo(ctx, target); errors.Is(failed, ErrLost) {
			return nil, nil, err // The move did finish, and the new place has gone since.
		} else if failed != nil {
			return nil, nil, failed
		}
		if err := target.begin(ctx); err != nil {
			return nil, nil, err
		}
		found, next, err = follow(ctx, l)
	}
	if err != nil && !errors.Is(err, ErrErased) {
		return nil, nil, err
	}
	// This goes first, so that what remains can never pass for the whole journal.
	if err := j.store.Delete(ctx, j.intactName()); err != nil {
		return nil, nil, err
	}
	names, failed := j.store.List(ctx, j.prefix())
	if failed == nil {
		failed = j.deleteAll(ctx, names)
	}
	if failed != nil {
		return nil, nil, failed
	}
	return found, next, err
}

// copyTo copies the objects that the target lacks.
func (j *Journal) copyTo(ctx context.Context, target *Journal) error {
	segments, err := j.count(ctx)
	if err != nil {
		return err
	}
	// Bulk data is stored before the segment that names it, so it is listed later and copied earlier.
	parts, err := j.store.List(ctx, j.prefix()+bulkWord)
	if err != nil {
		return err
	}
	held, err := target.store.List(ctx, target.prefix())
	if err != nil {
		return err
	}
	slices.Sort(held)
	copyOne := func(ctx context.Context, name string) error {
		renamed := target.prefix() + strings.TrimPrefix(name, j.prefix())
		if _, ok := slices.BinarySearch(held, renamed); ok {
			return nil
		}
		object, err := j.need(ctx, name)
		if err != nil {
			return err
		}
		return target.createSame(ctx, renamed, object)
	}
	if err := forEach(ctx, parts, copyOne); err != nil {
		return err
	}
	var names []string
	for number := range segments {
		names = append(names, j.segmentName(number))
	}
	if err := forEach(ctx, names, copyOne); err != nil {
		return err
	}
	// If this is still there, then nothing had been deleted when the rest was listed.
	_, err = j.need(ctx, j.intactName())
	return err
}

// nextGeneration returns a journal in the place to, under a generation that nothing has used there.
func nextGeneration(ctx context.Context, l Locator, to Place) (*Journal, error) {
	l.Place = to
	target := attach(l)
	names, err := target.prepare(ctx)
	for _, name := range names {
		target.locator.generation = max(target.locator.generation, generationOf(name))
	}
	target.locator.generation++
	return target, err
}

// Replace gives up a journal whose store is gone or damaged, and begins another with the same key. It is only as true as the caller's
// word that its cache is the latest. base must append the first segment. Until it has, the new journal cannot be found.
func Replace(ctx context.Context, l Locator, to Place, base func(*Journal) error) (*Journal, error) {
	j, err := nextGeneration(ctx, l, to)
	if err != nil {
		return nil, err
	}
	// Generations only grow, so no journal in that place has had this epoch.
	j.locator.epoch = j.locator.generation
	if err := base(j); err != nil {
		return nil, err
	}
	if _, err := j.need(ctx, j.segmentName(0)); err != nil {
		return nil, err
	}
	old, next, unreachable := find(ctx, l)
	if errors.Is(unreachable, ErrErased) {
		return nil, errors.Join(unreachable, j.sweep(ctx))
	}
	if err := j.begin(ctx); err != nil {
		return nil, err
	}
	if unreachable == nil && next == nil {
		// The old store still answers, so another copy may be writing to it.
		return j, old.endFor(ctx, j)
	}
	return j, nil
}
