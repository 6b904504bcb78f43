package election

import (
	"slices"

	"hustings/internal/crypto/group"
)

// pageSize is the number of slots in a page. Pages let the roll grow without
// ever being copied.
const pageSize = 1 << 15

// roll is every slot's code keys, and what has become of the slot.
type roll struct {
	// keys holds each registrar's first code keys, and lengths their number.
	keys    [][]*[pageSize]group.Element
	lengths []int
	// reissued holds the keys from version 1 on.
	reissued map[part][]group.Element
	struck   map[int]bool
	// claims holds the index of each slot's claim, or 0, which no claim has.
	claims []*[pageSize]uint32

	// owed is the number of keys that LoadRoll has yet to bring from loading.
	owed, loading int
}

type part struct{ slot, registrar int }

func newRoll(registrars int) roll {
	return roll{
		keys:     make([][]*[pageSize]group.Element, registrars),
		lengths:  make([]int, registrars),
		reissued: map[part][]group.Element{},
		struck:   map[int]bool{},
	}
}

// size is the number of slots for which every registrar has given a key.
func (r *roll) size() int { return slices.Min(r.lengths) }

func (r *roll) version(slot, registrar int) int { return len(r.reissued[part{slot, registrar}]) }

// codeKeys returns the keys that a claim names, or nil if they are not all
// known. A known key never changes.
func (r *roll) codeKeys(c *Claim) []group.Element {
	if r.keys == nil || c.Slot >= r.size() {
		return nil
	}
	keys := make([]group.Element, len(c.Versions))
	for registrar, version := range c.Versions {
		switch later := r.reissued[part{c.Slot, registrar}]; {
		case version == 0:
			keys[registrar] = r.keys[registrar][c.Slot/pageSize][c.Slot%pageSize]
		case int(version) <= len(later):
			keys[registrar] = later[version-1]
		default:
			return nil
		}
	}
	return keys
}

// claim returns the index of a slot's claim, or 0.
func (r *roll) claim(slot int) int64 {
	if slot/pageSize >= len(r.claims) {
		return 0
	}
	return int64(r.claims[slot/pageSize][slot%pageSize])
}

// checkFree refuses a slot that is not on the roll, or is claimed.
func (r *roll) checkFree(slot int) *Refusal {
	switch {
	case slot >= r.size():
		return refuse(NotOnRoll, "slot %d is not on the roll", slot)
	case r.struck[slot]:
		return refuse(NotOnRoll, "slot %d was struck off the roll", slot)
	case r.claim(slot) != 0:
		return refuse(TooLate, "slot %d is already claimed", slot)
	}
	return nil
}

func (r *roll) checkClaim(c *Claim) *Refusal {
	if refusal := r.checkFree(c.Slot); refusal != nil {
		return refusal
	}
	for registrar, version := range c.Versions {
		if current := r.version(c.Slot, registrar); int(version) != current {
			return refuse(OldCode, "the code from %s has version %d, and the current one has %d", Party{Registrar, registrar}, version, current)
		}
	}
	return nil
}

func (r *roll) checkRoll(entry *Roll) *Refusal {
	switch length := r.lengths[entry.Registrar]; {
	case entry.First != length:
		return refuse(OutOfOrder, "the keys of %s go on at slot %d, not %d", Party{Registrar, entry.Registrar}, length, entry.First)
	case entry.Keys.Rows == 0:
		return refuse(Malformed, "the roll entry adds no slot")
	case entry.Keys.Rows > MaxMembers-length:
		return refuse(TooLarge, "a roll has at most %d slots", MaxMembers)
	}
	return nil
}

func (r *roll) checkReissue(entry *Reissue) *Refusal {
	if refusal := r.checkFree(entry.Slot); refusal != nil {
		return refusal
	}
	if next := r.version(entry.Slot, entry.Registrar) + 1; entry.Version != next {
		return refuse(OutOfOrder, "the next code for slot %d has version %d, not %d", entry.Slot, next, entry.Version)
	}
	if entry.Version > MaxCodeVersion {
		return refuse(TooLarge, "a code can be reissued at most %d times", MaxCodeVersion)
	}
	return nil
}

// LoadRoll takes the next whole rows of the blob that the last entry, a Roll,
// names. All of them must be loaded before another entry is applied.
func (s *State) LoadRoll(rows []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.roll
	if len(rows)%group.ElementSize != 0 || len(rows)/group.ElementSize > r.owed {
		panic("election: LoadRoll was given rows that no Roll entry names")
	}
	for key := range slices.Chunk(rows, group.ElementSize) {
		slot := r.lengths[r.loading]
		if slot%pageSize == 0 {
			r.keys[r.loading] = append(r.keys[r.loading], new([pageSize]group.Element))
		}
		if slot/pageSize == len(r.claims) {
			r.claims = append(r.claims, new([pageSize]uint32))
		}
		r.keys[r.loading][slot/pageSize][slot%pageSize] = group.Element(key)
		r.lengths[r.loading]++
		r.owed--
	}
}

// Slot is what anyone may know of one place on the roll.
type Slot struct {
	OnRoll, Struck bool
	// Versions holds the version of each registrar's current code.
	Versions []int
	// Claim is the index of the slot's claim, or 0 if there is none.
	Claim int64
}

// Slot looks a slot up.
func (s *State) Slot(slot int) Slot {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if slot < 0 || slot >= s.roll.size() {
		return Slot{}
	}
	found := Slot{OnRoll: !s.roll.struck[slot], Struck: s.roll.struck[slot], Claim: s.roll.claim(slot)}
	for registrar := range s.e.Registrars {
		found.Versions = append(found.Versions, s.roll.version(slot, registrar))
	}
	return found
}
