package club

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/party/board"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

// Move copies a club's folder to a new one, which can start on any machine. It keeps the old one, and every other copy, from starting.
// anchors and confirm are as in Config. It can be repeated with the same folders.
func Move(ctx context.Context, dir, anchors, to string, confirm func(question string) error) error {
	c := &club{Config: Config{Dir: dir, Confirm: confirm, Say: func(string, ...any) {}}}
	var err error
	c.e, err = node.Files{Manifest: c.path("manifest.json")}.Election()
	if err != nil {
		return err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	book, err := durable.Lock(c.path("roll"))
	if err != nil {
		return fmt.Errorf("a help desk or other command of the registrar's would go on in the old folder: %w", err)
	}
	defer book.Close()
	c.anchor, err = openAnchor(dir, anchors, c.e)
	if err != nil {
		return err
	}
	defer c.anchor.Close()
	if c.hasLeftFor(to) {
		return c.handOver(to)
	}
	if err := c.takeCustody(ctx); err != nil {
		return errors.Join(errors.New("only a folder that can start can be moved"), err)
	}
	latest := c.anchor.checkpoint
	if board.StoredLog(c.boardData(), c.e).N < latest.N {
		return fmt.Errorf("%s is an older copy, or its club did not stop cleanly: start the club, stop it, and try again", dir)
	}
	if err := copyFolder(dir, to); err != nil {
		return err
	}
	if err := writeMark(to, copied, latest); err != nil {
		return err
	}
	return c.handOver(to)
}

// CheckNotMoved refuses a key folder that is part of a club's folder which Move has closed.
func CheckNotMoved(keys string, e *election.Election) error {
	mark, err := markAbove(keys, e)
	if mark.State == left {
		return errors.New("this election has moved away with 'hustings club move': give the command in the folder which that wrote")
	}
	return err
}

// markAbove returns the mark of the club whose folder holds a key folder. It is absent if there is none.
func markAbove(keys string, e *election.Election) (custody, error) {
	if !e.IsClub() {
		return custody{}, nil
	}
	mark, err := readCustody(filepath.Join(keys, "..", "..", markFile), e)
	if errors.Is(err, errDamaged) { // The club's start judges that.
		return custody{}, nil
	}
	return mark, err
}

// hasLeftFor reports whether an earlier Move has closed the anchor, and filled a folder that has not started since.
func (c *club) hasLeftFor(to string) bool {
	mark, err := readCustody(filepath.Join(to, markFile), c.e)
	filled := err == nil && (mark.State == copied || mark.State == packed)
	return filled && c.anchor.State == left && mark.checkpoint.Tree == c.anchor.checkpoint.Tree
}

// handOver closes the old folder before it opens the new one, so a crash never leaves two that can start.
func (c *club) handOver(to string) error {
	latest := c.anchor.checkpoint
	if err := c.anchor.set(left, latest); err != nil {
		return err
	}
	if err := writeMark(c.Dir, left, record.Checkpoint{}); err != nil {
		return err
	}
	return writeMark(to, packed, latest)
}

// copyFolder makes a durable copy, which only its owner can read. The copy cannot start.
func copyFolder(from, to string) error {
	source, errFrom := filepath.Abs(from)
	target, errTo := filepath.Abs(to)
	if err := errors.Join(errFrom, errTo); err != nil {
		return err
	}
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) || within(source, target) {
		return fmt.Errorf("%s must be a new folder outside %s; if an earlier move stopped while it wrote there, delete it first", to, from)
	}
	if err := durable.MkdirAll(to, 0o700); err != nil {
		return err
	}
	if err := writeMark(to, left, record.Checkpoint{}); err != nil {
		return err
	}
	if err := copyFiles(from, to); err != nil {
		return err
	}
	return voidVisit(to)
}

// copyFiles makes a durable copy of a folder, without its mark and locks.
func copyFiles(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == markFile || entry.Name() == "lock":
			return err
		case entry.IsDir():
			return durable.MkdirAll(filepath.Join(to, name), 0o700)
		}
		file, err := durable.Open(filepath.Join(from, name), os.O_RDONLY)
		if err != nil {
			return err
		}
		defer file.Close()
		return durable.CreateStream(filepath.Join(to, name), 0o600, func(w io.Writer) error {
			_, err := io.Copy(w, file)
			return err
		})
	})
}
