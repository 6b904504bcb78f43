package group

// TestSmall returns an insecure group for fast simulations: the integers modulo
// ℓ under addition, with generator 1. Every element is its own logarithm.
func TestSmall() Group { return small{} }

type (
	small       struct{}
	smallPoints = vector[Scalar]
	smallTable  struct{ base Scalar }
)

func (small) Name() string       { return "test-small" }
func (small) Generator() Element { return Element{1} }
func (small) Base() Table        { return &smallTable{ScalarFromUint64(1)} }

func (small) NewTable(base Points, _ int) Table {
	sameLength(base.Len(), 1)
	return &smallTable{base.(smallPoints)[0]}
}

func (t *smallTable) Mul(dst Points, k []Scalar)        { small{}.Mul(dst, &t.base, smallPoints(k)) }
func (t *smallTable) MulVarTime(dst Points, k []Scalar) { t.Mul(dst, k) }

func (small) NewPoints(n int) Points { return make(smallPoints, n) }

func (small) Decode(dst Points, src []byte) error {
	d := dst.(smallPoints)
	sameLength(len(d)*ElementSize, len(src))
	for i := range d {
		s, err := DecodeScalar(src[i*ElementSize:][:ElementSize])
		if err != nil {
			return &DecodeError{Index: i}
		}
		d[i] = s
	}
	return nil
}

func (small) Roots([]byte) []byte { return nil }

func (g small) DecodeWithRoots(dst Points, src, _ []byte) error { return g.Decode(dst, src) }

func (small) Encode(dst []byte, src Points) {
	s := src.(smallPoints)
	sameLength(len(s)*ElementSize, len(dst))
	dst = dst[:0]
	for i := range s {
		dst = s[i].Append(dst)
	}
}

func (small) FromUniform(dst Points, src []byte) {
	d := dst.(smallPoints)
	sameLength(len(d)*64, len(src))
	for i := range d {
		d[i] = ScalarFromWide((*[64]byte)(src[i*64:]))
	}
}

func (small) Gather(dst, src Points, index []uint32) {
	gather(dst.(smallPoints), src.(smallPoints), index)
}

func (small) Add(dst, a, b Points) {
	d, x, y := dst.(smallPoints), a.(smallPoints), b.(smallPoints)
	sameLength(len(d), len(x), len(y))
	for i := range d {
		d[i].Add(&x[i], &y[i])
	}
}

func (small) Sub(dst, a, b Points) {
	d, x, y := dst.(smallPoints), a.(smallPoints), b.(smallPoints)
	sameLength(len(d), len(x), len(y))
	for i := range d {
		d[i].Subtract(&x[i], &y[i])
	}
}

func (small) Mul(dst Points, k *Scalar, src Points) {
	d, s := dst.(smallPoints), src.(smallPoints)
	sameLength(len(d), len(s))
	for i := range d {
		d[i].Multiply(k, &s[i])
	}
}

func (g small) EncodeMul(dst, _ [][]byte, k []Scalar, src Points) {
	sameLength(len(dst), len(k))
	products := g.NewPoints(src.Len())
	for c := range k {
		g.Mul(products, &k[c], src)
		g.Encode(dst[c], products)
	}
}

func (g small) TranslateVarTime(dst, _, src, _ []byte, table Table, k []Scalar) (bool, error) {
	return false, translateSingly(g, dst, src, nil, table, k)
}

func (small) MultiMulVarTime(dst Points, k []Scalar, p Points) {
	sameLength(dst.Len(), 1)
	dst.(smallPoints)[0] = InnerProduct(k, p.(smallPoints))
}

func (g small) WindowSumsVarTime(dst Points, k []Scalar, p Points, width int) {
	sumWindowsSingly(g, dst, k, p, width)
}

func (small) Embed(payload *[PayloadSize]byte) Element {
	return embed(payload, func(*Element) bool { return true })
}

func (g small) Run(slots []Points, _ int, steps []Step) { runSingly(g, slots, steps) }
