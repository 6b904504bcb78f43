package election

import (
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
)

// Ballot is an encrypted vote under a credential. ClassKeys.NewBallot makes it.
type Ballot struct {
	Class      int
	Credential group.Element
	Signature  blindsig.Signature
	Root       blindsig.Root
	// Ciphertext joins one ciphertext for each box of the class. Election.Rows
	// separates them.
	Ciphertext []byte
	Proof      schnorr.Proof
}

// Kind implements Entry.
func (*Ballot) Kind() Kind { return KindBallot }

func (x *Ballot) fields(c *codec) {
	c.voter(&x.Class)
	c.fixed(x.Credential[:])
	c.fixed(x.Signature[:])
	c.root(&x.Root)
	size := c.e.Classes[x.Class].CiphertextSize()
	if c.e.LacksSheet(x.Class) { // A device may check anyone's receipt.
		size = max(len(c.data)-len(x.Proof), 0)
	}
	c.bytes(&x.Ciphertext, size)
	c.fixed(x.Proof[:])
}

func (x *Ballot) verify(s *State) *Refusal { return s.setup.keys.CheckBallots([]*Ballot{x})[0] }

// NewBallot binds ciphertexts to the credential whose secret key is secret. The
// ciphertext for the class's box i was made with randomness[i].
func (k *ClassKeys) NewBallot(credential group.Element, secret *group.Scalar, signature blindsig.Signature, ciphertext []byte, randomness ...group.Scalar) *Ballot {
	b := &Ballot{Class: k.Class.Index, Credential: credential, Signature: signature, Root: k.Class.e.rootOf(signature), Ciphertext: ciphertext}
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

// CheckBallots verifies parsed ballots of any classes as one batch, and returns nil for
// each good one. The cheap checks come first, so that a ballot which fails one never costs a pairing.
func (k *Keys) CheckBallots(ballots []*Ballot) []*Refusal {
	return k.beginBallots(ballots).finishAlone(k.e)
}

func (k *Keys) beginBallots(ballots []*Ballot) *begun {
	verdicts := make(verdicts, len(ballots))
	verdicts.note(k.checkCiphertexts(ballots), "the ballot's ciphertext")
	statements := survivors(verdicts, ballots, func(b *Ballot) schnorr.Statement { return k.classes[b.Class].ballotStatement(b) })
	verdicts.note(schnorr.VerifyBatch(k.e.Group, statements), "the ballot's proof")
	pending, order := k.beginCredentials(survivors(verdicts, ballots, func(b *Ballot) *Ballot { return b }))
	return &begun{pending, func(sorted []error) []*Refusal {
		errs := make([]error, len(sorted))
		for j, err := range sorted {
			errs[order[j]] = err
		}
		verdicts.note(errs, "the ballot's credential")
		return verdicts
	}}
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

// beginCredentials begins to verify each ballot's credential under the key of its class. The batch's member j is ballots[order[j]].
func (k *Keys) beginCredentials(ballots []*Ballot) (pending blindsig.Pending, order []int) {
	order = make([]int, len(ballots))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return ballots[i].Class - ballots[j].Class })
	verifiers := make([]blindsig.Verifier, len(order))
	messages, signatures := make([][32]byte, len(order)), make([]blindsig.Signature, len(order))
	roots := make([]blindsig.Root, len(order))
	for j, i := range order {
		roots[j] = ballots[i].Root
		verifiers[j] = k.classes[ballots[i].Class].Verifier
		messages[j] = ballots[i].Credential
		signatures[j] = ballots[i].Signature
	}
	return k.e.Blind.BeginSigned(verifiers, messages, signatures, k.e.given(roots)...), order
}
