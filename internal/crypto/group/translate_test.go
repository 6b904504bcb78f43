package group

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"filippo.io/edwards25519/field"
	"pgregory.net/rapid"
)

// translated compares TranslateVarTime with the single operations, and returns the roots that it gave, or nil.
func translated(t *testing.T, g Group, src, roots []byte, table Table, k []Scalar) (dst, dstRoots []byte) {
	t.Helper()
	dst, dstRoots, want := make([]byte, len(src)), make([]byte, len(src)), make([]byte, len(src))
	rooted, err := g.TranslateVarTime(dst, dstRoots, src, roots, table, k)
	err = errors.Join(err, translateSingly(g, want, src, nil, table, k))
	if err != nil || !bytes.Equal(dst, want) {
		t.Fatalf("%d sums are wrong: %v", len(k), err)
	}
	if !rooted {
		return dst, nil
	}
	return dst, dstRoots
}

func negated(t *testing.T, roots []byte) (all []byte) {
	for root := range slices.Chunk(roots, ElementSize) {
		e, err := new(field.Element).SetBytes(root)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, e.Negate(e).Bytes()...)
	}
	return all
}

// The lengths reach both kinds of table, cross a batch, and end inside a vector. The identity is an input, and 0 a scalar.
// The roots must be those that anyone can take from the output, sign and all, since a mixer stores them unsealed.
func TestTranslate(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		tuned := t.Name() == "TestTranslate/avx512" || t.Name() == "TestTranslate/avx2"
		table := g.NewTable(timesG(g, randomScalars(seeded(1), 1, 64)...), 1<<15)
		for _, n := range []int{9, 77, 1061} {
			logs := randomScalars(seeded(2), n, 64)
			k := slices.Concat(randomScalars(seeded(3), n-n/2, 64), rapid.SliceOfN(anyScalar, n/2, n/2).Example(n))
			logs[0] = Scalar{}
			k[1] = Scalar{}
			src := encoded(g, timesG(g, logs...))
			for _, guess := range [][]byte{nil, g.Roots(src), negated(t, g.Roots(src)), randomBytes(seeded(4), len(src))} {
				dst, roots := translated(t, g, src, guess, table, k)
				if tuned && !bytes.Equal(roots, g.Roots(dst)) {
					t.Errorf("the roots of %d sums are wrong", n)
				}
			}
		}
	})
}

// Each sum is the identity, or twice its element, in whichever of its forms decoding gives.
func TestTranslateInSpecialCases(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		const n = 40
		logs := randomScalars(seeded(5), n, 64)
		logs[0] = Scalar{}
		src := encoded(g, timesG(g, logs...))
		for i := range n {
			k := randomScalars(seeded(6), n, 64)
			k[i] = logs[i]
			translated(t, g, src, nil, g.Base(), k)
			k[i].Negate(&logs[i])
			translated(t, g, src, nil, g.Base(), k)
		}
	})
}

func TestTranslateNamesAnInvalidElement(t *testing.T) {
	const n, at = 50, 41
	for name, g := range curves() {
		k := randomScalars(seeded(7), n, 64)
		src := encoded(g, timesG(g, k...))
		for _, bad := range readVectors(t).Groups["ristretto255"].Invalid {
			copy(src[at*ElementSize:], bad)
			_, err := g.TranslateVarTime(make([]byte, len(src)), make([]byte, len(src)), src, nil, g.Base(), k)
			refusal, refused := errors.AsType[*DecodeError](err)
			if !refused || refusal.Index != at {
				t.Errorf("%s: %x gave %v", name, bad, err)
			}
		}
	}
}
