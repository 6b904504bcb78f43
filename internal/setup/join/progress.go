package join

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
)

// The folders that a party makes beside setup.Files.
const (
	Folder     = "join"
	DataFolder = "data"
	rollFolder = "roll"
)

// HasRoll reports whether the working folder has a registrar's book.
func HasRoll() bool {
	_, err := os.Stat(rollFolder)
	return err == nil
}

func progressFile(dir string) string { return filepath.Join(dir, Folder, "progress.json") }

// Steps is how far a party has come in joining.
type Steps struct {
	Role election.Role `json:"role"`
	// Invitation is the hash of the invitation that the party joined with. Election
	// identifies the election whose fingerprint it has confirmed.
	Invitation election.Hash `json:"invitation"`
	Election   election.Hash `json:"election"`
	// Options are the flags with which its node last ran.
	Options map[string]string `json:"options,omitempty"`
	// Slots is the size of the roll that a registrar may have published.
	Slots int `json:"slots,omitempty"`
	// OwnList and FirstsList are the digests of a registrar's list and of the first registrar's, when they were last found to agree.
	OwnList    election.Hash `json:"own_list,omitzero"`
	FirstsList election.Hash `json:"firsts_list,omitzero"`
	// Backups are the files of a registrar's key, beside each of which it keeps its journal's locator.
	Backups []string `json:"backups,omitempty"`
	// Done says that a node or custodian has no step left.
	Done bool `json:"done,omitempty"`
	// Service is the folder to which the node has been moved, or is being moved.
	Service string `json:"service,omitempty"`
	// Left says that the role is for another machine, so this one has destroyed its key, or is about to.
	Left bool `json:"left,omitempty"`
}

// Progress is a party's Steps in its Folder, which one process holds at a time.
type Progress struct {
	Steps
	io.Closer
	dir string
}

// OpenProgress locks and reads the Folder in dir, which it makes if need be.
func OpenProgress(dir string) (*Progress, error) {
	lock, err := durable.Lock(filepath.Join(dir, Folder))
	if err != nil {
		return nil, err
	}
	p := &Progress{Closer: lock, dir: dir}
	if p.Steps, err = ReadSteps(dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return p, nil
}

// HoldJoined is OpenProgress for a role that has joined in dir. It returns nil if that role has not.
func HoldJoined(dir string, role election.Role) (*Progress, error) {
	steps, err := ReadSteps(dir)
	if err != nil || steps.Role != role {
		return nil, err
	}
	return OpenProgress(dir)
}

// Save stores the steps. They hold no secret, and the party must be able to read what root has written.
func (p *Progress) Save() error { return setup.WriteStored(progressFile(p.dir), p.Steps, 0o644) }

// ReadSteps reads the Folder in dir without its lock.
func ReadSteps(dir string) (Steps, error) {
	return setup.ReadStored[Steps](progressFile(dir), "delete it, and compare the fingerprint again")
}
