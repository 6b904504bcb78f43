package group

import "github.com/gtank/ristretto255"

// Ristretto255 returns the group of RFC 9496.
func Ristretto255() Group { return ristretto{} }

// Arithmetic names the code behind Ristretto255: "simd" or "portable".
func Arithmetic() string { return "portable" }

type (
	ristretto      struct{}
	points         = vector[ristretto255.Element]
	ristrettoTable struct{ base *ristretto255.Element }
)

func libraryScalar(k *Scalar) *ristretto255.Scalar {
	s, _ := ristretto255.NewScalar().SetCanonicalBytes(k.Bytes())
	return s
}

func (ristretto) Name() string       { return "ristretto255" }
func (ristretto) Generator() Element { return Element(ristretto255.NewGeneratorElement().Bytes()) }
func (ristretto) Base() Table        { return ristrettoTable{} }
func (ristretto) NewTable(base Points, _ int) Table {
	sameLength(base.Len(), 1)
	b := base.(points)[0]
	return ristrettoTable{&b}
}

func (t ristrettoTable) MulVarTime(dst Points, k []Scalar) { t.Mul(dst, k) }
func (t ristrettoTable) Mul(dst Points, k []Scalar) {
	d := dst.(points)
	sameLength(len(d), len(k))
	for i := range d {
		if t.base == nil {
			d[i].ScalarBaseMult(libraryScalar(&k[i]))
		} else {
			d[i].ScalarMult(libraryScalar(&k[i]), t.base)
		}
	}
}

func (ristretto) NewPoints(n int) Points {
	p, identity := make(points, n), ristretto255.NewIdentityElement()
	for i := range p {
		p[i] = *identity
	}
	return p
}

func (ristretto) Decode(dst Points, src []byte) error {
	d := dst.(points)
	sameLength(len(d)*ElementSize, len(src))
	for i := range d {
		if _, err := d[i].SetCanonicalBytes(src[i*ElementSize:][:ElementSize]); err != nil {
			return &DecodeError{Index: i}
		}
	}
	return nil
}

func (ristretto) Encode(dst []byte, src Points) {
	s := src.(points)
	sameLength(len(s)*ElementSize, len(dst))
	for i := range s {
		copy(dst[i*ElementSize:], s[i].Bytes())
	}
}

func (ristretto) FromUniform(dst Points, src []byte) {
	d := dst.(points)
	sameLength(len(d)*64, len(src))
	for i := range d {
		_, _ = d[i].SetUniformBytes(src[i*64:][:64])
	}
}

func (ristretto) Gather(dst, src Points, index []uint32) { gather(dst.(points), src.(points), index) }

func (ristretto) Add(dst, a, b Points) {
	d, x, y := dst.(points), a.(points), b.(points)
	sameLength(len(d), len(x), len(y))
	for i := range d {
		d[i].Add(&x[i], &y[i])
	}
}

func (ristretto) Sub(dst, a, b Points) {
	d, x, y := dst.(points), a.(points), b.(points)
	sameLength(len(d), len(x), len(y))
	for i := range d {
		d[i].Subtract(&x[i], &y[i])
	}
}

func (ristretto) Mul(dst Points, k *Scalar, src Points) {
	d, s, n := dst.(points), src.(points), libraryScalar(k)
	sameLength(len(d), len(s))
	for i := range d {
		d[i].ScalarMult(n, &s[i])
	}
}

func (ristretto) MultiMulVarTime(dst Points, k []Scalar, p Points) {
	s := p.(points)
	sameLength(dst.Len(), 1)
	sameLength(len(k), len(s))
	scalars, elements := make([]*ristretto255.Scalar, len(s)), make([]*ristretto255.Element, len(s))
	for i := range s {
		scalars[i], elements[i] = libraryScalar(&k[i]), &s[i]
	}
	dst.(points)[0] = *ristretto255.NewIdentityElement().VarTimeMultiScalarMult(scalars, elements)
}

func (ristretto) Embed(payload *[PayloadSize]byte) Element {
	return embed(payload, func(e *Element) bool {
		_, err := new(ristretto255.Element).SetCanonicalBytes(e[:])
		return err == nil
	})
}

func (ristretto) Extract(e *Element) ([PayloadSize]byte, bool) { return extract(e) }
