package election

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/dkg"
	"hustings/internal/crypto/group"
)

// Escrow shares one of a mixer's keys, where the manifest names custodians. The
// key is the sum of two parts, so neither group of holders can use it alone.
// Election.NewEscrow makes it.
type Escrow struct {
	Mixer int
	// Element says which of the mixer's keys this is, from 0.
	Element int
	// Deals holds the deal of each part, in the order of HolderRoles.
	Deals [2][]byte
}

// EscrowConfirm is a mixer's or a custodian's statement that every share dealt to it is
// valid. In the record its kinds are called mixer-hold and custodian-hold.
type EscrowConfirm struct{ Holder Party }

// HolderRoles lists the two groups that hold a mixer's key in escrow.
var HolderRoles = [2]Role{Mixer, Custodian}

// Kind implements Entry.
func (*Escrow) Kind() Kind { return KindEscrow }

func (x *Escrow) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	number(c, &x.Element, 1)
	if x.Element >= c.e.Width() {
		c.fail("names key %d of %d", x.Element+1, c.e.Width())
	}
	c.sized(&x.Deals[0])
	c.sized(&x.Deals[1])
}

func (x *Escrow) key() uniqueKey { return keyFor(KindEscrow, x.Mixer, x.Element, 0) }
func (x *Escrow) apply(s *State) { s.mixers[x.Mixer].escrows++ }

func (x *Escrow) check(s *State) *Refusal {
	if s.setup.mixers[x.Mixer] == nil {
		return refuse(TooEarly, "too early for an escrow: %s has not posted its key", Party{Mixer, x.Mixer})
	}
	return nil
}

func (x *Escrow) verify(s *State) *Refusal {
	if err := s.e.checkEscrow(x, s.setup.mixers[x.Mixer].Keys[x.Element]); err != nil {
		return refuse(Forged, "the escrow of %s: %v", Party{Mixer, x.Mixer}, err)
	}
	return nil
}

// Kind implements Entry.
func (x *EscrowConfirm) Kind() Kind { return byRole(x.Holder, KindMixerHold, KindCustodianHold) }

func (x *EscrowConfirm) fields(c *codec) { c.party(x.Holder.Role, &x.Holder.Index) }
func (x *EscrowConfirm) key() uniqueKey  { return keyFor(x.Kind(), x.Holder.Index, 0, 0) }

func (*EscrowConfirm) check(s *State) *Refusal {
	if owed := s.unescrowed(); owed != nil {
		return refuse(TooEarly, "too early to confirm shares: %s has not put its key in escrow", owed[0].Party)
	}
	return nil
}

func byRole(holder Party, mixer, custodian Kind) Kind {
	if holder.Role == Custodian {
		return custodian
	}
	return mixer
}

// HolderThreshold is how many holders of a role it takes to use their part of a
// mixer's key: 5 of the other 6 mixers, and 2 of 3 custodians.
func (m *Manifest) HolderThreshold(role Role) int {
	if role == Custodian {
		return Majority(len(m.Custodians))
	}
	others := len(m.Mixers) - 1
	return max(others-1, Majority(others))
}

// EscrowHolders returns the parties of a role that hold shares of a mixer's keys. A
// holder's number in the sharing is its place in this list, from 1.
func (m *Manifest) EscrowHolders(role Role, mixer int) []Party {
	var holders []Party
	for i := range m.Cards(role) {
		if p := (Party{role, i}); p != (Party{Mixer, mixer}) {
			holders = append(holders, p)
		}
	}
	return holders
}

// HolderNumber returns a holder's number in the sharing of a mixer's keys, or 0.
func (m *Manifest) HolderNumber(holder Party, mixer int) int {
	return slices.Index(m.EscrowHolders(holder.Role, mixer), holder) + 1
}

func (e *Election) sharing(x *Escrow, role Role) (dkg.Sharing[group.Element], []byte) {
	return dkg.Sharing[group.Element]{
		Group:     dkg.BallotGroup(e.Group),
		Election:  e.ID,
		Purpose:   fmt.Sprintf("escrow/%s/%d", role, x.Element),
		Dealer:    x.Mixer + 1,
		Threshold: e.HolderThreshold(role),
		Holders:   len(e.EscrowHolders(role, x.Mixer)),
	}, x.Deals[slices.Index(HolderRoles[:], role)]
}

// NewEscrow shares a mixer's secret key for one element. The other mixers get
// part, which must be uniform and secret, and the custodians the rest.
func (e *Election) NewEscrow(mixer, element int, secret, part group.Scalar) (*Escrow, error) {
	x := &Escrow{Mixer: mixer, Element: element}
	parts := [2]group.Scalar{part, *new(group.Scalar).Subtract(&secret, &part)}
	for i, role := range HolderRoles {
		var boxes [][32]byte
		for _, holder := range e.EscrowHolders(role, mixer) {
			card, _ := e.Card(holder)
			boxes = append(boxes, card.BoxKey)
		}
		sharing, _ := e.sharing(x, role)
		var err error
		if x.Deals[i], err = sharing.Deal(dkg.Scalar(parts[i].Bytes()), boxes); err != nil {
			return nil, err
		}
	}
	return x, nil
}

// checkEscrow makes the checks that need no secret key: both deals, that every holder
// has a usable public key, and that the parts add up to the mixer's key.
func (e *Election) checkEscrow(x *Escrow, key group.Element) error {
	var parts []group.Element
	for _, role := range HolderRoles {
		sharing, deal := e.sharing(x, role)
		commitments, err := sharing.Check(deal)
		for holder := 1; holder <= sharing.Holders && err == nil; holder++ {
			_, err = commitments.At(sharing.Group, holder)
		}
		if err != nil {
			return fmt.Errorf("the deal to each %s: %w", role, err)
		}
		parts = append(parts, commitments[0])
	}
	g := dkg.BallotGroup(e.Group)
	if sum, err := g.SumVarTime([]dkg.Scalar{g.SmallScalar(1), g.SmallScalar(1)}, parts); err != nil || sum != key {
		return errors.New("the two parts do not add up to the mixer's key")
	}
	return nil
}

// HolderKeys returns the public keys of a holder's shares, from all the Escrow
// entries of one mixer.
func (e *Election) HolderKeys(escrows []*Escrow, holder Party) ([]group.Element, error) {
	keys := make([]group.Element, e.Width())
	for _, x := range escrows {
		sharing, deal := e.sharing(x, holder.Role)
		commitments, err := sharing.Check(deal)
		if err == nil {
			keys[x.Element], err = commitments.At(sharing.Group, e.HolderNumber(holder, x.Mixer))
		}
		if err != nil {
			return nil, fmt.Errorf("the escrow of %s: %w", Party{Mixer, x.Mixer}, err)
		}
	}
	return keys, nil
}

// HolderSecrets opens and checks the shares whose public keys HolderKeys gives.
func (e *Election) HolderSecrets(escrows []*Escrow, holder Party, box *ecdh.PrivateKey) ([]group.Scalar, error) {
	secrets := make([]group.Scalar, e.Width())
	for _, x := range escrows {
		sharing, deal := e.sharing(x, holder.Role)
		share, err := sharing.Open(deal, e.HolderNumber(holder, x.Mixer), box)
		if err == nil {
			secrets[x.Element], err = group.DecodeScalar(share[:])
		}
		if err != nil {
			return nil, fmt.Errorf("the escrow of %s: %w", Party{Mixer, x.Mixer}, err)
		}
	}
	return secrets, nil
}

// Escrows returns a mixer's Escrow entries among notices, in the log's order.
func Escrows(notices []Notice, mixer int) []*Escrow {
	var escrows []*Escrow
	for _, n := range notices {
		if x, ok := n.Entry.(*Escrow); ok && x.Mixer == mixer {
			escrows = append(escrows, x)
		}
	}
	return escrows
}

// NewEscrowConfirm opens every share that the notices deal to a holder, and confirms them.
func (e *Election) NewEscrowConfirm(notices []Notice, holder Party, box *ecdh.PrivateKey) (*EscrowConfirm, error) {
	for mixer := range e.Mixers {
		if holder == (Party{Mixer, mixer}) {
			continue
		}
		escrows := Escrows(notices, mixer)
		if len(escrows) < e.Width() {
			return nil, refuse(TooEarly, "%s has not put its key in escrow yet", Party{Mixer, mixer})
		}
		if _, err := e.HolderSecrets(escrows, holder, box); err != nil {
			return nil, err
		}
	}
	return &EscrowConfirm{holder}, nil
}

// unescrowed lists the mixers that owe an Escrow entry.
func (s *State) unescrowed() (owed []Owed) {
	for i := range s.mixers {
		if s.mixers[i].escrows < s.e.Width() {
			owed = append(owed, Owed{Party{Mixer, i}, "put its key in escrow"})
		}
	}
	return owed
}

// missingEscrow lists what the custodians' scheme needs before the poll opens.
func (s *State) missingEscrow() []Owed {
	if len(s.e.Custodians) == 0 {
		return nil
	}
	owed := s.unescrowed()
	if owed != nil {
		return owed
	}
	for _, role := range HolderRoles {
		for i := range s.e.Cards(role) {
			if !s.has(keyOf(&EscrowConfirm{Party{role, i}})) {
				owed = append(owed, Owed{Party{role, i}, "confirm its shares of the mixers' keys"})
			}
		}
	}
	return owed
}
