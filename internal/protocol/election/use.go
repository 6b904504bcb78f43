package election

import (
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// A Use is all that the state takes from a claim or a ballot: the slot or the credential that it uses up.
// So a log's notices and uses give the same state as its entries do.
type Use struct {
	// Kind is KindClaim, with Slot, or KindBallot, with Credential.
	Kind  Kind
	Class uint16
	// Stamper is the issuer of a claim's stamp, if it has one.
	Stamper    uint8
	Slot       uint32
	Credential group.Element
}

// UseOf returns false for a notice.
func UseOf(entry Entry) (Use, bool) {
	switch entry := entry.(type) {
	case *Claim:
		use := Use{Kind: KindClaim, Class: uint16(entry.Class), Slot: uint32(entry.Slot)}
		if entry.Stamp != nil {
			use.Stamper = uint8(entry.Stamp.Issuer)
		}
		return use, true
	case *Ballot:
		return Use{Kind: KindBallot, Class: uint16(entry.Class), Credential: entry.Credential}, true
	}
	return Use{}, false
}

// A footprint is what the state's large tables hold of a use.
type footprint struct {
	kind       Kind
	slot       int
	credential spentHash
	index      int64
}

// footprintOf leaves the index at 0. It needs no lock.
func (s *State) footprintOf(u *Use) footprint {
	if u.Kind == KindBallot {
		return footprint{kind: KindBallot, credential: s.ballots.hash(u.Credential)}
	}
	return footprint{kind: u.Kind, slot: int(u.Slot)}
}

// countUse appends a claim or a ballot, and returns the index for its footprint. No code but this and setFootprint may change the state for one.
func (s *State) countUse(u *Use) (index int64) {
	index = s.summary.Size
	s.summary.Size++
	if u.Kind == KindClaim {
		s.turnout[u.Class].Claims++
		s.summary.Claims++
		if s.summary.Phase == Closing {
			s.stampedClaims[u.Stamper]++
		}
		return index
	}
	if s.exceedsClaims(int(u.Class)) {
		s.excess = append(s.excess, index)
		s.summary.Excess++
	}
	s.ballots.makeTables()
	s.turnout[u.Class].Ballots++
	s.summary.Ballots++
	return index
}

// setFootprint reports whether the slot or credential was free. Footprints of different lanes may be set at the same time.
func (s *State) setFootprint(fp footprint) bool {
	if fp.kind == KindBallot {
		return s.ballots.put(fp.credential, fp.index)
	}
	if s.roll.claim(fp.slot) != 0 {
		return false
	}
	s.roll.claims[fp.slot/pageSize][fp.slot%pageSize] = uint32(fp.index)
	return true
}

const lanes = 16

// lane is the same for all footprints of one slot, or of one table of credentials.
func (fp footprint) lane() int { return (fp.slot/pageSize + int(fp.credential.table)) % lanes }

// ApplyUses appends the uses of entries that a state once accepted at this same place in the log. It works on
// all cores, and refuses only a use that is plainly impossible. The state must not be used after an error.
func (s *State) ApplyUses(uses []Use) error {
	footprints := make([]footprint, len(uses))
	parallel.Do(len(uses), 1024, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			footprints[i] = s.footprintOf(&uses[i])
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	var byLane [lanes][]int32
	for i := range uses {
		u := &uses[i]
		if int(u.Class) >= len(s.turnout) || int(u.Slot) >= s.roll.size || int(u.Stamper) >= len(s.stampedClaims) || s.admits(u.Kind) != nil {
			return fmt.Errorf("the %s at entry %d does not fit the log before it", u.Kind, s.summary.Size)
		}
		footprints[i].index = s.countUse(u)
		lane := footprints[i].lane()
		byLane[lane] = append(byLane[lane], int32(i))
	}
	return parallel.Ranges(lanes, 1, func(lane, _ int) error { return s.setFootprints(footprints, byLane[lane]) })
}

// setFootprints sets the footprints at some places of a list.
func (s *State) setFootprints(footprints []footprint, places []int32) error {
	var few [PrefetchSize]footprint
	for places := range slices.Chunk(places, len(few)) {
		for i, place := range places {
			few[i] = footprints[place]
		}
		s.touch(few[:len(places)])
		for _, fp := range few[:len(places)] {
			if !s.setFootprint(fp) {
				return fmt.Errorf("the %s at entry %d repeats an earlier one", fp.kind, fp.index)
			}
		}
	}
	return nil
}
