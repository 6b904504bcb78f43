package election

// Prefetch brings into the processor's cache what Apply will look up for a few entries, and changes nothing.
// In a large poll those look-ups are most of Apply's time, and here the processor can overlap them.
// The result means nothing, but keeps the compiler from leaving them out.
func (s *State) Prefetch(entries []Checked) (sum int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range entries {
		switch entry := c.Entry.(type) {
		case *Claim:
			if entry.Slot < s.roll.size {
				sum += s.roll.claim(entry.Slot) + int64(s.roll.class(entry.Slot))
			}
		case *Ballot:
			sum += int64(s.ballots[entry.Credential])
		}
	}
	return sum
}
