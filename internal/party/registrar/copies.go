package registrar

import (
	"errors"
	"math"
	"path/filepath"

	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// forgot says that the book may lack some history of as many slots as its number. The last such event holds. It has no slot.
const forgot State = "forgot"

// countsIn is where a book's commits and envelopes are counted: outside its folder, so that an old copy of that is noticed.
func countsIn(keyDir string, e *election.Election) string {
	return filepath.Join(keyDir, e.ID.String()+".roll")
}

func (b *Book) countsDir() string { return countsIn(b.keyDir, b.id.Election) }

// AcceptCopy lets a book open again that may lack its latest changes, and reports whether it was one.
// confirm is called first, and its error stops that. Any other copy is refused afterwards.
func AcceptCopy(dir, keyDir string, id *node.Identity, confirm func() error) (bool, error) {
	b, err := Open(dir, keyDir, id)
	if err == nil {
		_, err = b.facts()
		return false, errors.Join(err, b.Close())
	}
	if !errors.Is(err, store.ErrBehind) {
		return false, err
	}
	if err := confirm(); err != nil {
		return false, err
	}
	b = newBook(dir, keyDir, id)
	note := store.Change{Events: []store.Event{b.event(forgot, noSlot, math.MaxInt32, "")}}
	return true, store.Accept(b.path(databaseFile), b.owner(), b.countsDir(), note)
}
