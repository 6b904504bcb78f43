package join

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/transport/addressbook"
)

// A group's folder may also hold one of its fronts, and the certificates that its nodes share.
const (
	FrontFolder = "front"
	ACMEFolder  = "acme"
)

// A Seat is one of the roles that a command takes.
type Seat struct {
	// Role may be empty for Restore, which then takes that of the backup's one key.
	Role       election.Role
	Invitation setup.Invitation
	// Dir is the role's folder: the working folder, or FolderOf the role in a group.
	Dir string
	// Elsewhere says that the role will run on another machine, which gets its key from the backup.
	Elsewhere bool
	// Address goes on the card. Once there is a manifest, another makes the node move.
	Address    addressbook.Address
	Listeners  node.Front
	PeerListen string
	// Options returns the flags of the role's node, which are kept for a service.
	Options func(election.Role) map[string]string
}

// A Front is one that is to be restored, in FrontFolder.
type Front struct {
	Name string
	// Options are its flags, which are kept for a service.
	Options map[string]string
	Run     func(context.Context, node.Files) error
}

// FolderOf returns a role's place in a group's folder. A registrar has the folder itself, since it is the role whose commands are given daily.
func FolderOf(role election.Role) string {
	if role == election.Registrar {
		return "."
	}
	return string(role)
}

func (s Seat) files() node.Files { return setup.FilesIn(s.Dir) }

// Check finds a mistake now, and not after days of waiting for the manifest.
func (s Seat) Check() error {
	if !node.HasData(s.Role) && s.PeerListen != "" {
		return fmt.Errorf("the role %s has no peer listener: leave out --peer-listen", s.Role)
	}
	if err := (officer.Card{Card: election.Card{Name: string(s.Role)}, Role: s.Role, Address: s.Address}).Check(); err != nil {
		return err
	}
	return s.Listeners.CheckCertificate(s.Address.Public)
}

// A Joined is a role that has joined, or been restored, in or below the working folder.
type Joined struct {
	Steps
	Dir string
}

// IsErased reports whether the role is a mixer that has run on this machine, and no longer has its key.
func (j Joined) IsErased() bool {
	lacksKey := func(dir string) bool {
		_, err := os.Stat(filepath.Join(setup.FilesIn(dir).KeyDir, partykey.KeyFile))
		return errors.Is(err, fs.ErrNotExist)
	}
	return j.Role == election.Mixer && j.Done && !j.Left && lacksKey(j.Dir) && lacksKey(cmp.Or(j.Service, j.Dir))
}

// FindJoined returns them all.
func FindJoined() (found []Joined, err error) {
	for _, role := range election.Roles[1:] {
		steps, err := ReadSteps(FolderOf(role))
		if err != nil {
			return nil, err
		}
		if steps.Role != "" {
			found = append(found, Joined{steps, FolderOf(role)})
		}
	}
	return found, nil
}
