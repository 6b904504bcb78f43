package group

import (
	"sync"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/util/pages"
)

// Ristretto255 returns the group of RFC 9496, on the fastest arithmetic that
// this build and this processor allow. A decoded element takes 64 bytes.
func Ristretto255() Group { return fastest() }

// Path names the code behind Ristretto255: "avx512", "avx2" or "portable".
func Path() string { return paths()[0].name }

// Arithmetic names the kind of that code: "simd" or "portable".
func Arithmetic() string {
	if len(paths()) > 1 {
		return "simd"
	}
	return "portable"
}

var fastest = sync.OnceValue(func() Group { return newRistretto(paths()[0].arithmetic) })

// A path is one of the arithmetics that the program can choose from.
type path struct {
	name       string
	arithmetic arithmetic
}

// paths returns those that can run here, the fastest first.
var paths = sync.OnceValue(func() []path { return append(tunedPaths(), path{"portable", portable.Arithmetic{}}) })

// arithmetic is an implementation of ristretto255. portable.Arithmetic documents the methods.
type arithmetic interface {
	Decode(dst []portable.Point, src, roots []byte) int
	Roots(dst, src []byte) bool
	Encode(dst []byte, src []portable.Point)
	FromUniform(dst []portable.Point, src []byte)
	Add(dst, a, b []portable.Point, subtract bool)
	Mul(dst []portable.Point, k *Scalar, src []portable.Point)
	EncodeMul(dst, roots [][]byte, k []Scalar, src []portable.Point)
	MultiMulVarTime(dst []portable.Point, k []Scalar, p []portable.Point)
	NewTable(base portable.Point, uses int) portable.Table
}

type curvePoints = vector[portable.Point]

// ristretto checks lengths and types, and leaves the work to its arithmetic.
type ristretto struct {
	arithmetic arithmetic
	base       Table
}

var generator = Element{
	0xe2, 0xf2, 0xae, 0x0a, 0x6a, 0xbc, 0x4e, 0x71, 0xa8, 0x84, 0xa9, 0x61, 0xc5, 0x00, 0x51, 0x5f,
	0x58, 0xe3, 0x0b, 0x6a, 0xa5, 0x82, 0xdd, 0x8d, 0xb6, 0xa6, 0x59, 0x45, 0xe0, 0x8d, 0x2d, 0x76,
}

func newRistretto(a arithmetic) *ristretto {
	g, base := &ristretto{arithmetic: a}, make(curvePoints, 1)
	a.Decode(base, generator[:], nil)
	g.base = g.NewTable(base, BaseUses)
	return g
}

func (*ristretto) Name() string           { return "ristretto255" }
func (*ristretto) Generator() Element     { return generator }
func (g *ristretto) Base() Table          { return g.base }
func (*ristretto) NewPoints(n int) Points { return curvePoints(pages.Make[portable.Point](n)) }

func (g *ristretto) Decode(dst Points, src []byte) error { return g.DecodeWithRoots(dst, src, nil) }

func (g *ristretto) Roots(src []byte) []byte {
	if len(src)%ElementSize != 0 {
		return nil
	}
	roots := make([]byte, len(src))
	if !g.arithmetic.Roots(roots, src) {
		return nil
	}
	return roots
}

func (g *ristretto) DecodeWithRoots(dst Points, src, roots []byte) error {
	sameLength(dst.Len()*ElementSize, len(src))
	if len(roots) != len(src) {
		roots = nil
	}
	if n := g.arithmetic.Decode(dst.(curvePoints), src, roots); n < dst.Len() {
		return &DecodeError{Index: n}
	}
	return nil
}

func (g *ristretto) Encode(dst []byte, src Points) {
	sameLength(len(dst), src.Len()*ElementSize)
	g.arithmetic.Encode(dst, src.(curvePoints))
}

func (g *ristretto) FromUniform(dst Points, src []byte) {
	sameLength(dst.Len()*64, len(src))
	g.arithmetic.FromUniform(dst.(curvePoints), src)
}

func (*ristretto) Gather(dst, src Points, index []uint32) {
	gather(dst.(curvePoints), src.(curvePoints), index)
}

func (g *ristretto) Add(dst, a, b Points) { g.add(dst, a, b, false) }
func (g *ristretto) Sub(dst, a, b Points) { g.add(dst, a, b, true) }

func (g *ristretto) add(dst, a, b Points, subtract bool) {
	sameLength(dst.Len(), a.Len(), b.Len())
	g.arithmetic.Add(dst.(curvePoints), a.(curvePoints), b.(curvePoints), subtract)
}

func (g *ristretto) Run(slots []Points, inputs int, steps []Step) {
	points := make([][]portable.Point, len(slots))
	for i, slot := range slots {
		sameLength(slot.Len(), slots[0].Len())
		points[i] = slot.(curvePoints)
	}
	fused, ok := g.arithmetic.(interface {
		Run([][]portable.Point, int, []Step) bool
	})
	if !ok || !fused.Run(points, inputs, steps) {
		runSingly(g, slots, steps)
	}
}

func (g *ristretto) Mul(dst Points, k *Scalar, src Points) {
	sameLength(dst.Len(), src.Len())
	g.arithmetic.Mul(dst.(curvePoints), k, src.(curvePoints))
}

func (g *ristretto) EncodeMul(dst, roots [][]byte, k []Scalar, src Points) {
	sameLength(len(dst), len(roots), len(k))
	for c := range dst {
		sameLength(len(dst[c]), len(roots[c]), src.Len()*ElementSize)
	}
	g.arithmetic.EncodeMul(dst, roots, k, src.(curvePoints))
}

func (g *ristretto) TranslateVarTime(dst, dstRoots, src, roots []byte, table Table, k []Scalar) (bool, error) {
	sameLength(len(k)*ElementSize, len(dst), len(dstRoots), len(src))
	if len(roots) != len(src) {
		roots = nil
	}
	fused, ok := table.(curveTable).table.(interface {
		TranslateVarTime(dst, dstRoots, src, srcRoots []byte, k []Scalar) bool
	})
	if ok && fused.TranslateVarTime(dst, dstRoots, src, roots, k) {
		return true, nil
	}
	return false, translateSingly(g, dst, src, roots, table, k)
}

func (g *ristretto) MultiMulVarTime(dst Points, k []Scalar, p Points) {
	sameLength(dst.Len(), 1)
	sameLength(len(k), p.Len())
	g.arithmetic.MultiMulVarTime(dst.(curvePoints), k, p.(curvePoints))
}

func (g *ristretto) WindowSumsVarTime(dst Points, k []Scalar, p Points, width int) {
	sameLength(len(k), p.Len())
	fused, ok := g.arithmetic.(interface {
		WindowSumsVarTime(dst []portable.Point, k []Scalar, p []portable.Point, width int)
	})
	if ok {
		fused.WindowSumsVarTime(dst.(curvePoints), k, p.(curvePoints), width)
	} else {
		sumWindowsSingly(g, dst, k, p, width)
	}
}

func (g *ristretto) Embed(payload *[PayloadSize]byte) Element {
	scratch := make(curvePoints, 1)
	return embed(payload, func(e *Element) bool { return g.arithmetic.Decode(scratch, e[:], nil) == 1 })
}

// tableUses is the number of multiplications from which a table repays its building.
const tableUses = 6

func (g *ristretto) NewTable(base Points, uses int) Table {
	sameLength(base.Len(), 1)
	point := base.(curvePoints)[0]
	if uses < tableUses {
		return curveTable{&bareBase{g.arithmetic, [1]portable.Point{point}}}
	}
	return curveTable{g.arithmetic.NewTable(point, uses)}
}

type curveTable struct{ table portable.Table }

func (t curveTable) Mul(dst Points, k []Scalar) {
	sameLength(dst.Len(), len(k))
	t.table.Mul(dst.(curvePoints), k)
}

func (t curveTable) MulVarTime(dst Points, k []Scalar) {
	sameLength(dst.Len(), len(k))
	t.table.MulVarTime(dst.(curvePoints), k)
}

// bareBase is the table of a base that is used too seldom to precompute anything.
type bareBase struct {
	arithmetic arithmetic
	base       [1]portable.Point
}

func (b *bareBase) Mul(dst []portable.Point, k []Scalar) {
	for i := range dst {
		b.arithmetic.Mul(dst[i:i+1], &k[i], b.base[:])
	}
}

func (b *bareBase) MulVarTime(dst []portable.Point, k []Scalar) { b.Mul(dst, k) }
