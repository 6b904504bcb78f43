package verifier

import (
	"slices"

	"hustings/internal/protocol/election"
)

// LastList is the output of a whole chain of shuffles that this process has verified, from the
// ballots on. Only a Stack makes one, and whatever releases shares demands one.
type LastList struct {
	mix     *Mix
	blob    election.Blob
	authors []election.Party
}

// LastList returns the list to decrypt, or nil while the chain is not complete.
func (s StackStatus) LastList() *LastList { return s.last }

// Mix returns the mix of the list's stack. It panics unless a Stack made l.
func (l *LastList) Mix() *Mix {
	if l.mix == nil {
		panic("verifier: a last list was not checked")
	}
	return l.mix
}

// Blob names the list.
func (l *LastList) Blob() election.Blob { return l.blob }

// ShuffledBy reports whether the chain holds a party's shuffle.
func (l *LastList) ShuffledBy(p election.Party) bool { return slices.Contains(l.authors, p) }
