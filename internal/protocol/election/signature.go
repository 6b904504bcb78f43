package election

import (
	"crypto/ed25519"
	"slices"

	"hustings/internal/crypto/knownkey"
)

// message is what a party or a replica signs, for an entry's encoding.
func (e *Election) message(encoded []byte) []byte {
	id := e.ID
	if Kind(encoded[0]).Author() == Registrar {
		id = e.rollID()
	}
	return slices.Concat([]byte(prefix+"entry\x00"), id[:], encoded)
}

// Sign returns a party's entry with its signature, ready for the board.
func (e *Election) Sign(entry Entry, key ed25519.PrivateKey) []byte {
	encoded := e.Encode(entry)
	return append(encoded, ed25519.Sign(key, e.message(encoded))...)
}

// Author returns the party that signs an entry, unless voters or the replicas
// together write its kind.
func (e *Election) Author(entry Entry) (Party, bool) {
	switch role := entry.Kind().Author(); {
	case role == "" || entry.Kind().Joint():
		return Party{}, false
	case role == Officer:
		return Party{Officer, 0}, true
	default:
		return Party{role, int(e.Encode(entry)[1])}, true
	}
}

const endorsementSize = 1 + ed25519.SignatureSize

// Endorsement is one replica's signature on an Open, LastCall, Close or Result.
type Endorsement struct {
	Replica   int
	Signature [ed25519.SignatureSize]byte
}

// Endorse signs an entry as a replica.
func (e *Election) Endorse(entry Entry, replica int, key ed25519.PrivateKey) Endorsement {
	return Endorsement{replica, [ed25519.SignatureSize]byte(ed25519.Sign(key, e.message(e.Encode(entry))))}
}

// Endorses reports whether an endorsement is good for an entry.
func (e *Election) Endorses(entry Entry, by Endorsement) bool {
	return e.signs(Party{Board, by.Replica}, e.Encode(entry), by.Signature[:])
}

// Assemble returns an entry with a majority's endorsements, ready for the
// board. It reports false if too few replicas gave one.
func (e *Election) Assemble(entry Entry, endorsements []Endorsement) ([]byte, bool) {
	raw, missing := e.Encode(entry), Majority(len(e.Replicas))
	for replica := 0; replica < len(e.Replicas) && missing > 0; replica++ {
		if i := slices.IndexFunc(endorsements, func(by Endorsement) bool { return by.Replica == replica }); i >= 0 {
			raw = append(append(raw, byte(replica)), endorsements[i].Signature[:]...)
			missing--
		}
	}
	return raw, missing == 0
}

func (e *Election) signs(p Party, encoded, signature []byte) bool {
	card, ok := e.Card(p)
	if ok && p.Role == Mixer { // A mixer signs five entries for each box.
		return knownkey.Verify(card.SigningKey, e.message(encoded), signature)
	}
	return ok && ed25519.Verify(card.SigningKey[:], e.message(encoded), signature)
}

// Authenticate is Parse, and also checks the signatures of a party or of the
// replicas. It checks no proof, and so nothing of a claim or ballot.
func (e *Election) Authenticate(raw []byte) (Entry, error) {
	entry, refusal := e.authenticate(raw)
	if refusal != nil {
		return nil, refusal
	}
	return entry, nil
}

// authenticate returns the entry whenever it parses, even if it is forged.
func (e *Election) authenticate(raw []byte) (Entry, *Refusal) {
	entry, signatures, refusal := e.parse(raw)
	if refusal != nil || len(signatures) == 0 {
		return entry, refusal
	}
	encoded := raw[:len(raw)-len(signatures)]
	if author, ok := e.Author(entry); ok {
		if !e.signs(author, encoded, signatures) {
			return entry, refuse(Forged, "the %s entry is not signed by %s", entry.Kind(), author)
		}
		return entry, nil
	}
	previous := -1
	for by := range slices.Chunk(signatures, endorsementSize) {
		replica := Party{Board, int(by[0])}
		if replica.Index <= previous {
			return entry, refuse(Forged, "the %s entry does not list different replicas in rising order", entry.Kind())
		}
		if !e.signs(replica, encoded, by[1:]) {
			return entry, refuse(Forged, "the %s entry is not signed by %s", entry.Kind(), replica)
		}
		previous = replica.Index
	}
	return entry, nil
}
