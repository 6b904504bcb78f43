package ledger

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/catchup"
	"hustings/internal/server/hotstuff/core"
)

// NextFile is the file of the data folder that is to replace the log, after [ErrReplaced].
const NextFile = "log.next"

// keepEvery is after how many fetched entries the log is synced, so that a stop loses little of a long download.
const keepEvery = 1 << 15

// ErrReplaced says that the replica's log is not part of the adopted one. The caller sets it aside, puts NextFile in its place, and starts again.
var ErrReplaced = errors.New("the board has adopted another log than this replica's")

// ErrFork says that a committed log or a standing checkpoint contradicts what the replica must keep, which takes more bad members than the board outlasts.
var ErrFork = errors.New("the board has forked: another log contradicts this replica's, so ballots that have receipts may be in this one alone; " +
	"keep every data folder as evidence")

// sources returns where a log can be fetched: from the replica itself if it holds that apart, or else from the others.
func (l *Ledger) sources(log tlog.Tree) (catchup.Peers, error) {
	peers := l.cfg.Peers
	held, err := l.holder(log)
	if held != nil {
		peers.Replicas = []int{0}
		peers.Get = func(_ context.Context, _ int, log tlog.Tree, index int64) ([]byte, error) {
			return catchup.Serve(held, log.N, index)
		}
	}
	return peers, err
}

// download returns a reader that appends to a store what it lacks of a log, which must extend it.
func download(peers catchup.Peers, log tlog.Tree, store *logstore.Store) reader {
	return func(ctx context.Context, add func([][]byte) error) error {
		return peers.Fetch(ctx, log, store.Size(), func(entries [][]byte) error {
			store.Append(entries)
			err := store.Flush()
			if err != nil {
				return err
			}
			return add(entries)
		})
	}
}

// Install implements hotstuff.Board. It applies the entries as they come. An honest replica has checked the voters'
// proofs in a committed log, so those wait for [Ledger.CheckInstalled].
func (l *Ledger) Install(ctx context.Context, log core.Point, keep tlog.Tree) error {
	peers, err := l.sources(log.Tree)
	if err != nil {
		return err
	}
	own := l.cfg.Store.Committed().Tree
	if log.Tree.N > own.N+keepEvery {
		peers.Logger.Info("fetching the log from other replicas", "have", own.N, "want", log.Tree.N)
	}
	extends, err := peers.Extends(ctx, log.Tree, own)
	if err != nil {
		return err
	}
	if !extends {
		return l.replace(ctx, peers, log, keep)
	}
	err = os.RemoveAll(filepath.Join(l.cfg.Dir, NextFile))
	if err != nil {
		return err
	}
	err = l.run(ctx, l.cfg.State, trustVoters, func(ctx context.Context, add func([][]byte) error) error {
		return download(peers, log.Tree, l.cfg.Store)(ctx, func(entries [][]byte) error {
			err := l.noteFetched(own.N, log.Tree.N)
			if err != nil {
				return err
			}
			return add(entries)
		})
	})
	if err != nil {
		return err
	}
	l.notices.Add(1)
	l.cfg.Reached(log.Tree.N)
	l.cfg.Installed()
	return nil
}

// noteFetched marks the entries from an index on as unchecked, and now and then syncs them. No count of
// batches belongs to a part of a log, so a later start takes it for one that no epoch has adopted.
func (l *Ledger) noteFetched(from, want int64) error {
	tree := l.cfg.Store.Append(nil)
	l.mu.Lock()
	l.unchecked = l.unchecked.with(Range{max(from, l.unchecked.To), tree.N})
	l.mu.Unlock()
	if tree.N < l.cfg.Store.Committed().N+keepEvery || tree.N == want {
		return nil
	}
	return l.cfg.Store.Commit(commitOf(core.Point{Tree: tree}, l.Unchecked()))
}

// replace writes NextFile. Each commit marks its entries as unchecked, since a log falls back on the commit before its last.
func (l *Ledger) replace(ctx context.Context, peers catchup.Peers, log core.Point, keep tlog.Tree) error {
	keeps, err := peers.Extends(ctx, log.Tree, keep)
	if err != nil {
		return err
	}
	if !keeps {
		return ErrFork
	}
	store, err := l.openNext(ctx, peers, log.Tree)
	if err != nil {
		return err
	}
	err = download(peers, log.Tree, store)(ctx, func([][]byte) error {
		if store.Size() < store.Committed().N+keepEvery {
			return nil
		}
		part := core.Point{Tree: store.Append(nil)}
		return store.Commit(commitOf(part, Range{0, part.Tree.N}))
	})
	if err == nil {
		err = store.Commit(commitOf(log, l.Unchecked().with(Range{keep.N, log.Tree.N})))
	}
	return cmp.Or(errors.Join(err, store.Close()), ErrReplaced)
}

// openNext opens NextFile with whatever an earlier start has fetched of a log.
func (l *Ledger) openNext(ctx context.Context, peers catchup.Peers, log tlog.Tree) (*logstore.Store, error) {
	path := filepath.Join(l.cfg.Dir, NextFile)
	begun, err := peers.Extends(ctx, log, logstore.LastCommit(path, l.e.ID).Tree)
	if err != nil {
		return nil, err
	}
	if begun {
		store, err := logstore.Open(path, l.e.ID)
		if err == nil {
			return store, nil
		}
		peers.Logger.Warn("cannot read what it has fetched of the adopted log, so it fetches that again", "error", err)
	}
	err = os.RemoveAll(path)
	if err != nil {
		return nil, err
	}
	return logstore.Open(path, l.e.ID)
}

// IsFinal implements hotstuff.Board.
func (l *Ledger) IsFinal(ctx context.Context, log tlog.Tree) (final bool, err error) {
	err = l.cfg.Peers.Fetch(ctx, log, max(log.N-1, 0), func(last [][]byte) error {
		final = len(last[0]) > 0 && (election.Kind(last[0][0]) == election.KindResult || election.Kind(last[0][0]) == election.KindAdjourn)
		return nil
	})
	return final, err
}
