package blindsig

import (
	"errors"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// fourBatches is two batches of signatures and then two of blinded messages, all of one size.
type fourBatches struct {
	*issuers
	messages [][32]byte
	points   [4][]Signature
}

func newFourBatches(t *testing.T, is *issuers, size int) *fourBatches {
	t.Helper()
	messages, sigs := is.issue(t, 1)
	f := &fourBatches{issuers: is, messages: slices.Repeat(messages, size)}
	for i := range f.points {
		f.points[i] = slices.Repeat(sigs, size)
	}
	return f
}

func (f *fourBatches) begin() (batches []Pending) {
	for _, sigs := range f.points[:2] {
		batches = append(batches, f.BeginSigned(slices.Repeat([]Verifier{f.Verifier}, len(sigs)), f.messages, sigs))
	}
	for _, points := range f.points[2:] {
		var blinded []Blinded
		for _, p := range points {
			blinded = append(blinded, Blinded(p))
		}
		batches = append(batches, f.BeginBlinded(blinded))
	}
	return batches
}

// wantLast demands one refusal of the last member of each bad batch, and no other.
func wantLast(t *testing.T, verdicts [][]error, refusal error, bad ...int) {
	t.Helper()
	for i, errs := range verdicts {
		if !slices.Contains(bad, i) {
			wantRefused(t, errs)
			continue
		}
		last := len(errs) - 1
		wantRefused(t, errs, last)
		if !errors.Is(errs[last], refusal) {
			t.Fatalf("batch %d: got %v, want %v", i, errs[last], refusal)
		}
	}
}

// A point of small order is added to a member of one batch, and taken from the same member of another. No pairing
// sees that, nor would a test under weights that the batches share. The sizes are those at which
// the points are tested themselves, their sums are made late, and their sums are made at once.
func TestTorsionAcrossBatches(t *testing.T) {
	is := newIssuers(t, BLS12381())
	plus := func(encoded Signature, small bls.G1Affine) Signature {
		points, errs := blsCurve{}.decode([][pointSize]byte{encoded})
		wantRefused(t, errs)
		return points[0].Add(&points[0], &small).Bytes()
	}
	for _, small := range []bls.G1Affine{torsion(t, 3), torsion(t, 11)} {
		for _, size := range []int{weightDigits / 4, weightDigits/4 + 1, weightDigits + 1} {
			for _, bad := range [][]int{nil, {0}, {1}, {2}, {3}, {0, 1}, {1, 2}, {2, 3}} {
				f := newFourBatches(t, is, size)
				for _, i := range bad {
					f.points[i][size-1] = plus(f.points[i][size-1], small)
					small.Neg(&small)
				}
				wantLast(t, is.Finish(f.begin()...), ErrSubgroup, bad...)
				wantLast(t, is.FinishTogether(f.begin()...), ErrSubgroup, bad...)
			}
		}
	}
}

// The errors of two false signatures in different batches cancel in a plain sum.
func TestForgeriesAcrossBatches(t *testing.T) {
	const size = 3
	eachSuite(t, func(t *testing.T, is *issuers) {
		for _, bad := range [][]int{{0}, {1}, {0, 1}} {
			f := newFourBatches(t, is, size)
			for _, i := range bad {
				f.points[i][size-1] = shift(t, is.Suite, f.points[i][0], int64(2-4*i), f.points[i][0])
			}
			wantLast(t, is.Finish(f.begin()...), ErrSignature, bad...)
			together := is.FinishTogether(f.begin()...)
			wantRefused(t, slices.Concat(together...), 0, 1, 2, 3, 4, 5)
		}
	})
}

// A point of order 3 reaches the first pairing check, whose outcome must then count for nothing.
func TestOutsiderBesideForgery(t *testing.T) {
	is := newIssuers(t, BLS12381())
	f := newFourBatches(t, is, 1)
	f.points[0][0] = new(torsion(t, 3)).Bytes()
	wantLast(t, is.Finish(f.begin()[0]), ErrSubgroup, 0)
	wantLast(t, is.Finish(f.begin()...), ErrSubgroup, 0)
	f.points[1][0] = shift(t, is.Suite, f.points[1][0], 1, f.points[1][0])
	wantRefused(t, slices.Concat(is.Finish(f.begin()...)...), 0, 1)
}

// Wherever a list of signatures under several keys is cut, each counts only under its own key.
func TestKeysAcrossBatches(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		verifiers, messages, sigs := manyKeys(t, is.Suite, 6, 2)
		verify := func(cut int) []error {
			first := is.BeginSigned(verifiers[:cut], messages[:cut], sigs[:cut])
			return slices.Concat(is.Finish(first, is.BeginSigned(verifiers[cut:], messages[cut:], sigs[cut:]))...)
		}
		for cut := range len(sigs) + 1 {
			wantRefused(t, verify(cut))
		}
		verifiers[2] = verifiers[1]
		for cut := range len(sigs) + 1 {
			wantRefused(t, verify(cut), 2)
		}
	})
}

// BenchmarkAKeyEach checks signatures of which no two have the same key, as in an election of many classes.
func BenchmarkAKeyEach(b *testing.B) {
	const n = 32
	s, election := BLS12381(), [32]byte{1}
	verifiers, messages, sigs := make([]Verifier, n), make([][32]byte, n), make([]Signature, n)
	roots := make([]Root, n)
	for i := range n {
		secret := s.SmallScalar(uint64(i + 2))
		verifiers[i], _ = s.NewVerifier(election, s.Commit(secret))
		request := s.BlindBatch(election, messages[i:i+1], messages[i:i+1])[0]
		shares, _ := s.SignBatch(secret, []Blinded{request.Blinded()})
		unblinded, _ := verifiers[i].UnblindBatch([]Answer{{request, map[int]Share{1: shares[0]}}})
		sigs[i], roots[i] = unblinded[0], s.RootOf(unblinded[0])
	}
	for b.Loop() {
		if err := errors.Join(s.Finish(s.BeginSigned(verifiers, messages, sigs, roots...))[0]...); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(n*b.N), "µs/signature")
}
