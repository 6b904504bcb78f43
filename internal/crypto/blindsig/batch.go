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

// weighMembers is like dropOutsiders. It also returns random weights for the points
// that remain, and their weighted sum. For a large batch, the check of membership
// yields those at no extra cost.
func (s scheme[P, T]) weighMembers(b *batch[P]) ([]weight, P) {
	weights := randomWeights(len(b.points))
	sum, ok := s.weighChecked(b.points, weights)
	if ok {
		return weights, sum
	}
	s.findOutsiders(b)
	weights = weights[:len(b.points)]
	return weights, s.weigh(b.points, weights)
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
// message under its key. sum is the weighted sum of b's points.
//
// The gap of a range of members is the ratio of the two sides of their combined pairing
// equation, and is 1 if all are valid. It is the product of the members' own gaps. So
// when a range fails, one pairing check gives the gap of its first half, and a division
// gives that of the second. Finding one forgery among n members costs log₂ n checks,
// and finding n costs n.
func (s scheme[P, T]) markForged(b *batch[P], hashed []P, keys []preparedKey, weights []weight, sum *P) {
	gapOf := func(lo, hi int, sum *P) *T { return s.gapOf(hashed[lo:hi], keys[lo:hi], weights[lo:hi], sum) }
	var search func(lo, hi int, gap *T)
	search = func(lo, hi int, gap *T) {
		switch {
		case s.isOne(gap):
		case hi-lo == 1:
			b.errs[b.places[lo]] = ErrSignature
		default:
			mid := (lo + hi) / 2
			first := gapOf(lo, mid, new(s.weigh(b.points[lo:mid], weights[lo:mid])))
			search(lo, mid, first)
			search(mid, hi, new(s.quotient(gap, first)))
		}
	}
	if n := len(b.points); n > 0 {
		search(0, n, gapOf(0, n, sum))
	}
}

// markAllIfForged refuses every point of b, if markForged would refuse any.
func (s scheme[P, T]) markAllIfForged(b *batch[P], hashed []P, keys []preparedKey, weights []weight, sum *P) {
	if len(b.points) == 0 || s.isOne(s.gapOf(hashed, keys, weights, sum)) {
		return
	}
	for _, place := range b.places {
		b.errs[place] = ErrSignature
	}
}

func (s scheme[P, T]) gapOf(hashed []P, keys []preparedKey, weights []weight, sum *P) *T {
	var bases []P // one for each run of members with the same key
	var baseKeys []preparedKey
	for lo, end := 0, 1; end <= len(keys); end++ {
		if end == len(keys) || keys[end] != keys[lo] {
			bases = append(bases, s.weighHashed(hashed[lo:end], weights[lo:end]))
			baseKeys = append(baseKeys, keys[lo])
			lo = end
		}
	}
	s.clear(bases)
	return new(s.gap(sum, bases, baseKeys))
}
