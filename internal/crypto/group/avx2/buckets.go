//go:build go1.27 && goexperiment.simd && amd64

package avx2

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

// bucket is one point. Vector k holds limb k of X, Y, Z and T.
type bucket [limbs]words

// buckets is a lanes.Buckets. Bucket n of set s is all[n·lanes.Count + s].
type buckets struct {
	all    []bucket
	chosen [lanes.Count]*bucket
}

func (*field) NewBuckets() lanes.Buckets[element] { return new(buckets) }

func (b *buckets) Reset(n int) {
	identity := bucket{archsimd.LoadFloat64x4Array(&[4]float64{0, 1, 1, 0}).ToBits()}
	b.all = lanes.Refill(b.all, n*lanes.Count, identity)
}

func (b *buckets) Gather(p *lanes.Point[element], numbers *[lanes.Count]int64, turn int) {
	for lane, n := range numbers {
		b.chosen[lane] = &b.all[int(n)*lanes.Count+(lane^turn)]
	}
	for i := range p.X {
		b0, b1, b2, b3 := b.chosen[4*i], b.chosen[4*i+1], b.chosen[4*i+2], b.chosen[4*i+3]
		for k := range limbs {
			x, y, z, t := transpose(b0[k], b1[k], b2[k], b3[k])
			p.X[i][k], p.Y[i][k], p.Z[i][k], p.T[i][k] = x.BitsToFloat64(), y.BitsToFloat64(), z.BitsToFloat64(), t.BitsToFloat64()
		}
	}
}

func (b *buckets) Scatter(p *lanes.Point[element]) {
	for i := range p.X {
		b0, b1, b2, b3 := b.chosen[4*i], b.chosen[4*i+1], b.chosen[4*i+2], b.chosen[4*i+3]
		for k := range limbs {
			b0[k], b1[k], b2[k], b3[k] = transpose(p.X[i][k].ToBits(), p.Y[i][k].ToBits(), p.Z[i][k].ToBits(), p.T[i][k].ToBits())
		}
	}
}
