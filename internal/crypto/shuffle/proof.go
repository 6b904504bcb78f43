package shuffle

import (
	"errors"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// proof is four rounds of commitments and one of responses, under the
// specification's names. The named fields are views of elements and scalars.
type proof struct {
	shape
	elements []group.Element
	scalars  vector
	rounds   [4][]group.Element

	A []group.Element // the permutation
	B []group.Element // the permuted weights

	F []group.Element // F₂…F_m, the running products of rows
	V []group.Element // the single-value product argument's three commitments
	// The multi-exponentiation argument. B0 has one element for each band, K skips
	// index h, and each E is a ciphertext.
	B0, K, E []group.Element

	// The zero argument: L₀ and R_m, then the diagonals without index m+1.
	ends, Z []group.Element

	left, right, zeroBlinds      vector
	values, prefixes, stepBlinds vector
	exponents, masks             vector // exponents holds n scalars for each band in turn
	bandBlinds, sumBlinds        vector
}

// layout lists the parts of a proof in order, with their lengths.
func (pr *proof) layout(w int) (rounds [4][]part[group.Element], responses []part[group.Scalar]) {
	m, n, bands, sums := pr.m, pr.n, pr.bands(), len(stated(pr.shape, sequence(0, 2*pr.h)))
	rounds = [4][]part[group.Element]{
		{{&pr.A, m}},
		{{&pr.B, m}},
		{{&pr.F, m - 1}, {&pr.V, 3}, {&pr.B0, bands}, {&pr.K, 2*pr.h - 1}, {&pr.E, sums * (w + 1)}},
		{{&pr.ends, 2}, {&pr.Z, 2 * m}},
	}
	return rounds, []part[group.Scalar]{
		{&pr.left, n}, {&pr.right, n}, {&pr.zeroBlinds, 3},
		{&pr.values, n}, {&pr.prefixes, n}, {&pr.stepBlinds, 2},
		{&pr.exponents, bands * n}, {&pr.masks, w}, {&pr.bandBlinds, bands}, {&pr.sumBlinds, 2},
	}
}

type part[T any] struct {
	view   *[]T
	length int
}

func totalLength[T any](lists ...[]part[T]) (total int) {
	for _, parts := range lists {
		for _, p := range parts {
			total += p.length
		}
	}
	return total
}

// carve points the views at the start of storage, and returns what they cover.
func carve[T any](storage []T, parts []part[T]) []T {
	at := 0
	for _, p := range parts {
		*p.view = storage[at : at+p.length : at+p.length]
		at += p.length
	}
	return storage[:at]
}

// newProof returns a proof of zeros.
func (p *Params) newProof(s shape) *proof {
	pr := &proof{shape: s}
	rounds, responses := pr.layout(p.width())
	pr.elements = make([]group.Element, totalLength(rounds[:]...))
	rest := pr.elements
	for i, parts := range rounds {
		pr.rounds[i] = carve(rest, parts)
		rest = rest[len(pr.rounds[i]):]
	}
	pr.scalars = carve(make(vector, totalLength(responses)), responses)
	return pr
}

// ProofSize returns the length of the proof of s, or an error if s is out of range.
func (p *Params) ProofSize(s Statement) (int, error) {
	layout, err := p.shapeOf(s)
	if err != nil {
		return 0, err
	}
	return p.proofSize(layout), nil
}

func (p *Params) proofSize(s shape) int {
	rounds, responses := (&proof{shape: s}).layout(p.width())
	return totalLength(rounds[:]...)*group.ElementSize + totalLength(responses)*group.ScalarSize
}

func (pr *proof) encode() []byte {
	encoded := make([]byte, len(pr.elements)*group.ElementSize+len(pr.scalars)*group.ScalarSize)
	head := copy(encoded, group.Join(pr.elements))
	parallel.Do(len(pr.scalars), scalarBlock, func(lo, hi int) {
		appendScalars(encoded[:head+lo*group.ScalarSize], pr.scalars[lo:hi])
	})
	return encoded
}

func appendScalars(encoded []byte, scalars vector) []byte {
	for i := range scalars {
		encoded = scalars[i].Append(encoded)
	}
	return encoded
}

func decodeScalars(dst vector, encoded []byte) (err error) {
	for i := range dst {
		if dst[i], err = group.DecodeScalar(encoded[i*group.ScalarSize:][:group.ScalarSize]); err != nil {
			return err
		}
	}
	return nil
}

// readProof reads and decodes the proof of s.
func (p *Params) readProof(j *job, s Statement, list List) (*proof, error) {
	layout, err := p.shapeOf(s)
	if err != nil {
		return nil, err
	}
	size := p.proofSize(layout)
	r, err := newReader(list, size, 1, "S2", "proof")
	if err != nil {
		return nil, err
	}
	pr := p.newProof(layout)
	head := len(pr.elements) * group.ElementSize
	encoded, err := r.rows(j.ctx, 0, head)
	if err != nil {
		return nil, err
	}
	if bad, failed := errors.AsType[*group.DecodeError](p.g.Decode(p.g.NewPoints(len(pr.elements)), encoded)); failed {
		return nil, failf("S2", "element %d of the proof is invalid", bad.Index+1)
	}
	for i := range pr.elements {
		pr.elements[i] = group.Element(encoded[i*group.ElementSize:])
	}
	return pr, j.each(0, ceilDiv(size, ChunkSize), func(i int) error {
		lo, hi := max(i*ChunkSize, head), min((i+1)*ChunkSize, size)
		encoded, err := r.rows(j.ctx, lo, hi)
		if err != nil {
			return err
		}
		if decodeScalars(pr.scalars[(lo-head)/group.ScalarSize:][:len(encoded)/group.ScalarSize], encoded) != nil {
			return failf("S2", "the proof holds a scalar that is not reduced")
		}
		return nil
	})
}
