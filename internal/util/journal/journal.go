// Package journal stores facts elsewhere before they are confirmed, so that a program's own folder is only a cache.
//
// A journal is a series of segments, numbered from 0, in a folder or an S3 bucket. Each is padded, encrypted, and bound to the hash of the
// one before. The store creates each name only once, so creating the next number is both the write and the fence against a second copy of
// the program. There is no lease and no clock.
//
//  1. If Append returns nil, every later Read from an earlier position gets that segment, once, wherever the journal has moved.
//  2. Of all the Appends at one position, at most one returns nil.
//  3. An Append that fails with ErrUnavailable or ErrMoved may have taken effect, or may still do so.
//  4. Once a journal has a tombstone, nothing more is confirmed in that place.
//
// For example, two copies have both read 7 segments, and both append. One creates segment 7. The other finds the name taken, fetches it,
// sees bytes that are not its own, and gets ErrFenced. Had the bytes been its own, only the reply to an earlier try would have been lost.
//
// docs/specification/journal.md gives the names and the bytes.
package journal

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Each of these comes wrapped in a message that names the store.
var (
	// ErrFenced says that a segment's number is taken, by another copy or by an earlier Append whose outcome was unknown.
	ErrFenced = errors.New("has been written to by another copy")
	// ErrUnavailable says that the store failed. Trying again later is safe.
	ErrUnavailable = errors.New("is unavailable")
	// ErrMissing says that Open found no journal. That proves no loss, since an unmounted disk looks the same.
	ErrMissing = errors.New("is not there")
	// ErrLost proves that the journal no longer holds something that it once did.
	ErrLost = errors.New("has lost data")
	// ErrErased says that Erase has been called.
	ErrErased = errors.New("has been erased")
	// ErrMoved says that the journal has left its place since it was opened.
	ErrMoved = errors.New("has moved")
	// ErrReplaced says that a position is from before a call of Replace. The cache must be rebuilt from the zero Position.
	ErrReplaced = errors.New("has been replaced by one with a new base")
	// ErrExists says that Create found a journal of that name.
	ErrExists = errors.New("already exists")
)

// MaxData is the most that a segment holds. A Bulk has no limit.
const MaxData = 16 << 20

// A Journal is an open journal. It keeps no position, needs no closing, and is safe for concurrent use.
type Journal struct {
	locator Locator
	store   retrying
	// unknown is the last segment whose fate is unknown.
	unknown atomic.Pointer[sealedSegment]
}

// A Segment is what one Append stored.
type Segment struct {
	Data []byte
	Bulk Bulk
	// End is the position after the segment.
	End Position
}

type sealedSegment struct {
	at             Position
	content, bytes []byte
}

// Locator returns what finds the journal in its present place.
func (j *Journal) Locator() Locator { return j.locator }

// Append creates the segment that follows at, and returns the position after it. bulk is zero, or from WriteBulk.
//
// After ErrUnavailable, a call with the same arguments sends the same bytes, and so succeeds even if the first did arrive.
func (j *Journal) Append(ctx context.Context, at Position, data []byte, bulk Bulk) (Position, error) {
	if len(data) > MaxData {
		return at, fmt.Errorf("a segment of %d bytes is over the journal's limit of %d", len(data), MaxData)
	}
	if err := j.checkEpoch(at); err != nil {
		return at, err
	}
	content := append(bulk.encode(), data...)
	segment := j.unknown.Swap(nil)
	if segment == nil || segment.at != at || !bytes.Equal(segment.content, content) {
		segment = &sealedSegment{at, content, seal(j.locator.key, j.segmentLabel(at), content)}
	}
	// A store that has gone back has this number free too. Asking meanwhile for the segment before costs no time.
	follows := make(chan error, 1)
	go func() { follows <- j.checkHolds(ctx, at) }()
	err := j.createSame(ctx, j.segmentName(at.Segments), segment.bytes)
	err = cmp.Or(err, <-follows)
	if err == nil || errors.Is(err, ErrFenced) || errors.Is(err, ErrLost) {
		// A move or an erasure deletes segments, which frees their numbers. Its tombstone is there before that.
		if ended := j.checkNotEnded(ctx); ended != nil {
			err = ended
		}
	}
	if err != nil {
		j.unknown.Store(segment)
		return at, j.sweepIfErased(ctx, err)
	}
	return j.after(at, segment.bytes), nil
}

// createSame creates an object, unless it exists with the same bytes.
func (j *Journal) createSame(ctx context.Context, name string, object []byte) error {
	err := j.store.Create(ctx, name, object)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	held, err := j.store.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(held, object) {
		return j.fail(ErrFenced, "%s is taken", name)
	}
	return err
}

// readAhead is the most segments that Read fetches at once.
const readAhead = 16

// Read calls apply for each segment after from, in order. It returns the position after the last one that was applied, also if it fails.
func (j *Journal) Read(ctx context.Context, from Position, apply func(Segment) error) (Position, error) {
	if err := j.checkEpoch(from); err != nil {
		return from, err
	}
	for window := 1; ; window = min(2*window, readAhead) {
		objects, err := j.fetch(ctx, from.Segments, window)
		if err != nil {
			return from, err
		}
		// What was created after a tombstone is no part of the journal, so this comes between fetching and applying.
		if err := j.checkNotEnded(ctx); err != nil {
			return from, err
		}
		for _, object := range objects {
			segment, err := j.openSegment(from, object)
			if err == nil {
				err = apply(segment)
			}
			if err != nil {
				return from, err
			}
			from = segment.End
		}
		if len(objects) < window {
			return from, nil
		}
	}
}

// fetch returns up to count segments, and stops before the first that does not exist.
func (j *Journal) fetch(ctx context.Context, first uint64, count int) ([][]byte, error) {
	objects, errs := make([][]byte, count), make([]error, count)
	var group errgroup.Group
	for i := range objects {
		group.Go(func() error {
			objects[i], errs[i] = j.store.Get(ctx, j.segmentName(first+uint64(i)))
			if errors.Is(errs[i], fs.ErrNotExist) {
				return nil
			}
			return errs[i]
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, err := range errs {
		if err != nil {
			return objects[:i], nil
		}
	}
	return objects, nil
}

func (j *Journal) openSegment(at Position, object []byte) (Segment, error) {
	content, err := unseal(j.locator.key, j.segmentLabel(at), object)
	if errors.Is(err, errLaterVersion) {
		return Segment{}, j.fail(errLaterVersion, "see segment %d", at.Segments)
	}
	if err != nil || len(content) < bulkSize {
		return Segment{}, j.fail(ErrLost, "segment %d is damaged, or does not follow what was read before", at.Segments)
	}
	return Segment{Data: content[bulkSize:], Bulk: decodeBulk(content), End: j.after(at, object)}, nil
}

// Check is for each start. It returns the number of segments, or ErrLost if they have a gap or do not lead through at.
func (j *Journal) Check(ctx context.Context, at Position) (segments uint64, err error) {
	if err := j.checkEpoch(at); err != nil {
		return 0, err
	}
	segments, err = j.count(ctx)
	if err == nil && at.Segments > segments {
		err = j.fail(ErrLost, "it has %d segments, and it once had %d", segments, at.Segments)
	}
	if err == nil {
		err = j.checkHolds(ctx, at)
	}
	return segments, j.unlessEnded(ctx, err)
}

// checkHolds returns ErrLost unless the store has the segment that ends at a position.
func (j *Journal) checkHolds(ctx context.Context, at Position) error {
	if at.Segments == 0 {
		return nil
	}
	last, err := j.need(ctx, j.segmentName(at.Segments-1))
	if err == nil && sha256.Sum256(last) != at.Hash {
		return j.fail(ErrLost, "segment %d is not the one that it once was", at.Segments-1)
	}
	return err
}

// count returns the number of segments, or ErrLost if they have a gap.
func (j *Journal) count(ctx context.Context) (uint64, error) {
	numbers, err := j.numbers(ctx, j.prefix()+segmentWord)
	if err != nil {
		return 0, err
	}
	var next uint64
	for _, number := range numbers {
		// A listing can pass over a name that was created while it ran.
		for ; next < number; next++ {
			if _, err := j.need(ctx, j.segmentName(next)); err != nil {
				return 0, err
			}
		}
		next = number + 1
	}
	return next, nil
}

// need fetches an object that must exist.
func (j *Journal) need(ctx context.Context, name string) ([]byte, error) {
	object, err := j.store.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, j.fail(ErrLost, "%s is missing", name)
	}
	return object, err
}

func (j *Journal) checkEpoch(at Position) error {
	switch {
	case at.Segments == 0 || at.Epoch == j.locator.epoch:
		return nil
	case at.Epoch < j.locator.epoch:
		return j.fail(ErrReplaced, "this copy is from before that")
	}
	return j.fail(ErrLost, "it is one that was given up and replaced")
}

func (j *Journal) after(at Position, object []byte) Position {
	return Position{Epoch: j.locator.epoch, Segments: at.Segments + 1, Hash: sha256.Sum256(object)}
}

func (j *Journal) segmentLabel(at Position) string {
	return fmt.Sprintf("segment %s %d %d %x", j.locator.Name, j.locator.epoch, at.Segments, at.Hash)
}

func (j *Journal) fail(kind error, format string, args ...any) error {
	return failure(j.locator.Place, kind, fmt.Errorf(format, args...))
}

// failure does not wrap the cause, so that a store's fs.ErrNotExist is never taken for the caller's own.
func failure(place Place, kind, cause error) error {
	return fmt.Errorf("the journal in %s %w: %s", place, kind, cause.Error())
}
