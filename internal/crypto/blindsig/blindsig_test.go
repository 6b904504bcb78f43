package blindsig

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	h2c "github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"

	"hustings/internal/crypto/dkg"
)

func label(format string, args ...any) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, format, args...))
}

// issuers is a 3-of-5 sharing of a key.
type issuers struct {
	Suite
	Verifier
	election [32]byte
	joint    Key
	secrets  [6]dkg.Scalar // the joint secret, then each issuer's share
}

func newIssuers(t testing.TB, s Suite) *issuers {
	t.Helper()
	is := &issuers{Suite: s, election: label("election")}
	for i := range is.secrets {
		for degree := range 3 {
			coefficient := label("coefficient %d", degree)
			coefficient[0] = 0
			is.secrets[i] = s.MulAdd(is.secrets[i], s.SmallScalar(uint64(i)), coefficient)
		}
	}
	is.joint = s.Commit(is.secrets[0])
	var err error
	if is.Verifier, err = s.NewVerifier(is.election, is.joint); err != nil {
		t.Fatal(err)
	}
	return is
}

func blind(s Suite, election, message, secret [32]byte) *Request {
	return s.BlindBatch(election, [][32]byte{message}, [][32]byte{secret})[0]
}

func checkAllBlinded(s Suite, blinded []Blinded) []error { return s.Finish(s.BeginBlinded(blinded))[0] }

func verifyMixed(s Suite, verifiers []Verifier, messages [][32]byte, sigs []Signature) []error {
	return s.Finish(s.BeginSigned(verifiers, messages, sigs))[0]
}

func checkBlinded(s Suite, blinded Blinded) error { return checkAllBlinded(s, []Blinded{blinded})[0] }

func (is *issuers) VerifyBatch(messages [][32]byte, sigs []Signature) []error {
	return verifyMixed(is, slices.Repeat([]Verifier{is.Verifier}, len(sigs)), messages, sigs)
}

func (is *issuers) sign(t testing.TB, secret dkg.Scalar, r *Request) Share {
	t.Helper()
	shares, errs := is.SignBatch(secret, []Blinded{r.Blinded()})
	if errs[0] != nil {
		t.Fatal(errs[0])
	}
	return shares[0]
}

func (is *issuers) answer(t testing.TB, r *Request, signers ...int) Answer {
	t.Helper()
	a := Answer{r, map[int]Share{}}
	for _, i := range signers {
		a.Shares[i] = is.sign(t, is.secrets[i], r)
	}
	return a
}

func (is *issuers) answers(t testing.TB, n int) (messages [][32]byte, answers []Answer) {
	t.Helper()
	for i := range n {
		messages = append(messages, label("credential %d", i))
		answers = append(answers, is.answer(t, blind(is, is.election, messages[i], label("secret %d", i)), 1, 2, 4))
	}
	return messages, answers
}

func (is *issuers) issue(t testing.TB, n int) ([][32]byte, []Signature) {
	t.Helper()
	messages, answers := is.answers(t, n)
	sigs, errs := is.UnblindBatch(answers)
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	return messages, sigs
}

func eachSuite(t *testing.T, test func(*testing.T, *issuers)) {
	for _, s := range []Suite{BLS12381(), TestSmall()} {
		t.Run(s.Name(), func(t *testing.T) { test(t, newIssuers(t, s)) })
	}
}

func wantRefused(t *testing.T, errs []error, want ...int) {
	t.Helper()
	var got []int
	for i, err := range errs {
		if err != nil {
			got = append(got, i)
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("refused %v, want %v", got, want)
	}
}

// shift returns the encoding of a + k·b, in either suite.
func shift[A, B ~[pointSize]byte](t *testing.T, s Suite, a A, k int64, b B) A {
	t.Helper()
	if production, ok := s.(scheme[bls.G1Affine, bls.GT]); ok {
		return shiftOn(t, production, a, k, b)
	}
	return shiftOn(t, scheme[scalar, scalar]{smallCurve{}}, a, k, b)
}

func shiftOn[P, T any](t *testing.T, s scheme[P, T], a [pointSize]byte, k int64, b [pointSize]byte) [pointSize]byte {
	t.Helper()
	terms := decodeBatch(s, [][pointSize]byte{a, b})
	wantRefused(t, terms.errs)
	return s.encode(new(s.combine(terms.points, []*big.Int{big.NewInt(1), big.NewInt(k)})))
}

func TestAnyThreeIssuersGiveTheSameSignature(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		message := label("credential")
		var answers []Answer
		for i := 1; i <= 5; i++ {
			for j := 1; j < i; j++ {
				for k := 1; k < j; k++ {
					r := blind(is, is.election, message, label("secret %d %d %d", i, j, k))
					answers = append(answers, is.answer(t, r, i, j, k))
				}
			}
		}
		if answers[0].Request.Blinded() == answers[1].Request.Blinded() {
			t.Error("two secrets blind alike")
		}
		sigs, errs := is.UnblindBatch(answers)
		wantRefused(t, errs)
		if len(slices.Compact(sigs)) != 1 {
			t.Error("the signature depends on the signers or the blinding")
		}
		if err := is.Verify(message, sigs[0]); err != nil {
			t.Error(err)
		}
		if err := is.Verify(label("another"), sigs[0]); !errors.Is(err, ErrSignature) {
			t.Errorf("another message: %v", err)
		}
	})
}

func TestEmptyBatches(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		shares, signErrs := is.SignBatch(is.secrets[1], nil)
		sigs, unblindErrs := is.UnblindBatch(nil)
		if len(shares)+len(signErrs)+len(sigs)+len(unblindErrs)+len(is.VerifyBatch(nil, nil))+len(checkAllBlinded(is, nil)) != 0 {
			t.Error("an empty batch gave results")
		}
	})
}

// Issuers sign one request for each voter, which the issuer package tests. Here:
// shares on other requests, or too few, make no further credential.
func TestSharesDoNotPool(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		_, answers := is.answers(t, 3)
		extra := blind(is, is.election, label("a fourth credential"), label("its secret"))
		pooled := Answer{extra, map[int]Share{1: answers[0].Shares[1], 2: answers[1].Shares[2], 4: answers[2].Shares[4]}}
		_, errs := is.UnblindBatch(append(answers, pooled, is.answer(t, extra, 3, 5), is.answer(t, extra)))
		wantRefused(t, errs, 3, 4, 5)
	})
}

func TestCancellingSignaturesAreRefused(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		messages, sigs := is.issue(t, 50)
		sigs[7] = shift(t, is.Suite, sigs[7], 1, sigs[0])
		sigs[8] = shift(t, is.Suite, sigs[8], -1, sigs[0])
		wantRefused(t, is.VerifyBatch(messages, sigs), 7, 8)

		_, answers := is.answers(t, 10)
		answers[3].Request = answers[2].Request
		answers[3].Shares = is.answer(t, answers[2].Request, 1, 2, 4).Shares
		answers[2].Shares[1] = shift(t, is.Suite, answers[2].Shares[1], 1, sigs[0])
		answers[3].Shares[1] = shift(t, is.Suite, answers[3].Shares[1], -1, sigs[0])
		_, errs := is.UnblindBatch(answers)
		wantRefused(t, errs, 2, 3)
	})
}

func TestBatchFindsEveryForgery(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		messages, good := is.issue(t, 100)
		for _, every := range []int{1, 2, 5, 99} {
			sigs, forged := slices.Clone(good), []int(nil)
			for i := 0; i < len(sigs); i += every {
				sigs[i] = good[(i+1)%len(good)]
				if i%3 == 1 {
					sigs[i] = Signature{}
				}
				forged = append(forged, i)
			}
			wantRefused(t, is.VerifyBatch(messages, sigs), forged...)
		}
	})
}

// badSpellings returns encodings that are no point of G1, made from one that is.
func badSpellings(t *testing.T, good [pointSize]byte) map[string][pointSize]byte {
	t.Helper()
	edit := func(change func(*[pointSize]byte)) [pointSize]byte {
		b := good
		change(&b)
		return b
	}
	s := BLS12381()
	return map[string][pointSize]byte{
		"P1: zeros":               {},
		"P1: identity":            {0xc0},
		"P1: identity flag":       edit(func(b *[pointSize]byte) { b[0] |= flagIdentity }),
		"P1: no compression flag": edit(func(b *[pointSize]byte) { b[0] &^= flagCompressed }),
		"P3: off the curve":       {0: 0x80, 47: 1},
		"P4: order 3":             new(torsion(t, 3)).Bytes(),
		"P4: plus order 3":        shift(t, s, good, 1, new(torsion(t, 3)).Bytes()),
		"P4: plus order 11":       shift(t, s, good, 1, new(torsion(t, 11)).Bytes()),
	}
}

// unreduced returns the encoding with x + p for x, if that fits under the flags.
func unreduced(good [pointSize]byte) (bad [pointSize]byte, ok bool) {
	flags := good[0] & 0xe0
	good[0] ^= flags
	x := new(big.Int).SetBytes(good[:])
	x.Add(x, fp.Modulus()).FillBytes(bad[:])
	bad[0] |= flags
	return bad, x.BitLen() <= 381
}

func TestASignatureHasOneEncoding(t *testing.T) {
	is := newIssuers(t, BLS12381())
	messages, good := is.issue(t, 60)
	for name, bad := range badSpellings(t, good[5]) {
		t.Run(name, func(t *testing.T) {
			sigs := slices.Clone(good)
			sigs[5] = bad
			wantRefused(t, is.VerifyBatch(messages, sigs), 5)
			wantRefused(t, is.VerifyBatch(messages[:6], sigs[:6]), 5)
		})
	}
	sigs, respelled := slices.Clone(good), []int(nil)
	for i := range sigs {
		if bad, ok := unreduced(good[i]); ok {
			sigs[i], respelled = bad, append(respelled, i)
		}
	}
	if len(respelled) == 0 {
		t.Fatal("no signature has room for an unreduced x")
	}
	wantRefused(t, is.VerifyBatch(messages, sigs), respelled...)
}

func TestBadPointsAreRefused(t *testing.T) {
	is := newIssuers(t, BLS12381())
	_, answers := is.answers(t, 1)
	request, good := answers[0].Request, answers[0].Shares[1]
	for name, bad := range badSpellings(t, good) {
		t.Run(name, func(t *testing.T) {
			blinded := slices.Repeat([]Blinded{request.Blinded()}, 50)
			blinded[9] = bad
			wantRefused(t, checkAllBlinded(is, blinded), 9)
			shares, errs := is.SignBatch(is.secrets[1], blinded)
			wantRefused(t, errs, 9)
			if shares[9] != (Share{}) || shares[10] != good {
				t.Error("a bad request was signed, or changed its neighbour's share")
			}
			if checkBlinded(is, bad) == nil || is.CheckShare(is.Commit(is.secrets[1]), request.Blinded(), bad) == nil {
				t.Error("accepted alone")
			}
			answers[0].Shares[1] = bad
			_, errs = is.UnblindBatch(answers)
			wantRefused(t, errs, 0)
		})
	}
}

func TestBadKeysAreRefused(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		var u bls.E2
		u.A0.SetUint64(5)
		outside := bls.MapToCurve2(&u)
		h2c.G2Isogeny(&outside.X, &outside.Y)
		if !outside.IsOnCurve() || outside.IsInSubGroup() {
			t.Fatal("the test's point is not on the curve outside G2")
		}
		uncompressed := is.joint
		uncompressed[0] ^= flagCompressed
		for _, key := range []Key{{}, {0xc0}, {0: 0x80, 95: 1}, outside.Bytes(), uncompressed} {
			if _, err := is.NewVerifier(is.election, key); err == nil {
				t.Errorf("verifies under %x", key)
			}
			if _, err := is.SumVarTime([]dkg.Scalar{is.SmallScalar(1)}, []Key{key}); err == nil {
				t.Errorf("sums %x", key)
			}
		}
	})
}

func TestIssuerCannotTagAVoter(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		_, answers := is.answers(t, 3)
		tagged := answers[1]
		tagged.Shares[2] = is.sign(t, is.SmallScalar(77), tagged.Request)
		sigs, errs := is.UnblindBatch(answers)
		wantRefused(t, errs, 1)
		if sigs[1] != (Signature{}) {
			t.Error("a tagged signature was released")
		}
		for issuer, share := range tagged.Shares {
			if err := is.CheckShare(is.Commit(is.secrets[issuer]), tagged.Request.Blinded(), share); (err != nil) != (issuer == 2) {
				t.Errorf("issuer %d: %v", issuer, err)
			}
		}
	})
}

func TestCredentialOfAnotherElectionIsRefused(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		messages, sigs := is.issue(t, 2)
		other, err := is.NewVerifier(label("another election"), is.joint)
		if err != nil {
			t.Fatal(err)
		}
		wantRefused(t, verifyMixed(is, []Verifier{other, other}, messages, sigs), 0, 1)
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(somePoints(1)[0].X.Marshal())
	f.Add(new(somePoints(1)[0].Bytes())[:])
	f.Add(new(smallCurve{}.encode(new(intScalar(big.NewInt(-5)))))[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded [pointSize]byte
		copy(encoded[:], data)
		var want bls.G1Affine
		_, libraryErr := want.SetBytes(encoded[:])
		if valid := libraryErr == nil && !want.IsInfinity(); valid != (checkBlinded(BLS12381(), encoded) == nil) {
			t.Fatalf("the library finds valid = %v", valid)
		}
		if p, errs := (blsCurve{}).decode([][pointSize]byte{encoded}); errs[0] == nil && p[0].Bytes() != encoded {
			t.Fatal("a second spelling of a point")
		}
		if p, err := decodeSmall(encoded[:]); err == nil && (smallCurve{}).encode(&p) != encoded {
			t.Fatal("a second spelling of a test point")
		}
	})
}

// manyKeys returns n signatures, in runs of the given length under each of several keys.
func manyKeys(t testing.TB, s Suite, n, run int) (verifiers []Verifier, messages [][32]byte, sigs []Signature) {
	is := newIssuers(t, s)
	for len(sigs) < n {
		for i := range is.secrets {
			is.secrets[i] = s.MulAdd(is.secrets[i], s.SmallScalar(2), dkg.Scalar{})
		}
		var err error
		if is.Verifier, err = s.NewVerifier(is.election, s.Commit(is.secrets[0])); err != nil {
			t.Fatal(err)
		}
		more, theirs := is.issue(t, run)
		verifiers, messages, sigs = append(verifiers, slices.Repeat([]Verifier{is.Verifier}, run)...), append(messages, more...), append(sigs, theirs...)
	}
	return verifiers, messages, sigs
}

func TestASignatureInAMixedBatchCountsOnlyUnderItsOwnKey(t *testing.T) {
	eachSuite(t, func(t *testing.T, is *issuers) {
		verifiers, messages, sigs := manyKeys(t, is.Suite, 15, 3)
		wantRefused(t, verifyMixed(is, verifiers, messages, sigs))
		wantRefused(t, is.FinishTogether(is.BeginSigned(verifiers, messages, sigs))[0])
		// Swapping two signatures leaves their unweighted sum as it was.
		sigs[1], sigs[7] = sigs[7], sigs[1]
		wantRefused(t, is.FinishTogether(is.BeginSigned(verifiers[:8], messages[:8], sigs[:8]))[0], 0, 1, 2, 3, 4, 5, 6, 7)
		verifiers[13] = verifiers[0]
		sigs[3] = Signature{}
		wantRefused(t, verifyMixed(is, verifiers, messages, sigs), 1, 3, 7, 13)
	})
}

func BenchmarkMixedKeys(b *testing.B) {
	for _, keys := range []int{1, 4, 64} {
		verifiers, messages, sigs := manyKeys(b, BLS12381(), BatchSize, BatchSize/keys)
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			for b.Loop() {
				verifyMixed(BLS12381(), verifiers, messages, sigs)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*BatchSize), "µs/member")
		})
	}
}

func BenchmarkCredential(b *testing.B) {
	is := newIssuers(b, BLS12381())
	for _, n := range []int{1, 32, 128, BatchSize} {
		_, answers := is.answers(b, n)
		messages, sigs := is.issue(b, n)
		blinded, forged := make([]Blinded, n), slices.Clone(messages)
		for i, a := range answers {
			blinded[i] = a.Request.Blinded()
			if i%5 == 0 {
				forged[i][0]++
			}
		}
		run := func(name string, step func()) {
			b.Run(fmt.Sprintf("%s/%d", name, n), func(b *testing.B) {
				for b.Loop() {
					step()
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/member")
			})
		}
		run("blind", func() { is.BlindBatch(is.election, messages, messages) })
		run("check blinded", func() { checkAllBlinded(is, blinded) })
		run("sign", func() { is.SignBatch(is.secrets[1], blinded) })
		run("unblind", func() { is.UnblindBatch(answers) })
		run("verify", func() { is.VerifyBatch(messages, sigs) })
		run("verify a fifth forged", func() { is.VerifyBatch(forged, sigs) })
	}
}
