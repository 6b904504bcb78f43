package election

// MaxAttempts bounds each mixer's moves, and its attempts and decryptions in each box.
const MaxAttempts = 1000

// MixerState is what one mixer has put on the record since the close.
type MixerState struct {
	// Attempts counts its attempts in all boxes, and Open those that have not ended.
	Attempts, Open int
	// Moves is the number of times that a majority voted to move this mixer.
	Moves int
	votes int
	boxes map[int]BoxWork
}

// BoxWork is what one mixer has put on the record for one box.
type BoxWork struct {
	Attempts, Decryptions int
	// Open is the attempt that has neither a completion nor an abandon entry.
	Open *Attempt
}

// Mixer returns the state of the mixer at an index of the manifest.
func (s *State) Mixer(index int) MixerState {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mixers[index]
}

// BoxWork returns what a mixer has put on the record for a box.
func (s *State) BoxWork(mixer, box int) BoxWork {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mixers[mixer].boxes[box]
}

func (m *MixerState) change(box int, change func(*BoxWork)) {
	if m.boxes == nil {
		m.boxes = map[int]BoxWork{}
	}
	work := m.boxes[box]
	change(&work)
	m.boxes[box] = work
}

// maxProofSize is far above any honest proof for a list of n ciphertexts.
func maxProofSize(n int) int64 { return 16<<20 + 256*int64(n) }

// checkMix holds the rules for mixers' entries that need no blob.
func (s *State) checkMix(entry Entry) *Refusal {
	switch entry := entry.(type) {
	case *Attempt:
		m := s.mixers[entry.Mixer].boxes[entry.Box]
		if m.Open != nil {
			return refuse(OutOfOrder, "%s has not ended attempt %d", Party{Mixer, entry.Mixer}, m.Open.Number)
		}
		if entry.Position >= len(s.mixers) {
			return refuse(Malformed, "a chain of %d mixers has no position %d", len(s.mixers), entry.Position)
		}
		return checkNumber(entry, Party{Mixer, entry.Mixer}, entry.Number, m.Attempts+1)
	case *Completion:
		if refusal := s.checkOpen(entry.Mixer, entry.Box, entry.Number); refusal != nil {
			return refusal
		}
		if entry.Shuffling != s.mixers[entry.Mixer].boxes[entry.Box].Open.Shuffling {
			return refuse(OutOfOrder, "%s completes another statement than it attempted", Party{Mixer, entry.Mixer})
		}
		if refusal := s.e.checkSalt(entry); refusal != nil {
			return refusal
		}
		return checkShuffleSize(Party{Mixer, entry.Mixer}, entry.Output, entry.Proof, s.boxBallots(entry.Box))
	case *Abandon:
		return s.checkOpen(entry.Mixer, entry.Box, entry.Number)
	case *Move:
		return checkNumber(entry, Party{Mixer, entry.Mixer}, entry.Round, s.mixers[entry.Target].Moves)
	case *Decryption:
		if refusal := checkNumber(entry, Party{Mixer, entry.Mixer}, entry.Number, s.mixers[entry.Mixer].boxes[entry.Box].Decryptions+1); refusal != nil {
			return refusal
		}
		return checkRows(Party{Mixer, entry.Mixer}, entry.Shares, s.boxBallots(entry.Box))
	}
	return nil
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

func (s *State) checkOpen(mixer, box, number int) *Refusal {
	if open := s.mixers[mixer].boxes[box].Open; open == nil || open.Number != number {
		return refuse(OutOfOrder, "%s has no open attempt %d", Party{Mixer, mixer}, number)
	}
	return nil
}

func checkShuffleSize(author Party, output, proof Blob, ballots int) *Refusal {
	if proof.Size() > maxProofSize(ballots) {
		return refuse(TooLarge, "a proof for %d ballots has at most %d bytes", ballots, maxProofSize(ballots))
	}
	return checkRows(author, output, ballots)
}

func checkRows(author Party, b Blob, ballots int) *Refusal {
	if b.Rows != ballots {
		return refuse(Malformed, "%s gives %d rows for %d ballots", author, b.Rows, ballots)
	}
	return nil
}

// applyMix records a mixer's entry, and reports whether it is the vote that
// makes a majority for a move.
func (s *State) applyMix(entry Entry) (decisive bool) {
	switch entry := entry.(type) {
	case *Attempt:
		m := &s.mixers[entry.Mixer]
		m.Attempts, m.Open = m.Attempts+1, m.Open+1
		m.change(entry.Box, func(w *BoxWork) { w.Attempts, w.Open = w.Attempts+1, entry })
	case *Completion:
		s.mixers[entry.Mixer].endAttempt(entry.Box)
	case *Abandon:
		s.mixers[entry.Mixer].endAttempt(entry.Box)
	case *Decryption:
		s.mixers[entry.Mixer].change(entry.Box, func(w *BoxWork) { w.Decryptions++ })
	case *Move:
		target := &s.mixers[entry.Target]
		target.votes++
		if target.votes == Majority(len(s.mixers)) {
			target.votes = 0
			target.Moves++
			return true
		}
	}
	return false
}

func (m *MixerState) endAttempt(box int) {
	m.Open--
	m.change(box, func(w *BoxWork) { w.Open = nil })
}
