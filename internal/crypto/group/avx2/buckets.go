//go:build go1.27 && goexperiment.simd && amd64

package avx2

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

// bucket is one point. Vector k holds limb k of X, Y, Z and T.
type bucket [limbs]words

// buckets is a lanes.Buckets.
type buckets struct{ all []bucket }

func (*field) NewBuckets() lanes.Buckets[element] { return new(buckets) }

func (b *buckets) Reset(n int) {
	identity := bucket{archsimd.LoadFloat64x4Array(&[4]float64{0, 1, 1, 0}).ToBits()}
	b.all = lanes.Refill(b.all, n*lanes.Count, identity)
}

// chosen returns the buckets of half i.
func (b *buckets) chosen(d *lanes.Digits, rotation, i int) (b0, b1, b2, b3 *bucket) {
	return &b.all[d.Bucket(4*i, rotation)], &b.all[d.Bucket(4*i+1, rotation)], &b.all[d.Bucket(4*i+2, rotation)], &b.all[d.Bucket(4*i+3, rotation)]
}

func (b *buckets) Gather(p *lanes.Point[element], d *lanes.Digits, rotation int) {
	for i := range p.X {
		b0, b1, b2, b3 := b.chosen(d, rotation, i)
		gatherHalf(&p.X[i], &p.Y[i], &p.Z[i], &p.T[i], b0, b1, b2, b3, signBits(d.Negative, i))
	}
}

func (b *buckets) Scatter(p *lanes.Point[element], d *lanes.Digits, rotation int) {
	for i := range p.X {
		b0, b1, b2, b3 := b.chosen(d, rotation, i)
		scatterHalf(&p.X[i], &p.Y[i], &p.Z[i], &p.T[i], b0, b1, b2, b3, signBits(d.Negative, i))
	}
}
