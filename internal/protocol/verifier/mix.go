package verifier

import (
	"context"
	"crypto/sha256"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/transcript"
	"hustings/internal/protocol/election"
)

// Mix turns the entries about one box into the statements that package shuffle proves
// and checks. Provers and checkers both use it. It is safe for concurrent use.
type Mix struct {
	Election *election.Election
	Box      *election.Box
	Keys     *election.Keys
	// Params caches the commitment generators, so share it.
	Params *shuffle.Params

	// lotBase is the first element of a special ciphertext, whose randomness nobody
	// knows. Its plaintext seeds the lots that break ties. The mixers' keys fix that
	// plaintext, so nobody can choose it, and nobody learns it until the last mixer
	// decrypts.
	lotBase group.Element
	state   *election.State
	roots   *rootCache
}

// NewMixes prepares the mix of each box of an election whose keys are complete.
func NewMixes(state *election.State) ([]*Mix, error) {
	e, keys := state.Election(), state.Keys()
	params, err := newParams(e, keys)
	if err != nil {
		return nil, err
	}
	uniform, point := transcript.New("hustings/v1/lot-point", e.ID).Digest("point"), e.Group.NewPoints(1)
	e.Group.FromUniform(point, uniform[:])
	mixes := make([]*Mix, len(e.Boxes))
	for i, box := range e.Boxes {
		mixes[i] = &Mix{Election: e, Box: box, Keys: keys, Params: params[i], lotBase: group.Elements(e.Group, point)[0], state: state}
	}
	return mixes, nil
}

func newParams(e *election.Election, keys *election.Keys) ([]*shuffle.Params, error) {
	if e.Version == 1 {
		params, err := shuffle.NewParams(e.Group, e.ID, keys.Ballot)
		return []*shuffle.Params{params}, err
	}
	boxKeys := make([][]group.Element, len(e.Boxes))
	for i, box := range e.Boxes {
		boxKeys[i] = keys.Ballot[:box.Width()]
	}
	return shuffle.NewBoxes(e.Group, e.ID, boxKeys)
}

func mixer(index int) election.Party { return election.Party{Role: election.Mixer, Index: index} }

// ShuffleStatement is what the proof in a completion by author proves.
func ShuffleStatement(author election.Party, s election.Shuffling, output election.Blob) shuffle.Statement {
	return shuffle.Statement{
		Prover: author.String(), Position: s.Position, Count: output.Rows, Rows: s.Rows,
		Input: s.Input, Output: output.Index,
	}
}

// prover returns the part of a decryption's statement that names its author and keys.
// The keys are the author's own if it is the mixer owner. Otherwise they are the
// author's shares of that mixer's keys.
func (m *Mix) prover(author election.Party, owner int) (s shuffle.DecryptionStatement, err error) {
	keys := m.Keys.Mixers[owner]
	if author != mixer(owner) {
		if keys, err = m.Election.HolderKeys(election.Escrows(m.state.Notices(0), owner), author); err != nil {
			return s, err
		}
	}
	return shuffle.DecryptionStatement{Prover: author.String(), Keys: keys[:m.Box.Width()]}, nil
}

func (m *Mix) sharesStatement(it item) (shuffle.DecryptionStatement, error) {
	d := it.decryption
	s, err := m.prover(it.author, d.Mixer)
	s.Count, s.List, s.Shares = d.Shares.Rows, d.List, d.Shares.Index
	return s, err
}

// ProveDecryption fills in the Proof and Lot of a mixer's or a holder's decryption,
// whose Shares Params.Decrypt made from secrets and list.
func (m *Mix) ProveDecryption(ctx context.Context, entry election.Entry, secrets []group.Scalar, list shuffle.List, work shuffle.Work) error {
	d := election.DecryptionOf(entry)
	statement, err := m.sharesStatement(newItem(m.Election, election.Notice{Entry: entry}))
	if err != nil {
		return err
	}
	proof, err := m.Params.ProveDecryption(ctx, statement, secrets, list, work)
	if err != nil {
		return err
	}
	d.Proof = proof[:]
	d.Lot, err = m.proveRow(ctx, statement, secrets, m.lotBase)
	return err
}

// row returns the list of the one ciphertext (base, O, …, O), and the statement
// that some shares are the prover's shares of it.
func (m *Mix) row(s shuffle.DecryptionStatement, base group.Element, shares []byte) (shuffle.List, shuffle.DecryptionStatement) {
	row := append(base[:], make([]byte, m.Params.ShareSize())...)
	s.Count, s.List, s.Shares = 1, sha256.Sum256(row), sha256.Sum256(shares)
	return shuffle.Bytes(row, len(row)), s
}

// proveRow returns the prover's shares of the one ciphertext that starts with base,
// and then their proof.
func (m *Mix) proveRow(ctx context.Context, prover shuffle.DecryptionStatement, secrets []group.Scalar, base group.Element) ([]byte, error) {
	var shares []byte
	list, _ := m.row(prover, base, nil)
	if err := m.Params.Decrypt(ctx, secrets, list, 1, appendTo(&shares), shuffle.Work{}); err != nil {
		return nil, err
	}
	_, statement := m.row(prover, base, shares)
	proof, err := m.Params.ProveDecryption(ctx, statement, secrets, list, shuffle.Work{})
	return slices.Concat(shares, proof[:]), err
}

// verifyRow checks what proveRow made. If the proof is wrong, the verdict has the
// number check, and uses what to describe the proof.
func (m *Mix) verifyRow(ctx context.Context, prover shuffle.DecryptionStatement, base group.Element, proved []byte, check, what string) (shuffle.Decryption, error) {
	size := m.Params.ShareSize()
	if len(proved) != size+shuffle.DecryptionProofSize {
		return shuffle.Decryption{}, &shuffle.CheckError{Check: check, Reason: what + " has the wrong length"}
	}
	list, statement := m.row(prover, base, proved[:size])
	d := shuffle.Decryption{Statement: statement, Shares: shuffle.Bytes(proved[:size], size), Proof: shuffle.DecryptionProof(proved[size:])}
	err := m.Params.VerifyDecryptions(ctx, list, []shuffle.Decryption{d}, shuffle.Work{})
	if verdict := verdictOf(err); verdict != nil {
		return d, &shuffle.CheckError{Check: check, Reason: what + " fails " + verdict.Error()}
	}
	d.Verified = true
	return d, err
}

func (m *Mix) verifyLot(ctx context.Context, prover shuffle.DecryptionStatement, proved []byte) (shuffle.Decryption, error) {
	return m.verifyRow(ctx, prover, m.lotBase, proved, CheckLot, "its part of the lot")
}

// openRow returns the plaintext of the one ciphertext that starts with base.
func (m *Mix) openRow(ctx context.Context, base group.Element, parts []shuffle.Decryption) (plaintext []byte, err error) {
	list, _ := m.row(shuffle.DecryptionStatement{}, base, nil)
	err = m.Params.Open(ctx, list, parts, appendTo(&plaintext), shuffle.Work{})
	return plaintext, err
}

func appendTo(all *[]byte) shuffle.Sink {
	return func(data []byte) error {
		*all = append(*all, data...)
		return nil
	}
}
