package journal

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/util/durable"
)

// storeAt is a variable so that the random test can put places in memory.
var storeAt = Place.store

// attach returns the journal that a locator names, without asking its store anything.
func attach(l Locator) *Journal {
	return &Journal{locator: l, store: retrying{storeAt(l.Place, l.Name), l.Place, patience}}
}

// Create begins a journal with a new key, and no segments. The caller stores its Locator, and then appends the base.
// A journal that never got its base can be created again.
func Create(ctx context.Context, place Place, name string) (*Journal, error) {
	if !validName.MatchString(name) {
		return nil, fmt.Errorf("%q cannot name a journal", name)
	}
	l := Locator{Place: place, Name: name}
	rand.Read(l.key[:])
	j := attach(l)
	names, err := j.prepare(ctx)
	if err != nil {
		return nil, err
	}
	used := func(name string) bool {
		return generationOf(name) > 0 || strings.HasPrefix(name, endedWord) || strings.Contains(name, segmentWord)
	}
	if slices.ContainsFunc(names, used) {
		return nil, j.fail(ErrExists, "it is called %s", name)
	}
	return j, j.begin(ctx)
}

// prepare makes the journal's folder if it needs one, and returns the names that its store holds.
func (j *Journal) prepare(ctx context.Context) ([]string, error) {
	if dir := j.locator.Place.Folder; dir != "" {
		if err := durable.MkdirAll(filepath.Join(dir, j.locator.Name), 0o700); err != nil {
			return nil, failure(j.locator.Place, ErrUnavailable, err)
		}
	}
	return j.store.List(ctx, "")
}

// begin creates the object by which Open finds a generation.
func (j *Journal) begin(ctx context.Context) error {
	if err := j.markIntact(ctx); err != nil {
		return err
	}
	return j.createSame(ctx, j.begunName(), fmt.Appendf(nil, "%sepoch %d\n", header, j.locator.epoch))
}

// markIntact creates the object that a later move deletes first, and tries the store on it.
func (j *Journal) markIntact(ctx context.Context) error {
	if err := j.createSame(ctx, j.intactName(), []byte(header)); err != nil {
		return err
	}
	return j.checkCreatesOnce(ctx, j.intactName(), []byte(header))
}

// checkCreatesOnce sends again an object that exists, since a provider of buckets may ignore the condition on which all fencing rests.
func (j *Journal) checkCreatesOnce(ctx context.Context, name string, object []byte) error {
	switch err := j.store.Create(ctx, name, object); {
	case err == nil:
		return fmt.Errorf("%s cannot hold a journal, because it let an object be created twice: choose a store that honours If-None-Match", j.locator.Place)
	case !errors.Is(err, fs.ErrExist):
		return err
	}
	return nil
}

// Open finds a journal, and follows it if it has moved.
func Open(ctx context.Context, l Locator) (*Journal, error) {
	j, next, err := find(ctx, l)
	for err == nil && next != nil {
		from := j.locator.Place
		j, next, err = follow(ctx, *next)
		if errors.Is(err, ErrMissing) {
			err = fmt.Errorf("%w. It was moved there from %s, so if that move was cut short, run it again", err, from)
		}
	}
	if err != nil {
		return nil, err
	}
	mark, err := j.need(ctx, j.begunName())
	if err == nil {
		err = j.checkCreatesOnce(ctx, j.begunName(), mark)
	}
	if err != nil {
		return nil, err
	}
	return j, nil
}

// OpenFile opens the journal of a stored locator, which it brings up to date.
func OpenFile(ctx context.Context, path string) (*Journal, error) {
	l, err := ReadLocator(path)
	if err != nil {
		return nil, err
	}
	j, err := Open(ctx, l)
	if err == nil && j.locator != l {
		err = j.locator.Write(path)
	}
	if err != nil {
		return nil, err
	}
	return j, nil
}

// find returns the latest generation in a locator's place, and where that has moved to, if anywhere.
func find(ctx context.Context, l Locator) (j *Journal, next *Locator, err error) {
	j, err = latest(ctx, l)
	if err != nil {
		return nil, nil, err
	}
	next, err = j.successor(ctx)
	if err == nil && next == nil && j.locator.generation < l.generation {
		err = j.fail(ErrLost, "it is a copy from before the journal was last moved")
	}
	return j, next, err
}

// follow is find for the locator in a tombstone. An earlier generation there is what the journal left behind in an earlier stay.
func follow(ctx context.Context, l Locator) (j *Journal, next *Locator, err error) {
	j, err = latest(ctx, l)
	if err != nil {
		return nil, nil, err
	}
	if j.locator.generation < l.generation {
		return nil, nil, j.fail(ErrMissing, "only an older %s is", l.Name)
	}
	next, err = j.successor(ctx)
	return j, next, err
}

func latest(ctx context.Context, l Locator) (*Journal, error) {
	j := attach(l)
	if dir := l.Place.Folder; dir != "" {
		if _, err := os.Stat(filepath.Join(dir, l.Name)); errors.Is(err, fs.ErrNotExist) {
			return nil, j.fail(ErrMissing, "there is no folder %s, so check that its disk is attached", l.Name)
		}
	}
	generations, err := j.numbers(ctx, begunWord)
	if err != nil {
		return nil, err
	}
	if len(generations) == 0 {
		return nil, j.fail(ErrMissing, "nothing there is called %s", l.Name)
	}
	j.locator.generation = slices.Max(generations)
	mark, err := j.need(ctx, j.begunName())
	if err != nil {
		return nil, err
	}
	j.locator.epoch, err = parseBegun(mark)
	if errors.Is(err, errLaterVersion) {
		return nil, j.fail(errLaterVersion, "see %s", j.begunName())
	} else if err != nil {
		return nil, j.fail(ErrLost, "%s is damaged", j.begunName())
	}
	return j, nil
}

func parseBegun(mark []byte) (epoch uint64, err error) {
	rest, err := cutHeader(mark)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(string(rest), "epoch "), "\n"), 10, 63)
}
