package paper

import (
	"crypto/hmac"
	"crypto/sha256"

	"hustings/internal/server/node"
)

// A Label shows a registrar, and nobody else, to whom a return code went. A club's late members have
// one in their codes, since a copy from before they were added does not know who had their slots.
type Label [3]byte

// NewLabel returns the label of a member's details.
func NewLabel(registrar *node.Identity, details string) Label {
	key := registrar.Key.Secret(registrar.Election.ID, "return code labels")
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(details))
	return Label(mac.Sum(nil))
}

// WithLabel puts a label at the start of a code's tag. The rest of the tag then vouches for the label too.
func (c Code) WithLabel(label Label) Code {
	mac := hmac.New(sha256.New, c.tag[:])
	mac.Write(label[:])
	copy(c.tag[:], mac.Sum(label[:]))
	return c
}

// Label returns the code's label. If it has none, that matches nobody's.
func (c Code) Label() Label { return Label(c.tag[:]) }
