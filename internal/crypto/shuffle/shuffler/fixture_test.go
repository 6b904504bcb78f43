package shuffler

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffletest"
	"hustings/internal/crypto/shuffle/vec"
)

// poll is a small election with two mixers' keys, all from fixed seeds.
type poll struct {
	*shuffle.Params
	t          testing.TB
	count      int
	secrets    []vector
	plaintexts []byte
	ballots    []byte
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newBandedPoll is newPoll in version 2, for the second of two boxes.
func newBandedPoll(t testing.TB, g group.Group, count, width int) *poll {
	p := newPoll(t, g, count, width)
	p.Params = p.again()
	p.Form, p.Index = 2, 1
	return p
}

// newColumnPoll is newBandedPoll with its lists laid out by column.
func newColumnPoll(t testing.TB, g group.Group, count, width int) *poll {
	p := newBandedPoll(t, g, count, width)
	p.ByColumn = true
	return p
}

// again returns the poll's parameters as another process would hold them.
func (p *poll) again() *shuffle.Params {
	fresh := must(shuffle.NewBoxes(p.Group, p.Election, 1, [][]group.Element{p.Key}))[0]
	fresh.Form, fresh.Index = p.Form, p.Index
	fresh.ByColumn = p.ByColumn
	return fresh
}

type pollMaker func(t testing.TB, g group.Group, count, width int) *poll

// inBothVersions runs a test for each version of the proof.
func inBothVersions(t *testing.T, test func(t *testing.T, newPoll pollMaker)) {
	t.Run("version 1", func(t *testing.T) { test(t, newPoll) })
	t.Run("version 2", func(t *testing.T) { test(t, newBandedPoll) })
}

func newPoll(t testing.TB, g group.Group, count, width int) *poll {
	secrets, joint, plaintexts, ballots := shuffletest.Ballots(t, g, count, width)
	p := &poll{t: t, count: count, secrets: secrets, plaintexts: plaintexts, ballots: ballots}
	p.Params = must(shuffle.NewBoxes(g, [32]byte{7}, 1, [][]group.Element{joint}))[0]
	return p
}

func (p *poll) list(rows []byte) lists.List { return p.Layout(p.count).Cut(rows) }

// mixed is a shuffle in memory.
type mixed struct {
	shuffle.Statement
	input, output, proof []byte
}

func (p *poll) shuffler(position int) *Shuffler {
	return New(p.Params, [32]byte{byte(position)}, p.count)
}

func (p *poll) statement(position, rows int, input, output []byte) mixed {
	s := shuffle.Statement{Prover: fmt.Sprint("mixer:", position+1), Position: position, Count: p.count, Rows: rows, Input: sha256.Sum256(input), Output: sha256.Sum256(output)}
	return mixed{Statement: s, input: input, output: output}
}

// mix shuffles input, lets spoil change the output, and runs the honest prover.
func (p *poll) mix(position, rows int, input []byte, spoil func(output []byte)) mixed {
	s := p.shuffler(position)
	output := must(s.Shuffle(p.t.Context(), p.list(input), p.count, lists.Work{}))
	if spoil != nil {
		spoil(output)
	}
	m := p.statement(position, rows, input, output)
	m.proof = must(s.Prove(p.t.Context(), m.Statement, p.list(output), lists.Work{}))
	return m
}

var collect, verdict = shuffletest.Collect, shuffletest.Verdict

// decrypt makes shares, lets spoil change them, and runs the honest prover.
func (p *poll) decrypt(secrets vector, rows []byte, spoil func(shares []byte)) decryption.Part {
	var shares []byte
	if err := p.decrypter().Shares(p.t.Context(), secrets, schnorr.Publics(p.Group, secrets), p.list(rows), p.count, collect(&shares), lists.Work{}); err != nil {
		p.t.Fatal(err)
	}
	if spoil != nil {
		spoil(shares)
	}
	s := decryption.Statement{Prover: "mixer:1", Keys: schnorr.Publics(p.Group, secrets), Count: p.count, List: sha256.Sum256(rows), Shares: sha256.Sum256(shares)}
	proof := must(p.decrypter().Prove(p.t.Context(), s, secrets, p.list(rows), lists.Work{}))
	return decryption.Part{Statement: s, Shares: lists.Bytes(shares, p.ShareSize()), Proof: proof}
}

// open returns the plaintexts of rows.
func (p *poll) open(rows []byte) (plaintexts []byte, err error) {
	decryptions := []decryption.Part{p.decrypt(p.secrets[0], rows, nil), p.decrypt(p.secrets[1], rows, nil)}
	err = p.decrypter().Open(p.t.Context(), p.list(rows), decryptions, collect(&plaintexts), lists.Work{})
	return plaintexts, err
}

func sortedRows(rows []byte, size int) (sorted []string) {
	for row := range slices.Chunk(rows, size) {
		sorted = append(sorted, string(row))
	}
	slices.Sort(sorted)
	return sorted
}

// shift adds k·G to the element at the start of b.
func (p *poll) shift(b []byte, k int) {
	shifted := vec.Weighted(p.Group, vector{vec.One, vec.Signed(k)}, group.Element(b), p.Group.Generator())
	copy(b, shifted[:])
}

func (p *poll) decrypter() decryption.Params { return decryption.Params{Box: p.Box} }

func (p *poll) verify(chain ...mixed) error {
	return verifyChain(p.t.Context(), p.Params, p.list, chain...)
}

// verifyChain checks successive shuffles, and weighs each list once.
func verifyChain(ctx context.Context, p *shuffle.Params, list func([]byte) lists.List, chain ...mixed) error {
	var sides []shuffle.Side
	for _, m := range chain {
		obligation, err := p.ReadObligation(ctx, m.Statement, lists.Bytes(m.proof, 1))
		if err == nil {
			err = p.Weigh(ctx, list(m.input), lists.Work{}, append(sides, obligation.Input())...)
		}
		if err != nil {
			return err
		}
		sides = []shuffle.Side{obligation.Output()}
	}
	return p.Weigh(ctx, list(chain[len(chain)-1].output), lists.Work{}, sides...)
}

func whole(list lists.List) (rows []byte) {
	for i := 0; int64(len(rows)) < list.Size(); i++ {
		rows = append(rows, must(list.Chunk(context.Background(), i))...)
	}
	return rows
}
