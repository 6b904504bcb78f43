package shuffletest

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
)

// Faulty is a group on a machine that flips one bit, in an operand or a result of one step.
type Faulty struct {
	group.Group
	mu     sync.Mutex
	left   int // counts down to that step
	random *rand.Rand
}

// NewFaulty returns such a group. The seed chooses the bits.
func NewFaulty(g group.Group, seed uint64) *Faulty {
	return &Faulty{Group: g, random: rand.New(rand.NewPCG(seed, 0))}
}

// Steps puts the fault in each step of the loop's body in turn, from the first.
func (g *Faulty) Steps() iter.Seq[int] {
	return func(yield func(int) bool) {
		for step := 1; g.left <= 0; step++ {
			g.left = step
			if !yield(step) {
				return
			}
		}
	}
}

// strikes is one step. If it is the faulty one, it returns the place of the fault among n.
func (g *Faulty) strikes(n int) (int, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.left--
	if g.left != 0 || n == 0 {
		return 0, false
	}
	return g.random.IntN(n), true
}

// FlipBytes is a step that may flip a bit of b.
func (g *Faulty) FlipBytes(b []byte) {
	if bit, struck := g.strikes(8 * len(b)); struck {
		b[bit/8] ^= 1 << (bit % 8)
	}
}

// FlipScalars returns k, or a copy with a low bit of one scalar flipped.
func (g *Faulty) FlipScalars(k []group.Scalar) []group.Scalar {
	const bits = 128
	bit, struck := g.strikes(bits * len(k))
	if !struck {
		return k
	}
	k = slices.Clone(k)
	encoded := k[bit/bits].Bytes()
	encoded[bit%bits/8] ^= 1 << (bit % 8)
	k[bit/bits], _ = group.DecodeScalar(encoded) // Next to no scalar is so near the order that this fails.
	return k
}

// flipPoints doubles one point. A flipped coordinate would mostly give no element at all, which is easier to find.
func (g *Faulty) flipPoints(p group.Points) {
	if i, struck := g.strikes(p.Len()); struck {
		one := p.Slice(i, i+1)
		g.Add(one, one, one)
	}
}

// DecodeWithRoots implements group.Group.
func (g *Faulty) DecodeWithRoots(dst group.Points, src, roots []byte) error {
	defer g.flipPoints(dst)
	return g.Group.DecodeWithRoots(dst, src, roots)
}

// Run implements group.Group.
func (g *Faulty) Run(slots []group.Points, inputs int, steps []group.Step) {
	g.Group.Run(slots, inputs, steps)
	for _, slot := range slots {
		g.flipPoints(slot)
	}
}

// Mul implements group.Group.
func (g *Faulty) Mul(dst group.Points, k *group.Scalar, src group.Points) {
	g.Group.Mul(dst, &g.FlipScalars([]group.Scalar{*k})[0], src)
}

// EncodeMul implements group.Group.
func (g *Faulty) EncodeMul(dst, roots [][]byte, k []group.Scalar, src group.Points) {
	g.Group.EncodeMul(dst, roots, g.FlipScalars(k), src)
	for c := range dst {
		g.FlipBytes(dst[c])
		g.FlipBytes(roots[c])
	}
}

// MultiMulVarTime implements group.Group.
func (g *Faulty) MultiMulVarTime(dst group.Points, k []group.Scalar, p group.Points) {
	g.Group.MultiMulVarTime(dst, g.FlipScalars(k), p)
}
