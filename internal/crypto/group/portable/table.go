package portable

import (
	"crypto/subtle"
	"slices"
	"sync"

	"filippo.io/edwards25519/field"

	"hustings/internal/crypto/group/scalar"
	"hustings/internal/util/pages"
	"hustings/internal/util/parallel"
)

// Table multiplies one base by many scalars.
type Table interface {
	// Mul sets dst[i] = k[i]·base in constant time.
	Mul(dst []Point, k []scalar.Scalar)
	// MulVarTime is Mul for scalars whose timing may leak.
	MulVarTime(dst []Point, k []scalar.Scalar)
}

// Multiples returns the table for signed digits of the given width, built with add on every core.
// With n windows, entry j·n + i is j·2^(width·i)·base.
func Multiples(base *Point, width int, add func(dst, a, b []Point, subtract bool)) []Point {
	const sharers = 64 // so many multiples share an inversion
	n := scalar.Windows(scalar.Bits, width)
	withZero := pages.Make[Point](n + n<<(width-1))
	table, power := withZero[n:], new(extended).load(base)
	produce(table[:n], func(p *extended, _ int) {
		*p = *power
		power.shift(width)
	})
	for done := n; done < len(table); done *= 2 {
		step := slices.Repeat(table[done-n:done], min(done/n, sharers))
		parallel.Do(done, len(step), func(lo, hi int) { add(table[done+lo:done+hi], table[lo:hi], step, false) })
	}
	return withZero
}

// scanWidth is the digit width of the constant-time table, which reads every multiple for each digit.
const scanWidth = 4

// table builds each of its two forms when it is first used.
type table struct{ scanned, indexed func() []window }

// window holds the multiples from 1 to 2^(width−1) of one power of the base.
type window struct {
	scalar.Window
	multiples []addend
}

// NewTable prepares base for about uses multiplications.
func (Arithmetic) NewTable(base Point, uses int) Table {
	// An entry costs about four additions to build. At width 12 the table takes 5 MB.
	width := scanWidth
	for width < 12 && 4*width<<(width-1) < uses {
		width++
	}
	return &table{
		scanned: sync.OnceValue(func() []window { return newWindows(&base, scanWidth) }),
		indexed: sync.OnceValue(func() []window { return newWindows(&base, width) }),
	}
}

func newWindows(base *Point, width int) []window {
	points := Multiples(base, width, Arithmetic{}.Add)
	windows := make([]window, scalar.Windows(scalar.Bits, width))
	for i := range windows {
		windows[i] = window{scalar.NewWindow(i, width), make([]addend, 1<<(width-1))}
		for j := range windows[i].multiples {
			windows[i].multiples[j].load(&points[(j+1)*len(windows)+i])
		}
	}
	return windows
}

func (t *table) Mul(dst []Point, k []scalar.Scalar) {
	windows := t.scanned()
	produce(dst, func(p *extended, i int) {
		*p = identity
		for j := range windows {
			var q addend
			q.scan(windows[j].multiples, windows[j].Digit(&k[i]))
			p.addAffine(&q, false)
		}
	})
}

// scan sets q to the multiple that digit names, in constant time.
func (q *addend) scan(multiples []addend, digit int64) {
	sign := digit >> 63
	size := int32((digit ^ sign) - sign)
	*q = addend{sum: *one, diff: *one}
	for j := range multiples {
		m, found := &multiples[j], subtle.ConstantTimeEq(size, int32(j+1))
		q.sum.Select(&m.sum, &q.sum, found)
		q.diff.Select(&m.diff, &q.diff, found)
		q.t2d.Select(&m.t2d, &q.t2d, found)
	}
	q.sum.Swap(&q.diff, int(-sign))
	q.t2d.Select(new(field.Element).Negate(&q.t2d), &q.t2d, int(-sign))
}

func (t *table) MulVarTime(dst []Point, k []scalar.Scalar) {
	windows := t.indexed()
	produce(dst, func(p *extended, i int) {
		*p = identity
		for j := range windows {
			if d := windows[j].Digit(&k[i]); d != 0 {
				p.addAffine(&windows[j].multiples[max(d, -d)-1], d < 0)
			}
		}
	})
}
