package paper

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// A club can go back to a copy, and then deals slots and versions again. So its codes are labelled: they are good only for one
// member, and show where they went and in which of the club's histories. A guess is still accepted unasked once in 2⁵⁶ for a member.

// A Label shows a registrar, and nobody else, to which name and addresses a return code went.
type Label [2]byte

// An Era tells a club's histories apart. It fills the bits of a heading for which the election has no other use.
type Era uint64

func eraBits(e *election.Election) Era {
	if !MayLabel(e) {
		return 0
	}
	below := func(n int) Era { return 1<<bits.Len(uint(n-1)) - 1 }
	return (1<<(8*headingSize) - 1) &^ (below(e.MaxSlots())<<18 | election.MaxCodeVersion<<8 | below(len(e.Classes)))
}

// EraOf returns the era of the codes that have a salt.
func EraOf(e *election.Election, salt election.Salt) Era {
	return Era(binary.BigEndian.Uint64(salt[:])) & eraBits(e)
}

// MayLabel reports whether an election can have labelled codes.
func MayLabel(e *election.Election) bool { return e.IsClub() && len(e.Registrars) == 1 }

// A Labeller holds a registrar's keys for labelled codes.
type Labeller struct{ labels, tags [32]byte }

// NewLabeller derives them.
func NewLabeller(registrar *node.Identity) Labeller {
	key, id := registrar.Key, registrar.Election.ID
	return Labeller{key.Secret(id, "return code labels"), key.Secret(id, "labelled return codes")}
}

// Label returns that of a member's details.
func (l Labeller) Label(details string) Label {
	mac := hmac.New(sha256.New, l.labels[:])
	mac.Write([]byte(details))
	return Label(mac.Sum(nil))
}

// Tag gives a code a tag that begins with a label. The rest vouches for the heading, the label and the holder.
func (l Labeller) Tag(c Code, label Label, holder string) Code {
	mac := hmac.New(sha256.New, l.tags[:])
	mac.Write(c.heading())
	mac.Write(label[:])
	mac.Write([]byte(holder))
	copy(c.tag[:], mac.Sum(label[:]))
	return c
}

// Gave reports whether a code was tagged for a holder.
func (l Labeller) Gave(c Code, holder string) bool { return c.hasTagOf(l.Tag(c, c.Label(), holder)) }

// Label returns a labelled code's.
func (c Code) Label() Label { return Label(c.tag[:]) }
