package group

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/crypto/group/scalar"
)

// curves are the implementations of ristretto255 that can run here.
func curves() map[string]Group {
	groups := map[string]Group{}
	for _, p := range paths() {
		groups[p.name] = newRistretto(p.arithmetic)
	}
	return groups
}

// The other tests run on the paths that this build and processor have. A release refuses this test's skip.
func TestEveryPathIsTested(t *testing.T) {
	for _, name := range []string{"avx512", "avx2", "portable"} {
		if curves()[name] == nil {
			t.Skipf("the path %s cannot run here", name)
		}
	}
}

func forEachGroup(t *testing.T, test func(*testing.T, Group)) {
	groups := curves()
	groups["small"] = TestSmall()
	for name, g := range groups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, g)
		})
	}
}

func seeded(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

func randomBytes(source *rand.ChaCha8, n int) []byte {
	b := make([]byte, n)
	_, _ = source.Read(b)
	return b
}

// randomScalars returns n scalars of the given number of bytes, at most 64, reduced.
func randomScalars(source *rand.ChaCha8, n, size int) []Scalar {
	k := make([]Scalar, n)
	for i := range k {
		var wide [64]byte
		copy(wide[:], randomBytes(source, size))
		k[i] = ScalarFromWide(&wide)
	}
	return k
}

// anyScalar favours values whose digits are extreme: runs of one byte, and their negations.
var anyScalar = rapid.Custom(func(t *rapid.T) Scalar {
	var wide [64]byte
	size := rapid.SampledFrom([]int{0, 1, 3, 16, 31, 32, 64}).Draw(t, "size")
	if rapid.Bool().Draw(t, "run") {
		copy(wide[:], bytes.Repeat([]byte{rapid.SampledFrom([]byte{1, 0x77, 0x80, 0x88, 0xff}).Draw(t, "byte")}, size))
	} else {
		copy(wide[:], randomBytes(seeded(rapid.Byte().Draw(t, "seed")), size))
	}
	s := ScalarFromWide(&wide)
	if rapid.Bool().Draw(t, "negate") {
		s.Negate(&s)
	}
	return s
})

func encoded(g Group, p Points) []byte {
	b := make([]byte, p.Len()*ElementSize)
	g.Encode(b, p)
	return b
}

// timesG returns the elements whose logarithms are k.
func timesG(g Group, k ...Scalar) Points {
	p := g.NewPoints(len(k))
	g.Base().Mul(p, k)
	return p
}

func scaled(k *Scalar, logs []Scalar) []Scalar {
	products := make([]Scalar, len(logs))
	for i := range logs {
		products[i].Multiply(k, &logs[i])
	}
	return products
}

func wantLogs(t rapid.TB, g Group, what string, got Points, logs ...Scalar) {
	t.Helper()
	if !bytes.Equal(encoded(g, got), encoded(g, timesG(g, logs...))) {
		t.Fatalf("%s is wrong on %d elements", what, len(logs))
	}
}

func TestOperationsAgreeWithLogarithms(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		rapid.Check(t, func(t *rapid.T) {
			n := rapid.IntRange(0, 41).Draw(t, "n")
			x, y := rapid.SliceOfN(anyScalar, n, n).Draw(t, "x"), rapid.SliceOfN(anyScalar, n, n).Draw(t, "y")
			k := anyScalar.Draw(t, "k")
			sums, differences := make([]Scalar, n), make([]Scalar, n)
			for i := range n {
				sums[i].Add(&x[i], &y[i])
				differences[i].Subtract(&x[i], &y[i])
			}
			// The result is a slice, to show that its neighbours are left alone.
			a, b, whole := timesG(g, x...), timesG(g, y...), g.NewPoints(n+10)
			out := whole.Slice(1, n+1)

			g.Sub(out, a, b)
			wantLogs(t, g, "Sub", out, differences...)
			g.Add(out, a, b)
			wantLogs(t, g, "Add", out, sums...)
			direct := make([]byte, n*ElementSize)
			g.EncodeMul([][]byte{direct}, [][]byte{make([]byte, len(direct))}, []Scalar{k}, out)
			g.Mul(out, &k, out)
			if !bytes.Equal(direct, encoded(g, out)) {
				t.Fatalf("EncodeMul is wrong on %d elements", n)
			}
			wantLogs(t, g, "Mul in place", out, scaled(&k, sums)...)
			if err := g.Decode(out, encoded(g, a)); err != nil {
				t.Fatal(err)
			}
			wantLogs(t, g, "Decode", out, x...)
			total := timesG(g, k)
			g.MultiMulVarTime(total, y, out)
			wantLogs(t, g, "MultiMulVarTime", total, InnerProduct(x, y))
			g.Sub(out, a, out)
			wantLogs(t, g, "Sub in place", whole, make([]Scalar, n+10)...)
		})
	})
}

func TestTablesOfEverySize(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		logs := randomScalars(seeded(1), 1, 64)
		for _, log := range append(logs, Scalar{}) {
			for _, uses := range []int{0, 1, tableUses, 1000, 1 << 30} {
				table := g.NewTable(timesG(g, log), uses)
				for _, n := range []int{0, 1, 2, 19} {
					k, out := rapid.SliceOfN(anyScalar, n, n).Example(uses), g.NewPoints(n)
					table.Mul(out, k)
					wantLogs(t, g, "Table.Mul", out, scaled(&log, k)...)
					out = g.NewPoints(n)
					table.MulVarTime(out, k)
					wantLogs(t, g, "Table.MulVarTime", out, scaled(&log, k)...)
				}
			}
		}
	})
}

// The length reaches the table that is read by address, and ends inside a vector.
func TestLongMulVarTime(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		k := slices.Concat(randomScalars(seeded(2), 1000, 64), rapid.SliceOfN(anyScalar, 101, 101).Example(1))
		for _, log := range append(randomScalars(seeded(1), 1, 64), Scalar{}) {
			for _, uses := range []int{1 << 15, 1 << 21} {
				got := g.NewPoints(len(k))
				g.NewTable(timesG(g, log), uses).MulVarTime(got, k)
				wantLogs(t, g, "Table.MulVarTime", got, scaled(&log, k)...)
			}
		}
	})
}

// The sizes reach every method and most digit widths, and cross each batch boundary.
func TestLongMultiMul(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		source := seeded(2)
		const distinct, most = 2051, 1<<18 + 3
		logs, index := randomScalars(source, distinct, 64), make([]uint32, most)
		for i := range index {
			index[i] = uint32(source.Uint64() % distinct)
		}
		points, allLogs := g.NewPoints(most), make(smallPoints, most)
		g.Gather(points, timesG(g, logs...), index)
		gather(allLogs, logs, index)
		check := func(k []Scalar) {
			t.Helper()
			sum := g.NewPoints(1)
			g.MultiMulVarTime(sum, k, points.Slice(0, len(k)))
			wantLogs(t, g, "MultiMulVarTime", sum, InnerProduct(k, allLogs[:len(k)]))
		}
		for _, n := range []int{50, 128, 129, 300, 1001, 4099, 20_001} {
			for _, size := range []int{0, 1, 3, 8, 16, 64} {
				check(randomScalars(source, n, size))
			}
			check(slices.Repeat(randomScalars(source, 1, 64), n))
			check(rapid.SliceOfN(anyScalar, n, n).Example(n))
		}
		check(randomScalars(source, most, 5))
	})
}

// A decoded element, and a difference of two equal ones, may be any of four points of the curve.
// One identity in a batch must not spoil the inversion that the others share.
func TestEncodeMulOnEveryFormOfTheIdentity(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		const n = 64
		p, q := g.NewPoints(n), g.NewPoints(n)
		g.FromUniform(p, randomBytes(seeded(9), 64*n))
		if err := g.Decode(q, encoded(g, p)); err != nil {
			t.Fatal(err)
		}
		g.Sub(p.Slice(0, n-9), p.Slice(0, n-9), q.Slice(0, n-9))
		for _, k := range append(randomScalars(seeded(10), 8, 64), Scalar{}, ScalarFromUint64(2)) {
			got := make([]byte, n*ElementSize)
			g.EncodeMul([][]byte{got}, [][]byte{make([]byte, len(got))}, []Scalar{k}, p)
			g.Mul(q, &k, p)
			if !bytes.Equal(got, encoded(g, q)) {
				t.Fatalf("EncodeMul by %x is wrong", k.Bytes())
			}
		}
	})
}

// With seven scalars, a batch of products ends between two products of one vector.
func TestEncodeMulWithSeveralScalars(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		one := ScalarFromUint64(1)
		logs := append(randomScalars(seeded(3), 170, 64), Scalar{})
		k := append(randomScalars(seeded(4), 4, 64), Scalar{}, one, *new(Scalar).Negate(&one))
		got := slices.Collect(slices.Chunk(make([]byte, len(k)*len(logs)*ElementSize), len(logs)*ElementSize))
		roots := slices.Collect(slices.Chunk(make([]byte, len(k)*len(logs)*ElementSize), len(logs)*ElementSize))
		g.EncodeMul(got, roots, k, timesG(g, logs...))
		// The last product is the identity, whose root is not given.
		given := roots[0][:len(roots[0])-ElementSize]
		if slices.Max(given) > 0 && !bytes.Equal(given, g.Roots(got[0][:len(given)])) {
			t.Error("the roots do not decode the products")
		}
		for c := range k {
			if !bytes.Equal(got[c], encoded(g, timesG(g, scaled(&k[c], logs)...))) {
				t.Errorf("the products of scalar %d are wrong", c+1)
			}
		}
	})
}

func TestGoroutinesShareATableAndAVector(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		const workers, each = 8, 13 // the slices do not fall on SIMD vectors
		k := randomScalars(seeded(7), workers*each, 64)
		table, out := g.NewTable(timesG(g, k[0]), len(k)), g.NewPoints(len(k))
		var group sync.WaitGroup
		for lo := 0; lo < len(k); lo += each {
			group.Go(func() { table.MulVarTime(out.Slice(lo, lo+each), k[lo:lo+each]) })
		}
		group.Wait()
		wantLogs(t, g, "a shared table", out, scaled(&k[0], k)...)
	})
}

func TestDecodeNamesTheFirstBadElement(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		const n = 43
		logs := randomScalars(seeded(3), n, 64)
		good := encoded(g, timesG(g, logs...))
		for bad := range n {
			src, dst := slices.Clone(good), g.NewPoints(n)
			src[bad*ElementSize+31] |= 0x80
			src[len(src)-1] |= 0x80
			var failure *DecodeError
			if err := g.Decode(dst, src); !errors.As(err, &failure) || failure.Index != bad {
				t.Fatalf("element %d is bad, and Decode returned %v", bad, err)
			}
			wantLogs(t, g, "the part before the error", dst.Slice(0, bad), logs[:bad]...)
			wantLogs(t, g, "the part from the error on", dst.Slice(bad, n), make([]Scalar, n-bad)...)
		}
	})
}

func TestEveryPayloadEmbedsInThePrimeOrderGroup(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		one := ScalarFromUint64(1)
		orderLessOne := new(Scalar).Negate(&one)
		check := func(t rapid.TB, payload [PayloadSize]byte) {
			e, p, q := g.Embed(&payload), g.NewPoints(1), g.NewPoints(1)
			if err := g.Decode(p, e[:]); err != nil || e == (Element{}) {
				t.Fatalf("%x embeds as %x: %v", payload, e, err)
			}
			g.Mul(q, orderLessOne, p)
			g.Add(q, q, p)
			wantLogs(t, g, "the order times the element", q, Scalar{})
			again := Element(encoded(g, p))
			if got, ok := Extract(&again); !ok || got != payload {
				t.Fatalf("%x came back as %x, %v", payload, got, ok)
			}
		}
		check(t, [PayloadSize]byte{})
		check(t, [PayloadSize]byte(bytes.Repeat([]byte{0xff}, PayloadSize)))
		rapid.Check(t, func(t *rapid.T) {
			check(t, [PayloadSize]byte(rapid.SliceOfN(rapid.Byte(), PayloadSize, PayloadSize).Draw(t, "payload")))
		})
		if _, ok := Extract(&Element{}); ok {
			t.Error("the identity carries a payload")
		}
	})
}

func TestUnequalLengthsPanic(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		one, two, k := g.NewPoints(1), g.NewPoints(2), make([]Scalar, 2)
		for name, call := range map[string]func(){
			"Decode":      func() { _ = g.Decode(one, make([]byte, 64)) },
			"Encode":      func() { g.Encode(make([]byte, 64), one) },
			"FromUniform": func() { g.FromUniform(one, make([]byte, 128)) },
			"Gather":      func() { g.Gather(two, one, []uint32{0}) },
			"Add":         func() { g.Add(one, one, two) },
			"Sub":         func() { g.Sub(one, two, one) },
			"Mul":         func() { g.Mul(one, &k[0], two) },
			"EncodeMul":   func() { g.EncodeMul([][]byte{make([]byte, 32)}, [][]byte{make([]byte, 32)}, k[:1], two) },
			"MultiMul":    func() { g.MultiMulVarTime(one, k[:1], two) },
			"NewTable":    func() { g.NewTable(two, 1) },
			"Table.Mul":   func() { g.Base().Mul(one, k) },
		} {
			func() {
				defer func() {
					if recover() == nil {
						t.Errorf("%s did not panic", name)
					}
				}()
				call()
			}()
		}
	})
}

func TestRunAgreesWithSingleSteps(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		rapid.Check(t, func(r *rapid.T) {
			n, inputs := rapid.IntRange(0, 150).Draw(r, "length"), rapid.IntRange(1, 8).Draw(r, "inputs")
			var got, want []Points
			for i := range inputs {
				got = append(got, timesG(g, randomScalars(seeded(byte(i%5)), n, ScalarSize)...))
			}
			want = slices.Clone(got)
			var steps []Step
			for range rapid.IntRange(0, 90).Draw(r, "steps") {
				slot := rapid.IntRange(0, len(got)-1)
				step := Step{Dst: len(got), A: slot.Draw(r, "a"), B: slot.Draw(r, "b"), Subtract: rapid.Bool().Draw(r, "subtract")}
				if step.A >= inputs && step.A != step.B && rapid.Bool().Draw(r, "in place") {
					step.Dst = step.A
				} else {
					got, want = append(got, g.NewPoints(n)), append(want, g.NewPoints(n))
				}
				steps = append(steps, step)
			}
			g.Run(got, inputs, steps)
			runSingly(g, want, steps)
			for i := range got {
				if !bytes.Equal(encoded(g, got[i]), encoded(g, want[i])) {
					r.Fatalf("slot %d differs", i)
				}
			}
		})
	})
}

// Each window's sum is compared with the digits themselves. Folding those gives integers of either sign.
func TestWindowSums(t *testing.T) {
	forEachGroup(t, func(t *testing.T, g Group) {
		const n, windows, foldedWindows, foldedWidth = 300, 24, 8, 10
		logs, k := randomScalars(seeded(1), n, 64), rapid.SliceOfN(anyScalar, n, n).Example(1)
		points, want := timesG(g, logs...), make([]Scalar, windows)
		for w := range want {
			window := scalar.NewWindow(w, scalar.SumWidth)
			for i := range k {
				want[w].MultiplyAdd(new(scalar.FromInt64(window.Digit(&k[i]))), &logs[i], &want[w])
			}
		}
		sums := g.NewPoints(windows)
		g.WindowSumsVarTime(sums, k, points, scalar.SumWidth)
		wantLogs(t, g, "WindowSumsVarTime", sums, want...)

		for _, factors := range [][]int64{slices.Repeat([]int64{math.MinInt64}, windows), rapid.SliceOfN(rapid.Int64(), windows, windows).Example(2)} {
			var folded Scalar
			for w, factor := range factors {
				folded.MultiplyAdd(new(scalar.FromInt64(factor)), &want[w], &folded)
			}
			folds, places := scalar.NewFolds(n), make([]Scalar, foldedWindows)
			scalar.FoldDigitsVarTime(folds, k, factors)
			scalar.FoldDigitsVarTime(folds, k, factors)
			places[0] = ScalarFromUint64(1)
			for w := 1; w < len(places); w++ {
				places[w].Multiply(&places[w-1], new(ScalarFromUint64(1<<foldedWidth)))
			}
			short, total := g.NewPoints(foldedWindows), g.NewPoints(1)
			g.WindowSumsVarTime(short, folds, points, foldedWidth)
			g.MultiMulVarTime(total, places, short)
			wantLogs(t, g, "the sum of the folds", total, *folded.Add(&folded, &folded))
		}
	})
}
