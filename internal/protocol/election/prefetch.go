package election

// PrefetchSize is the most entries that Prefetch takes.
const PrefetchSize = 128

// Prefetch brings into the processor's cache what Apply will look up for a few entries, and changes nothing.
// In a large poll those look-ups are most of Apply's time, and here the processor can overlap them.
func (s *State) Prefetch(entries []Checked) {
	var stamps [PrefetchSize]stamp
	for i, c := range entries {
		use, _ := UseOf(c.Entry)
		stamps[i] = s.stampOf(&use)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.touch(stamps[:len(entries)])
}

// touch returns a number that means nothing, but keeps the compiler from leaving the reads out.
//
//go:noinline
func (s *State) touch(stamps []stamp) (sum int64) {
	for _, st := range stamps {
		switch {
		case st.kind == KindClaim && st.slot < s.roll.size:
			sum += s.roll.claim(st.slot) + int64(s.roll.class(st.slot))
		case st.kind == KindBallot:
			sum += int64(s.ballots.touch(st.credential))
		}
	}
	return sum
}
