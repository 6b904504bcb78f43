//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

// bucket is one point. Row k holds limb k of X, Y, Z and T.
type bucket [5][32]byte

// buckets is a lanes.Buckets.
type buckets struct{ all []bucket }

func (*field) NewBuckets() lanes.Buckets[element] { return new(buckets) }

func (b *buckets) Reset(n int) { b.all = lanes.Refill(b.all, n*lanes.Count, bucket{{8: 1, 16: 1}}) }

func (b *buckets) Gather(p *lanes.Point[element], d *lanes.Digits, rotation int) {
	all := b.all
	b0, b1, b2, b3 := &all[d.Bucket(0, rotation)], &all[d.Bucket(1, rotation)], &all[d.Bucket(2, rotation)], &all[d.Bucket(3, rotation)]
	b4, b5, b6, b7 := &all[d.Bucket(4, rotation)], &all[d.Bucket(5, rotation)], &all[d.Bucket(6, rotation)], &all[d.Bucket(7, rotation)]
	negative := archsimd.Mask64x8FromBits(d.Negative)
	for k := range p.X {
		x, y, z, t := transpose(loadPair(&b0[k], &b4[k]), loadPair(&b1[k], &b5[k]), loadPair(&b2[k], &b6[k]), loadPair(&b3[k], &b7[k]))
		p.X[k], p.Y[k], p.Z[k], p.T[k] = x.Neg().IfElse(negative, x), y, z, t.Neg().IfElse(negative, t)
	}
}

func (b *buckets) Scatter(p *lanes.Point[element], d *lanes.Digits, rotation int) {
	all := b.all
	b0, b1, b2, b3 := &all[d.Bucket(0, rotation)], &all[d.Bucket(1, rotation)], &all[d.Bucket(2, rotation)], &all[d.Bucket(3, rotation)]
	b4, b5, b6, b7 := &all[d.Bucket(4, rotation)], &all[d.Bucket(5, rotation)], &all[d.Bucket(6, rotation)], &all[d.Bucket(7, rotation)]
	negative := archsimd.Mask64x8FromBits(d.Negative)
	for k := range p.X {
		x, t := p.X[k], p.T[k]
		w0, w1, w2, w3 := transpose(x.Neg().IfElse(negative, x), p.Y[k], p.Z[k], t.Neg().IfElse(negative, t))
		storeLows(&b0[k], &b1[k], &b2[k], &b3[k], w0, w1, w2, w3)
		storeHighs(&b4[k], &b5[k], &b6[k], &b7[k], w0, w1, w2, w3)
	}
}
