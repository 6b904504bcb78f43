package decryption

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
)

// glitching is a group in which one multiplication by a secret uses a wrong scalar.
type glitching struct {
	group.Group
	// left counts down to that multiplication.
	left atomic.Int64
}

func (g *glitching) scalar(k group.Scalar) group.Scalar {
	if g.left.Add(-1) == 0 {
		return vec.Add(k, vec.One)
	}
	return k
}

func (g *glitching) Mul(dst group.Points, k *group.Scalar, src group.Points) {
	g.Group.Mul(dst, new(g.scalar(*k)), src)
}

func (g *glitching) EncodeMul(dst [][]byte, k []group.Scalar, src group.Points) {
	k = slices.Clone(k)
	for c := range k {
		k[c] = g.scalar(k[c])
	}
	g.Group.EncodeMul(dst, k, src)
}

func TestNoShareOrProofLeavesThatAFaultHasSpoiled(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 1, 2)
	prover, base := Statement{Prover: "mixer:1", Keys: schnorr.Publics(p.Group, p.secrets[0])}, group.Element(p.ballots)
	right := must(p.ProveRow(t.Context(), prover, p.secrets[0], base))
	faulty := &glitching{Group: p.Group}
	p.Group = faulty
	for at := int64(1); faulty.left.Load() <= 0; at++ {
		faulty.left.Store(at)
		made, err := p.ProveRow(t.Context(), prover, p.secrets[0], base)
		if refused := errors.Is(err, lists.ErrFault) && made == nil; !refused && !bytes.Equal(made, right) {
			t.Errorf("after a fault in multiplication %d, spoiled work left, with the error %v", at, err)
		}
	}
}

func TestNoShareLeavesUnderAKeyThatChangedInMemory(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 9, 2)
	secrets, keys := p.secrets[0], schnorr.Publics(p.Group, p.secrets[0])
	flip := lists.Work{Progress: func(float64) { secrets[1] = vec.Add(secrets[1], vec.One) }}
	var left []byte
	err := p.Shares(t.Context(), secrets, keys, p.list(p.ballots), p.count, collect(&left), flip)
	if len(left) > 0 || !errors.Is(err, lists.ErrFault) || lists.IsVerdict(err) {
		t.Errorf("%d bytes of shares left, with the error %v", len(left), err)
	}
}
