package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// Folder returns the folder of a group's role in an election. It is laid out as a party's own, so that party's commands work there.
func Folder(dir, name string, role election.Role) string {
	return filepath.Join(dir, ledger.ElectionsFolder, name, string(role))
}

func dataOf(dir, name string, role election.Role) string {
	return filepath.Join(Folder(dir, name, role), "data")
}

// prepare writes whatever a role's folder lacks.
func (d *daemon) prepare(ctx context.Context, name string, role election.Role) (err error) {
	c, dir := d.caseOf(name), Folder(d.ledger.Dir, name, role)
	files, key := setup.FilesIn(dir), ledger.RoleKey(d.ledger.Key, role)
	network, err := groupapi.Network(c.Called, c.Acceptances)
	if err = errors.Join(err, durable.MkdirAll(files.KeyDir, 0o700)); err != nil {
		return err
	}
	if err := errors.Join(durable.WriteFile(files.Manifest, c.Election.Bytes, 0o600), durable.WriteFile(files.Network, network.Bytes(), 0o600)); err != nil {
		return err
	}
	id, err := identity.New(c.Election, network, key, role)
	if err == nil && role == election.Registrar {
		err = d.prepareRoll(ctx, c, dir, id)
	}
	// A key that is there has the same fresh secret, so a mixer can start again while the journal's store is away.
	if _, missing := partykey.Load(files.KeyDir); err != nil || missing == nil {
		return err
	}
	if role == election.Mixer || c.Election.IsClub() && role != election.Registrar {
		secrets, err := d.secretsOf(ctx, name)
		if err == nil && role == election.Mixer {
			key, err = withFreshSecret(ctx, secrets, key)
		}
		if err != nil {
			return err
		}
		if err := secrets.Write(filepath.Join(files.KeyDir, partykey.PinJournal)); err != nil {
			return err
		}
	}
	return durable.WriteFile(filepath.Join(files.KeyDir, partykey.KeyFile), key.Bytes(), 0o600)
}

// secretsOf returns the journal of a call's secrets and pins, and begins it if need be.
func (d *daemon) secretsOf(ctx context.Context, name string) (journal.Locator, error) {
	d.beginning.Lock()
	defer d.beginning.Unlock()
	if d.caseOf(name).Secrets == nil {
		_, sealed, err := d.ledger.NewJournal(ctx, name)
		if err == nil {
			err = d.ledger.Update(ctx, name, func(c *ledger.Case) error { c.Secrets = orElse(c.Secrets, sealed); return nil })
		}
		if err != nil {
			return journal.Locator{}, err
		}
	}
	return d.ledger.Locate(d.caseOf(name).Secrets)
}

// withFreshSecret returns a mixer's key as the journal gives it, which is what the mixer then shows as its backup.
func withFreshSecret(ctx context.Context, secrets journal.Locator, key *partykey.Key) (*partykey.Key, error) {
	var fresh election.Hash
	rand.Read(fresh[:])
	held, err := partykey.OnceInJournal(ctx, secrets, "fresh secret", fresh[:])
	if err != nil {
		return nil, err
	}
	return key.With(election.Hash(held)), nil
}

// orElse keeps a locator that an earlier append has stored after all.
func orElse(stored, offered ledger.Sealed) ledger.Sealed {
	if stored != nil {
		return stored
	}
	return offered
}

func (d *daemon) prepareRoll(ctx context.Context, c ledger.Case, dir string, id *node.Identity) error {
	keyDir := setup.FilesIn(dir).KeyDir
	if c.Roll == nil {
		if err := registrar.BeginJournal(ctx, filepath.Join(dir, enrol.RollFolder), keyDir, id, d.ledger.Place()); err != nil {
			return err
		}
		locator, err := registrar.Locate(keyDir, id)
		if err != nil {
			return err
		}
		if err := d.ledger.Update(ctx, c.Name, func(c *ledger.Case) error { c.Roll = d.ledger.Seal(locator); return nil }); err != nil {
			return err
		}
	}
	lists := d.ledger.State().Lists
	roll, errRoll := d.ledger.Locate(d.caseOf(c.Name).Roll)
	list, errList := d.ledger.Locate(lists[len(lists)-1])
	if err := errors.Join(errRoll, errList); err != nil {
		return err
	}
	job := enrol.Job{Name: c.Name, Office: c.Office, First: c.Charter.Groups[c.Charter.Holders(election.Registrar)[0]].URL, Letters: c.Charter.IsClub()}
	return errors.Join(roll.Write(registrar.LocatorPath(keyDir, c.Election)), list.Write(filepath.Join(keyDir, enrol.ListFile)),
		setup.WriteStored(filepath.Join(dir, enrol.JobFile), job, 0o600))
}

// clear destroys the secrets and data of an ended election's nodes.
func (d *daemon) clear(ctx context.Context, name string) error {
	c := d.caseOf(name)
	err := d.keepRounds(c)
	if err != nil {
		return err
	}
	for _, role := range charter.Roles[1:] {
		dir := Folder(d.ledger.Dir, name, role)
		public, peer := sockets(d.ledger.Dir, name, role)
		err = errors.Join(err, shredAll(setup.FilesIn(dir).KeyDir), os.RemoveAll(dir), os.RemoveAll(public), os.RemoveAll(peer))
	}
	if c.Cleared {
		return err
	}
	if c.Election.IsClub() && c.Secrets != nil {
		secrets, err := d.ledger.Locate(c.Secrets)
		if err == nil {
			err = eraseLogs(ctx, secrets, ledger.RoleKey(d.ledger.Key, election.Board))
		}
		if err != nil {
			return err
		}
	}
	if err = errors.Join(err, d.ledger.Erase(ctx, c.Secrets)); err != nil {
		return err
	}
	return d.ledger.Update(ctx, name, func(c *ledger.Case) error { c.Cleared = true; return nil })
}

// keepRounds saves the records of the rounds of a meeting that was abandoned. Their results stand, though no record of the whole will hold them.
func (d *daemon) keepRounds(c ledger.Case) error {
	from, to := filepath.Join(dataOf(d.ledger.Dir, c.Name, election.Board), election.RoundsFolder), recordOf(d.ledger, c.Name)+"-rounds"
	_, missing := os.Stat(from)
	if _, unsaved := os.Stat(to); c.Phase == election.Final || unsaved == nil || errors.Is(missing, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(durable.MkdirAll(filepath.Dir(to), 0o755), os.Rename(from, to), durable.SyncDir(filepath.Dir(to)))
}

// erase destroys the registrar's book, which is all that is left of an ended election but its record.
func (d *daemon) erase(ctx context.Context, name string) error {
	c, err := d.caseOf(name), shredAll(filepath.Join(d.ledger.Dir, ledger.ElectionsFolder, name))
	if c.Erased {
		return err
	}
	if err = errors.Join(err, d.ledger.Erase(ctx, c.Roll)); err != nil {
		return err
	}
	return d.ledger.Update(ctx, name, func(c *ledger.Case) error { c.Erased = true; return nil })
}

// shredAll overwrites each file in and below a folder, if it exists, and removes it for good.
func shredAll(dir string) error {
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return durable.Shred(path)
	})
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(dir), durable.SyncDir(filepath.Dir(dir)))
}
