package election

import (
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
)

func init() {
	define(map[Kind]kindInfo{
		KindClaim:  {"claim", "", Setup, Voting, func() Entry { return new(Claim) }},
		KindBallot: {"ballot", "", Voting, Closing, func() Entry { return new(Ballot) }},
	})
}

// Claim asks for a slot's one credential. ClassKeys.NewClaim makes it.
type Claim struct {
	Class, Slot int
	// Versions holds the version of each registrar's code.
	Versions []byte
	Blinded  blindsig.Blinded
	Proof    schnorr.Proof
}

// Ballot is an encrypted vote under a credential. ClassKeys.NewBallot makes it.
type Ballot struct {
	Class      int
	Credential group.Element
	Signature  blindsig.Signature
	// Ciphertext joins one ciphertext for each box of the class. Election.Rows
	// separates them.
	Ciphertext []byte
	Proof      schnorr.Proof
}

// Kind implements Entry.
func (*Claim) Kind() Kind { return KindClaim }

func (x *Claim) fields(c *codec) {
	c.class(&x.Class)
	number(c, &x.Slot, 4)
	c.bytes(&x.Versions, len(c.e.Registrars))
	c.fixed(x.Blinded[:])
	c.fixed(x.Proof[:])
}

func (x *Claim) check(s *State) *Refusal {
	if s.setup.keys == nil {
		return refuse(TooEarly, "too early for a claim: the election's keys are not ready")
	}
	if refusal := s.roll.checkFree(x.Slot); refusal != nil {
		return refusal
	}
	for registrar, version := range x.Versions {
		if current := s.roll.version(x.Slot, registrar); int(version) != current {
			return refuse(OldCode, "the code from %s has version %d, and the current one has %d", Party{Registrar, registrar}, version, current)
		}
	}
	if x.Class != s.roll.class(x.Slot) {
		return refuse(Forged, "the claim is for another class than the roll gives slot %d", x.Slot)
	}
	return nil
}

func (x *Claim) verify(s *State) *Refusal {
	return s.setup.keys.checkClaims([]*Claim{x}, [][]group.Element{s.roll.codeKeys(x)})[0]
}

// Kind implements Entry.
func (*Ballot) Kind() Kind { return KindBallot }

func (x *Ballot) fields(c *codec) {
	c.class(&x.Class)
	c.fixed(x.Credential[:])
	c.fixed(x.Signature[:])
	c.bytes(&x.Ciphertext, c.e.Classes[x.Class].CiphertextSize())
	c.fixed(x.Proof[:])
}

func (x *Ballot) verify(s *State) *Refusal { return s.setup.keys.CheckBallots([]*Ballot{x})[0] }

// OrderCodes checks that codes are one member's, one from each registrar, and returns
// them in the registrars' order.
func (e *Election) OrderCodes(codes []Code) ([]Code, error) {
	if len(codes) != len(e.Registrars) {
		return nil, fmt.Errorf("this election needs %d voting codes, one from each registrar, not %d", len(e.Registrars), len(codes))
	}
	ordered, given := make([]Code, len(codes)), make([]bool, len(codes))
	for _, c := range codes {
		switch {
		case c.Registrar < 0 || c.Registrar >= len(codes) || given[c.Registrar]:
			return nil, errors.New("two of the voting codes are from the same registrar")
		case c.Slot != codes[0].Slot:
			return nil, errors.New("the voting codes belong to different members")
		case c.Class != codes[0].Class || c.Class < 0 || c.Class >= len(e.Classes):
			return nil, errors.New("the voting codes are for different classes of member: ask the registrars")
		}
		ordered[c.Registrar], given[c.Registrar] = c, true
	}
	return ordered, nil
}

// NewClaim signs a blinded credential under a member's codes, one from each
// registrar, in any order. Equal arguments give equal bytes.
func (k *ClassKeys) NewClaim(codes []Code, blinded blindsig.Blinded) (*Claim, error) {
	e := k.Class.e
	codes, err := e.OrderCodes(codes)
	if err != nil {
		return nil, err
	}
	claim := &Claim{Class: k.Class.Index, Slot: codes[0].Slot, Blinded: blinded}
	for _, c := range codes {
		claim.Versions = append(claim.Versions, byte(c.Version))
	}
	secrets := e.codeSecrets(codes)
	s := k.claimStatement(claim, schnorr.Publics(e.Group, secrets))
	claim.Proof = schnorr.Prove(e.Group, s.Transcript, secrets, s.Publics)
	return claim, nil
}

func (k *ClassKeys) claimStatement(c *Claim, codeKeys []group.Element) schnorr.Statement {
	t := k.claimTranscript.Clone()
	t.AppendUint64("slot", uint64(c.Slot))
	t.Append("versions", c.Versions)
	t.Append("blinded", c.Blinded[:])
	return schnorr.Statement{Transcript: t, Publics: codeKeys, Proof: c.Proof}
}

// checkClaims verifies claims[i] under the code keys in codeKeys[i].
func (k *Keys) checkClaims(claims []*Claim, codeKeys [][]group.Element) []*Refusal {
	verdicts := k.checkClaimProofs(claims, codeKeys)
	blinded := survivors(verdicts, claims, func(c *Claim) blindsig.Blinded { return c.Blinded })
	verdicts.note(k.e.Blind.CheckBlindedBatch(blinded), "the claim's blinded credential")
	return verdicts
}

// CheckClaimProofs verifies, on the calling goroutine, that claims are signed under
// the voting codes that they name. The state must have applied each claim, or one that
// differs only in its proof, and must not have applied the close.
func (s *State) CheckClaimProofs(claims []*Claim) []*Refusal {
	codeKeys := make([][]group.Element, len(claims))
	s.mu.RLock()
	keys := s.setup.keys
	for i, c := range claims {
		codeKeys[i] = s.roll.codeKeys(c)
	}
	s.mu.RUnlock()
	if len(claims) == 0 {
		return nil // There may be no keys yet.
	}
	return keys.checkClaimProofs(claims, codeKeys)
}

func (k *Keys) checkClaimProofs(claims []*Claim, codeKeys [][]group.Element) verdicts {
	statements := make([]schnorr.Statement, len(claims))
	for i, c := range claims {
		statements[i] = k.classes[c.Class].claimStatement(c, codeKeys[i])
	}
	verdicts := make(verdicts, len(claims))
	verdicts.note(schnorr.VerifyBatch(k.e.Group, statements), "the claim is not signed under the slot's voting codes")
	return verdicts
}

// NewBallot binds ciphertexts to the credential whose secret key is secret. The
// ciphertext for the class's box i was made with randomness[i].
func (k *ClassKeys) NewBallot(credential group.Element, secret *group.Scalar, signature blindsig.Signature, ciphertext []byte, randomness ...group.Scalar) *Ballot {
	b := &Ballot{Class: k.Class.Index, Credential: credential, Signature: signature, Ciphertext: ciphertext}
	s := k.ballotStatement(b)
	b.Proof = schnorr.Prove(k.Class.e.Group, s.Transcript, append(slices.Clip(randomness), *secret), s.Publics)
	return b
}

func (k *ClassKeys) ballotStatement(b *Ballot) schnorr.Statement {
	t := k.ballotTranscript.Clone()
	t.Append("ciphertext", b.Ciphertext)
	publics := make([]group.Element, 0, len(k.Class.Boxes)+1)
	for _, row := range k.Class.Rows(b.Ciphertext) {
		publics = append(publics, group.Element(row))
	}
	return schnorr.Statement{Transcript: t, Publics: append(publics, b.Credential), Proof: b.Proof}
}

// CheckBallots verifies parsed ballots of any classes as one batch, on the calling
// goroutine, and returns nil for each good one. The cheap checks come first, so that a
// malformed ballot never costs a pairing.
func (k *Keys) CheckBallots(ballots []*Ballot) []*Refusal {
	verdicts := make(verdicts, len(ballots))
	verdicts.note(k.checkCiphertexts(ballots), "the ballot's ciphertext")
	statements := survivors(verdicts, ballots, func(b *Ballot) schnorr.Statement { return k.classes[b.Class].ballotStatement(b) })
	verdicts.note(schnorr.VerifyBatch(k.e.Group, statements), "the ballot's proof")
	verdicts.note(k.checkCredentials(survivors(verdicts, ballots, func(b *Ballot) *Ballot { return b })), "the ballot's credential")
	return verdicts
}

// checkCiphertexts checks the elements that a ballot's proof does not: all but the first of each row.
func (k *Keys) checkCiphertexts(ballots []*Ballot) []error {
	var elements []byte
	var owners []int
	for i, b := range ballots {
		for box, row := range k.e.Rows(b) {
			elements = append(elements, row[group.ElementSize:]...)
			for range box.Width() {
				owners = append(owners, i)
			}
		}
	}
	errs := make([]error, len(ballots))
	checkElements(k.e.Group, elements, func(bad int) (next int) {
		errs[owners[bad]] = errElement
		next, _ = slices.BinarySearch(owners, owners[bad]+1)
		return next
	})
	return errs
}

// checkCredentials verifies each ballot's credential under the key of its class.
func (k *Keys) checkCredentials(ballots []*Ballot) []error {
	order := make([]int, len(ballots))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return ballots[i].Class - ballots[j].Class })
	verifiers := make([]blindsig.Verifier, len(order))
	messages, signatures := make([][32]byte, len(order)), make([]blindsig.Signature, len(order))
	for j, i := range order {
		verifiers[j], messages[j], signatures[j] = k.classes[ballots[i].Class].Verifier, ballots[i].Credential, ballots[i].Signature
	}
	errs := make([]error, len(ballots))
	for j, err := range k.e.Blind.VerifyMixed(verifiers, messages, signatures) {
		errs[order[j]] = err
	}
	return errs
}

// verdicts holds nil for each member of a batch that has passed every check so far.
type verdicts []*Refusal

// survivors returns f of each member that has passed.
func survivors[T, U any](v verdicts, members []T, f func(T) U) []U {
	out := make([]U, 0, len(members))
	for i, m := range members {
		if v[i] == nil {
			out = append(out, f(m))
		}
	}
	return out
}

// note takes the outcome of one more check on the survivors.
func (v verdicts) note(errs []error, what string) {
	for i := range v {
		if v[i] != nil {
			continue
		}
		if errs[0] != nil {
			v[i] = refuse(Forged, "%s: %v", what, errs[0])
		}
		errs = errs[1:]
	}
}

var errElement = errors.New("an element is invalid or the identity")

// checkElements calls found with the index of each element that is invalid or the
// identity. found returns the index at which to go on.
func checkElements(g group.Group, elements []byte, found func(bad int) (next int)) {
	// A bad element costs a fresh start on the rest of its block, so blocks are small.
	const block = 64
	n := len(elements) / group.ElementSize
	points := g.NewPoints(min(n, block))
	for lo := 0; lo < n; {
		hi := min(lo+block, n)
		bad := hi
		err := g.Decode(points.Slice(0, hi-lo), elements[lo*group.ElementSize:hi*group.ElementSize])
		if invalid, ok := errors.AsType[*group.DecodeError](err); ok {
			bad = lo + invalid.Index
		}
		for lo < bad && group.Element(elements[lo*group.ElementSize:]) != (group.Element{}) {
			lo++
		}
		if lo < hi {
			lo = found(lo)
		}
	}
}
