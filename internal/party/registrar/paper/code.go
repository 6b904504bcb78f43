// Package paper takes paper ballots from their envelopes to the record. docs/paper.md describes the steps.
//
//  1. An envelope counts only if it holds every registrar's return code for one slot, none of them cancelled, and that slot has no claim at the close.
//  2. At most one envelope of a slot is opened, and a slot is marked only if one is.
//  3. A return code cannot be used to vote online, so clerks may read it while the poll is open.
//  4. Nobody signs for papers that the log would refuse in any part, or unless each mark has a paper or an empty envelope.
//  5. The papers are not published while any registrar knows of an envelope that is neither opened nor set aside.
package paper

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// A return code is a heading, the registrar's tag on it, and a checksum.
const (
	headingSize  = 6
	tagSize      = 7
	checksumSize = 2
)

// A Code is a return code: one registrar's sign that an envelope comes from the member in a slot. Its Version is that of their voting code.
type Code struct {
	Slot, Registrar, Version, Class int
	// Era is zero unless the code is labelled.
	Era Era

	tag [tagSize]byte
}

// heading is 30 bits of slot, 3 of registrar, 7 of version and 8 of class.
func (c Code) heading() []byte {
	bits := uint64(c.Slot)<<18 | uint64(c.Registrar)<<15 | uint64(c.Version)<<8 | uint64(c.Class) | uint64(c.Era)
	return binary.BigEndian.AppendUint64(nil, bits)[8-headingSize:]
}

// NewCode returns a registrar's return code. It follows from the registrar's key, so none need be stored.
func NewCode(registrar *node.Identity, slot, version, class int) Code {
	c := Code{Slot: slot, Registrar: registrar.Self.Index, Version: version, Class: class}
	key := registrar.Key.Secret(registrar.Election.ID, "return codes")
	mac := hmac.New(sha256.New, key[:])
	mac.Write(c.heading())
	copy(c.tag[:], mac.Sum(nil))
	return c
}

// IsPlain reports whether a registrar made the code with NewCode.
func (c Code) IsPlain(registrar *node.Identity) bool {
	return c.Era == 0 && c.hasTagOf(NewCode(registrar, c.Slot, c.Version, c.Class))
}

func (c Code) hasTagOf(other Code) bool { return hmac.Equal(c.tag[:], other.tag[:]) }

// Format spells a code as a slip prints it: six groups of four.
func (c Code) Format(e *election.Election) string {
	body := append(c.heading(), c.tag[:]...)
	sum := sha256.Sum256(slices.Concat(e.ID[:], body))
	return election.Spell(append(body, sum[:checksumSize]...))
}

// ParseCode reads a code as a person or a scanner typed it.
func ParseCode(e *election.Election, typed string) (Code, error) {
	raw, err := election.ReadSpelling(typed, "return code", headingSize+tagSize+checksumSize)
	if err != nil {
		return Code{}, err
	}
	bits := binary.BigEndian.Uint64(raw) >> 16
	era := Era(bits) & eraBits(e)
	bits &^= uint64(era)
	c := Code{Era: era, Slot: int(bits >> 18), Registrar: int(bits >> 15 & 7), Version: int(bits >> 8 & 127), Class: int(bits & 255)}
	copy(c.tag[:], raw[headingSize:])
	if c.Format(e) != election.Spell(raw) || c.Registrar >= len(e.Registrars) || c.Class >= len(e.Classes) {
		return Code{}, errors.New("a return code has a typing mistake, or is for another election")
	}
	return c, nil
}

// ParseCodes reads the codes of one envelope, in any order, and returns them in the registrars'.
func ParseCodes(e *election.Election, typed []string) ([]Code, error) {
	var codes []Code
	for _, text := range typed {
		code, err := ParseCode(e, text)
		if err != nil {
			return nil, err
		}
		codes = append(codes, code)
	}
	slices.SortFunc(codes, func(a, b Code) int { return a.Registrar - b.Registrar })
	errIncomplete := fmt.Errorf("it needs one return code from each registrar, %d in all", len(e.Registrars))
	if len(codes) != len(e.Registrars) {
		return nil, errIncomplete
	}
	for i, code := range codes {
		if code.Registrar != i {
			return nil, errIncomplete
		}
		if code.Slot != codes[0].Slot {
			return nil, errors.New("its return codes belong to different members")
		}
	}
	return codes, nil
}

// A Slot is what a registrar knows of one place on the roll, from the log.
type Slot struct {
	OnRoll, Claimed bool
	// Oldest is the first version of the registrar's return code that was not cancelled.
	Oldest int
	// Cancelled holds any later ones that a person has cancelled singly.
	Cancelled []Code
	Holder    Holder
}

// A Holder is the member in a slot of a club.
type Holder struct {
	// Name is what their labelled codes are tagged for.
	Name string
	// MayHaveChanged says that a code without a label may be another member's.
	MayHaveChanged bool
}

// A Roll looks a slot up.
type Roll func(slot int) Slot

// CheckGenuine is ParseCodes for a registrar, which also refuses a code in its name that it never gave out.
func CheckGenuine(registrar *node.Identity, roll Roll, typed []string) ([]Code, error) {
	codes, err := ParseCodes(registrar.Election, typed)
	if err != nil {
		return nil, err
	}
	own := codes[registrar.Self.Index]
	switch holder := roll(own.Slot).Holder; {
	case holder.Name != "" && NewLabeller(registrar).Gave(own, holder.Name):
	case holder.MayHaveChanged:
		return nil, fmt.Errorf("%s never gave out that return code to anyone whom it now knows in that class", registrar.Self)
	case !own.IsPlain(registrar):
		return nil, fmt.Errorf("%s never gave out that return code", registrar.Self)
	}
	return codes, nil
}

var errCancelled = errors.New("its return code has been cancelled")

// Check returns the codes of an envelope, or else why a registrar does not accept it.
func Check(registrar *node.Identity, roll Roll, typed []string) ([]Code, error) {
	codes, err := CheckGenuine(registrar, roll, typed)
	if err != nil {
		return nil, err
	}
	own := codes[registrar.Self.Index]
	switch slot := roll(own.Slot); {
	case !slot.OnRoll:
		return nil, errors.New("its member is not on the roll")
	case slot.Claimed:
		return nil, errors.New("its member has used their code online")
	case own.Version < slot.Oldest || slices.Contains(slot.Cancelled, own):
		return nil, errCancelled
	}
	return codes, nil
}
