package paper

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"hustings/internal/util/durable"
)

// A signer's command may wait for days for a held result. So the signer's key folder says which papers they last agreed to, and no command signs others.

// ErrReplaced is the error of a command whose signer has since agreed to other papers.
var ErrReplaced = errors.New("a later command has replaced these papers, so this one signs nothing more")

func (r *Return) intention(keyDir string) (path, text string) {
	name := sha256.Sum256(fmt.Append(nil, r.hash[:], r.batch.Missing))
	return filepath.Join(keyDir, r.batch.e.ID.String()+".papers"), fmt.Sprintf("hustings-papers 1 %x\n", name)
}

// Intend notes that the owners of some key folders mean to sign for these papers, in place of any others.
func (r *Return) Intend(keyDirs ...string) error {
	for _, dir := range keyDirs {
		path, text := r.intention(dir)
		if err := durable.WriteFile(path, []byte(text), 0o600); err != nil {
			return err
		}
		if err := r.hold(dir); err != nil {
			return err
		}
	}
	return nil
}

// CheckIntended returns ErrReplaced if the owner of any of some key folders means to sign for other papers.
func (r *Return) CheckIntended(keyDirs ...string) error {
	for _, dir := range keyDirs {
		path, text := r.intention(dir)
		switch noted, err := durable.ReadFile(path, 512); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case string(noted) != text:
			return ErrReplaced
		}
	}
	return nil
}
