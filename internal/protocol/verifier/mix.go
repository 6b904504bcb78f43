package verifier

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/transcript"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
)

// Mix says what mixers' entries claim, for those who prove it and those who
// check it. It is safe for concurrent use.
type Mix struct {
	Election *election.Election
	Keys     *election.Keys
	// Params caches the commitment generators, so share it.
	Params *shuffle.Params

	// lotRow is a ciphertext whose randomness nobody knows. Its plaintext is
	// fixed by the mixers' keys, yet unknown until the last of them decrypts.
	lotRow []byte
	state  *election.State
	// roots is set while a Verifier decodes ahead.
	roots atomic.Pointer[rootFile]
}

// NewMix prepares the mix of an election whose keys are complete.
func NewMix(state *election.State) (*Mix, error) {
	e, keys := state.Election(), state.Keys()
	params, err := shuffle.NewParams(e.Group, e.ID, keys.Ballot)
	if err != nil {
		return nil, err
	}
	uniform, point := transcript.New("hustings/v1/lot-point", e.ID).Digest("point"), e.Group.NewPoints(1)
	e.Group.FromUniform(point, uniform[:])
	row := make([]byte, e.CiphertextSize())
	e.Group.Encode(row[:group.ElementSize], point)
	return &Mix{Election: e, Keys: keys, Params: params, lotRow: row, state: state}, nil
}

func mixer(index int) election.Party { return election.Party{Role: election.Mixer, Index: index} }

// ShuffleStatement is what the proof in a completion by author proves.
func ShuffleStatement(author election.Party, s election.Shuffling, output election.Blob) shuffle.Statement {
	return shuffle.Statement{
		Prover: author.String(), Position: s.Position, Count: output.Rows, Rows: s.Rows,
		Input: s.Input, Output: output.Index,
	}
}

// sharesStatement is what a decryption proves: under the mixer's keys, or under
// a holder's shares of them.
func (m *Mix) sharesStatement(it item) (s shuffle.DecryptionStatement, err error) {
	d := it.decryption
	s = shuffle.DecryptionStatement{
		Prover: it.author.String(), Keys: m.Keys.Mixers[d.Mixer],
		Count: d.Shares.Rows, List: d.List, Shares: d.Shares.Index,
	}
	if it.author != mixer(d.Mixer) {
		s.Keys, err = m.Election.HolderKeys(election.Escrows(m.state.Notices(0), d.Mixer), it.author)
	}
	return s, err
}

func (m *Mix) lotStatement(s shuffle.DecryptionStatement, shares []byte) shuffle.DecryptionStatement {
	s.Count, s.List, s.Shares = 1, sha256.Sum256(m.lotRow), sha256.Sum256(shares)
	return s
}

func (m *Mix) lotList() shuffle.List { return shuffle.Bytes(m.lotRow, len(m.lotRow)) }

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
	var shares []byte
	if err := m.Params.Decrypt(ctx, secrets, m.lotList(), 1, appendTo(&shares), shuffle.Work{}); err != nil {
		return err
	}
	lotProof, err := m.Params.ProveDecryption(ctx, m.lotStatement(statement, shares), secrets, m.lotList(), shuffle.Work{})
	if err != nil {
		return err
	}
	d.Proof, d.Lot = proof[:], slices.Concat(shares, lotProof[:])
	return nil
}

func appendTo(all *[]byte) shuffle.Sink {
	return func(data []byte) error {
		*all = append(*all, data...)
		return nil
	}
}

// blame ties a verdict to the entry at position i of a batch.
func blame(i int, err error) error {
	verdict := verdictOf(err)
	if verdict == nil {
		return err
	}
	return unchecked{&shuffle.CheckError{Index: i, Check: verdict.Check, Reason: verdict.Reason}}
}

// unchecked is a verdict that was reached before the work on a batch began, so
// it says nothing of the entries before the wrong one.
type unchecked struct{ error }

func (u unchecked) Unwrap() error { return u.error }

// verifyShuffles checks completions of which each starts from the output of the
// one before.
func (m *Mix) verifyShuffles(ctx context.Context, src chunk.Source, completions []item, work shuffle.Work) error {
	first := completions[0].shuffle.Output
	first.Index = completions[0].shuffle.Input
	input, err := m.OpenList(ctx, src, first)
	if err != nil {
		return blame(0, err)
	}
	links := make([]shuffle.Link, len(completions))
	for i, it := range completions {
		c := it.shuffle
		links[i].Statement = ShuffleStatement(it.author, c.Shuffling, c.Output)
		if links[i].Proof, err = m.OpenList(ctx, src, c.Proof); err != nil {
			return blame(i, err)
		}
		if links[i].Output, err = m.OpenList(ctx, src, c.Output); err != nil {
			return blame(i, err)
		}
	}
	return m.Params.VerifyChain(ctx, input, links, work)
}

// claims are decryptions of one list, in the form that package shuffle checks.
type claims struct {
	list         shuffle.List
	shares, lots []shuffle.Decryption
}

// openClaims also checks each decryption's part of the lot.
func (m *Mix) openClaims(ctx context.Context, src chunk.Source, decryptions []item) (c claims, err error) {
	list := election.Blob{Rows: decryptions[0].decryption.Shares.Rows, RowSize: m.Params.RowSize(), Index: decryptions[0].decryption.List}
	if c.list, err = m.OpenList(ctx, src, list); err != nil {
		return c, blame(0, err)
	}
	for i, it := range decryptions {
		d := it.decryption
		statement, err := m.sharesStatement(it)
		if err != nil {
			return c, err
		}
		lot, err := m.verifyLot(ctx, statement, d)
		if err != nil {
			return c, blame(i, err)
		}
		if len(d.Proof) != shuffle.DecryptionProofSize {
			return c, blame(i, &shuffle.CheckError{Check: "D1", Reason: "the proof has the wrong length"})
		}
		shares, err := m.OpenList(ctx, src, d.Shares)
		if err != nil {
			return c, blame(i, err)
		}
		lot.Coefficient = it.weight
		c.lots = append(c.lots, lot)
		c.shares = append(c.shares, shuffle.Decryption{
			Statement: statement, Shares: shares, Proof: shuffle.DecryptionProof(d.Proof),
			Coefficient: it.weight, Verified: it.verified,
		})
	}
	return c, nil
}

func (m *Mix) verifyLot(ctx context.Context, s shuffle.DecryptionStatement, d *election.Decryption) (shuffle.Decryption, error) {
	size := m.Params.ShareSize()
	if len(d.Lot) != size+shuffle.DecryptionProofSize {
		return shuffle.Decryption{}, &shuffle.CheckError{Check: CheckLot, Reason: "its part of the lot has the wrong length"}
	}
	lot := shuffle.Decryption{
		Statement: m.lotStatement(s, d.Lot[:size]),
		Shares:    shuffle.Bytes(d.Lot[:size], size),
		Proof:     shuffle.DecryptionProof(d.Lot[size:]),
	}
	err := m.Params.VerifyDecryptions(ctx, m.lotList(), []shuffle.Decryption{lot}, shuffle.Work{})
	if verdict := verdictOf(err); verdict != nil {
		return lot, &shuffle.CheckError{Check: CheckLot, Reason: "its part of the lot fails " + verdict.Error()}
	}
	return lot, err
}

func (m *Mix) verifyDecryptions(ctx context.Context, src chunk.Source, decryptions []item, work shuffle.Work) error {
	c, err := m.openClaims(ctx, src, decryptions)
	if err != nil {
		return err
	}
	return m.Params.VerifyDecryptions(ctx, c.list, c.shares, work)
}

// Count is the count of a verified mix.
type Count struct {
	Result *count.Result
	// Seed is what the lots were drawn from.
	Seed count.Seed
	// Tally holds the plaintext rankings, as for a BLT file.
	Tally *count.Tally
}

// count checks the decryptions that open a list, and counts the plaintexts in the same pass.
func (m *Mix) count(ctx context.Context, src chunk.Source, decryptions []item, work shuffle.Work) (*Count, error) {
	c, err := m.openClaims(ctx, src, decryptions)
	if err != nil {
		return nil, err
	}
	var lot []byte
	if err := m.Params.Open(ctx, m.lotList(), c.lots, appendTo(&lot), shuffle.Work{}); err != nil {
		return nil, err
	}
	t := transcript.New("hustings/v1/lot-seed", m.Election.ID)
	t.Append("plaintext", lot)
	digest := t.Digest("seed")
	seed, tally := count.Seed(digest[:]), count.NewTally(m.Election.Layout)

	err = m.Params.Open(ctx, c.list, c.shares, func(plaintexts []byte) error {
		m.addPlaintexts(tally, plaintexts)
		return nil
	}, work)
	if err != nil {
		return nil, err
	}
	return &Count{Result: m.state.Count([]*count.Tally{tally}, seed), Seed: seed, Tally: tally}, nil
}

func (m *Mix) addPlaintexts(tally *count.Tally, plaintexts []byte) {
	const elementsPerTask = 2048
	w, size := m.Election.Width(), m.Params.ShareSize()
	parallel.Do(len(plaintexts)/size, elementsPerTask/w, func(lo, hi int) {
		payloads := make([]count.Payload, 0, (hi-lo)*w)
		for row := range slices.Chunk(plaintexts[lo*size:hi*size], size) {
			start := len(payloads)
			for element := range slices.Chunk(row, group.ElementSize) {
				payload, ok := m.Election.Group.Extract((*group.Element)(element))
				if !ok {
					payloads = payloads[:start]
					break
				}
				payloads = append(payloads, payload)
			}
		}
		tally.Add(payloads)
		tally.AddSpoiled(hi - lo - len(payloads)/w)
	})
}
