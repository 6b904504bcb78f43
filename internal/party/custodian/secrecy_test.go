package custodian_test

import (
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
)

func TestOneHonestMixerKeepsItsKeyFromCustodiansAndTheOtherMixers(t *testing.T) {
	bugtest.Expect(t, "journal/custodians-and-secrecy.md", "have the honest mixer's key")
	const honest = 0
	p := electiontest.New(t, electiontest.Config{Mixers: 7, Custodians: 3})
	p.Open()
	var key group.Scalar
	for _, role := range election.HolderRoles {
		holders := p.EscrowHolders(role, honest)[:p.HolderThreshold(role)]
		var numbers []int
		for _, holder := range holders {
			numbers = append(numbers, p.HolderNumber(holder, honest))
		}
		weights, err := decryption.Lagrange(numbers)
		if err != nil {
			t.Fatal(err)
		}
		for i, holder := range holders {
			shares, err := p.HolderSecrets(election.Escrows(p.State.Notices(0), honest), holder, p.Key(role, holder.Index).Box())
			if err != nil {
				t.Fatal(err)
			}
			key.MultiplyAdd(&weights[i], &shares[0], &key)
		}
	}
	if key.Equal(&p.MixerSecrets(honest)[0]) == 1 {
		t.Error("five mixers and two custodians have the honest mixer's key")
	}
}
