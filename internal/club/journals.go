package club

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// A club has two journals in one place: its log's and its registrar's. Each has a locator in its party's key folder, and a sealed copy in the backup.

var journalRoles = []election.Role{election.Board, election.Registrar}

func (c *club) locatorPath(role election.Role) string {
	if role == election.Registrar {
		return registrar.LocatorPath(c.keyDir(role), c.e)
	}
	return filepath.Join(c.keyDir(role), c.e.ID.String()+".journal")
}

// place returns where the operator wants the journals, which is outside the club's folder.
func (c *club) place() (journal.Place, error) {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return journal.Place{}, err
	}
	place, err := journal.ParsePlace(c.Journal, localPlace(dir))
	if err == nil && place.Folder != "" && within(dir, place.Folder) {
		err = fmt.Errorf("a journal inside %s would be lost or copied with it: give --journal a place outside", c.Dir)
	}
	return place, err
}

// localPlace is in the user's state folder, which is not copied with a club's. A service or a script with no home to write to uses one beside the club's.
func localPlace(dir string) string {
	local, err := journal.LocalFolder()
	if err != nil || within(dir, local) || durable.MkdirAll(filepath.Dir(local), 0o700) != nil {
		return dir + ".journal"
	}
	return local
}

// within reports whether path is dir, or lies below it. Both are absolute.
func within(dir, path string) bool {
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

// findLocator returns the folder's own locator, or else the backup's. If neither has one, the error is fs.ErrNotExist.
func (c *club) findLocator(ctx context.Context, role election.Role) (l journal.Locator, isOwn bool, err error) {
	l, err = journal.ReadLocator(c.locatorPath(role))
	if !errors.Is(err, fs.ErrNotExist) {
		return l, true, err
	}
	l, err = c.locatorInBackup(ctx, role)
	return l, false, err
}

// openJournal also looks where the backup says, since the journal may have been moved or begun anew there.
// A store that was given up for lost has no tombstone, so only the backup shows that it must not be used when it comes back.
func (c *club) openJournal(ctx context.Context, role election.Role, l journal.Locator) (*journal.Journal, error) {
	other, unread := c.locatorInBackup(ctx, role)
	if unread == nil && other.Replaces(l) {
		return c.openAt(ctx, other)
	}
	j, err := c.openAt(ctx, l)
	if !errors.Is(err, journal.ErrMissing) {
		return j, err
	}
	if unread == nil {
		if j, missing := c.openAt(ctx, other); !errors.Is(missing, journal.ErrMissing) {
			return j, missing
		}
	}
	return nil, err
}

// openAt also looks where the operator says that the journal now is, as when a share has another path on a new machine.
func (c *club) openAt(ctx context.Context, l journal.Locator) (*journal.Journal, error) {
	if c.Journal == "" {
		return journal.Open(ctx, l)
	}
	given, err := c.place()
	if err != nil {
		return nil, err
	}
	if given.String() == l.Place.String() {
		l.Place = given // A bucket may have new credentials.
	}
	j, err := journal.Open(ctx, l)
	if errors.Is(err, journal.ErrMissing) && given.String() != l.Place.String() {
		l.Place = given
		return journal.Open(ctx, l)
	}
	return j, err
}

// beginLog makes the log's journal, of a new election or of a folder from an earlier release.
func (c *club) beginLog(ctx context.Context, state logjournal.State, log *logstore.Store) (*journal.Journal, error) {
	place, err := c.place()
	if err != nil {
		return nil, err
	}
	j, err := journal.Create(ctx, place, c.e.ID.String()+"-log")
	if errors.Is(err, journal.ErrExists) {
		return nil, errUpgraded
	}
	if err != nil {
		return nil, err
	}
	if err := j.Locator().Write(c.locatorPath(election.Board)); err != nil {
		return nil, err
	}
	if err := c.writeBase(ctx, j, state, log); err != nil {
		return nil, err
	}
	c.sayWhere(place)
	return j, nil
}

func (c *club) sayWhere(place journal.Place) {
	if place.Local {
		c.Say("The journal is in %s. Keep it until the result, and never copy it. It is on this machine, so if the disk is lost, or goes back to a snapshot, "+
			"the election must be held again. To outlast that, give --journal a share or a bucket, or run 'hustings journal move'.", place.Folder)
		return
	}
	c.Say("The journal is in %s. Nobody can vote while that fails. With it and the backup, any machine can go on with the election.", place)
	if err := place.CheckApartFrom(c.Dir); err != nil {
		c.Say("warning: %v", err)
	}
}

// writeBase begins a journal with all that the folder holds. log is nil if the folder has none yet.
func (c *club) writeBase(ctx context.Context, j *journal.Journal, state logjournal.State, log *logstore.Store) error {
	files, err := c.files()
	if err != nil {
		return err
	}
	state.Log = treeOf(log)
	_, err = logjournal.WriteBase(ctx, j, c.e, state, logjournal.Source{Log: log, Chunks: chunk.Folder(c.boardData())}, files)
	return err
}

// files returns the voting page and the images.
func (c *club) files() ([]logjournal.File, error) {
	files, err := logjournal.PageFiles(c.e, c.boardData())
	for _, hash := range c.e.Images() {
		data, unread := durable.ReadFile(c.path(officer.ImagesFolder, hash.String()), site.MaxPageSize)
		if unread == nil {
			files = append(files, logjournal.File{Kind: logjournal.Image, Data: data})
		} else if !errors.Is(unread, fs.ErrNotExist) { // The log has the images once set-up is over.
			err = errors.Join(err, unread)
		}
	}
	return files, err
}

// joinBook gives the folder its registrar's journal. The registrar then catches up by itself, whenever it opens its book.
func (c *club) joinBook(ctx context.Context) error {
	l, _, err := c.findLocator(ctx, election.Registrar)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It was erased, or else the registrar says what is missing.
	}
	if err != nil {
		return err
	}
	j, err := c.openJournal(ctx, election.Registrar, l)
	if errors.Is(err, journal.ErrErased) {
		return nil
	}
	if err != nil {
		return err
	}
	return j.Locator().Write(c.locatorPath(election.Registrar))
}

// checkBook fails as the registrar would, if its journal is missing or lacks what the book has.
func (c *club) checkBook(ctx context.Context) error {
	if err := c.joinBook(ctx); err != nil {
		return err
	}
	id, err := c.offline(election.Registrar)
	if err != nil {
		return err
	}
	book, err := registrar.Open(c.path("roll"), c.keyDir(election.Registrar), id)
	if err != nil {
		return err
	}
	return book.Close()
}
