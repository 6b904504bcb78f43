package lanes

import (
	"slices"
	"testing"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

// sizes is a Field whose element is only its size. It fails the test when a rule
// of the package comment is broken. Every question about lanes gets one fixed answer.
type sizes struct {
	t       *testing.T
	answer  Set
	largest *int // the largest product of sizes so far
}

func (s sizes) atMost(limit int, what string, values ...int) {
	for _, size := range values {
		if size > limit {
			s.t.Fatalf("%s has size %d, and the limit is %d", what, size, limit)
		}
	}
}

func (s sizes) Mul(v, a, b *int) {
	s.atMost(16, "a product of factors", *a**b, *a, *b)
	*s.largest, *v = max(*s.largest, *a**b), 1
}

func (s sizes) Square(v, a *int)                             { s.Mul(v, a, a) }
func (sizes) Set(v, a *int)                                  { *v = *a }
func (sizes) Add(v, a, b *int)                               { *v = *a + *b }
func (sizes) Sub(v, a, b *int)                               { *v = *a + *b }
func (sizes) AddSub(sum, diff, a, b *int)                    { *sum, *diff = *a+*b, *a+*b }
func (sizes) TwiceAddSub(sum, diff, a, b *int)               { *sum, *diff = 2**a+*b, 2**a+*b }
func (sizes) Choose(v *int, _ Set, a, b *int)                { *v = max(*a, *b) }
func (sizes) Swap(_ Set, a, b *int)                          { *a, *b = max(*a, *b), max(*a, *b) }
func (sizes) Negate(v *int, _ Set, a *int)                   { *v = *a }
func (s sizes) IsZero(v *int) Set                            { s.atMost(8, "a tested value", *v); return s.answer }
func (s sizes) IsNegative(v *int) Set                        { return s.IsZero(v) }
func (sizes) Load(v *int, _ []byte, _ int)                   { *v = 1 }
func (s sizes) Store(_ []byte, v *int)                       { s.atMost(8, "a stored value", *v) }
func (sizes) LoadPoints(x, y *int, _ []portable.Point)       { *x, *y = 1, 1 }
func (s sizes) StorePoints(_ []portable.Point, x, y *int)    { s.atMost(8, "a stored point", *x, *y) }
func (sizes) Cut(*Digits, *Scalars, int, *[Count]int64, int) {}
func (s sizes) NewBuckets() Buckets[int]                     { return s }
func (sizes) Finish()                                        {}
func (sizes) Reset(int)                                      {}
func (sizes) Gather(p *Point[int], _ *Digits, _ int)         { *p = Point[int]{1, 1, 1, 1} }
func (s sizes) Scatter(p *Point[int], _ *Digits, _ int)      { s.atMost(1, "a bucket", p.X, p.Y, p.Z, p.T) }

func (sizes) Scan(v *int, entries *[ScanEntries]int, _ *Digits, forZero *int) {
	*v = max(slices.Max(entries[:]), *forZero)
}

func (sizes) LookUp(v *int, entries *[TableVectors]int, _ *Digits, forZero *int) {
	*v = max(slices.Max(entries[:]), *forZero)
}

func TestFormulasKeepToTheLimbBounds(t *testing.T) {
	const n = 2000 // more than a batch, and enough for the bucket method
	p, b := make([]portable.Point, n), make([]byte, 64*n)
	k := slices.Repeat([]scalar.Scalar{*new(scalar.Scalar).Negate(new(scalar.FromUint64(1)))}, n)
	largest := 0
	for _, answer := range []Set{0, All} {
		m := New(func() Field[int] { return sizes{t, answer, &largest} }, 1)
		m.Decode(p, b[:32*n], nil)
		m.Decode(p, b[:32*n], b[:32*n])
		m.Roots(b[:32*n], b[:32*n])
		m.Encode(b[:32*n], p)
		m.FromUniform(p, b)
		m.Add(p, p, p, true)
		m.Run([][]portable.Point{p, p}, 1, []portable.Step{{Dst: 1}, {Dst: 1, A: 1, Subtract: true}})
		m.Mul(p, &k[0], p)
		m.EncodeMul([][]byte{b[:32*n]}, [][]byte{b[:32*n]}, k[:1], p)
		m.EncodeMul([][]byte{b[:32*n], b[32*n:]}, [][]byte{b[:32*n], b[32*n:]}, k[:2], p)
		m.NewTable(p[0], n).Mul(p, k)
		m.NewTable(p[0], indexedUses).MulVarTime(p, k)
		m.NewTable(p[0], n).(*table[int]).TranslateVarTime(b[:32*n], b[:32*n], b[:32*n], nil, k)
		m.MultiMulVarTime(p[:1], k[:20], p[:20])
		m.MultiMulVarTime(p[:1], k, p)
	}
	if largest != 16 {
		t.Errorf("the largest product of sizes is %d, but a translation has one of 16", largest)
	}
}
