package election

import (
	"fmt"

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

// hashOf returns the hash of a ballot's credential. It needs no lock.
func (s *State) hashOf(u *Use) spentHash {
	if u.Kind != KindBallot {
		return spentHash{}
	}
	return s.ballots.hash(u.Credential)
}

// addUse appends a claim or a ballot. No other code may change the state for one.
func (s *State) addUse(u *Use, hash spentHash) {
	index := s.summary.Size
	s.summary.Size++
	if u.Kind == KindClaim {
		s.roll.claims[u.Slot/pageSize][u.Slot%pageSize] = uint32(index)
		s.turnout[u.Class].Claims++
		s.summary.Claims++
		return
	}
	if s.exceedsClaims(int(u.Class)) {
		s.excess = append(s.excess, index)
		s.summary.Excess++
	}
	s.ballots.put(hash, index)
	s.turnout[u.Class].Ballots++
	s.summary.Ballots++
}

// ApplyUses appends the uses of entries that a state once accepted at this same place in the log. It is many times as
// quick as Apply, and refuses only a use that is plainly impossible. The state must not be used after an error.
func (s *State) ApplyUses(uses []Use) error {
	hashes := make([]spentHash, len(uses))
	parallel.Do(len(uses), 2048, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			hashes[i] = s.hashOf(&uses[i])
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range uses {
		if i%PrefetchSize == 0 {
			s.touch(uses[i:min(i+PrefetchSize, len(uses))], hashes[i:])
		}
		if !s.isUnused(&uses[i], hashes[i]) {
			return fmt.Errorf("the %s at entry %d does not fit the log before it", uses[i].Kind, s.summary.Size)
		}
		s.addUse(&uses[i], hashes[i])
	}
	return nil
}

func (s *State) isUnused(u *Use, hash spentHash) bool {
	if int(u.Class) >= len(s.turnout) || s.summary.Phase.admits(u.Kind) != nil {
		return false
	}
	if u.Kind == KindClaim {
		return int64(u.Slot) < int64(s.roll.size) && s.roll.claim(int(u.Slot)) == 0
	}
	return u.Kind == KindBallot && s.ballots.get(hash) == 0
}
