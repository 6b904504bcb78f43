package founding

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/daemon"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// ClubOffice is the one office of a club.
const ClubOffice = "club"

// A Club is a charter of one group, which is also its secretary. Its one key is both, so the working folder serves for both.
type Club struct {
	// Name, Peer and MaxMembers count only when the club is founded.
	Name, URL, Peer string
	MaxMembers      int
	// Backup is a folder on other storage.
	Backup string
	// Place is that of a new club's journals. For a club that is restored it counts only if PlaceGiven is set.
	Place      journal.Place
	PlaceGiven bool
	Warn       func(error)
}

// Open returns the club in the working folder. If there is none, it restores the one in the backup, or else founds one. It can be repeated.
func (c Club) Open(ctx context.Context) (*ledger.Ledger, error) {
	// Whatever follows would change the journal of the copy that members reach.
	if err := daemon.CheckNoTwin(ctx, c.URL); err != nil {
		return nil, err
	}
	backup, err := filepath.Abs(filepath.Join(c.Backup, fmt.Sprintf("club-%.4x", sha256.Sum256([]byte(c.URL)))))
	if err != nil {
		return nil, err
	}
	l, err := ledger.Open(ctx, ".")
	if errors.Is(err, ledger.ErrNoGroup) {
		l, err = c.restoreOrFound(ctx, backup)
	}
	if err != nil {
		return nil, err
	}
	own := l.State().Charter()
	if !own.IsClub() || own.Secretary != l.Key.Card() {
		return nil, errors.New("this folder is that of a group under a charter, and not a club's: use an empty one")
	} else if url := own.Groups[0].URL; url != c.URL {
		return nil, fmt.Errorf("this club is at %s: give that as --public, or begin another club in an empty folder", url)
	}
	if c.PlaceGiven && c.Place.String() != l.Place().String() {
		c.Warn(fmt.Errorf("the journal is in %s, and --journal does not move it", l.Place()))
	}
	return l, errors.Join(durable.WriteFile(charter.File, own.Bytes, 0o644), setup.WriteStored(daemon.BackupFile, backup, 0o600))
}

func (c Club) restoreOrFound(ctx context.Context, backup string) (*ledger.Ledger, error) {
	keyFile := filepath.Join(backup, partykey.KeyFile)
	key, err := partykey.ReadBackup(keyFile, setup.Files.KeyDir, func() (string, error) { return "", errors.New("a club's backup has no passphrase") })
	if errors.Is(err, fs.ErrNotExist) {
		key, err = c.newKey(backup)
	}
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(keyFile + ledger.BackupSuffix); err == nil {
		var moved *journal.Place
		if c.PlaceGiven {
			moved = &c.Place
		}
		if l, err := ledger.Restore(ctx, ".", key, keyFile, moved); !errors.Is(err, ledger.ErrNeverJoined) {
			return l, err
		}
	}
	own, err := c.charterOf(key)
	if err != nil {
		return nil, err
	}
	if err := key.SaveOnce(setup.Files.KeyDir); err != nil {
		return nil, err
	}
	if err := ledger.Begin(ctx, ".", key, c.Place, keyFile); err != nil {
		return nil, err
	}
	if err := ledger.Adopt(ctx, ".", own); err != nil {
		return nil, err
	}
	return ledger.Open(ctx, ".")
}

// newKey finds every mistake before it writes anything.
func (c Club) newKey(backup string) (*partykey.Key, error) {
	if _, err := os.Stat(c.Backup); err != nil {
		return nil, fmt.Errorf("attach the backup's storage: %w", err)
	} else if _, err := os.Stat(setup.Files.KeyDir); err == nil {
		return nil, errors.New("this folder holds another key: use an empty one")
	}
	key := partykey.Generate(c.Name)
	if _, err := c.charterOf(key); err != nil {
		return nil, err
	}
	if c.Place.Local || c.Place.CheckApartFrom(".") != nil {
		c.Warn(fmt.Errorf("the journal in %s would be lost with this machine's disk, and the open polls with it. To outlast that, begin the club with --journal and a share or a bucket", c.Place))
	}
	if err := durable.MkdirAll(backup, 0o700); err != nil {
		return nil, err
	}
	return key, durable.WriteFile(filepath.Join(backup, partykey.KeyFile), key.Bytes(), 0o600)
}

func (c Club) charterOf(key *partykey.Key) (*charter.Charter, error) {
	const month = 30 * 24 * 60 * 60
	name := key.Card().Name
	return Seal(charter.Terms{
		Version: charter.Version, Suite: election.Production, Title: name, ReceiptQuorum: 1, IssuerThreshold: 1, MaxElections: 20, KeepRollsSeconds: month,
		Groups:  []charter.Group{{Name: name, URL: c.URL, BallotURL: c.URL, Peer: c.Peer, Roles: charter.Roles}},
		Offices: []charter.Office{{ID: ClubOffice, Title: name, MaxMembers: c.MaxMembers, CallsAYear: 1000, Classes: true, Meetings: true}},
	}, key.Card(), func(_ string, role election.Role) election.Card { return ledger.RoleKey(key, role).Card() })
}
