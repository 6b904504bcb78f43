package election

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// MaxConsents bounds the Consent entries of one registrar.
const MaxConsents = 10_000

// Consent is a registrar's agreement to one withdrawal or correction. Once a ballot is
// cast, such a change alters what that ballot means, so it needs one from every registrar.
type Consent struct {
	Registrar int
	// Change is the ChangeHash of that withdrawal or correction.
	Change Hash
}

// Kind implements Entry.
func (*Consent) Kind() Kind { return KindConsent }

func (x *Consent) fields(c *codec) {
	c.party(Registrar, &x.Registrar)
	c.fixed(x.Change[:])
}

func (x *Consent) key() uniqueKey {
	key := keyForHash(KindConsent, x.Change)
	key.party, key.subject, key.round = int64(x.Registrar), key.party, key.subject
	return key
}

func (x *Consent) check(s *State) *Refusal {
	if len(s.changes.consents[x.Registrar]) == MaxConsents {
		return refuse(TooLarge, "a registrar can agree to at most %d changes", MaxConsents)
	}
	return s.checkTakesChanges()
}

func (x *Consent) apply(s *State) {
	s.changes.consents[x.Registrar] = append(s.changes.consents[x.Registrar], x.Change)
}

// ChangeHash names a Withdraw entry, or a Correct entry that follows the earlier ones. It
// numbers a correction among those of its own text alone. So registrars can agree to
// several corrections at once, and their consent cannot bring back a text later.
func (e *Election) ChangeHash(change Entry, earlier []Entry) Hash {
	encoded := e.Encode(change)
	if x, ok := change.(*Correct); ok {
		revision := 1
		for _, entry := range earlier {
			if c := entry.(*Correct); c.Place == x.Place && c.Language == x.Language {
				revision++
			}
		}
		binary.BigEndian.PutUint16(encoded[1:], uint16(revision))
	}
	return sha256.Sum256(slices.Concat([]byte("hustings/v3/change"), encoded))
}

// checkConsent refuses a withdrawal or correction that still needs a registrar's consent.
func (s *State) checkConsent(change Entry) *Refusal {
	// From the opening on a ballot may be on its way. Version 3 waits for the first one to arrive.
	if !s.e.Has(KindConsent) || s.summary.Phase < Voting || !s.e.Rules().ConsentFromOpening && s.summary.Ballots == 0 {
		return nil
	}
	var missing []string
	hash := s.e.ChangeHash(change, s.changes.corrections)
	for i := range s.e.Registrars {
		if !slices.Contains(s.changes.consents[i], hash) {
			missing = append(missing, Party{Registrar, i}.String())
		}
	}
	if missing == nil {
		return nil
	}
	return refuse(OutOfOrder, "voting has begun, so every registrar must first agree to this change: it lacks the consent of %s", strings.Join(missing, " and "))
}
