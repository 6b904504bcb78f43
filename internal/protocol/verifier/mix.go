package verifier

import (
	"context"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/transcript"
	"hustings/internal/protocol/election"
)

// Mix turns the entries about one stack into the statements that package shuffle proves
// and checks. Provers and checkers both use it. It is safe for concurrent use.
type Mix struct {
	Election *election.Election
	Stack    *election.Stack
	Keys     *election.Keys
	// Params caches the commitment generators, so share it.
	Params     *shuffle.Params
	Decryption decryption.Params

	// LotBase is the first element of a special ciphertext, whose randomness nobody
	// knows. Its plaintext seeds the lots that break ties. The mixers' keys fix that
	// plaintext, so nobody can choose it, and nobody learns it until the last mixer
	// decrypts.
	LotBase group.Element
	state   *election.State
	roots   *rootCache
}

// NewParams returns the parameters of the stack that each box would begin, in an election whose keys are complete.
func NewParams(state *election.State) ([]*shuffle.Params, error) {
	e, key := state.Election(), state.Keys().Ballot
	boxKeys := make([][]group.Element, len(e.Boxes))
	for i, box := range e.Boxes {
		boxKeys[i] = key[:box.Width()]
	}
	params, err := shuffle.NewBoxes(e.Group, e.ID, e.Rules().ShuffleForm, boxKeys)
	for _, p := range params {
		p.ByColumn = e.Rules().ListsByColumn
	}
	return params, err
}

// NewMix returns the mix of a stack, given what NewParams returned.
func NewMix(state *election.State, stack *election.Stack, params []*shuffle.Params) *Mix {
	e, own := state.Election(), params[stack.Index]
	uniform, point := transcript.New("hustings/v1/lot-point", e.ID).Digest("point"), e.Group.NewPoints(1)
	e.Group.FromUniform(point, uniform[:])
	return &Mix{
		Election: e, Stack: stack, Keys: state.Keys(), Params: own, Decryption: decryption.Params{Box: own.Box},
		LotBase: group.Elements(e.Group, point)[0], state: state,
	}
}

func mixer(index int) election.Party { return election.Party{Role: election.Mixer, Index: index} }

// Prover returns the part of a decryption's statement that names its author and keys.
// The keys are the author's own if it is the mixer owner. Otherwise they are the
// author's shares of that mixer's keys.
func (m *Mix) Prover(author election.Party, owner int) (s decryption.Statement, err error) {
	keys := m.Keys.Mixers[owner]
	if author != mixer(owner) {
		if keys, err = m.Election.HolderKeys(election.Escrows(m.state.Notices(0), owner), author); err != nil {
			return s, err
		}
	}
	return decryption.Statement{Prover: author.String(), Keys: keys[:m.Stack.Width()]}, nil
}

// verifyRow checks what decryption.Params.ProveRow made. If the proof is wrong, the verdict has the
// number check, and uses what to describe the proof.
func (m *Mix) verifyRow(ctx context.Context, prover decryption.Statement, base group.Element, proved []byte, check, what string) (decryption.Part, error) {
	size := m.Params.ShareSize()
	if len(proved) != size+decryption.ProofSize {
		return decryption.Part{}, &lists.CheckError{Check: check, Reason: what + " has the wrong length"}
	}
	d, err := m.Decryption.VerifyRow(ctx, prover, base, proved[:size], decryption.Proof(proved[size:]))
	if verdict := verdictOf(err); verdict != nil {
		return d, &lists.CheckError{Check: check, Reason: what + " fails " + verdict.Error()}
	}
	return d, err
}

func (m *Mix) verifyLot(ctx context.Context, prover decryption.Statement, proved []byte) (decryption.Part, error) {
	return m.verifyRow(ctx, prover, m.LotBase, proved, CheckLot, "its part of the lot")
}

// SharesStatement is what the proof in a mixer's or a holder's full decryption proves.
func (m *Mix) SharesStatement(entry election.Entry) (decryption.Statement, error) {
	d := election.DecryptionOf(entry)
	author, _ := m.Election.Author(entry)
	s, err := m.Prover(author, d.Mixer)
	s.Count = d.Shares.Rows
	s.List = d.List
	s.Shares = d.Shares.Index
	return s, err
}

// ShuffleStatement is what the proof in a completion by author proves.
func (m *Mix) ShuffleStatement(author election.Party, c *election.Completion) shuffle.Statement {
	s := shuffle.Statement{Prover: author.String(), Position: c.Position, Count: c.Output.Rows, Rows: c.Rows, Role: c.Role, Partition: m.Stack.Partition}
	s.Input, s.Output = provedLists(c)
	copy(s.Salt[:], c.Salt)
	return s
}

// provedLists returns the lists in the statement of a completion's proof. A first partner proves backwards.
func provedLists(c *election.Completion) (input, output election.Hash) {
	if c.Role == shuffle.First {
		return c.Output.Index, c.Input
	}
	return c.Input, c.Output.Index
}
