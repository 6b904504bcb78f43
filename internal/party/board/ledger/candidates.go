package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// candidatesDir holds the logs that may be adopted, each as a branch of the replica's own. A file's name begins with
// the number of entries that the two share. Its commit has heldMark only once it is whole and checked.
const candidatesDir = "candidates"

var heldMark = logstore.Mark{Index: 1}

func (l *Ledger) openCandidates() error {
	dir := filepath.Join(l.cfg.Dir, candidatesDir)
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	l.heldApart = true
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		store, damage := l.openCandidate(path)
		if damage == nil && store.Committed().Mark == heldMark {
			l.candidates[store.Committed().Tree] = store
			continue
		}
		if damage == nil {
			err = errors.Join(err, store.Close()) // Hold goes on with it.
			continue
		}
		l.cfg.Peers.Logger.Info("dropping a damaged copy of another replica's log", "file", path, "error", damage)
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func (l *Ledger) openCandidate(path string) (*logstore.Store, error) {
	number, _, _ := strings.Cut(filepath.Base(path), "-")
	shared, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return nil, err
	}
	return l.cfg.Store.Branch(path, l.e.ID, shared)
}

// Close waits for the checks that run ahead, and closes the logs that are held apart. It keeps their files.
func (l *Ledger) Close() error {
	l.foresight.all.Wait()
	return l.closeCandidates()
}

func (l *Ledger) closeCandidates() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, store := range l.candidates {
		err = errors.Join(err, store.Close())
	}
	clear(l.candidates)
	return err
}

func (l *Ledger) dropCandidates() error {
	l.mu.Lock()
	due := l.heldApart && len(l.building) == 0
	if due {
		l.heldApart = false
	}
	l.mu.Unlock()
	if !due {
		return nil
	}
	return errors.Join(l.closeCandidates(), os.RemoveAll(filepath.Join(l.cfg.Dir, candidatesDir)))
}

// claim makes the caller the only one that builds a candidate, until it calls release. Several replicas often name the same.
func (l *Ledger) claim(ctx context.Context, log tlog.Tree) (release func(), err error) {
	for {
		l.mu.Lock()
		other := l.building[log]
		if other == nil {
			l.building[log] = make(chan struct{})
			l.heldApart = true
		}
		l.mu.Unlock()
		if other == nil {
			break
		}
		if !wait.For(ctx, other) {
			return nil, ctx.Err()
		}
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		close(l.building[log])
		delete(l.building, log)
	}, nil
}

// Hold implements hotstuff.Board.
func (l *Ledger) Hold(ctx context.Context, log tlog.Tree) error {
	release, err := l.claim(ctx, log)
	if err != nil {
		return err
	}
	defer release()
	held, err := l.holder(log)
	if err != nil || held != nil || log.N == 0 {
		return err
	}
	dir := filepath.Join(l.cfg.Dir, candidatesDir)
	err = durable.MkdirAll(dir, 0o700)
	if err != nil {
		return err
	}
	shared := l.cfg.Store.Committed().Tree
	extends, err := l.cfg.Peers.Extends(ctx, log, shared)
	if err != nil {
		return err
	}
	if !extends {
		shared = tlog.Tree{}
	}
	path := filepath.Join(dir, fmt.Sprintf("%d-%d-%x", shared.N, log.N, log.Hash[:]))
	store, err := l.openCandidate(path)
	if err != nil {
		return err
	}
	err = l.fill(ctx, store, shared.N, log)
	if stopping := ctx.Err() != nil && !errors.Is(context.Cause(ctx), hotstuff.ErrWithdrawn); err != nil && stopping {
		return errors.Join(ctx.Err(), keepPart(store), store.Close())
	}
	if err != nil {
		cleared := errors.Join(store.Close(), os.Remove(path))
		if errors.Is(err, ErrInvalid) || errors.As(err, new(*election.Refusal)) {
			l.cfg.Peers.Logger.Warn("another replica offers a log that is not valid", "entries", log.N, "error", err)
			return cleared
		}
		return errors.Join(err, cleared)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.candidates[log] = store
	return nil
}

// keepPart syncs what has been fetched of a candidate, for a later start to go on with.
func keepPart(store *logstore.Store) error {
	return store.Commit(logstore.Commit{Tree: store.Append(nil)})
}

// resume returns a reader of a candidate from an index on: first what an earlier start has fetched, and then the rest.
func (l *Ledger) resume(store *logstore.Store, from int64, log tlog.Tree) reader {
	return func(ctx context.Context, add func([][]byte) error) error {
		err := stored(store, from, store.Size())(ctx, add)
		if err != nil {
			return err
		}
		return download(l.cfg.Peers, log, store)(ctx, func(entries [][]byte) error {
			err := add(entries)
			if err != nil || store.Size() < store.Committed().N+keepEvery {
				return err
			}
			return keepPart(store)
		})
	}
}

// fill checks a candidate's entries from an index on as they come, so that a liar cannot fill the disk, and then fetches their blobs.
// Nobody vouches for either. It marks the candidate as held if all is well.
func (l *Ledger) fill(ctx context.Context, store *logstore.Store, from int64, log tlog.Tree) error {
	state := election.NewState(l.e)
	err := l.replay(ctx, state, store, from, trustAll)
	if err == nil {
		err = l.run(ctx, state, nil, l.resume(store, from, log))
	}
	if err == nil && store.Append(nil) != log {
		err = ErrInvalid // No log has such a size.
	}
	for _, notice := range state.Notices(from) {
		if err == nil && election.Blobs(notice.Entry) != nil {
			err = l.cfg.FetchBlobs(ctx, notice.Entry, parallel.Cores())
		}
	}
	if err != nil {
		return err
	}
	return store.Commit(logstore.Commit{Tree: log, Mark: heldMark})
}
