package registrar

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"hustings/internal/protocol/election"
)

// A club that goes on from a copy publishes some slots and versions for a second time, perhaps for other members than
// those who hold the first codes. So each code is derived with the salt of the last restore entry before its publication.
// A record before version 6 has no such entry, so a note in the book holds what it would. Only earlier releases wrote one.

// A restore is such an entry, with all that this registrar had published before it.
type restore struct {
	Salt     election.Salt `json:"salt"`
	Slots    int           `json:"slots"`
	Versions map[int]int   `json:"versions"`
}

func (r restore) lacks(slot, version int) bool { return slot >= r.Slots || version > r.Versions[slot] }

func (v *View) noteRestore(x *election.Restore) {
	v.Restores = append(slices.Clip(v.Restores), restore{x.Salt, v.Lengths[v.Self], maps.Clone(v.Versions)})
}

// Restores returns the club's, oldest first.
func (b *Book) Restores() []restore {
	if b.id.Election.Has(election.KindRestore) {
		return b.View().Restores
	}
	return b.unlogged
}

// FollowsLoss reports whether a club has gone on from a copy, so that its lost machine may have given out codes, by the last reading of the board.
func (b *Book) FollowsLoss() (bool, error) {
	if len(b.Restores()) == 0 {
		return false, nil
	}
	g, err := b.Gaps()
	return g.Forgotten > 0, err
}

// Salt returns that of a code which is published, or is about to be. It is zero for a code from before any restore.
func (b *Book) Salt(slot, version int) election.Salt {
	for _, r := range slices.Backward(b.Restores()) {
		if r.lacks(slot, version) {
			return r.Salt
		}
	}
	return election.Salt{}
}

// IsLate reports whether a club of version 6 adds a slot after its first list.
func (b *Book) IsLate(slot int) bool {
	if !b.id.Election.Has(election.KindRestore) {
		return false
	}
	for published := range b.View().Draws {
		if published <= slot {
			return true
		}
	}
	return false
}

// drawAt returns the draw with which a slot was published.
func (v *View) drawAt(slot int) (draw election.Draw) {
	end := math.MaxInt
	for published, name := range v.Draws {
		if slot < published && published < end {
			end = published
			draw = name
		}
	}
	return draw
}

// votingSalt is Salt for a voting code. A late one also depends on its draw, since a club
// can go back to a snapshot unawares, and so deal the slot again with no restore entry.
func (b *Book) votingSalt(slot, version int, draw election.Draw) election.Salt {
	salt := b.Salt(slot, version)
	if b.IsLate(slot) {
		subtle.XORBytes(salt[:], salt[:], draw[:])
	}
	return salt
}

// salted returns the codes that have a salt.
func (c Codes) salted(salt election.Salt) Codes {
	if salt != (election.Salt{}) {
		c.secret = sha256.Sum256(slices.Concat([]byte("hustings/v6/salted-codes"), c.secret[:], salt[:]))
	}
	return c
}

const (
	saltsNote    = "salts"
	saltsVersion = 1
)

type saltsFile struct {
	Version  int       `json:"version"`
	Restores []restore `json:"restores"`
}

func (b *Book) readUnlogged() error {
	data, err := b.Note(saltsNote)
	if err != nil || data == nil {
		return err
	}
	var file saltsFile
	if err := errors.Join(election.RefuseLater(data, saltsVersion), json.Unmarshal(data, &file)); err != nil {
		return fmt.Errorf("the salts of the club's codes: %w", err)
	}
	b.unlogged = file.Restores
	return nil
}
