package election

// PrefetchSize is the most entries that Prefetch takes.
const PrefetchSize = 128

// Prefetch brings into the processor's cache what Apply will look up for a few entries, and changes nothing.
// In a large poll those look-ups are most of Apply's time, and here the processor can overlap them.
func (s *State) Prefetch(entries []Checked) {
	var (
		uses   [PrefetchSize]Use
		hashes [PrefetchSize]spentHash
	)
	for i, c := range entries {
		uses[i], _ = UseOf(c.Entry)
		hashes[i] = s.hashOf(&uses[i])
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.touch(uses[:len(entries)], hashes[:])
}

// touch returns a number that means nothing, but keeps the compiler from leaving the reads out.
//
//go:noinline
func (s *State) touch(uses []Use, hashes []spentHash) (sum int64) {
	for i := range uses {
		switch u := &uses[i]; {
		case u.Kind == KindClaim && int64(u.Slot) < int64(s.roll.size):
			sum += s.roll.claim(int(u.Slot)) + int64(s.roll.class(int(u.Slot)))
		case u.Kind == KindBallot:
			sum += int64(s.ballots.touch(hashes[i]))
		}
	}
	return sum
}
