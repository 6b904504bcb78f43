package election_test

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/protocol/election"
)

// breakRoots has one member vote. Each entry comes first with other numbers for its root,
// two of which also fit the curve's equation. Any of them would be a second spelling.
func (s *story) breakRoots() {
	wrong := func(root blindsig.Root, try func(string, blindsig.Root)) {
		y := new(big.Int).SetBytes(root[:])
		encode := func(n *big.Int) blindsig.Root { return blindsig.Root(n.FillBytes(make([]byte, len(root)))) }
		try("negated", encode(new(big.Int).Sub(fp.Modulus(), y)))
		try("unreduced", encode(new(big.Int).Add(fp.Modulus(), y)))
		try("off the curve", encode(new(big.Int).Xor(y, big.NewInt(1))))
	}
	voter := s.NewVoters(1)[0]
	claim, ballot := *voter.Claim, *s.ballot(voter)
	wrong(claim.Root, func(how string, root blindsig.Root) {
		changed := claim
		changed.Root = root
		s.refuseRaw("L17 root "+how, election.Forged, s.Encode(&changed))
	})
	s.Post(&claim)
	wrong(ballot.Root, func(how string, root blindsig.Root) {
		changed := ballot
		changed.Root = root
		s.refuseRaw("L20 root "+how, election.Forged, s.Encode(&changed))
	})
	s.Post(&ballot)
}
