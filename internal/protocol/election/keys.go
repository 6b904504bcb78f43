package election

import (
	"cmp"
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/hashtree"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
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

// Class returns the keys of the class at an index. It is nil if these are the keys of another class alone, or those of a resumed state.
func (k *Keys) Class(index int) *ClassKeys { return k.classes[index] }

// keyParts are the entries from which the joint keys follow. A missing one is nil.
type keyParts struct {
	confirms [][]*Confirm // by class, then by issuer
	joint    jointParts
	mixers   []*MixerKey
}

func newKeyParts(e *Election) keyParts {
	p := keyParts{mixers: make([]*MixerKey, len(e.Mixers))}
	if e.MakesKeysTogether() {
		p.joint = newJointParts(e)
	} else {
		p.confirms = byIssuer[*Confirm](e, len(e.Classes))
	}
	return p
}

// byIssuer returns n lists, each with an item for each issuer.
func byIssuer[T any](e *Election, n int) [][]T {
	return slices.Collect(slices.Chunk(make([]T, n*len(e.Issuers)), len(e.Issuers)))
}

// add takes a part, and skips any other entry.
func (p *keyParts) add(entry Entry) {
	switch entry := entry.(type) {
	case *Confirm:
		p.confirms[entry.Class][entry.Issuer] = entry
	case *PublicShares:
		p.joint.shares[entry.Batch][entry.Issuer] = entry
	case *TableConfirm:
		p.joint.roots[entry.Issuer] = entry
	case *MixerKey:
		p.mixers[entry.Mixer] = entry
	}
}

// KeyKinds returns the kinds of entry that KeysFrom needs, and how many of those entries there are.
func (e *Election) KeyKinds() (kinds []Kind, entries int) {
	if e.MakesKeysTogether() {
		return []Kind{KindPublicShares, KindTableConfirm, KindMixerKey}, (e.KeyBatches()+1)*len(e.Issuers) + len(e.Mixers)
	}
	return []Kind{KindConfirm, KindMixerKey}, len(e.Classes)*len(e.Issuers) + len(e.Mixers)
}

// KeysFrom works out the keys of every class from the entries of the KeyKinds, in any order. It checks
// their signatures and the mixers' proofs, and skips other entries.
func (e *Election) KeysFrom(entries [][]byte) (*Keys, error) {
	parts, err := e.readKeyParts(entries)
	if err != nil {
		return nil, err
	}
	return orError(parts.join(e))
}

// ClassKeysFrom works out the keys of one class as a voter does, from each issuer's confirmation and each
// mixer's key. If the keys were made together, it also needs the class's KeyTable.ProvedRow.
func (e *Election) ClassKeysFrom(entries [][]byte, class int, provedRow []byte) (*Keys, error) {
	parts, err := e.readKeyParts(entries)
	if err != nil {
		return nil, err
	}
	k, refusal := parts.joinMixers(e)
	if refusal != nil {
		return nil, refusal
	}
	row, refusal := parts.provenRow(e, class, provedRow)
	if refusal == nil {
		refusal = k.addClass(class, row)
	}
	return orError(k, refusal)
}

func orError(k *Keys, refusal *Refusal) (*Keys, error) {
	if refusal != nil {
		return nil, refusal
	}
	return k, nil
}

func (e *Election) readKeyParts(entries [][]byte) (*keyParts, error) {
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
	return &parts, nil
}

// joinMixers works out the ballot key alone.
func (p *keyParts) joinMixers(e *Election) (*Keys, *Refusal) {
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
	return k, nil
}

// join works out all the joint keys. It refuses with TooEarly while a part is missing.
func (p *keyParts) join(e *Election) (*Keys, *Refusal) {
	k, refusal := p.joinMixers(e)
	if refusal != nil {
		return nil, refusal
	}
	rowOf := p.confirmedRow
	if e.MakesKeysTogether() {
		table, refusal := p.joint.confirmedTable()
		if refusal != nil {
			return nil, refusal
		}
		rowOf = func(class int) ([]blindsig.Key, *Refusal) { return readKeyRow(table.rows[class]), nil }
	}
	refusals := make([]*Refusal, len(e.Classes))
	parallel.Do(len(e.Classes), 1, func(class, _ int) {
		var row []blindsig.Key
		row, refusals[class] = rowOf(class)
		if refusals[class] == nil {
			refusals[class] = k.addClass(class, row)
		}
	})
	if refusal := cmp.Or(refusals...); refusal != nil {
		return nil, refusal
	}
	return k, nil
}

// confirmedRow returns a class's joint key and then its public shares, as every issuer's Confirm has them.
func (p *keyParts) confirmedRow(class int) ([]blindsig.Key, *Refusal) {
	confirms := p.confirms[class]
	if i := slices.Index(confirms, nil); i >= 0 {
		return nil, refuse(TooEarly, "%s has not confirmed the credential key yet", Party{Issuer, i})
	}
	for i, c := range confirms {
		if !c.agrees(confirms[0]) {
			return nil, refuse(Forged, "%s and %s confirm different keys", Party{Issuer, 0}, Party{Issuer, i})
		}
	}
	return append([]blindsig.Key{confirms[0].Joint}, confirms[0].Shares...), nil
}

// provenRow is confirmedRow for a reader who has the confirmations, and at most one row of their table.
func (p *keyParts) provenRow(e *Election, class int, proved []byte) ([]blindsig.Key, *Refusal) {
	if !e.MakesKeysTogether() {
		return p.confirmedRow(class)
	}
	root, refusal := p.joint.root()
	if refusal != nil {
		return nil, refusal
	}
	size := (1 + len(e.Issuers)) * keySize
	if len(proved) < size || !hashtree.IsLeaf(root, len(e.Classes), class, proved[:size], proved[size:]) {
		return nil, refuse(Forged, "the keys are not those that the issuers have confirmed for class %d", class+1)
	}
	return readKeyRow(proved[:size]), nil
}

// addClass takes a class's joint key, followed by its public shares.
func (k *Keys) addClass(index int, row []blindsig.Key) *Refusal {
	e, class := k.e, k.e.Classes[index]
	c := &ClassKeys{
		Class: class, Credential: row[0], IssuerShares: row[1:], Ballot: k.Ballot,
		claimTranscript: e.transcript("claim"), ballotTranscript: e.transcript("ballot"),
	}
	var err error
	if c.Verifier, err = e.Blind.NewVerifier(e.ID, c.Credential); err != nil {
		return refuse(Forged, "the issuers' joint key: %v", err)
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
	k.classes[index] = c
	return nil
}
