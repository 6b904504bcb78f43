package election

import (
	"crypto/sha512"
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/dkg"
)

// Restore says that a club goes on from a folder that may have forgotten claims, and gives each class a new credential key.
// So no credential outlives its claim. Election.NewRestore makes it.
//
//  1. The claims and ballots before it stand. Whoever made such a claim sends it again, and gets the same
//     credential under the new key, so a ballot that the log holds still blocks a second.
//  2. The keys follow from a random salt. A counter would repeat if one copy were restored twice.
//  3. Only a club has it. Elsewhere a forked board could give one voter a key of their own, and so recognise their ballot.
type Restore struct {
	Issuer int
	Salt   Salt
	Keys   []blindsig.Key // by class
}

// MaxRestoredClasses is the most classes whose keys fit in a Restore.
const MaxRestoredClasses = 680

// A Salt makes what a club derives after a Restore differ from all that any other copy of it has given out.
type Salt [16]byte

// NewRestore returns the entry for a salt, and the secret of each of its keys. seed is the issuer's.
func (e *Election) NewRestore(seed [32]byte, salt Salt) (x *Restore, secrets []dkg.Scalar) {
	x = &Restore{Salt: salt}
	for class := range e.Classes {
		wide := sha512.Sum512(slices.Concat([]byte("hustings/v6/restored-key"), seed[:], salt[:], e.AppendClass(nil, class)))
		secret := e.Blind.WideScalar(&wide)
		secrets = append(secrets, secret)
		x.Keys = append(x.Keys, e.Blind.Commit(secret))
	}
	return x, secrets
}

// Kind implements Entry.
func (*Restore) Kind() Kind { return KindRestore }

func (x *Restore) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	c.fixed(x.Salt[:])
	for i := range list(c, &x.Keys, len(c.e.Classes)) {
		c.fixed(x.Keys[i][:])
	}
}

func (x *Restore) key() uniqueKey {
	var padded Hash
	copy(padded[:], x.Salt[:])
	return keyForHash(KindRestore, padded)
}

func (x *Restore) verify(s *State) *Refusal {
	_, refusal := s.setup.keys.After(x)
	return refusal
}

func (x *Restore) apply(s *State) {
	s.setup.keys, _ = s.setup.keys.After(x) // The entry has passed verify.
}

// After returns the keys that are in force after a Restore.
func (k *Keys) After(x *Restore) (*Keys, *Refusal) {
	next := &Keys{Ballot: k.Ballot, Mixers: k.Mixers, e: k.e, salt: x.Salt, classes: make([]*ClassKeys, len(k.classes))}
	for i, known := range k.classes {
		if known == nil {
			continue
		}
		if refusal := next.addClass(i, []blindsig.Key{x.Keys[i], x.Keys[i]}); refusal != nil {
			return nil, refusal
		}
	}
	return next, nil
}

// LastRestore returns the log's latest Restore, or nil.
func (s *State) LastRestore() *Restore {
	for _, notice := range slices.Backward(s.Notices(0)) {
		if x, ok := notice.Entry.(*Restore); ok {
			return x
		}
	}
	return nil
}

// ClubCodeKey returns the key of the present code in a club's slot. It is nil for any other slot or election.
// A code that a restore has voided can have the same slot and version, so only this tells the two apart.
func (s *State) ClubCodeKey(slot int) ([]byte, error) {
	if !s.e.Has(KindRestore) {
		return nil, nil
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if slot < 0 || slot >= s.roll.size || s.roll.keys == nil {
		return nil, nil
	}
	places := s.roll.keyPlaces(&Claim{Slot: slot, Versions: []byte{byte(s.roll.version(slot, 0))}})
	keys, err := readKeys([][]keyPlace{places})
	if err != nil {
		return nil, err
	}
	return keys[0][0][:], nil
}
