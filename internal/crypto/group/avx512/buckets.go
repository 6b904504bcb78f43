//go:build go1.27 && goexperiment.simd && amd64

package avx512

import "hustings/internal/crypto/group/lanes"

// bucket is one point: limbs 0 to 3 of each coordinate, then the four top limbs.
type bucket [5][32]byte

// buckets is a lanes.Buckets. Bucket n of set s is all[n·lanes.Count + s].
type buckets struct {
	all    []bucket
	chosen [lanes.Count]*bucket
}

func (*field) NewBuckets() lanes.Buckets[element] { return new(buckets) }

func (b *buckets) Reset(n int) { b.all = lanes.Refill(b.all, n*lanes.Count, bucket{1: {1}, 2: {1}}) }

func (b *buckets) Gather(p *lanes.Point[element], numbers *[lanes.Count]int64, turn int) {
	c := &b.chosen
	for lane, n := range numbers {
		c[lane] = &b.all[int(n)*lanes.Count+(lane^turn)]
	}
	p.X[4], p.Y[4], p.Z[4], p.T[4] = loadPart(c, 4)
	p.X[0], p.X[1], p.X[2], p.X[3] = loadPart(c, 0)
	p.Y[0], p.Y[1], p.Y[2], p.Y[3] = loadPart(c, 1)
	p.Z[0], p.Z[1], p.Z[2], p.Z[3] = loadPart(c, 2)
	p.T[0], p.T[1], p.T[2], p.T[3] = loadPart(c, 3)
}

func (b *buckets) Scatter(p *lanes.Point[element]) {
	c := &b.chosen
	storePart(c, 2, p.Z[0], p.Z[1], p.Z[2], p.Z[3])
	storePart(c, 1, p.Y[0], p.Y[1], p.Y[2], p.Y[3])
	storePart(c, 0, p.X[0], p.X[1], p.X[2], p.X[3])
	storePart(c, 3, p.T[0], p.T[1], p.T[2], p.T[3])
	storePart(c, 4, p.X[4], p.Y[4], p.Z[4], p.T[4])
}

func loadPart(b *[lanes.Count]*bucket, i int) (w0, w1, w2, w3 vec) {
	return transpose(loadPair(&b[0][i], &b[4][i]), loadPair(&b[1][i], &b[5][i]), loadPair(&b[2][i], &b[6][i]), loadPair(&b[3][i], &b[7][i]))
}

func storePart(b *[lanes.Count]*bucket, i int, w0, w1, w2, w3 vec) {
	w0, w1, w2, w3 = transpose(w0, w1, w2, w3)
	storeLows(&b[0][i], &b[1][i], &b[2][i], &b[3][i], w0, w1, w2, w3)
	storeHighs(&b[4][i], &b[5][i], &b[6][i], &b[7][i], w0, w1, w2, w3)
}
