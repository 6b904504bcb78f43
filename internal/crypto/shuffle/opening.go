package shuffle

import (
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/vec"
)

// Opening is a committed vector and its blinding scalar.
type Opening struct {
	V     vector
	Blind group.Scalar
}

// Mix adds the sum of weights[i]·openings[i].v to dst, and returns the like sum of their blinds.
func Mix(dst, weights vector, openings ...Opening) group.Scalar {
	vectors, blinds := make([]vector, len(openings)), make(vector, len(openings))
	for i, o := range openings {
		vectors[i], blinds[i] = o.V, o.Blind
	}
	vec.Combine(dst, weights, vectors...)
	return group.InnerProduct(weights[:len(blinds)], blinds)
}
