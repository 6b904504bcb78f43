package issuer

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/transport/relay"
)

// The saved folder holds the roll's chunks, and a saved log in which each claim has its digest.
const savedFolder, savedFile = ".saved", "entries"

// resume brings the follower up to the end of the saved log. It takes no more of that than the
// stored head covers, so an operator who deletes the head also frees the issuer from the saved branch.
func (is *issuer) resume(ctx context.Context, dir string) error {
	f, began := is.follower, time.Now()
	warn := is.throttledWarning("cannot save what it reads, so its next start will be slow")
	if store, err := chunk.OpenStore(dir); err != nil {
		warn(err)
	} else {
		f.chunks = savedChunks{Source: is.Board.ChunksInto(store), store: store, board: f.chunks, warn: warn}
	}
	f.saved = savedlog.Open(filepath.Join(dir, savedFile), is.Identity, is.storedHead.N, warn)
	err := f.saved.Replay(ctx, replay.Applier{State: f.state, Chunks: f.chunks}, f.recallFirsts)
	if c := f.saved.Checkpoint; err == nil && c.N > 0 {
		f.tail.Resume(c)
		is.Log.Info("has read its saved log", "entries", c.N, "seconds", time.Since(began).Seconds())
	}
	return err
}

// savedOtherBranch reports whether the saved log is shown to conflict with the stored head, which alone binds the issuer to one log.
func (is *issuer) savedOtherBranch(ctx context.Context) bool {
	if is.follower.saved.Checkpoint.N == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	tail := is.Board.NewTail()
	tail.Resume(is.storedHead)
	_, err := tail.Require(ctx, is.follower.saved.Checkpoint)
	return errors.As(err, new(*record.Fork))
}

// recallFirsts takes some saved claims, with their digests.
func (f *follower) recallFirsts(claims []election.Use, digests []byte) error {
	const size = len(digest{})
	if len(digests) != size*len(claims) {
		return errors.New("some claims lack their digests")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range claims {
		f.setDigest(int(claims[i].Slot), digest(digests[i*size:]))
	}
	return nil
}

// savedChunks is a chunk.Source that saves each chunk that it has to fetch, and that goes on when it cannot save one.
type savedChunks struct {
	// Source fetches ahead, until the store first fails.
	relay.Source
	store *chunk.Store
	board chunk.Source
	warn  func(error)
}

var _ chunk.Wanter = savedChunks{}

func (s savedChunks) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	data, err := s.Source.Get(ctx, h)
	if err == nil || ctx.Err() != nil {
		return data, err
	}
	s.warn(err)
	if data, err = s.board.Get(ctx, h); err != nil {
		return nil, err
	}
	if _, err := s.store.Put(data); err != nil {
		s.warn(err)
	}
	return data, nil
}
