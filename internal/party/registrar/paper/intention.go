package paper

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
)

// A signer's command may wait for days for a held result. So the signer's notes say which papers they last agreed to, and no command signs others.

// ErrReplaced is the error of a command whose signer has since agreed to other papers.
var ErrReplaced = errors.New("a later command has replaced these papers, so this one signs nothing more")

func (r *Return) intention() []byte {
	return fmt.Appendf(nil, "hustings-papers 1 %x\n", sha256.Sum256(fmt.Append(nil, r.hash[:], r.batch.Missing)))
}

// Intend notes that a signer means to sign for these papers, in place of any others.
func (r *Return) Intend(signer Notes) error {
	held, err := r.held()
	if err != nil {
		return err
	}
	return signer.SetNotes(map[string][]byte{IntentionNote: r.intention(), HeldNote: held})
}

// CheckIntended returns ErrReplaced if a signer means to sign for other papers.
func (r *Return) CheckIntended(signer Notes) error {
	noted, err := signer.Note(IntentionNote)
	if err == nil && noted != nil && !bytes.Equal(noted, r.intention()) {
		return ErrReplaced
	}
	return err
}
