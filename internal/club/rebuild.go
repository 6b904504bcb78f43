package club

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/issuer"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

// The folder 'data' is a cache. Unless its log begins with the journal's, the whole of it is made again.
// The key folders stay as they are, with the mixer's and the issuer's pins.

const freshData, staleData = "data.new", "data.old"

func (c *club) boardData() string { return c.path("data", string(election.Board)) }

func (c *club) readLog(name string) (*logstore.Store, error) {
	return logstore.OpenReadOnly(filepath.Join(c.boardData(), name), c.e.ID)
}

func treeOf(log *logstore.Store) tlog.Tree {
	if log == nil || log.Committed().N == 0 {
		return tlog.Tree{}
	}
	return log.Committed().Tree
}

func (c *club) folderHolds(tree tlog.Tree) (bool, error) {
	return logjournal.FolderHolds(c.boardData(), c.e, tree)
}

func (c *club) catchUp(ctx context.Context) error {
	isCurrent, err := c.folderHolds(c.state().Log)
	if err != nil {
		return err
	}
	if _, missing := os.Stat(c.boardData()); !isCurrent || missing != nil && c.state().Log.N+c.noted.Log.N > 0 {
		return c.rebuild(ctx)
	}
	return os.RemoveAll(c.path(staleData))
}

// rebuild can be cut short anywhere, since the next start then finds the old data or none.
func (c *club) rebuild(ctx context.Context) error {
	c.Say("Bringing %s up to date from the journal in %s.", c.Dir, c.log.Locator().Place)
	if err := errors.Join(os.RemoveAll(c.path(freshData)), os.RemoveAll(c.path(staleData))); err != nil {
		return err
	}
	if err := c.replayInto(ctx, c.path(freshData, string(election.Board))); err != nil {
		return errors.Join(err, os.RemoveAll(c.path(freshData)))
	}
	if err := os.Rename(c.path("data"), c.path(staleData)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(c.path(freshData), c.path("data")); err != nil {
		return err
	}
	if err := durable.SyncDir(c.Dir); err != nil {
		return err
	}
	return os.RemoveAll(c.path(staleData))
}

func (c *club) replayInto(ctx context.Context, dir string) error {
	saveImage := func(data []byte) error { return officer.SaveImage(c.path(manifestFile), data) }
	if err := logjournal.Rebuild(ctx, c.log, c.journal.Head(), c.e, dir, saveImage); err != nil {
		return err
	}
	for _, tree := range c.seen() {
		holds, err := logjournal.FolderHolds(dir, c.e, tree)
		if err != nil {
			return err
		}
		if !holds {
			return c.refuseOtherHistory(ctx)
		}
	}
	return nil
}

// refuseOtherHistory is for a folder that has shown entries which the journal lacks. It leaves that evidence as it is.
func (c *club) refuseOtherHistory(ctx context.Context) error {
	if lastLossIn(c.state().Risks) == 0 {
		return c.end(ctx, "the folder "+c.Dir+" has confirmed entries that the journal lacks")
	}
	return Halt{errors.New(c.Dir + " has entries whose loss the club declared under an earlier release: move it away, and give the same command again")}
}

// issuerHead returns the last checkpoint that the issuer has read, which is among the keys.
func (c *club) issuerHead() record.Checkpoint {
	// The issuer reports a damaged checkpoint of its own, and goes on without it.
	head, _ := issuer.StoredHead(c.keyDir(election.Issuer), c.e)
	return head
}

// seen lists logs that this folder is known to have shown.
func (c *club) seen() []tlog.Tree { return []tlog.Tree{c.issuerHead().Tree, c.noted.Log} }
