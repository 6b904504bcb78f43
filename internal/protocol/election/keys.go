package election

import (
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
)

// Keys are the election's joint keys, once every issuer and mixer has posted
// its part. They must not be changed, and are safe for concurrent use.
type Keys struct {
	// Ballot holds Y₁…Y_w, and Mixers each mixer's part of them.
	Ballot []group.Element
	Mixers [][]group.Element

	e       *Election
	classes []*ClassKeys
	// salt is that of the Restore which gave the credential keys, if one did.
	salt Salt
}

// ClassKeys are all the keys that a member of one class needs.
type ClassKeys struct {
	Class *Class
	// Credential is the issuers' joint key for the class, and IssuerShares that of each share.
	Credential   blindsig.Key
	IssuerShares []blindsig.Key
	// Verifier checks the class's credentials.
	Verifier blindsig.Verifier
	Ballot   []group.Element

	// All proofs in the class's claims start from the first of these transcripts, and
	// all proofs in its ballots from the second.
	claimTranscript, ballotTranscript *transcript.Transcript
}

// Class returns the keys of the class at an index. It is nil if KeysFrom was given none of that class's entries.
func (k *Keys) Class(index int) *ClassKeys { return k.classes[index] }

// keyParts are the entries from which the joint keys follow. A missing one is nil.
type keyParts struct {
	confirms [][]*Confirm // by class, then by issuer
	mixers   []*MixerKey
}

func newKeyParts(e *Election) keyParts {
	return keyParts{byClassAndIssuer[*Confirm](e), make([]*MixerKey, len(e.Mixers))}
}

func byClassAndIssuer[T any](e *Election) [][]T {
	return slices.Collect(slices.Chunk(make([]T, len(e.Classes)*len(e.Issuers)), len(e.Issuers)))
}

// add takes a Confirm or MixerKey, and skips any other entry.
func (p *keyParts) add(entry Entry) {
	switch entry := entry.(type) {
	case *Confirm:
		p.confirms[entry.Class][entry.Issuer] = entry
	case *MixerKey:
		p.mixers[entry.Mixer] = entry
	}
}

// KeysFrom works out the keys of the given classes as a voter does, from each issuer's
// Confirm entries for them and each mixer's MixerKey entry, in any order. It checks
// their signatures and proofs, and skips other entries. No classes means all of them.
func (e *Election) KeysFrom(entries [][]byte, classes ...int) (*Keys, error) {
	parts := newKeyParts(e)
	for _, raw := range entries {
		entry, err := e.Authenticate(raw)
		if err != nil {
			return nil, err
		}
		if x, ok := entry.(*MixerKey); ok {
			if refusal := e.checkMixerProof(KindMixerKey, x.Mixer, x.Keys, x.Proof); refusal != nil {
				return nil, refusal
			}
		}
		parts.add(entry)
	}
	keys, refusal := parts.join(e, classes...)
	if refusal != nil {
		return nil, refusal
	}
	return keys, nil
}

// join works out the joint keys of the given classes, or of all classes if none is
// given. It refuses with TooEarly while a part is missing.
func (p *keyParts) join(e *Election, classes ...int) (*Keys, *Refusal) {
	if i := slices.Index(p.mixers, nil); i >= 0 {
		return nil, refuse(TooEarly, "%s has not posted its key yet", Party{Mixer, i})
	}
	k := &Keys{e: e, classes: make([]*ClassKeys, len(e.Classes))}
	for _, m := range p.mixers {
		k.Mixers = append(k.Mixers, m.Keys)
	}
	var err error
	if k.Ballot, err = elgamal.JointKey(e.Group, k.Mixers); err != nil {
		return nil, refuse(Forged, "the mixers' joint key: %v", err)
	}
	for i, class := range e.Classes {
		if len(classes) == 0 || slices.Contains(classes, i) {
			var refusal *Refusal
			k.classes[i], refusal = k.joinClass(class, p.confirms[i])
			if refusal != nil {
				return nil, refusal
			}
		}
	}
	return k, nil
}

func (k *Keys) joinClass(class *Class, confirms []*Confirm) (*ClassKeys, *Refusal) {
	if i := slices.Index(confirms, nil); i >= 0 {
		return nil, refuse(TooEarly, "%s has not confirmed the credential key yet", Party{Issuer, i})
	}
	for i, c := range confirms {
		if !c.agrees(confirms[0]) {
			return nil, refuse(Forged, "%s and %s confirm different keys", Party{Issuer, 0}, Party{Issuer, i})
		}
	}
	e := k.e
	c := &ClassKeys{
		Class: class, Credential: confirms[0].Joint, IssuerShares: confirms[0].Shares, Ballot: k.Ballot,
		claimTranscript: e.transcript("claim"), ballotTranscript: e.transcript("ballot"),
	}
	var err error
	if c.Verifier, err = e.Blind.NewVerifier(e.ID, c.Credential); err != nil {
		return nil, refuse(Forged, "the issuers' joint key: %v", err)
	}
	// The proofs are bound to the issuers' key. Suppose that a forked board shows one
	// voter a special key, in order to recognise that voter's ballot. The real log then
	// refuses that voter's claim and ballot.
	if e.Rules().Classes {
		for _, t := range []*transcript.Transcript{c.claimTranscript, c.ballotTranscript} {
			t.AppendUint64("class", uint64(class.Index))
			t.Append("issuers", c.Credential[:])
		}
	}
	for _, y := range k.Ballot {
		c.ballotTranscript.Append("key", y[:])
	}
	return c, nil
}
