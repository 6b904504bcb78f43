package election

import (
	"slices"

	"hustings/internal/crypto/dkg"
)

// setup is what the issuers and mixers have posted before the poll.
type setup struct {
	deals    [][]byte
	confirms []*Confirm
	mixers   []*MixerKey
	backups  []bool
	keys     *Keys
}

func newSetup(e *Election) setup {
	return setup{
		deals:    make([][]byte, len(e.Issuers)),
		confirms: make([]*Confirm, len(e.Issuers)),
		mixers:   make([]*MixerKey, len(e.Mixers)),
		backups:  make([]bool, len(e.Mixers)),
	}
}

// checkConfirm compares a confirmation with the outcome of the deals.
func (s *State) checkConfirm(c *Confirm) *Refusal {
	joint, shares, err := dkg.Combine(s.e.Blind, s.e.IssuerThreshold, len(s.e.Issuers), s.setup.deals)
	if err != nil {
		return refuse(Forged, "the issuers' deals: %v", err)
	}
	if c.Joint != joint || !slices.Equal(c.Shares, shares) {
		return refuse(Forged, "%s confirms a key that the deals do not give", Party{Issuer, c.Issuer})
	}
	return nil
}

// keysWith returns the joint keys that a Confirm or MixerKey would complete, or
// nil if more are needed.
func (s *State) keysWith(entry Entry) (*Keys, *Refusal) {
	confirms, mixers := slices.Clone(s.setup.confirms), slices.Clone(s.setup.mixers)
	switch entry := entry.(type) {
	case *Confirm:
		confirms[entry.Issuer] = entry
	case *MixerKey:
		mixers[entry.Mixer] = entry
	}
	if slices.Contains(confirms, nil) || slices.Contains(mixers, nil) {
		return nil, nil
	}
	return s.e.joinKeys(confirms, mixers)
}

// Owed is something that the election waits for from one party.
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
	for i, deal := range s.setup.deals {
		if deal == nil {
			owed = append(owed, Owed{Party{Issuer, i}, "deal its part of the credential key"})
		} else if s.setup.confirms[i] == nil && s.undealt() < 0 {
			owed = append(owed, Owed{Party{Issuer, i}, "confirm the credential key"})
		}
	}
	for i, key := range s.setup.mixers {
		if key == nil {
			owed = append(owed, Owed{Party{Mixer, i}, "post its part of the ballot key"})
		} else if !s.setup.backups[i] {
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

// undealt returns the first issuer without a deal, or -1.
func (s *State) undealt() int {
	return slices.IndexFunc(s.setup.deals, func(deal []byte) bool { return deal == nil })
}

// Keys returns the joint keys, or nil while a part of them is missing.
func (s *State) Keys() *Keys {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.setup.keys
}
