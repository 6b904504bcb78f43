package schnorr

import (
	"crypto/rand"
	"errors"
	"slices"
	"sort"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
)

// The ways in which a proof fails, with the specification's check numbers.
var (
	ErrElement  = errors.New("check K1: an element of the proof or its statement is invalid or the identity")
	ErrScalar   = errors.New("check K2: the proof's response is not a reduced scalar")
	ErrEquation = errors.New("check K3: the proof of knowledge does not hold")
)

// Statement is a claim to know the logarithms of Publics, with its proof.
type Statement struct {
	Transcript *transcript.Transcript
	Publics    []group.Element
	Proof      Proof
}

// Verify checks one statement.
func Verify(g group.Group, s Statement) error {
	return VerifyBatch(g, []Statement{s})[0]
}

// VerifyBatch returns one verdict for each statement, nil for a good one. It
// runs on the calling goroutine. The equations are summed under fresh random
// weights, so bad proofs cannot cancel; a sum that fails is halved until the
// bad members stand alone.
func VerifyBatch(g group.Group, statements []Statement) []error {
	b := batch{g: g, verdicts: make([]error, len(statements)), starts: make([]int, 1, len(statements)+1)}
	var encoded []byte
	for i := range statements {
		s := &statements[i]
		encoded = append(append(encoded, s.Proof[:group.ElementSize]...), group.Join(s.Publics)...)
		b.starts = append(b.starts, len(encoded)/group.ElementSize)
	}
	b.decode(encoded)
	b.weigh(statements)
	b.blame(0, len(statements), b.residue(0, len(statements)))
	return b.verdicts
}

// batch holds the terms of every equation. Statement i owns terms starts[i] to
// starts[i+1]-1. One that was refused early has zero coefficients.
type batch struct {
	g            group.Group
	verdicts     []error
	starts       []int
	points       group.Points
	coefficients []group.Scalar
	responses    []group.Scalar // weight·s for each statement
}

// decode reads the elements, and refuses the statements with a bad one. It
// works in short runs, so that each bad element wastes little.
func (b *batch) decode(encoded []byte) {
	const run = 256
	b.points = b.g.NewPoints(len(encoded) / group.ElementSize)
	for lo := 0; lo < b.points.Len(); {
		hi := min(lo+run, b.points.Len())
		err := b.g.Decode(b.points.Slice(lo, hi), encoded[lo*group.ElementSize:hi*group.ElementSize])
		bad, failed := errors.AsType[*group.DecodeError](err)
		if !failed {
			lo = hi
			continue
		}
		// Zeros encode the identity, which the next try accepts.
		at := lo + bad.Index
		clear(encoded[at*group.ElementSize:][:group.ElementSize])
		b.verdicts[sort.SearchInts(b.starts, at+1)-1] = ErrElement
	}
}

// weigh sets the coefficients of each well-formed statement's equation.
func (b *batch) weigh(statements []Statement) {
	b.coefficients = make([]group.Scalar, b.points.Len())
	b.responses = make([]group.Scalar, len(statements))
	for i := range statements {
		s := &statements[i]
		if b.verdicts[i] != nil || len(s.Publics) == 0 || slices.Contains(s.Publics, group.Element{}) ||
			group.Element(s.Proof[:group.ElementSize]) == (group.Element{}) {
			b.verdicts[i] = ErrElement
			continue
		}
		response, err := group.DecodeScalar(s.Proof[group.ElementSize:])
		if err != nil {
			b.verdicts[i] = ErrScalar
			continue
		}
		c := challenge(bindPublics(s.Transcript, s.Publics), &s.Proof)
		terms := b.coefficients[b.starts[i]:b.starts[i+1]]
		terms[0] = randomWeight()
		for j := 1; j < len(terms); j++ {
			terms[j].Multiply(&terms[j-1], &c)
		}
		b.responses[i].Multiply(&terms[0], &response)
	}
}

// randomWeight returns 128 random bits, which keeps the terms for R short.
func randomWeight() group.Scalar {
	var wide [64]byte
	rand.Read(wide[:16])
	return group.ScalarFromWide(&wide)
}

// residue is the weighted sum of R + Σ cⁱ·Pᵢ − s·G over statements lo to hi-1.
func (b *batch) residue(lo, hi int) group.Points {
	total := make([]group.Scalar, 1)
	for i := lo; i < hi; i++ {
		total[0].Add(&total[0], &b.responses[i])
	}
	lo, hi = b.starts[lo], b.starts[hi]
	sum, expected := b.g.NewPoints(1), b.g.NewPoints(1)
	b.g.MultiMulVarTime(sum, b.coefficients[lo:hi], b.points.Slice(lo, hi))
	b.g.Base().MulVarTime(expected, total)
	b.g.Sub(sum, sum, expected)
	return sum
}

// blame refuses the bad statements from lo to hi-1, given their residue. The
// second half's residue comes by subtraction, which halves the work.
func (b *batch) blame(lo, hi int, residue group.Points) {
	if group.Elements(b.g, residue)[0] == (group.Element{}) {
		return
	}
	if hi-lo == 1 {
		b.verdicts[lo] = ErrEquation
		return
	}
	mid := (lo + hi) / 2
	first := b.residue(lo, mid)
	b.g.Sub(residue, residue, first)
	b.blame(lo, mid, first)
	b.blame(mid, hi, residue)
}
