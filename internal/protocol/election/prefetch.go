package election

// PrefetchSize is the most entries that Prefetch takes.
const PrefetchSize = 128

// Prefetch brings into the processor's cache what Apply will look up for a few entries, and changes nothing.
// In a large poll those look-ups are most of Apply's time, and here the processor can overlap them.
func (s *State) Prefetch(entries []Checked) {
	var footprints [PrefetchSize]footprint
	for i, c := range entries {
		use, _ := UseOf(c.Entry)
		footprints[i] = s.footprintOf(&use)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.touch(footprints[:len(entries)])
}

// touch returns a number that means nothing, but keeps the compiler from leaving the reads out.
//
//go:noinline
func (s *State) touch(footprints []footprint) (sum int64) {
	for _, fp := range footprints {
		switch {
		case fp.kind == KindClaim && fp.slot < s.roll.size:
			sum += s.roll.claim(fp.slot) + int64(s.roll.class(fp.slot))
		case fp.kind == KindBallot:
			sum += int64(s.ballots.touch(fp.credential))
		}
	}
	return sum
}
