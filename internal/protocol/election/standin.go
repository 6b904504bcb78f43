package election

import "cmp"

// StandIn is a custodian's vote to go on without the mixer Target.
type StandIn struct {
	Custodian int
	Target    int
}

// StandInShuffle is a custodian's link for the chain. It needs no Attempt, since
// a custodian keeps no seed and releases its output only with the proof.
type StandInShuffle struct {
	Custodian int
	// Number counts the custodian's shuffles in the stack from 1.
	Number int
	Shuffling
	Output, Proof Blob
}

// HolderDecryption is a Decryption under a holder's shares of a lost mixer's
// keys. Its Mixer is the lost one, and Number counts this holder's decryptions
// for that mixer in the stack.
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

func (x *StandIn) key() uniqueKey { return keyFor(KindStandIn, x.Custodian, x.Target, 0) }

func (x *StandIn) check(s *State) *Refusal {
	if !s.lost(x.Target) && s.lostMixers == s.e.MaxLost() {
		return refuse(OutOfOrder, "custodians can stand in for at most %d mixers", s.e.MaxLost())
	}
	return nil
}

func (x *StandIn) cast(s *State) (decisive bool) {
	s.mixers[x.Target].standIns++
	decisive = s.mixers[x.Target].standIns == s.e.HolderThreshold(Custodian)
	if decisive {
		s.lostMixers++
	}
	return decisive
}

// Kind implements Entry.
func (*StandInShuffle) Kind() Kind { return KindStandInShuffle }

func (x *StandInShuffle) fields(c *codec) {
	c.party(Custodian, &x.Custodian)
	number(c, &x.Number, 2)
	c.ciphertexts(&x.Output, c.shuffling(&x.Shuffling))
	c.blob(&x.Proof, 1)
}

func (x *StandInShuffle) key() uniqueKey { return keyFor(x.Kind(), x.Custodian, x.Box, x.Number) }
func (x *StandInShuffle) blobs() []Blob  { return []Blob{x.Output, x.Proof} }

func (x *StandInShuffle) check(s *State) *Refusal {
	if s.lostMixers == 0 {
		return refuse(TooEarly, "too early for a custodian's shuffle: no majority has voted to stand in")
	}
	author := Party{Custodian, x.Custodian}
	return cmp.Or(s.checkNext(x, author), s.checkShuffleSize(author, x.Box, x.Output, x.Proof))
}

// Kind implements Entry.
func (x *HolderDecryption) Kind() Kind {
	return byRole(x.Holder, KindMixerHolderDecryption, KindCustodianDecryption)
}

func (x *HolderDecryption) fields(c *codec) {
	c.party(x.Holder.Role, &x.Holder.Index)
	x.Decryption.fields(c)
}

func (x *HolderDecryption) key() uniqueKey {
	return keyFor(x.Kind(), x.Holder.Index, x.Box*MaxParties+x.Mixer, x.Number)
}

func (x *HolderDecryption) check(s *State) *Refusal {
	if lost := (Party{Mixer, x.Mixer}); !s.lost(x.Mixer) || x.Holder == lost {
		return refuse(OutOfOrder, "%s may not decrypt for %s: only other holders may, after a majority of custodians has voted to stand in", x.Holder, lost)
	}
	return cmp.Or(s.checkNext(x, x.Holder), checkRows(x.Holder, x.Shares, s.stackAt[x.Box].Ballots))
}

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

// Lost reports whether a majority of custodians has voted to stand in for a mixer.
func (s *State) Lost(mixer int) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lost(mixer)
}

func (s *State) lost(mixer int) bool {
	return s.mixers[mixer].standIns >= s.e.HolderThreshold(Custodian)
}
