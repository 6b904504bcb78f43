package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// uploadTarget is how long a chunk's upload may take. It is above queueTarget because a
	// chunk is uploaded whole.
	uploadTarget = time.Second
	// A party tries the other replicas if one takes slowChunk for each chunk, and would need over longWait for the rest.
	// If its own link is the cause, that costs it one chunk for each replica.
	slowChunk, longWait = 2 * uploadTarget, 2 * time.Minute
	// spreadAfter is how long the replicas get to pass a blob on by themselves.
	spreadAfter = 5 * time.Second
	// failedRest is how long a replica that failed is passed over, while another has not. It is far longer than a failure can take.
	failedRest = 10 * time.Minute
)

// Publish gives a blob to one replica, for a party that has no listener, and then has post log the entry that names it. The other
// replicas fetch the blob from there. They cannot if that one is cut off or lies, so while post waits, Publish gives it to them too.
// It begins with the replica at index first.
func Publish[T any](ctx context.Context, replicas []remote.Peer, first int, src chunk.Source, b election.Blob, post func() (T, error)) (none T, _ error) {
	upload := func(ctx context.Context, from, need int) error {
		from %= len(replicas)
		return UploadToSome(ctx, slices.Concat(replicas[from:], replicas[:from]), need, src, func(error) {}, b)
	}
	if err := upload(ctx, first, 1); err != nil {
		return none, err
	}
	var spreading sync.WaitGroup
	defer spreading.Wait()
	unposted, cancel := context.WithCancel(ctx)
	defer cancel()
	spreading.Go(func() {
		if wait.Sleep(unposted, spreadAfter) {
			_ = upload(unposted, first+1, len(replicas)) // It tries until post has ended, whose outcome is the one that counts.
		}
	})
	return post()
}

// UploadToSome gives blobs to need of the replicas, one after another. It turns from one that fails or is far slower
// than another, and sends no replica a chunk twice. It tells warn of each failure, and tries until ctx ends.
// It leaves replicas in the order in which to try them next time, with those that took the blobs first.
func UploadToSome(ctx context.Context, replicas []remote.Peer, need int, src chunk.Source, warn func(error), blobs ...election.Blob) error {
	hashes, err := chunksOf(ctx, src, blobs...)
	if err != nil {
		return err
	}
	var open []*receiver
	for _, replica := range replicas {
		open = append(open, &receiver{Peer: replica, unsent: hashes})
	}
	var took []*receiver
	for failures := 0; len(took) < need; {
		to := slices.MinFunc(open, compareReceivers)
		// The factor keeps it from going back and forth between replicas that are equally slow.
		outdone := func() bool {
			return slices.ContainsFunc(open, func(other *receiver) bool { return other.rested() && 2*other.timeLeft() < to.timeLeft() })
		}
		if err := to.upload(ctx, src, outdone); err != nil {
			if stopped := hedge.Pause(ctx, failures); stopped != nil {
				return fmt.Errorf("too few replicas took the upload: %w", errors.Join(stopped, err))
			}
			warn(err)
			to.failed = time.Now()
			failures++
		} else if len(to.unsent) == 0 {
			open = slices.DeleteFunc(open, func(r *receiver) bool { return r == to })
			took = append(took, to)
		}
	}
	for i, r := range append(took, open...) {
		replicas[i] = r.Peer
	}
	return nil
}

// Upload is one try of UploadToSome with one replica.
func Upload(ctx context.Context, to remote.Peer, src chunk.Source, b election.Blob) error {
	hashes, err := chunksOf(ctx, src, b)
	if err != nil {
		return err
	}
	return (&receiver{Peer: to, unsent: hashes}).upload(ctx, src, func() bool { return false })
}

func chunksOf(ctx context.Context, src chunk.Source, blobs ...election.Blob) (hashes []election.Hash, err error) {
	for _, b := range blobs {
		r, err := chunk.Open(ctx, src, b)
		if err != nil {
			return nil, err
		}
		hashes = append(append(hashes, r.Hashes...), b.Index)
	}
	return hashes, nil
}

// A receiver is a replica that has yet to take some chunks.
type receiver struct {
	remote.Peer
	unsent []election.Hash
	// pace is its latest time for a chunk. It is zero at first, so one that is untried seems the quickest.
	pace   time.Duration
	failed time.Time
}

func (r *receiver) rested() bool { return time.Since(r.failed) > failedRest }

func (r *receiver) timeLeft() time.Duration { return time.Duration(len(r.unsent)) * r.pace }

// compareReceivers puts the quickest first, and last those that have failed, in turn.
func compareReceivers(a, b *receiver) int {
	if a.rested() && b.rested() {
		return cmp.Compare(a.timeLeft(), b.timeLeft())
	}
	return a.failed.Compare(b.failed)
}

// upload sends chunks under a window, until one fails or the replica is slow and outdone.
func (r *receiver) upload(ctx context.Context, src chunk.Source, outdone func() bool) (failure error) {
	type outcome struct {
		hash  election.Hash
		began time.Time
		err   error
	}
	w, outcomes, running, going := newWindow(maxPeerWindow), make(chan outcome), 0, true
	for running > 0 || going && len(r.unsent) > 0 {
		if going && len(r.unsent) > 0 && running*election.ChunkSize < w.size {
			go func(h election.Hash, began time.Time) { outcomes <- outcome{h, began, put(ctx, r.Peer, src, h)} }(r.unsent[0], time.Now())
			r.unsent = r.unsent[1:]
			running++
			continue
		}
		o := <-outcomes
		switch took := time.Since(o.began); {
		case o.err != nil:
			r.unsent = append([]election.Hash{o.hash}, r.unsent...)
			failure = o.err
			going = false
		case took < uploadTarget:
			w.arrived(election.ChunkSize, running*election.ChunkSize, took, uploadTarget)
		default:
			w.overran(time.Now(), w.size)
			r.pace = took / time.Duration(running)
			going = going && (r.pace < slowChunk || r.timeLeft() <= longWait || !outdone())
		}
		running--
	}
	return failure
}

func put(ctx context.Context, to remote.Peer, src chunk.Source, h election.Hash) error {
	data, err := src.Get(ctx, h)
	if err != nil {
		return err
	}
	return request{to: to, method: http.MethodPut, path: "/chunk/" + h.String(), body: data}.do(ctx, func(*http.Response) error { return nil })
}
