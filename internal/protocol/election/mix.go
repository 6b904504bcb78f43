package election

// This file holds what the rules for the entries after the close have in common. They need no blob.

// MaxAttempts bounds each mixer's moves, and its attempts and decryptions in each stack.
const MaxAttempts = 1000

// MixerState is what the record says of one mixer.
type MixerState struct {
	// Attempts counts its attempts in all stacks.
	Attempts int
	// Moves is the number of times that a majority voted to move this mixer.
	Moves int
	// escrows counts its keys in escrow.
	escrows int
	// votes counts those for its next move, and standIns the custodians' to go on without it.
	votes, standIns int
}

// Mixer returns the state of the mixer at an index of the manifest.
func (s *State) Mixer(index int) MixerState {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mixers[index]
}

// Attempting reports whether a mixer has an attempt in a stack that has neither a completion nor an abandon entry.
func (s *State) Attempting(mixer, box int) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.open[MixerBox{mixer, box}] != nil
}

func (s *State) checkOpen(mixer, box, number int) *Refusal {
	if open := s.open[MixerBox{mixer, box}]; open == nil || open.Number != number {
		return refuse(OutOfOrder, "%s has no open attempt %d", Party{Mixer, mixer}, number)
	}
	return nil
}

// checkNext refuses a numbered entry unless it is the next in its series: the entries whose
// keys differ from its own only in the round, which is their number.
func (s *State) checkNext(entry Entry, author Party) *Refusal {
	key, next := keyOf(entry), keyOf(entry)
	for next.round = 1; s.has(next); {
		next.round++
	}
	return checkNumber(entry, author, int(key.round), int(next.round))
}

func checkNumber(entry Entry, author Party, got, want int) *Refusal {
	if got != want {
		return refuse(OutOfOrder, "the %s entry of %s has number %d, not %d", entry.Kind(), author, got, want)
	}
	if got > MaxAttempts {
		return refuse(TooLarge, "%s has written more than %d %s entries", author, MaxAttempts, entry.Kind())
	}
	return nil
}

// MaxProofSize is the most bytes in the proof of a shuffle of n ciphertexts of a stack. From version 4
// on, it is little more than an honest proof takes, since every replica stores each mixer's.
func (e *Election) MaxProofSize(box, n int) int64 {
	switch {
	case !e.Rules().BoundedProofs:
		return 16<<20 + 256*int64(n)
	case e.Boxes[box].Width() == 1:
		return 2<<20 + 6*int64(n)
	}
	return 2<<20 + 24*int64(n)
}

func (s *State) checkShuffleSize(author Party, box int, output, proof Blob) *Refusal {
	ballots := s.stackAt[box].Ballots
	if most := s.e.MaxProofSize(box, ballots); proof.Size() > most {
		return refuse(TooLarge, "a proof for %d ballots has at most %d bytes", ballots, most)
	}
	return checkRows(author, output, ballots)
}

func checkRows(author Party, b Blob, ballots int) *Refusal {
	if b.Rows != ballots {
		return refuse(Malformed, "%s gives %d rows for %d ballots", author, b.Rows, ballots)
	}
	return nil
}
