package shuffle

import (
	"context"
	"errors"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Proof is four rounds of commitments and one of responses, under the
// specification's names. The named fields are views of elements and scalars.
type Proof struct {
	Shape
	Elements []group.Element
	scalars  vector
	Rounds   [4][]group.Element

	A []group.Element // the permutation
	B []group.Element // the permuted weights

	F []group.Element // F₂…F_m, the running products of rows
	V []group.Element // the single-value product argument's three commitments
	// The multi-exponentiation argument. B0 has one element for each band, K skips
	// index h, and each E is a ciphertext.
	B0, K, E []group.Element

	// The zero argument: L₀ and R_m, then the diagonals without index m+1.
	Ends, Z []group.Element

	Left, Right, ZeroBlinds      vector
	Values, Prefixes, StepBlinds vector
	Exponents, Masks             vector // exponents holds n scalars for each band in turn
	BandBlinds, SumBlinds        vector
}

// layout lists the parts of a proof in order, with their lengths.
func (pr *Proof) layout(w int) (rounds [4][]part[group.Element], responses []part[group.Scalar]) {
	m, n, bands, sums := pr.M, pr.N, pr.Bands(), len(Stated(pr.Shape, vec.Sequence(0, 2*pr.H)))
	rounds = [4][]part[group.Element]{
		{{&pr.A, m}},
		{{&pr.B, m}},
		{{&pr.F, m - 1}, {&pr.V, 3}, {&pr.B0, bands}, {&pr.K, 2*pr.H - 1}, {&pr.E, sums * (w + 1)}},
		{{&pr.Ends, 2}, {&pr.Z, 2 * m}},
	}
	return rounds, []part[group.Scalar]{
		{&pr.Left, n}, {&pr.Right, n}, {&pr.ZeroBlinds, 3},
		{&pr.Values, n}, {&pr.Prefixes, n}, {&pr.StepBlinds, 2},
		{&pr.Exponents, bands * n}, {&pr.Masks, w}, {&pr.BandBlinds, bands}, {&pr.SumBlinds, 2},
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

// NewProof returns a proof of zeros.
func (p *Params) NewProof(s Shape) *Proof {
	pr := &Proof{Shape: s}
	rounds, responses := pr.layout(p.Width())
	pr.Elements = make([]group.Element, totalLength(rounds[:]...))
	rest := pr.Elements
	for i, parts := range rounds {
		pr.Rounds[i] = carve(rest, parts)
		rest = rest[len(pr.Rounds[i]):]
	}
	pr.scalars = carve(make(vector, totalLength(responses)), responses)
	return pr
}

func (p *Params) proofSize(s Shape) int {
	rounds, responses := (&Proof{Shape: s}).layout(p.Width())
	return totalLength(rounds[:]...)*group.ElementSize + totalLength(responses)*group.ScalarSize
}

// Encode returns the proof as it is published.
func (pr *Proof) Encode() []byte {
	encoded := make([]byte, len(pr.Elements)*group.ElementSize+len(pr.scalars)*group.ScalarSize)
	head := copy(encoded, group.Join(pr.Elements))
	parallel.Do(len(pr.scalars), vec.ScalarBlock, func(lo, hi int) {
		vec.AppendScalars(encoded[:head+lo*group.ScalarSize], pr.scalars[lo:hi])
	})
	return encoded
}

// ReadProof reads and decodes the proof of s.
func (p *Params) ReadProof(ctx context.Context, s Statement, list lists.List) (*Proof, error) {
	layout, err := p.ShapeOf(s)
	if err != nil {
		return nil, err
	}
	size := p.proofSize(layout)
	r, err := lists.NewReader(list, size, 1, "S2", "proof")
	if err != nil {
		return nil, err
	}
	pr := p.NewProof(layout)
	head := len(pr.Elements) * group.ElementSize
	encoded, err := r.Rows(ctx, 0, head)
	if err != nil {
		return nil, err
	}
	if bad, failed := errors.AsType[*group.DecodeError](p.Group.Decode(p.Group.NewPoints(len(pr.Elements)), encoded)); failed {
		return nil, lists.Failf("S2", "element %d of the proof is invalid", bad.Index+1)
	}
	for i := range pr.Elements {
		pr.Elements[i] = group.Element(encoded[i*group.ElementSize:])
	}
	return pr, lists.Work{}.Start(ctx).Each(0, vec.CeilDiv(size, lists.ChunkSize), func(i int) error {
		lo, hi := max(i*lists.ChunkSize, head), min((i+1)*lists.ChunkSize, size)
		encoded, err := r.Rows(ctx, lo, hi)
		if err != nil {
			return err
		}
		if vec.DecodeScalars(pr.scalars[(lo-head)/group.ScalarSize:][:len(encoded)/group.ScalarSize], encoded) != nil {
			return lists.Failf("S2", "the proof holds a scalar that is not reduced")
		}
		return nil
	})
}
