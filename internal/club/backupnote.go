package club

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

// A local journal goes back with a snapshot of its machine. The backup is on other storage, so whenever it is attached, a club notes
// there how far its journals have come. That note may lag: it can show that a journal is old, but never that it is the latest.

const (
	noteVersion = 1
	noteFile    = "note.json"
	// Whatever they hold, declaredFile says that the election has a result, and calledOffFile that it has been held again.
	declaredFile, declaredText   = "declared", "hustings-declared 1\n"
	calledOffFile, calledOffText = "called-off", "hustings-called-off 1\n"
	// lastNoteWait is how long a club that stops waits for its backup.
	lastNoteWait = 3 * time.Second
)

type backupNote struct {
	Version int              `json:"version"`
	Log     tlog.Tree        `json:"log"`
	Book    journal.Position `json:"book"`

	isAttached, isDeclared, isCalledOff bool
}

func readNote(folder string) (backupNote, error) {
	note := backupNote{isAttached: true, isDeclared: exists(filepath.Join(folder, declaredFile)), isCalledOff: exists(filepath.Join(folder, calledOffFile))}
	data, err := durable.ReadFile(filepath.Join(folder, noteFile), 1<<10)
	if errors.Is(err, fs.ErrNotExist) {
		return note, nil
	}
	if err != nil {
		return backupNote{}, err
	}
	if err := election.RefuseLater(data, noteVersion); err != nil {
		return backupNote{}, err
	}
	if read := note; json.Unmarshal(data, &read) == nil { // A damaged note shows nothing, and is written again.
		note = read
	}
	return note, nil
}

// noteInBackup is zero if the backup cannot be read, since that must never stop the poll.
func (c *club) noteInBackup(ctx context.Context) backupNote {
	note, err := askBackup(ctx, c, readNote)
	if err != nil {
		c.warnOfBackup(ctx, err)
	}
	return note
}

func (c *club) warnOfBackup(ctx context.Context, err error) {
	if ctx.Err() == nil {
		c.backupFailed.Do(func() {
			c.Say("warning: the backup cannot show whether this machine has gone back to a snapshot: %v", err)
		})
	}
}

// disproof says what a note knows and a log lacks, if anything.
func (n backupNote) disproof(holds func(tlog.Tree) (bool, error), isFinal bool) (string, error) {
	if n.isCalledOff {
		return "the election has been called off, and held again", nil
	}
	if n.isDeclared && !isFinal {
		return "the election already has a result, whose record the backup holds", nil
	}
	isHeld, err := holds(n.Log)
	if isHeld || err != nil {
		return "", err
	}
	return "the backup shows that the election had gone further", nil
}

// findProofInBackup is for a folder that has no journal to go by.
func (c *club) findProofInBackup(ctx context.Context, log *logstore.Store) (finding, error) {
	final, err := isFinal(log)
	if err != nil {
		return finding{}, err
	}
	why, err := c.noteInBackup(ctx).disproof(func(tree tlog.Tree) (bool, error) { return logHolds(log, tree) }, final)
	return finding{why: why, isProved: why != ""}, err
}

// compareWithBackup is for a start, before any node serves.
func (c *club) compareWithBackup(ctx context.Context) error {
	why, err := c.checkNote(ctx, c.noteInBackup(ctx))
	if why != "" && !c.state().Final { // A club with a result declares the loss once it runs.
		return c.end(ctx, why)
	}
	return err
}

// checkNote says why a note proves a loss, if it does.
func (c *club) checkNote(ctx context.Context, note backupNote) (string, error) {
	why, err := note.disproof(c.journalHolds, c.state().Final)
	if why != "" || err != nil || note.Book.Segments == 0 {
		return why, err
	}
	book, err := journal.OpenFile(ctx, c.locatorPath(election.Registrar))
	if err == nil {
		_, err = book.Check(ctx, note.Book)
	}
	switch {
	case errors.Is(err, journal.ErrLost):
		return "the backup shows that the registrar's work had gone further", nil
	case errors.Is(err, journal.ErrReplaced), errors.Is(err, journal.ErrErased), errors.Is(err, fs.ErrNotExist):
		return "", nil
	}
	return "", err
}

// journalHolds reports whether the journal's log begins with a tree. A no ends the election, so damage to the folder must never give one.
func (c *club) journalHolds(tree tlog.Tree) (bool, error) {
	stored := c.state().Log
	if tree.N == 0 || tree.N >= stored.N {
		return tree.N == 0 || tree == stored, nil
	}
	log, err := c.readLog(logstore.FileName)
	if err != nil {
		return false, err
	}
	defer log.Close()
	if isWhole, err := logjournal.Holds(log, stored); !isWhole {
		return false, cmp.Or(err, logjournal.ErrOtherLog)
	}
	return logjournal.Holds(log, tree)
}

// watchBackup keeps the note up to date until ctx has ended, and stops the club if a backup is attached that proves a loss.
func (c *club) watchBackup(ctx context.Context) error {
	lingering, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastNoteWait, giveUp) })
	keeper := noteKeeper{club: c}
	for last := false; !last; wait.Sleep(ctx, lookEvery) {
		last = ctx.Err() != nil
		err := keeper.update(lingering)
		if errors.As(err, new(shownLoss)) {
			return err
		}
		if err != nil && c.journal.Trouble() == nil {
			c.warnOfBackup(ctx, err)
		}
	}
	return nil
}

type noteKeeper struct {
	*club
	written backupNote
	book    *journal.Journal
}

func (k *noteKeeper) update(ctx context.Context) error {
	found := k.noteInBackup(ctx)
	if !found.isAttached {
		return nil
	}
	isKnown := found == k.written
	if !isKnown {
		why, err := k.checkNote(ctx, found)
		if err != nil {
			return err
		}
		if why != "" && (!k.state().Final || lastLossIn(k.state().Risks) == 0) {
			return shownLoss{why: why, entries: found.Log.N}
		}
		if why != "" {
			return nil // The declaration tells of the loss, and the note stays as its evidence.
		}
	}
	next := found
	next.Version = noteVersion
	next.Log = k.state().Log
	next.Book = k.bookEnd(ctx, found.Book)
	if isKnown && next == found {
		return nil
	}
	_, err := askBackup(ctx, k.club, func(folder string) (any, error) {
		if !isKnown && k.hasKeys() {
			if err := k.sealLocators(folder); err != nil {
				return nil, err
			}
		}
		return nil, durable.WriteJSON(filepath.Join(folder, noteFile), next)
	})
	if err == nil {
		k.written = next
	}
	return err
}

// bookEnd returns the end of the registrar's journal, or else known. The registrar reports any trouble with it.
func (k *noteKeeper) bookEnd(ctx context.Context, known journal.Position) (end journal.Position) {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	var err error
	if k.book == nil {
		k.book, err = journal.OpenFile(ctx, k.locatorPath(election.Registrar))
	}
	if err != nil {
		return known
	}
	skip := func(journal.Segment) error { return nil }
	end, err = k.book.Read(ctx, known, skip)
	if errors.Is(err, journal.ErrReplaced) {
		end, err = k.book.Read(ctx, journal.Position{}, skip)
	}
	if err != nil {
		return known
	}
	return end
}
