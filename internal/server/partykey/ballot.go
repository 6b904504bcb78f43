package partykey

import (
	"crypto/sha512"
	"fmt"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
)

// BallotSecrets returns a mixer's part of each ballot key.
func (k *Key) BallotSecrets(e *election.Election) []group.Scalar { return k.scalars(e, "ballot key") }

// Escrows returns the entries that put a mixer's BallotSecrets in escrow.
func (k *Key) Escrows(e *election.Election, mixer int) ([]*election.Escrow, error) {
	secrets, escrows := k.BallotSecrets(e), make([]*election.Escrow, e.Width())
	for i, part := range k.scalars(e, "escrow part") {
		var err error
		if escrows[i], err = e.NewEscrow(mixer, i, secrets[i], part); err != nil {
			return nil, err
		}
	}
	return escrows, nil
}

// scalars derives one secret for each element of a ballot.
func (k *Key) scalars(e *election.Election, purpose string) []group.Scalar {
	out := make([]group.Scalar, e.Width())
	for i := range out {
		secret := k.Secret(e.ID, fmt.Sprintf("%s/%d", purpose, i))
		out[i] = group.ScalarFromWide(new(sha512.Sum512(secret[:])))
	}
	return out
}
