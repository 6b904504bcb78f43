package election

import (
	"fmt"
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/transcript"
)

// Keys are the election's joint keys, once every issuer and mixer has posted
// its part. They must not be changed, and are safe for concurrent use.
type Keys struct {
	// Credential is the issuers' joint key, and IssuerShares that of each share.
	Credential   blindsig.Key
	IssuerShares []blindsig.Key
	// Verifier checks credentials.
	Verifier blindsig.Verifier
	// Ballot holds Y₁…Y_w, and Mixers each mixer's part of them.
	Ballot []group.Element
	Mixers [][]group.Element

	e *Election
	// ballotTranscript is the start that all ballots' proofs share.
	ballotTranscript *transcript.Transcript
}

// KeysFrom works out the keys from the Confirm entry of every issuer and the
// MixerKey entry of every mixer, in any order, as a voter does. It checks their
// signatures and proofs, and skips entries of other kinds.
func (e *Election) KeysFrom(entries [][]byte) (*Keys, error) {
	confirms, mixers := make([]*Confirm, len(e.Issuers)), make([]*MixerKey, len(e.Mixers))
	for _, raw := range entries {
		entry, err := e.Authenticate(raw)
		if err != nil {
			return nil, err
		}
		switch entry := entry.(type) {
		case *Confirm:
			confirms[entry.Issuer] = entry
		case *MixerKey:
			if refusal := e.checkMixerProof(KindMixerKey, entry.Mixer, entry.Keys, entry.Proof); refusal != nil {
				return nil, refusal
			}
			mixers[entry.Mixer] = entry
		}
	}
	keys, refusal := e.joinKeys(confirms, mixers)
	if refusal != nil {
		return nil, refusal
	}
	return keys, nil
}

// joinKeys refuses with TooEarly while a party's entry is nil.
func (e *Election) joinKeys(confirms []*Confirm, mixers []*MixerKey) (*Keys, *Refusal) {
	if i := slices.Index(confirms, nil); i >= 0 {
		return nil, refuse(TooEarly, "%s has not confirmed the credential key yet", Party{Issuer, i})
	}
	if i := slices.Index(mixers, nil); i >= 0 {
		return nil, refuse(TooEarly, "%s has not posted its key yet", Party{Mixer, i})
	}
	k := &Keys{e: e, Credential: confirms[0].Joint, IssuerShares: confirms[0].Shares}
	for i, c := range confirms {
		if c.Joint != k.Credential || !slices.Equal(c.Shares, k.IssuerShares) {
			return nil, refuse(Forged, "%s and %s confirm different keys", Party{Issuer, 0}, Party{Issuer, i})
		}
	}
	for _, m := range mixers {
		k.Mixers = append(k.Mixers, m.Keys)
	}
	var err error
	if k.Verifier, err = e.Blind.NewVerifier(e.ID, k.Credential); err != nil {
		return nil, refuse(Forged, "the issuers' joint key: %v", err)
	}
	if k.Ballot, err = elgamal.JointKey(e.Group, k.Mixers); err != nil {
		return nil, refuse(Forged, "the mixers' joint key: %v", err)
	}
	k.ballotTranscript = e.transcript("ballot")
	for _, y := range k.Ballot {
		k.ballotTranscript.Append("key", y[:])
	}
	return k, nil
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
