package blindsig

import (
	"errors"
	"maps"
	"math/big"
	"slices"

	"hustings/internal/crypto/dkg"
	"hustings/internal/crypto/transcript"
)

// curve is the arithmetic that the scheme needs. P is a point of the curve that
// holds G1, and T an element of the pairing's target group. H, the hash to G1,
// is clear(hash(·)); it is split so that a batch clears the cofactor only once.
type curve[P, T any] interface {
	dkg.Group[Key]
	Name() string

	// decode accepts the one encoding of a point other than the identity. The
	// point may lie outside G1. If roots are given, it accepts only each point's own.
	decode(encoded [][pointSize]byte, roots ...Root) ([]P, []error)
	root(p *P) Root
	encode(p *P) [pointSize]byte
	// Hashing to G1 is hash, then land, then clear. The last two respect addition, so a
	// batch applies them to its sum alone. weighHashed lands the weighted sum of hashes.
	hash(messages [][]byte) []P
	land(hashed []P) []P
	weighHashed(hashed []P, w []weight) P
	clear(points []P)
	// allInGroup reports whether every point lies in G1.
	allInGroup(points []P) bool

	// mulSecret multiplies each point of G1 by its scalar, in constant time.
	mulSecret(points []P, k []scalar)
	// combine returns the sum of k[i]·points[i], for a few small k.
	combine(points []P, k []*big.Int) P
	// weigh returns the sum of w[i]·points[i].
	weigh(points []P, w []weight) P
	// digitSums and then fromDigitSums are weigh in two steps. Under fresh random weights, the
	// digit sums lie in G1 only if the points do.
	digitSums(points []P, w []weight) []P
	fromDigitSums(sums []P) P
	// addEach adds terms[i] to sums[i].
	addEach(sums, terms []P)

	// prepare checks a key, and does the part of a pairing that depends on it alone.
	prepare(key Key) (preparedKey, error)
	// gap returns the product of each e(bases[i], keys[i]), over e(sig, G₂), for points of G1.
	// It is one exactly when sig is the sum of each base times the secret of its key.
	gap(sig *P, bases []P, keys []preparedKey) T
	isOne(t *T) bool
	quotient(a, b *T) T
}

// preparedKey is a key in the form of the curve that prepared it.
type preparedKey any

// scheme is the protocol, over any curve.
type scheme[P, T any] struct{ curve[P, T] }

func hashInput(election, message *[32]byte) []byte { return slices.Concat(election[:], message[:]) }

func (s scheme[P, T]) BlindBatch(election [32]byte, messages, secrets [][32]byte) []*Request {
	inputs, factors := make([][]byte, len(messages)), make([]scalar, len(messages))
	for i := range messages {
		t := transcript.New("hustings/v1/blinding", election)
		t.Append("secret", secrets[i][:])
		inputs[i], factors[i] = hashInput(&election, &messages[i]), wideScalar(new(t.Digest("factor")))
	}
	hashed := s.hash(inputs)
	points := s.land(hashed)
	s.clear(points)
	s.mulSecret(points, factors)
	requests := make([]*Request, len(messages))
	for i := range requests {
		requests[i] = &Request{blinded: s.encode(&points[i]), factor: factors[i], hashed: hashed[i]}
	}
	return requests
}

func (s scheme[P, T]) RootOf(point [pointSize]byte) Root {
	points, errs := s.decode([][pointSize]byte{point})
	if errs[0] != nil {
		return Root{}
	}
	return s.root(&points[0])
}

func (s scheme[P, T]) SignBatch(secret dkg.Scalar, blinded []Blinded, roots ...Root) ([]Share, []error) {
	return s.SignEach(slices.Repeat([]dkg.Scalar{secret}, len(blinded)), blinded, roots...)
}

func (s scheme[P, T]) SignEach(secrets []dkg.Scalar, blinded []Blinded, roots ...Root) ([]Share, []error) {
	b := decodeBatch(s, blinded, roots...)
	s.dropOutsiders(b)
	factors := make([]scalar, len(b.places))
	for i, place := range b.places {
		factors[i] = decodeScalar(secrets[place])
	}
	s.mulSecret(b.points, factors)
	shares := make([]Share, len(blinded))
	for i, place := range b.places {
		shares[place] = s.encode(&b.points[i])
	}
	return shares, b.errs
}

func (s scheme[P, T]) CheckShare(key Key, blinded Blinded, share Share) error {
	prepared, err := s.prepare(key)
	if err != nil {
		return err
	}
	b := decodeBatch(s, [][pointSize]byte{share, blinded})
	s.dropOutsiders(b)
	if err := errors.Join(b.errs...); err != nil {
		return err
	}
	if !s.isOne(new(s.gap(&b.points[0], b.points[1:], []preparedKey{prepared}))) {
		return errors.New("not signed under the issuer's published key")
	}
	return nil
}

func (s scheme[P, T]) NewVerifier(election [32]byte, joint Key) (Verifier, error) {
	prepared, err := s.prepare(joint)
	if err != nil {
		return nil, err
	}
	return &verifier[P, T]{s, election, prepared}, nil
}

type verifier[P, T any] struct {
	scheme[P, T]
	election [32]byte
	joint    preparedKey
}

func (v *verifier[P, T]) Verify(message [32]byte, sig Signature) error {
	return v.Finish(v.BeginSigned([]Verifier{v}, [][32]byte{message}, []Signature{sig}))[0][0]
}

func (v *verifier[P, T]) UnblindBatch(answers []Answer) ([]Signature, []error) {
	b, divisors := v.interpolate(answers)
	// A point of small order must never be multiplied by the blinding factor. Whether
	// the result came out valid would tell an issuer something about that factor.
	v.dropOutsiders(b)

	factors, hashed := make([]scalar, len(b.places)), make([]P, len(b.places))
	for i, place := range b.places {
		var ok bool
		if hashed[i], ok = answers[place].Request.hashed.(P); !ok {
			panic("blindsig: the request is from another suite")
		}
		factors[i] = divisors[place]
	}
	invertAll(factors)
	v.mulSecret(b.points, factors)

	if len(b.points) > 0 {
		weights := randomWeights(len(b.points))
		keys := slices.Repeat([]preparedKey{v.joint}, len(hashed))
		v.markForged(b, hashed, keys, weights, v.gapOf(v.weigh(b.points, weights), v.basesOf(hashed, keys, weights)))
	}
	sigs := make([]Signature, len(answers))
	for i, place := range b.places {
		if b.errs[place] == nil {
			sigs[place] = v.encode(&b.points[i])
		}
	}
	return sigs, b.errs
}

// interpolate combines each answer's shares into a multiple of its signature,
// and returns the scalars that divide those multiples out.
func (s scheme[P, T]) interpolate(answers []Answer) (*batch[P], []scalar) {
	issuers := make([][]int, len(answers))
	var encoded [][pointSize]byte
	for i, a := range answers {
		issuers[i] = slices.Sorted(maps.Keys(a.Shares))
		for _, issuer := range issuers[i] {
			encoded = append(encoded, a.Shares[issuer])
		}
	}
	points, errs := s.decode(encoded)
	b, divisors := newBatch[P](len(answers)), make([]scalar, len(answers))
	for i, a := range answers {
		n := len(issuers[i])
		b.errs[i] = errors.Join(errs[:n]...)
		if b.errs[i] == nil {
			numerators, denominator := dkg.Lagrange(issuers[i])
			b.add(i, s.combine(points[:n], numerators), nil)
			divisors[i].Mul(&a.Request.factor, new(intScalar(denominator)))
		}
		points, errs = points[n:], errs[n:]
	}
	return b, divisors
}
