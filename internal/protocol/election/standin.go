package election

// StandIn is a custodian's vote to go on without the mixer Target.
type StandIn struct {
	Custodian int
	Target    int
}

// StandInShuffle is a custodian's link for the chain. It needs no Attempt, since
// a custodian keeps no seed and releases its output only with the proof.
type StandInShuffle struct {
	Custodian int
	// Number counts the custodian's shuffles in the box from 1.
	Number int
	Shuffling
	Output, Proof Blob
}

// HolderDecryption is a Decryption under a holder's shares of a lost mixer's
// keys. Its Mixer is the lost one, and Number counts this holder's decryptions
// for that mixer in the box.
type HolderDecryption struct {
	Holder Party
	Decryption
}

// Kind implements Entry.
func (*StandIn) Kind() Kind { return KindStandIn }

func (x *StandIn) fields(c *codec) {
	c.party(Custodian, &x.Custodian)
	c.party(Mixer, &x.Target)
}

// Kind implements Entry.
func (*StandInShuffle) Kind() Kind { return KindStandInShuffle }

func (x *StandInShuffle) fields(c *codec) {
	c.party(Custodian, &x.Custodian)
	number(c, &x.Number, 2)
	c.blob(&x.Output, c.shuffling(&x.Shuffling))
	c.blob(&x.Proof, 1)
}

// Kind implements Entry.
func (x *HolderDecryption) Kind() Kind {
	return byRole(x.Holder, KindMixerHolderDecryption, KindCustodianDecryption)
}

func (x *HolderDecryption) fields(c *codec) {
	c.party(x.Holder.Role, &x.Holder.Index)
	x.Decryption.fields(c)
}

func (x *StandIn) key() uniqueKey          { return keyFor(x.Kind(), x.Custodian, x.Target, 0) }
func (x *StandIn) check(s *State) *Refusal { return s.checkCustody(x) }
func (x *StandIn) apply(s *State) bool     { return s.applyCustody(x) }

func (x *StandInShuffle) key() uniqueKey          { return keyFor(x.Kind(), x.Custodian, x.Box, x.Number) }
func (x *StandInShuffle) check(s *State) *Refusal { return s.checkCustody(x) }
func (x *StandInShuffle) apply(s *State) bool     { return s.applyCustody(x) }
func (x *StandInShuffle) blobs() []Blob           { return []Blob{x.Output, x.Proof} }

func (x *HolderDecryption) key() uniqueKey {
	return keyFor(x.Kind(), x.Holder.Index, x.Box*MaxParties+x.Mixer, x.Number)
}
func (x *HolderDecryption) check(s *State) *Refusal { return s.checkCustody(x) }
func (x *HolderDecryption) apply(s *State) bool     { return s.applyCustody(x) }

// ShuffleOf returns what a mixer's or a custodian's shuffle claims, and nil for
// any other entry. Election.Author says whose it is.
func ShuffleOf(entry Entry) *Completion {
	if x, ok := entry.(*StandInShuffle); ok {
		return &Completion{Number: x.Number, Shuffling: x.Shuffling, Output: x.Output, Proof: x.Proof}
	}
	c, _ := entry.(*Completion)
	return c
}

// DecryptionOf returns the Decryption in a mixer's or a holder's entry, and nil
// for any other.
func DecryptionOf(entry Entry) *Decryption {
	if x, ok := entry.(*HolderDecryption); ok {
		return &x.Decryption
	}
	d, _ := entry.(*Decryption)
	return d
}

// MaxLost is the most mixers that custodians can stand in for: any more, and too
// few would be left to use a lost one's key.
func (m *Manifest) MaxLost() int {
	if len(m.Custodians) == 0 {
		return 0
	}
	return len(m.Mixers) - m.HolderThreshold(Mixer)
}

// custody counts the entries of the custodians' scheme.
type custody struct {
	escrows []int // by mixer
	votes   []int // to stand in, by mixer
	lost    int
	// written counts each party's numbered entries, under their key with no round.
	written map[uniqueKey]int
}

func newCustody(e *Election) custody {
	return custody{escrows: make([]int, len(e.Mixers)), votes: make([]int, len(e.Mixers)), written: map[uniqueKey]int{}}
}

// Lost reports whether a majority of custodians has voted to stand in for a mixer.
func (s *State) Lost(mixer int) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lost(mixer)
}

func (s *State) lost(mixer int) bool { return s.custody.votes[mixer] >= s.e.HolderThreshold(Custodian) }

// checkCustody holds the rules for the entries of the custodians' scheme.
func (s *State) checkCustody(entry Entry) *Refusal {
	if len(s.e.Custodians) == 0 {
		return refuse(OutOfOrder, "an election without custodians has no %s entry", entry.Kind())
	}
	author, _ := s.e.Author(entry)
	next := s.custody.written[series(entry)] + 1
	switch entry := entry.(type) {
	case *Escrow:
		if s.setup.mixers[entry.Mixer] == nil {
			return refuse(TooEarly, "too early for an escrow: %s has not posted its key", author)
		}
	case *EscrowConfirm:
		if i := s.unescrowed(); i >= 0 {
			return refuse(TooEarly, "too early to confirm shares: %s has not put its key in escrow", Party{Mixer, i})
		}
	case *StandIn:
		if !s.lost(entry.Target) && s.custody.lost == s.e.MaxLost() {
			return refuse(OutOfOrder, "custodians can stand in for at most %d mixers", s.e.MaxLost())
		}
	case *StandInShuffle:
		if s.custody.lost == 0 {
			return refuse(TooEarly, "too early for a custodian's shuffle: no majority has voted to stand in")
		}
		if refusal := checkNumber(entry, author, entry.Number, next); refusal != nil {
			return refusal
		}
		return checkShuffleSize(author, entry.Output, entry.Proof, s.boxBallots(entry.Box))
	case *HolderDecryption:
		if lost := (Party{Mixer, entry.Mixer}); !s.lost(entry.Mixer) || author == lost {
			return refuse(OutOfOrder, "%s may not decrypt for %s: only other holders may, after a majority of custodians has voted to stand in", author, lost)
		}
		if refusal := checkNumber(entry, author, entry.Number, next); refusal != nil {
			return refusal
		}
		return checkRows(author, entry.Shares, s.boxBallots(entry.Box))
	}
	return nil
}

// series returns the key that a party's numbered entries of one kind share, whatever
// their numbers.
func series(entry Entry) uniqueKey {
	t := keyOf(entry)
	t.round = 0
	return t
}

func (x *Escrow) verify(s *State) *Refusal {
	if err := s.e.checkEscrow(x, s.setup.mixers[x.Mixer].Keys[x.Element]); err != nil {
		return refuse(Forged, "the escrow of %s: %v", Party{Mixer, x.Mixer}, err)
	}
	return nil
}

// applyCustody records an entry, and reports whether it is the vote that makes
// a majority for a stand-in.
func (s *State) applyCustody(entry Entry) (decisive bool) {
	switch entry := entry.(type) {
	case *Escrow:
		s.custody.escrows[entry.Mixer]++
	case *StandIn:
		s.custody.votes[entry.Target]++
		if decisive = s.custody.votes[entry.Target] == s.e.HolderThreshold(Custodian); decisive {
			s.custody.lost++
		}
	case *StandInShuffle, *HolderDecryption:
		s.custody.written[series(entry)]++
	}
	return decisive
}
