package club

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/mixer"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// The backup has a folder for each election, with its manifest, its keys and its journals' sealed locators. Those bring back a folder that is lost.
//
// The backup may be on a share that hangs, where no call can be cut short. The club then goes on as if it were unplugged.

const backupPatience = 10 * time.Second

var errBackupHangs = errors.New("its storage does not answer")

func (c *club) backupFolder() string { return filepath.Join(c.Backup, c.e.Fingerprint()) }

// atBackup does some work with the backup's folder, if that is attached. It stops waiting when ctx ends. Work that hangs keeps its turn, so no more piles up.
func atBackup[T any](ctx context.Context, c *club, work func(folder string) (T, error)) (none T, err error) {
	if c.Backup == "" {
		return none, nil
	}
	if err := c.backupTurn.Acquire(ctx, 1); err != nil {
		return none, errBackupHangs
	}
	var outcome T
	done := make(chan error, 1)
	go func() {
		defer c.backupTurn.Release(1)
		var err error
		if _, unplugged := os.Stat(c.backupFolder()); unplugged == nil {
			outcome, err = work(c.backupFolder())
		}
		done <- err
	}()
	select {
	case err := <-done:
		return outcome, err
	case <-ctx.Done():
		return none, errBackupHangs
	}
}

// askBackup is atBackup for a small file.
func askBackup[T any](ctx context.Context, c *club, work func(folder string) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	return atBackup(ctx, c, work)
}

func (c *club) hasBackup() bool { return c.Backup != "" && exists(c.backupFolder()) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// backUp copies the keys, and shows that the copy restores the mixer's.
func (c *club) backUp(ctx context.Context) error {
	folder := c.backupFolder()
	for role, key := range c.keys {
		dir := filepath.Join(folder, "keys", string(role))
		if err := durable.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		if err := durable.WriteFile(filepath.Join(dir, partykey.KeyFile), key.Bytes(), 0o600); err != nil {
			return err
		}
	}
	if err := c.sealLocators(folder); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(folder, manifestFile), c.e.Bytes, 0o600); err != nil {
		return err
	}
	key, err := partykey.ReadBackup(filepath.Join(folder, "keys", string(election.Mixer)), c.keyDir(election.Mixer),
		func() (string, error) { return "", errors.New("it has changed since it was written") })
	if err != nil {
		return err
	}
	restored, err := identity.New(c.e, c.ids[election.Mixer].Network, key, election.Mixer)
	if err != nil {
		return err
	}
	if err := mixer.ShowBackup(ctx, restored); err != nil && !errors.As(err, new(*boardapi.TakenError)) {
		return err
	}
	c.Say("The keys are backed up, unencrypted, in %s. Let nobody else read it.", folder)
	return nil
}

func sealedPath(folder string, role election.Role) string {
	return filepath.Join(folder, string(role)+".journal.sealed")
}

func (c *club) locatorSecret(role election.Role) [32]byte {
	return c.keys[role].Secret(c.e.ID, "journal")
}

// sealLocators also removes from the backup the locator of a book that has been erased.
func (c *club) sealLocators(folder string) error {
	for _, role := range journalRoles {
		l, err := journal.ReadLocator(c.locatorPath(role))
		if err == nil {
			err = durable.WriteFile(sealedPath(folder, role), l.Seal(c.locatorSecret(role)), 0o600)
		} else if errors.Is(err, fs.ErrNotExist) && c.state().Final {
			err = durable.Shred(sealedPath(folder, role))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *club) locatorInBackup(ctx context.Context, role election.Role) (journal.Locator, error) {
	sealed, err := askBackup(ctx, c, func(folder string) ([]byte, error) { return durable.ReadFile(sealedPath(folder, role), 1<<16) })
	if errors.Is(err, errBackupHangs) || err == nil && sealed == nil {
		err = fs.ErrNotExist
	}
	if err != nil {
		return journal.Locator{}, err
	}
	return journal.Unseal(sealed, c.locatorSecret(role))
}

// findInBackup returns the election that a club whose folder is lost was holding, or nil if the command is for a new one.
// edited is an unfinished one at the same URL, from which the election file differs.
func (c *club) findInBackup() (found, edited *election.Election, err error) {
	folders, err := os.ReadDir(c.Backup)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	var earlier *election.Election
	for _, entry := range folders {
		folder := filepath.Join(c.Backup, entry.Name())
		e, unread := node.Files{Manifest: filepath.Join(folder, manifestFile)}.Election()
		if unread != nil || !c.isAtPublic(e) || exists(filepath.Join(folder, calledOffFile)) {
			continue // The backup's storage may hold anything else.
		}
		isSame, isDeclared := officer.CheckUnedited(c.ElectionFile, e) == nil, exists(filepath.Join(folder, declaredFile))
		if !exists(sealedPath(folder, election.Board)) {
			// An earlier release's election cannot be rebuilt, but a second one must not take its place unnoticed.
			if isSame && !isDeclared && e.Rules().TakesVotes {
				earlier = e
			}
			continue
		}
		switch {
		case isSame && found != nil:
			return nil, nil, fmt.Errorf("%s holds two elections of %s, %s and %s: move away the folder of the one that is over", c.Backup, c.ElectionFile, found.Fingerprint(), entry.Name())
		case isSame:
			found = e
		case !isDeclared:
			edited = e
		}
	}
	return cmp.Or(found, earlier), edited, err
}

// loadKey takes from the backup a key that the folder has lost.
func (c *club) loadKey(role election.Role) (*partykey.Key, error) {
	key, err := partykey.Load(c.keyDir(role))
	if !errors.Is(err, fs.ErrNotExist) || !c.hasBackup() || exists(filepath.Join(c.backupFolder(), calledOffFile)) {
		return key, err
	}
	if head, unread := logjournal.ReadNote(c.path(headFile)); head.Final || unread != nil { // After the result, a key is deleted on purpose.
		return nil, errors.Join(err, unread)
	}
	key, err = partykey.Load(filepath.Join(c.backupFolder(), "keys", string(role)))
	if err != nil {
		return nil, err
	}
	return key, key.Save(c.keyDir(role))
}
