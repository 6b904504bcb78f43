package setup

import (
	"crypto/sha256"
	"errors"
	"io"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

const progressFile = "progress.json"

// Steps is how far a party has come in joining.
type Steps struct {
	Role election.Role `json:"role"`
	// Invitation is the Hash of the one that it came with, and Election the one whose fingerprint it has confirmed.
	Invitation election.Hash `json:"invitation"`
	Election   election.Hash `json:"election"`
	// Options are the flags with which its node last ran.
	Options map[string]string `json:"options,omitempty"`
	// Slots is the size of the roll that a registrar has agreed to, and passed on if it is the first.
	Slots int `json:"slots,omitempty"`
	// Done says that a node or custodian has no step left.
	Done bool `json:"done,omitempty"`
}

// Hash tells an invitation from others, whatever the server's address.
func (v Invitation) Hash() election.Hash { return sha256.Sum256(v.Secret[:]) }

// Progress is a party's Steps in a folder, which one process holds at a time.
type Progress struct {
	Steps
	io.Closer
	path string
}

// OpenProgress locks and reads the folder, which it makes if need be.
func OpenProgress(dir string) (*Progress, error) {
	lock, err := durable.Lock(dir)
	if err != nil {
		return nil, err
	}
	p := &Progress{Closer: lock, path: filepath.Join(dir, progressFile)}
	if p.Steps, err = readStored[Steps](p.path, "delete it, and compare the fingerprint again"); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return p, nil
}

// Save stores the steps.
func (p *Progress) Save() error { return writeStored(p.path, p.Steps) }
