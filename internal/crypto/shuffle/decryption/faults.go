package decryption

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
)

// This file checks a party's own work before it leaves. A share that a hardware fault has spoiled can show
// bits of the key. A spoiled proof has the nonce of the right one, and the two together show the whole key.

// checkShares decodes some rows' bases and shares afresh, which tests every root, and compares their sums under
// random weights. A fault cannot know those weights, so 64 bits are enough.
func (p Params) checkShares(ctx context.Context, secrets []group.Scalar, keys []group.Element, bases lists.Span, shares madeShares) error {
	rows := len(shares.rows) / p.ShareSize()
	weights := randomWeights(rows)
	made, err := lists.NewReader(shares, rows, p.ShareSize(), "D3", "list of shares")
	if err != nil {
		return lists.AsFault(err)
	}
	sums, err := p.WeighRows(ctx, made, 0, weights, p.Width())
	if err != nil {
		return lists.AsFault(err)
	}
	points, giveBack := p.Borrow(rows)
	defer giveBack()
	if err := bases.Component(p.Group, points, 0); err != nil {
		return lists.AsFault(err)
	}
	wanted, err := p.multiples(secrets, vec.MultiMul(p.Group, weights, points))
	if err != nil || !slices.Equal(sums, wanted) || !slices.Equal(schnorr.Publics(p.Group, secrets), keys) {
		return lists.AsFault(lists.Failf("D5", "the shares do not match the party's keys"))
	}
	return nil
}

func randomWeights(n int) vector {
	random, weights := make([]byte, 8*n), make(vector, n)
	rand.Read(random)
	for i := range weights {
		weights[i] = group.ScalarFromUint64(binary.LittleEndian.Uint64(random[8*i:]))
	}
	return weights
}

// checkProof makes checks D1, D4 and D5, with every challenge derived afresh. The shares have passed
// checkShares, so the secrets give their batched sum without another pass over them.
func (p Params) checkProof(s Statement, secrets []group.Scalar, base group.Element, proof Proof) error {
	response, err := p.response(&proof)
	if err != nil {
		return lists.AsFault(err)
	}
	o := shareObligation{batching: p.newBatching(s)}
	if err := o.takeProof(p.Group, s.Keys, &proof, response); err != nil {
		return lists.AsFault(err)
	}
	share, err := p.multiples(vector{group.InnerProduct(o.keyWeights, secrets)}, base)
	if err != nil || vec.Weighted(p.Group, vector{o.baseScale, o.shareScale, vec.One}, base, share[0], o.rest) != (group.Element{}) {
		return lists.AsFault(lists.Failf("D5", "the proof does not match the shares"))
	}
	return nil
}

// multiples returns base times each secret, in constant time.
func (p Params) multiples(secrets []group.Scalar, base group.Element) ([]group.Element, error) {
	point, products := p.Group.NewPoints(1), p.Group.NewPoints(len(secrets))
	if err := p.Group.Decode(point, base[:]); err != nil {
		return nil, err
	}
	for c := range secrets {
		p.Group.Mul(products.Slice(c, c+1), &secrets[c], point)
	}
	return group.Elements(p.Group, products), nil
}
