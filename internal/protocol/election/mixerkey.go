package election

import (
	"fmt"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/transcript"
)

// MixerKey is a mixer's part of each ballot key. Election.NewMixerKey makes it.
type MixerKey struct {
	Mixer int
	Keys  []group.Element
	Proof schnorr.Proof
}

// Backup is made from a mixer's backup, to show that it restores the mixer's
// secrets. Election.NewBackup makes it.
type Backup struct {
	Mixer int
	Proof schnorr.Proof
}

// NewMixerKey returns the public part of a mixer's secrets, one for each element
// of a ballot, with a proof that the mixer knows them.
func (e *Election) NewMixerKey(mixer int, secrets []group.Scalar) *MixerKey {
	keys := schnorr.Publics(e.Group, secrets)
	return &MixerKey{mixer, keys, schnorr.Prove(e.Group, e.mixerTranscript(KindMixerKey, mixer), secrets, keys)}
}

// NewBackup proves once more that a mixer knows its secrets. The caller must
// have derived them from the backup.
func (e *Election) NewBackup(mixer int, secrets []group.Scalar) *Backup {
	keys := schnorr.Publics(e.Group, secrets)
	return &Backup{mixer, schnorr.Prove(e.Group, e.mixerTranscript(KindBackup, mixer), secrets, keys)}
}

func (e *Election) mixerTranscript(kind Kind, mixer int) *transcript.Transcript {
	t := e.transcript(kind.String())
	t.AppendUint64("mixer", uint64(mixer))
	return t
}

func (e *Election) checkMixerProof(kind Kind, mixer int, keys []group.Element, proof schnorr.Proof) *Refusal {
	statement := schnorr.Statement{Transcript: e.mixerTranscript(kind, mixer), Publics: keys, Proof: proof}
	if err := schnorr.Verify(e.Group, statement); err != nil {
		return &Refusal{Forged, fmt.Sprintf("the %s entry of %s: %v", kind, Party{Mixer, mixer}, err)}
	}
	return nil
}

// Kind implements Entry.
func (*MixerKey) Kind() Kind { return KindMixerKey }

func (x *MixerKey) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	for i := range list(c, &x.Keys, c.e.Width()) {
		c.fixed(x.Keys[i][:])
	}
	c.fixed(x.Proof[:])
}

func (x *MixerKey) key() uniqueKey { return keyFor(KindMixerKey, x.Mixer, 0, 0) }

func (x *MixerKey) verify(s *State) *Refusal {
	if refusal := s.e.checkMixerProof(KindMixerKey, x.Mixer, x.Keys, x.Proof); refusal != nil {
		return refusal
	}
	return s.setup.checkKeysWith(s.e, x)
}

func (x *MixerKey) apply(s *State) { s.setup.addKeyPart(s.e, x) }

// Kind implements Entry.
func (*Backup) Kind() Kind { return KindBackup }

func (x *Backup) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	c.fixed(x.Proof[:])
}

func (x *Backup) key() uniqueKey { return keyFor(KindBackup, x.Mixer, 0, 0) }

func (x *Backup) check(s *State) *Refusal {
	if s.setup.mixers[x.Mixer] == nil {
		return refuse(TooEarly, "too early for a backup: %s has not posted its key", Party{Mixer, x.Mixer})
	}
	return nil
}

func (x *Backup) verify(s *State) *Refusal {
	return s.e.checkMixerProof(KindBackup, x.Mixer, s.setup.mixers[x.Mixer].Keys, x.Proof)
}
