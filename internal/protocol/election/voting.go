package election

import (
	"errors"
	"fmt"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/transcript"
)

// NewClaim signs a blinded credential under a member's codes, one from each
// registrar, in any order. Equal arguments give equal bytes.
func (e *Election) NewClaim(codes []Code, blinded blindsig.Blinded) (*Claim, error) {
	if len(codes) != len(e.Registrars) {
		return nil, fmt.Errorf("this election needs %d voting codes, one from each registrar, not %d", len(e.Registrars), len(codes))
	}
	claim := &Claim{Slot: codes[0].Slot, Versions: make([]byte, len(codes)), Blinded: blinded}
	ordered, given := make([]Code, len(codes)), make([]bool, len(codes))
	for _, c := range codes {
		if c.Registrar < 0 || c.Registrar >= len(codes) || given[c.Registrar] {
			return nil, errors.New("two of the voting codes are from the same registrar")
		}
		if c.Slot != claim.Slot {
			return nil, errors.New("the voting codes belong to different members")
		}
		ordered[c.Registrar], given[c.Registrar], claim.Versions[c.Registrar] = c, true, byte(c.Version)
	}
	secrets := e.codeSecrets(ordered)
	claim.Proof = schnorr.Prove(e.Group, e.claimTranscript(claim), secrets, schnorr.Publics(e.Group, secrets))
	return claim, nil
}

func (e *Election) claimTranscript(c *Claim) *transcript.Transcript {
	t := e.transcript("claim")
	t.AppendUint64("slot", uint64(c.Slot))
	t.Append("versions", c.Versions)
	t.Append("blinded", c.Blinded[:])
	return t
}

// checkClaims verifies claims[i] under the code keys in keys[i].
func (e *Election) checkClaims(claims []*Claim, keys [][]group.Element) []*Refusal {
	statements := make([]schnorr.Statement, len(claims))
	for i, c := range claims {
		statements[i] = schnorr.Statement{Transcript: e.claimTranscript(c), Publics: keys[i], Proof: c.Proof}
	}
	verdicts := make(verdicts, len(claims))
	verdicts.note(schnorr.VerifyBatch(e.Group, statements), "the claim is not signed under the slot's voting codes")
	blinded := survivors(verdicts, claims, func(c *Claim) blindsig.Blinded { return c.Blinded })
	verdicts.note(e.Blind.CheckBlindedBatch(blinded), "the claim's blinded credential")
	return verdicts
}

// NewBallot binds a ciphertext that was made with r to the credential whose
// secret key is secret.
func (k *Keys) NewBallot(credential group.Element, secret *group.Scalar, signature blindsig.Signature, ciphertext []byte, r *group.Scalar) *Ballot {
	b := &Ballot{Credential: credential, Signature: signature, Ciphertext: ciphertext}
	s := k.ballotStatement(b)
	b.Proof = schnorr.Prove(k.e.Group, s.Transcript, []group.Scalar{*r, *secret}, s.Publics)
	return b
}

func (k *Keys) ballotStatement(b *Ballot) schnorr.Statement {
	t := k.ballotTranscript.Clone()
	t.Append("ciphertext", b.Ciphertext)
	return schnorr.Statement{Transcript: t, Publics: []group.Element{group.Element(b.Ciphertext), b.Credential}, Proof: b.Proof}
}

// CheckBallots verifies parsed ballots as one batch, on the calling goroutine,
// and returns nil for each good one. The cheap checks come first, so that junk
// never costs a pairing.
func (k *Keys) CheckBallots(ballots []*Ballot) []*Refusal {
	verdicts := make(verdicts, len(ballots))
	size := k.e.Width() * group.ElementSize
	elements := make([]byte, 0, len(ballots)*size)
	for _, b := range ballots {
		elements = append(elements, b.Ciphertext[group.ElementSize:]...)
	}
	verdicts.note(checkElements(k.e.Group, elements, k.e.Width()), "the ballot's ciphertext")
	verdicts.note(schnorr.VerifyBatch(k.e.Group, survivors(verdicts, ballots, k.ballotStatement)), "the ballot's proof")
	messages := survivors(verdicts, ballots, func(b *Ballot) [32]byte { return b.Credential })
	signatures := survivors(verdicts, ballots, func(b *Ballot) blindsig.Signature { return b.Signature })
	verdicts.note(k.Verifier.VerifyBatch(messages, signatures), "the ballot's credential")
	return verdicts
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

// checkElements returns an error for each row of width elements that holds an
// invalid one or the identity.
func checkElements(g group.Group, rows []byte, width int) []error {
	// A bad element costs a fresh start on the rest of its block, so blocks are small.
	const block = 64
	n := len(rows) / group.ElementSize
	errs := make([]error, n/width)
	points := g.NewPoints(min(n, block))
	for lo := 0; lo < n; {
		hi := min(lo+block, n)
		err := g.Decode(points.Slice(0, hi-lo), rows[lo*group.ElementSize:hi*group.ElementSize])
		if bad, ok := errors.AsType[*group.DecodeError](err); ok {
			row := (lo + bad.Index) / width
			errs[row], hi = errElement, (row+1)*width
		}
		lo = hi
	}
	for i := range n {
		if group.Element(rows[i*group.ElementSize:]) == (group.Element{}) {
			errs[i/width] = errElement
		}
	}
	return errs
}

// CheckCodeKeys refuses rows of a roll that hold an invalid key or the identity.
// No claim can hold under such a key, so the board keeps it out.
func (e *Election) CheckCodeKeys(rows []byte) error {
	for i, err := range checkElements(e.Group, rows, 1) {
		if err != nil {
			return refuse(Forged, "code key %d of a chunk of the roll: %v", i, err)
		}
	}
	return nil
}
