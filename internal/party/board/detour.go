package board

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"hustings/internal/party/board/health"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/board/notary"
)

// takeDetour fetches another branch into nextLogFile, and tells the notary how that went.
func (r *replica) takeDetour(ctx context.Context, d notary.Detour) {
	err := r.fetchBranch(ctx, d)
	if err != nil {
		r.log.Warn("could not fetch the branch that the mixers have backed", "party", health.Replica(d.From), "error", errors.Join(err, removeIfThere(r.path(nextLogFile))))
	}
	r.notary.Fetched(err == nil)
	r.wakeNotary.Raise()
}

func (r *replica) fetchBranch(ctx context.Context, d notary.Detour) (err error) {
	if err := r.store.WritePrefix(r.path(nextLogFile), r.e.ID, logstore.Commit{Tree: d.Shared}); err != nil {
		return err
	}
	branch, err := logstore.Open(r.path(nextLogFile), r.e.ID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, branch.Close()) }()
	for next := d.Shared.N; next < d.N; next += rangeEntries {
		raws, err := r.fetchRange(ctx, d.From, entryRange{next, min(next+rangeEntries, d.N)})
		if err != nil {
			return err
		}
		branch.Append(raws)
		if err := branch.Flush(); err != nil {
			return err
		}
	}
	if branch.Append(nil) != d.Tree {
		return errors.New("the entries do not match the backing")
	}
	// Two honest replicas have checked the new entries, so this one may check them in the background.
	unchecked := entryRange{d.Shared.N, d.N}
	if old := r.unchecked.Load(); old.size() > 0 {
		unchecked.from = min(unchecked.from, old.from)
	}
	return branch.Commit(commitOf(d.Step, unchecked))
}

func commitOf(s notary.Step, unchecked entryRange) logstore.Commit {
	return logstore.Commit{Tree: s.Tree, Mark: logstore.Mark{
		Index: s.Position.Index, Term: s.Position.Term, UncheckedFrom: unchecked.from, UncheckedTo: unchecked.to,
	}}
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
