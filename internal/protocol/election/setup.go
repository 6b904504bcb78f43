package election

import (
	"fmt"
	"slices"
)

// setup is what the issuers and mixers have posted before the poll.
type setup struct {
	keyParts
	deals [][][]byte // by class or by batch, then by issuer
	// partsOwed is the number of confirmations and MixerKey entries that keys waits for.
	partsOwed int
	keys      *Keys
}

func newSetup(e *Election) setup {
	deals, confirms := len(e.Classes), len(e.Classes)
	if e.MakesKeysTogether() {
		deals, confirms = e.KeyBatches(), 1
	}
	return setup{keyParts: newKeyParts(e), deals: byIssuer[[]byte](e, deals), partsOwed: confirms*len(e.Issuers) + len(e.Mixers)}
}

// checkKeysWith refuses a confirmation or MixerKey that would complete joint keys that are unusable.
func (u *setup) checkKeysWith(e *Election, entry Entry) *Refusal {
	if u.partsOwed > 1 {
		return nil
	}
	parts := keyParts{mixers: slices.Clone(u.mixers)}
	if key, ok := entry.(*MixerKey); ok {
		parts.add(key)
	}
	_, refusal := parts.joinMixers(e) // A confirmation's own check has found its keys usable.
	return refusal
}

func (u *setup) addKeyPart(e *Election, entry Entry) {
	u.add(entry)
	u.partsOwed--
	if u.partsOwed == 0 {
		u.keys, _ = u.join(e) // The entry has passed checkKeysWith.
	}
}

// undealt returns the first issuer without a deal for a class, or -1.
func (u *setup) undealt(class int) int {
	return slices.IndexFunc(u.deals[class], func(deal []byte) bool { return deal == nil })
}

// owedBy says what an issuer can do next for the credential keys, if anything.
func (u *setup) owedBy(issuer int) string {
	var deals, confirms int
	for class := range u.deals {
		if u.deals[class][issuer] == nil {
			deals++
		} else if u.confirms != nil && u.confirms[class][issuer] == nil && u.undealt(class) < 0 {
			confirms++
		}
	}
	if u.confirms == nil {
		return u.owedJointly(issuer, deals)
	}
	what, left := "deal its part of the credential key", deals
	if deals == 0 {
		what = "confirm the credential key"
		left = confirms
	}
	switch {
	case left == 0:
		return ""
	case len(u.deals) > 1:
		return fmt.Sprintf("%s for %d of the %d classes", what, left, len(u.deals))
	}
	return what
}

// owedJointly is owedBy where the keys are made together.
func (u *setup) owedJointly(issuer, deals int) string {
	if deals > 0 {
		return "deal its part of the credential keys"
	}
	for batch, shares := range u.joint.shares {
		if shares[issuer] == nil && u.undealt(batch) < 0 {
			return "publish its shares of the credential keys"
		}
	}
	if u.joint.roots[issuer] == nil && u.joint.unpublished() == nil {
		return "confirm the credential keys"
	}
	return ""
}

// Owed is one thing that a party still has to do before the election can go on.
type Owed struct {
	Party Party  `json:"party"`
	What  string `json:"what"`
}

func (o Owed) String() string { return o.Party.String() + " has yet to " + o.What }

// Missing lists what must be on the board before the officer can approve.
func (s *State) Missing() []Owed {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.missing()
}

func (s *State) missing() []Owed {
	if s.summary.Phase == Unstarted {
		return []Owed{{Party{Officer, 0}, "start the election"}}
	}
	if s.summary.Phase != Setup {
		return nil
	}
	var owed []Owed
	for i := range s.e.Issuers {
		if what := s.setup.owedBy(i); what != "" {
			owed = append(owed, Owed{Party{Issuer, i}, what})
		}
	}
	for i, key := range s.setup.mixers {
		if key == nil {
			owed = append(owed, Owed{Party{Mixer, i}, "post its part of the ballot key"})
		} else if s.e.Has(KindBackup) && !s.has(keyOf(&Backup{Mixer: i})) {
			owed = append(owed, Owed{Party{Mixer, i}, "show that its backup restores"})
		}
	}
	owed = append(owed, s.missingEscrow()...)
	for i, length := range s.roll.lengths {
		if length == 0 {
			owed = append(owed, Owed{Party{Registrar, i}, "publish the roll"})
		} else if length < slices.Max(s.roll.lengths) {
			owed = append(owed, Owed{Party{Registrar, i}, "add the members that another registrar has"})
		}
	}
	return owed
}

// Keys returns the joint keys, or nil while a part of them is missing.
func (s *State) Keys() *Keys {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.setup.keys
}
