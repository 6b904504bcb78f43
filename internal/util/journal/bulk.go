package journal

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// A Bulk names a stream of any length, which lies compressed in parts beside the segments. It is part of the journal once a segment names it.
// The zero Bulk is an empty stream.
type Bulk struct {
	id    [16]byte
	parts uint32
}

const (
	bulkSize = 16 + 4
	// partsAtOnce bounds the uploads in flight, and so the memory.
	partsAtOnce = 2
)

// IsZero reports whether b names nothing.
func (b Bulk) IsZero() bool { return b == Bulk{} }

func (b Bulk) encode() []byte { return binary.BigEndian.AppendUint32(b.id[:], b.parts) }

func decodeBulk(data []byte) Bulk {
	return Bulk{id: [16]byte(data), parts: binary.BigEndian.Uint32(data[16:])}
}

func (j *Journal) partLabel(b Bulk, part uint32) string {
	return fmt.Sprintf("bulk %s %x %d", j.locator.Name, b.id, part)
}

// WriteBulk stores what fill writes.
func (j *Journal) WriteBulk(ctx context.Context, fill func(io.Writer) error) (Bulk, error) {
	parts := &partWriter{journal: j}
	parts.uploads, parts.ctx = errgroup.WithContext(ctx)
	parts.uploads.SetLimit(partsAtOnce)
	rand.Read(parts.bulk.id[:])
	compressor, err := zstd.NewWriter(parts, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return Bulk{}, err
	}
	err = fill(compressor)
	err = cmp.Or(err, compressor.Close())
	if err == nil && len(parts.pending) > 0 {
		parts.upload()
	}
	// A failed upload is the cause of any failure to fill.
	if err := cmp.Or(parts.uploads.Wait(), err, j.checkNotEnded(ctx)); err != nil {
		return Bulk{}, j.sweepIfErased(ctx, err)
	}
	return parts.bulk, nil
}

type partWriter struct {
	journal *Journal
	ctx     context.Context
	uploads *errgroup.Group
	bulk    Bulk
	pending []byte
}

func (w *partWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n := min(len(rest), MaxData-len(w.pending))
		w.pending, rest = append(w.pending, rest[:n]...), rest[n:]
		if len(w.pending) == MaxData {
			w.upload()
		}
	}
	return len(data), context.Cause(w.ctx)
}

func (w *partWriter) upload() {
	j := w.journal
	name, object := j.partName(w.bulk, w.bulk.parts), seal(j.locator.key, j.partLabel(w.bulk, w.bulk.parts), w.pending)
	w.uploads.Go(func() error { return j.createSame(w.ctx, name, object) })
	w.bulk.parts++
	w.pending = w.pending[:0]
}

// ReadBulk gives use what WriteBulk stored.
func (j *Journal) ReadBulk(ctx context.Context, b Bulk, use func(io.Reader) error) error {
	parts := &partReader{journal: j, ctx: ctx, bulk: b}
	stream, err := zstd.NewReader(parts, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer stream.Close()
	err = use(stream)
	return cmp.Or(parts.err, err)
}

type partReader struct {
	journal *Journal
	ctx     context.Context
	bulk    Bulk
	next    uint32
	rest    []byte
	err     error
}

func (r *partReader) Read(into []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		if r.next == r.bulk.parts {
			return 0, io.EOF
		}
		r.rest, r.err = r.journal.readPart(r.ctx, r.bulk, r.next)
		r.next++
	}
	n := copy(into, r.rest)
	r.rest = r.rest[n:]
	return n, r.err
}

func (j *Journal) readPart(ctx context.Context, b Bulk, part uint32) ([]byte, error) {
	object, err := j.need(ctx, j.partName(b, part))
	if err != nil {
		return nil, j.unlessEnded(ctx, err)
	}
	content, err := unseal(j.locator.key, j.partLabel(b, part), object)
	if err != nil {
		return nil, j.fail(ErrLost, "%s %w", j.partName(b, part), err)
	}
	return content, nil
}
