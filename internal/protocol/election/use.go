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
	Kind       Kind
	Class      uint8
	Slot       uint32
	Credential group.Element
}

// UseOf returns false for a notice.
func UseOf(entry Entry) (Use, bool) {
	switch entry := entry.(type) {
	case *Claim:
		return Use{Kind: KindClaim, Class: uint8(entry.Class), Slot: uint32(entry.Slot)}, true
	case *Ballot:
		return Use{Kind: KindBallot, Class: uint8(entry.Class), Credential: entry.Credential}, true
	}
	return Use{}, false
}

// A stamp is what the state's large tables hold of a use.
type stamp struct {
	kind       Kind
	slot       int
	credential spentHash
	index      int64
}

// stampOf leaves the index at 0. It needs no lock.
func (s *State) stampOf(u *Use) stamp {
	if u.Kind == KindBallot {
		return stamp{kind: KindBallot, credential: s.ballots.hash(u.Credential)}
	}
	return stamp{kind: u.Kind, slot: int(u.Slot)}
}

// countUse appends a claim or a ballot, and returns the index for its stamp. No code but this and setStamp may change the state for one.
func (s *State) countUse(u *Use) (index int64) {
	index = s.summary.Size
	s.summary.Size++
	if u.Kind == KindClaim {
		s.turnout[u.Class].Claims++
		s.summary.Claims++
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

// setStamp reports whether the slot or credential was free. Stamps of different lanes may be set at the same time.
func (s *State) setStamp(st stamp) bool {
	if st.kind == KindBallot {
		return s.ballots.put(st.credential, st.index)
	}
	if s.roll.claim(st.slot) != 0 {
		return false
	}
	s.roll.claims[st.slot/pageSize][st.slot%pageSize] = uint32(st.index)
	return true
}

const lanes = 16

// lane is the same for all stamps of one slot, or of one table of credentials.
func (st stamp) lane() int { return (st.slot/pageSize + int(st.credential.table)) % lanes }

// ApplyUses appends the uses of entries that a state once accepted at this same place in the log. It works on
// all cores, and refuses only a use that is plainly impossible. The state must not be used after an error.
func (s *State) ApplyUses(uses []Use) error {
	stamps := make([]stamp, len(uses))
	parallel.Do(len(uses), 1024, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			stamps[i] = s.stampOf(&uses[i])
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	var byLane [lanes][]int32
	for i := range uses {
		u := &uses[i]
		if int(u.Class) >= len(s.turnout) || int(u.Slot) >= s.roll.size || s.summary.Phase.admits(u.Kind) != nil {
			return fmt.Errorf("the %s at entry %d does not fit the log before it", u.Kind, s.summary.Size)
		}
		stamps[i].index = s.countUse(u)
		lane := stamps[i].lane()
		byLane[lane] = append(byLane[lane], int32(i))
	}
	return parallel.Ranges(lanes, 1, func(lane, _ int) error { return s.setStamps(stamps, byLane[lane]) })
}

// setStamps sets the stamps at some places of a list.
func (s *State) setStamps(stamps []stamp, places []int32) error {
	var few [PrefetchSize]stamp
	for places := range slices.Chunk(places, len(few)) {
		for i, place := range places {
			few[i] = stamps[place]
		}
		s.touch(few[:len(places)])
		for _, st := range few[:len(places)] {
			if !s.setStamp(st) {
				return fmt.Errorf("the %s at entry %d repeats an earlier one", st.kind, st.index)
			}
		}
	}
	return nil
}
