//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

const (
	// strausWidth is the digit width for a variable base.
	strausWidth = 4
	// strausVectors is the most vectors of terms that share their doublings.
	strausVectors = 16
)

// multiples holds the addends of 1 to 8 times each of eight points.
type multiples struct {
	sum, diff, t2d, z2 [1 << (strausWidth - 1)]element
}

// Mul sets dst[i] = k·src[i] in constant time.
func (Arithmetic) Mul(dst []portable.Point, k *scalar.Scalar, src []portable.Point) {
	w := acquire()
	defer w.release()
	everyLane := repeat(*k)
	w.produce(dst, func(p *point, i int) { w.straus(p, everyLane[:], src[i:], scalar.Bits) })
}

// straus sets lane l of sum to the sum of k[i]·p[i] over all i ≡ l mod 8. The
// scalars have at most length bits, and its time depends on nothing else of theirs.
func (w *workspace) straus(sum *point, k []scalar.Scalar, p []portable.Point, length int) {
	tables := w.multiples[:vectors(len(k))]
	for j := range tables {
		w.fill(&tables[j], p[j*lanes:])
		w.scalars[j].load(k[j*lanes:])
	}
	w.setIdentity(sum)
	for i := scalar.Windows(length, strausWidth) - 1; i >= 0; i-- {
		for j := range tables {
			size, negative := w.scalars[j].digits(splat(int64(i)), strausWidth)
			q, m := &w.addend, &tables[j]
			q.z2.scan(&m.z2, size, &w.two)
			q.t2d.scan(&m.t2d, size, &w.zero)
			q.sum.scan(&m.sum, size, &w.one)
			q.diff.scan(&m.diff, size, &w.one)
			q.negate(negative)
			w.add(sum, q)
		}
		if i > 0 {
			w.shift(sum, strausWidth)
		}
	}
}

func (w *workspace) fill(m *multiples, src []portable.Point) {
	p, q := &w.spare[0], &w.addend
	w.load(p, src)
	w.loadAddend(q, src)
	for j := range m.sum {
		if j > 0 {
			w.addAffine(p, q)
		}
		m.t2d[j].mul(&p.t, &w.twoD)
		addSub(&m.sum[j], &m.diff[j], &p.y, &p.x)
		m.z2[j].add(&p.z, &p.z)
	}
}

// scan sets each lane of v from entries[size−1], or from forZero. It reads every entry.
func (v *element) scan(entries *[1 << (strausWidth - 1)]element, size vec, forZero *element) {
	l0, l1, l2, l3, l4 := forZero[0], forZero[1], forZero[2], forZero[3], forZero[4]
	one := splat(1)
	for j := range entries {
		e, found := &entries[j], size.Equal(one)
		l0, l1, l2 = e[0].IfElse(found, l0), e[1].IfElse(found, l1), e[2].IfElse(found, l2)
		l3, l4 = e[3].IfElse(found, l3), e[4].IfElse(found, l4)
		size = size.Sub(one)
	}
	v[0], v[1], v[2], v[3], v[4] = l0, l1, l2, l3, l4
}
