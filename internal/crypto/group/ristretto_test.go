package group

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/gtank/ristretto255"
)

// These tests compare each arithmetic with an independent implementation.

// FuzzDecode reads the input as a vector, and skips each element that it refuses.
func FuzzDecode(f *testing.F) {
	v := readVectors(f).Groups["ristretto255"]
	for i, bad := range v.Invalid {
		f.Add([]byte(slices.Concat(v.Multiples[i%len(v.Multiples)], bad, v.Multiples[1])))
	}
	candidates := randomBytes(seeded(4), 500*ElementSize)
	for i := 0; i < len(candidates); i += ElementSize {
		candidates[i] &^= 1
		candidates[i+31] &^= 0x80
	}
	f.Add(candidates)
	groups := curves()
	f.Fuzz(func(t *testing.T, input []byte) {
		for name, g := range groups {
			for src := input[:len(input)/ElementSize*ElementSize]; len(src) > 0; {
				p := g.NewPoints(len(src) / ElementSize)
				failure := &DecodeError{Index: p.Len()}
				errors.As(g.Decode(p, src), &failure)
				read := min(failure.Index+1, p.Len())
				for i := range read {
					e := src[i*ElementSize:][:ElementSize]
					if _, err := new(ristretto255.Element).SetCanonicalBytes(e); (err == nil) != (i < failure.Index) {
						t.Fatalf("%s disagrees on %x, of which the library says %v", name, e, err)
					}
				}
				if !bytes.HasPrefix(src, encoded(g, p.Slice(0, failure.Index))) {
					t.Fatalf("%s encodes %x differently", name, src)
				}
				src = src[read*ElementSize:]
			}
		}
	})
}

// FuzzArithmetic reads the input as terms of 96 bytes: 64 for an element and 32 for a scalar.
func FuzzArithmetic(f *testing.F) {
	for _, c := range readVectors(f).Groups["ristretto255"].Uniform {
		f.Add(bytes.Repeat(c.Input, 3))
	}
	f.Add(make([]byte, 96*9))
	f.Add(bytes.Repeat([]byte{0xff}, 96*9))
	f.Add(randomBytes(seeded(5), 96*1100))
	groups := curves()
	f.Fuzz(func(t *testing.T, input []byte) {
		n := len(input) / 96
		if n == 0 {
			return
		}
		uniform, k := input[:64*n], make([]Scalar, n)
		var first *ristretto255.Scalar
		var elements, products, bases, sums []byte
		total := ristretto255.NewIdentityElement()
		for i := range n {
			var wide [64]byte
			copy(wide[:32], input[64*n+32*i:])
			k[i] = ScalarFromWide(&wide)
			s, _ := ristretto255.NewScalar().SetUniformBytes(wide[:])
			e, _ := new(ristretto255.Element).SetUniformBytes(uniform[64*i:][:64])
			if i == 0 {
				first = s
			}
			var r ristretto255.Element
			elements = append(elements, e.Bytes()...)
			products = append(products, r.ScalarMult(first, e).Bytes()...)
			bases = append(bases, r.ScalarBaseMult(s).Bytes()...)
			sums = append(sums, r.Add(&r, e).Bytes()...)
			total.Add(total, r.ScalarMult(s, e))
		}
		for name, g := range groups {
			p, q := g.NewPoints(n), g.NewPoints(n)
			check := func(what string, got Points, want []byte) {
				if !bytes.Equal(encoded(g, got), want) {
					t.Fatalf("%s %s differs from the library", name, what)
				}
			}
			g.FromUniform(p, uniform)
			check("FromUniform", p, elements)
			g.Mul(q, &k[0], p)
			check("Mul", q, products)
			direct := make([]byte, len(products))
			g.EncodeMul([][]byte{direct}, [][]byte{make([]byte, len(direct))}, k[:1], p)
			if !bytes.Equal(direct, products) {
				t.Fatalf("%s EncodeMul differs from the library", name)
			}
			g.Base().Mul(q, k)
			check("Table.Mul", q, bases)
			g.Add(q, q, p)
			check("Add", q, sums)
			g.MultiMulVarTime(q.Slice(0, 1), k, p)
			check("MultiMulVarTime", q.Slice(0, 1), total.Bytes())
		}
	})
}

func BenchmarkRistretto(b *testing.B) {
	const most = 1 << 20
	source := seeded(6)
	k, weights, uniform := randomScalars(source, most, 64), randomScalars(source, most, 16), randomBytes(source, 64*4096)
	in, out, buffer := Ristretto255().NewPoints(most), Ristretto255().NewPoints(most), make([]byte, most*ElementSize)
	Ristretto255().Base().MulVarTime(in, k)
	encodings := encoded(Ristretto255(), in.Slice(0, 4096))
	roots := Ristretto255().Roots(encodings)
	short, long := []int{1, 2, 3, 8, 4096}, []int{1, 2, 4, 8, 32, 128, 200, 1 << 10, 1 << 14, 50_000, most}
	for _, op := range []struct {
		name  string
		sizes []int
		run   func(g Group, n int)
	}{
		{"Decode", short, func(g Group, n int) { _ = g.Decode(out.Slice(0, n), encodings[:n*ElementSize]) }},
		{"DecodeWithRoots", short, func(g Group, n int) {
			_ = g.DecodeWithRoots(out.Slice(0, n), encodings[:n*ElementSize], roots[:n*ElementSize])
		}},
		{"Encode", short, func(g Group, n int) { g.Encode(buffer[:n*ElementSize], in.Slice(0, n)) }},
		{"FromUniform", short, func(g Group, n int) { g.FromUniform(out.Slice(0, n), uniform[:64*n]) }},
		{"Add", short, func(g Group, n int) { g.Add(out.Slice(0, n), in.Slice(0, n), in.Slice(n, 2*n)) }},
		{"Mul", short, func(g Group, n int) { g.Mul(out.Slice(0, n), &k[0], in.Slice(0, n)) }},
		{"EncodeMul", short, func(g Group, n int) {
			g.EncodeMul([][]byte{buffer[:n*ElementSize]}, [][]byte{buffer[:n*ElementSize]}, k[:1], in.Slice(0, n))
		}},
		{"EncodeMulByTen", short, func(g Group, n int) {
			ten := slices.Repeat([][]byte{buffer[:n*ElementSize]}, 10)
			g.EncodeMul(ten, ten, k[:10], in.Slice(0, n))
		}},
		{"Base", short, func(g Group, n int) { g.Base().Mul(out.Slice(0, n), k[:n]) }},
		{"BaseVarTime", short, func(g Group, n int) { g.Base().MulVarTime(out.Slice(0, n), k[:n]) }},
		{"NewTable", []int{1}, func(g Group, n int) { g.NewTable(in.Slice(0, 1), 100).Mul(out.Slice(0, n), k[:n]) }},
		{"MultiMul", long, func(g Group, n int) { g.MultiMulVarTime(out.Slice(0, 1), k[:n], in.Slice(0, n)) }},
		{"MultiMul128", long, func(g Group, n int) { g.MultiMulVarTime(out.Slice(0, 1), weights[:n], in.Slice(0, n)) }},
	} {
		for name, g := range curves() {
			for _, n := range op.sizes {
				b.Run(fmt.Sprintf("%s/%s/%d", op.name, name, n), func(b *testing.B) {
					op.run(g, min(n, 2)) // builds the tables
					for b.Loop() {
						op.run(g, n)
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/element")
				})
			}
		}
	}
}

// FuzzRoots reads the input as encodings, and spoils their roots with noise.
func FuzzRoots(f *testing.F) {
	v := readVectors(f).Groups["ristretto255"]
	valid := encoded(Ristretto255(), timesG(Ristretto255(), randomScalars(seeded(7), 77, 64)...))
	f.Add(valid, []byte{})
	f.Add(valid, append(make([]byte, 40*ElementSize), 1))
	f.Add(valid, randomBytes(seeded(8), len(valid)))
	for _, bad := range v.Invalid {
		f.Add(slices.Concat(valid[:9*ElementSize], []byte(bad)), []byte{})
	}
	groups := curves()
	f.Fuzz(func(t *testing.T, src, noise []byte) {
		src = src[:len(src)/ElementSize*ElementSize]
		roots := make([]byte, len(src))
		for i := 0; i < len(src); i += ElementSize {
			copy(roots[i:], Ristretto255().Roots(src[i:i+ElementSize]))
		}
		for name, g := range groups {
			if all := g.Roots(src); all != nil && !bytes.Equal(all, roots) {
				t.Fatalf("%s gives other roots", name)
			}
		}
		subtle.XORBytes(roots, roots, noise)
		for name, g := range groups {
			plain, helped := g.NewPoints(len(src)/ElementSize), g.NewPoints(len(src)/ElementSize)
			want, got := g.Decode(plain, src), g.DecodeWithRoots(helped, src, roots)
			if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(helped, plain) {
				t.Fatalf("%s decodes differently with roots: %v, not %v", name, got, want)
			}
		}
	})
}
