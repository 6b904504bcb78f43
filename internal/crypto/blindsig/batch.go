package blindsig

import (
	crand "crypto/rand"
	"math/rand/v2"
)

// weight is a random multiplier in a batch check: a number of weightDigits
// digits in balanced ternary, each −1, 0 or 1. The base is 3 because 3 is the
// least prime in the curve's cofactor; see digitSums.
type weight = int64

const (
	weightDigits = 40
	weightCount  = 12157665459056928801 // 3^weightDigits, above 2^63
)

func randomWeights(n int) []weight {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // It never fails.
	random := rand.New(rand.NewChaCha8(seed))
	weights := make([]weight, n)
	for i := range weights {
		weights[i] = weight(random.Uint64N(weightCount) - weightCount/2)
	}
	return weights
}

// A batch holds a verdict for each of its members, and the points of those that have
// not been refused.
type batch[P any] struct {
	errs   []error
	points []P
	places []int // points[i] belongs to errs[places[i]]
}

func newBatch[P any](n int) *batch[P] {
	return &batch[P]{make([]error, n), make([]P, 0, n), make([]int, 0, n)}
}

func (b *batch[P]) add(place int, p P, err error) {
	b.errs[place] = err
	if err == nil {
		b.points, b.places = append(b.points, p), append(b.places, place)
	}
}

func decodeBatch[P, T any, E ~[pointSize]byte](s scheme[P, T], encoded []E, roots ...Root) *batch[P] {
	plain := make([][pointSize]byte, len(encoded))
	for i := range encoded {
		plain[i] = encoded[i]
	}
	points, errs := s.decode(plain, roots...)
	b := newBatch[P](len(encoded))
	for i := range points {
		b.add(i, points[i], errs[i])
	}
	return b
}

// dropOutsiders refuses the points outside G1.
func (s scheme[P, T]) dropOutsiders(b *batch[P]) {
	if !s.allInGroup(b.points) {
		s.findOutsiders(b)
	}
}

// findOutsiders tests each point by itself.
func (s scheme[P, T]) findOutsiders(b *batch[P]) {
	points, places := b.points, b.places
	b.points, b.places = points[:0], places[:0]
	for i, place := range places {
		if s.allInGroup(points[i : i+1]) {
			b.add(place, points[i], nil)
		} else {
			b.errs[place] = ErrSubgroup
		}
	}
}

// markForged refuses each point of b that is not the signature on its hashed
// message under its key. gap is that of all b's points.
//
// The gap of a range of members is the ratio of the two sides of their combined pairing
// equation, and is 1 if all are valid. It is the product of the members' own gaps. So
// when a range fails, one pairing check gives the gap of its first half, and a division
// gives that of the second. Finding one forgery among n members costs log₂ n checks,
// and finding n costs n.
func (s scheme[P, T]) markForged(b *batch[P], hashed []P, keys []preparedKey, weights []weight, gap *T) {
	var search func(lo, hi int, gap *T)
	search = func(lo, hi int, gap *T) {
		switch {
		case s.isOne(gap):
		case hi-lo == 1:
			b.errs[b.places[lo]] = ErrSignature
		default:
			mid := (lo + hi) / 2
			first := s.gapOf(s.weigh(b.points[lo:mid], weights[lo:mid]), s.basesOf(hashed[lo:mid], keys[lo:mid], weights[lo:mid]))
			search(lo, mid, first)
			search(mid, hi, new(s.quotient(gap, first)))
		}
	}
	search(0, len(b.points), gap)
}

// keyedPoints is points, each with the key that it is paired with.
type keyedPoints[P any] struct {
	points []P
	keys   []preparedKey
}

func (k *keyedPoints[P]) add(p P, key preparedKey) {
	k.points = append(k.points, p)
	k.keys = append(k.keys, key)
}

// basesOf returns the weighted sum of the hashes in each run of members with the same key.
func (s scheme[P, T]) basesOf(hashed []P, keys []preparedKey, weights []weight) (bases keyedPoints[P]) {
	for lo, end := 0, 1; end <= len(keys); end++ {
		if end == len(keys) || keys[end] != keys[lo] {
			bases.add(s.weighHashed(hashed[lo:end], weights[lo:end]), keys[lo])
			lo = end
		}
	}
	return bases
}

// gapOf returns the gap of some members, given the weighted sum of their points. It overwrites their bases.
func (s scheme[P, T]) gapOf(sum P, bases keyedPoints[P]) *T {
	s.clear(bases.points)
	return new(s.gap(&sum, bases.points, bases.keys))
}
