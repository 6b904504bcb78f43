package relay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/hedge"
)

// uploadTarget is how long a chunk's upload may take. It is above queueTarget because a
// chunk is uploaded whole.
const uploadTarget = time.Second

// UploadToAny gives a blob to any one of the replicas, for a party that has no listener. The
// others fetch it from there once an entry names it. It tries them in turn, from the one
// at index first, until ctx ends, and sends no replica a chunk twice.
func UploadToAny(ctx context.Context, replicas []chunk.Peer, first int, src chunk.Source, b election.Blob) error {
	r, err := chunk.Open(ctx, src, b)
	if err != nil {
		return err
	}
	unsent := slices.Repeat([][]election.Hash{append(r.Hashes, b.Index)}, len(replicas))
	for try := 0; ; try++ {
		i := (first + try) % len(replicas)
		if unsent[i], err = upload(ctx, replicas[i], src, unsent[i]); err == nil {
			return nil
		}
		if stopped := hedge.Pause(ctx, try); stopped != nil {
			return fmt.Errorf("no replica took the upload: %w", errors.Join(stopped, err))
		}
	}
}

// Upload is one try of UploadToAny with one replica.
func Upload(ctx context.Context, to chunk.Peer, src chunk.Source, b election.Blob) error {
	r, err := chunk.Open(ctx, src, b)
	if err == nil {
		_, err = upload(ctx, to, src, append(r.Hashes, b.Index))
	}
	return err
}

// upload sends chunks under a window until one fails, and returns those that are left.
func upload(ctx context.Context, to chunk.Peer, src chunk.Source, hashes []election.Hash) (unsent []election.Hash, failure error) {
	type outcome struct {
		hash  election.Hash
		began time.Time
		err   error
	}
	w, outcomes, running := newWindow(maxPeerWindow), make(chan outcome), 0
	for running > 0 || failure == nil && len(hashes) > 0 {
		if failure == nil && len(hashes) > 0 && running*election.ChunkSize < w.size {
			go func(h election.Hash, began time.Time) { outcomes <- outcome{h, began, put(ctx, to, src, h)} }(hashes[0], time.Now())
			hashes, running = hashes[1:], running+1
			continue
		}
		switch o := <-outcomes; {
		case o.err != nil:
			unsent, failure = append(unsent, o.hash), o.err
		case time.Since(o.began) < uploadTarget:
			w.arrived(election.ChunkSize, running*election.ChunkSize, time.Since(o.began), uploadTarget)
		default:
			w.overran(time.Now(), w.size)
		}
		running--
	}
	return append(unsent, hashes...), failure
}

func put(ctx context.Context, to chunk.Peer, src chunk.Source, h election.Hash) error {
	data, err := src.Get(ctx, h)
	if err != nil {
		return err
	}
	return request{to: to, method: http.MethodPut, path: "/chunk/" + h.String(), body: data}.do(ctx, func(*http.Response) error { return nil })
}
