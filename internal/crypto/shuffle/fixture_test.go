package shuffle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
)

// poll is a small election with two mixers' keys, all from fixed seeds.
type poll struct {
	*Params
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
	p.version, p.box = 2, 1
	return p
}

// again returns the poll's parameters as another process would hold them.
func (p *poll) again() *Params {
	fresh := must(NewParams(p.g, p.election, p.key))
	fresh.version, fresh.box = p.version, p.box
	return fresh
}

type pollMaker func(t testing.TB, g group.Group, count, width int) *poll

// inBothVersions runs a test for each version of the proof.
func inBothVersions(t *testing.T, test func(t *testing.T, newPoll pollMaker)) {
	t.Run("version 1", func(t *testing.T) { test(t, newPoll) })
	t.Run("version 2", func(t *testing.T) { test(t, newBandedPoll) })
}

func newPoll(t testing.TB, g group.Group, count, width int) *poll {
	source := new(secret)
	p := &poll{t: t, count: count, secrets: []vector{source.scalars("1", 0, width), source.scalars("2", 0, width)}}
	joint := must(elgamal.JointKey(g, [][]group.Element{schnorr.Publics(g, p.secrets[0]), schnorr.Publics(g, p.secrets[1])}))
	p.Params = must(NewParams(g, [32]byte{7}, joint))
	key := must(elgamal.NewPublicKey(g, joint, count))
	for i, r := range source.scalars("ballots", 0, count) {
		message := schnorr.Publics(g, source.scalars("votes", i*width, (i+1)*width))
		p.plaintexts = append(p.plaintexts, group.Join(message)...)
		p.ballots = append(p.ballots, must(key.Encrypt(message, &r))...)
	}
	return p
}

func (p *poll) list(rows []byte) List { return Bytes(rows, p.RowSize()) }

// mixed is a shuffle in memory.
type mixed struct {
	Statement
	input, output, proof []byte
}

func (p *poll) shuffler(position int) *Shuffler {
	return NewShuffler(p.Params, [32]byte{byte(position)}, p.count)
}

func (p *poll) statement(position, rows int, input, output []byte) mixed {
	s := Statement{fmt.Sprint("mixer:", position+1), position, p.count, rows, sha256.Sum256(input), sha256.Sum256(output)}
	return mixed{Statement: s, input: input, output: output}
}

// mix shuffles input, lets spoil change the output, and runs the honest prover.
func (p *poll) mix(position, rows int, input []byte, spoil func(output []byte)) mixed {
	s := p.shuffler(position)
	output := must(s.Shuffle(p.t.Context(), p.list(input), p.count, Work{}))
	if spoil != nil {
		spoil(output)
	}
	m := p.statement(position, rows, input, output)
	m.proof = must(s.Prove(p.t.Context(), m.Statement, p.list(output), Work{}))
	return m
}

func (p *poll) link(m mixed) Link { return Link{m.Statement, p.list(m.output), Bytes(m.proof, 1)} }

func (p *poll) verify(m mixed) error {
	return p.Verify(p.t.Context(), p.list(m.input), p.link(m), Work{})
}

func collect(into *[]byte) Sink {
	return func(chunk []byte) error {
		*into = append(*into, chunk...)
		return nil
	}
}

// decrypt makes shares, lets spoil change them, and runs the honest prover.
func (p *poll) decrypt(secrets vector, rows []byte, spoil func(shares []byte)) Decryption {
	var shares []byte
	if err := p.Decrypt(p.t.Context(), secrets, p.list(rows), p.count, collect(&shares), Work{}); err != nil {
		p.t.Fatal(err)
	}
	if spoil != nil {
		spoil(shares)
	}
	s := DecryptionStatement{"mixer:1", schnorr.Publics(p.g, secrets), p.count, sha256.Sum256(rows), sha256.Sum256(shares)}
	proof := must(p.ProveDecryption(p.t.Context(), s, secrets, p.list(rows), Work{}))
	return Decryption{Statement: s, Shares: Bytes(shares, p.ShareSize()), Proof: proof}
}

// open returns the plaintexts of rows.
func (p *poll) open(rows []byte) (plaintexts []byte, err error) {
	decryptions := []Decryption{p.decrypt(p.secrets[0], rows, nil), p.decrypt(p.secrets[1], rows, nil)}
	err = p.Open(p.t.Context(), p.list(rows), decryptions, collect(&plaintexts), Work{})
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
	shifted := weighted(p.g, vector{one, signed(k)}, group.Element(b), p.g.Generator())
	copy(b, shifted[:])
}

// verdict is "ok", a failed check's number, or the text of any other error.
func verdict(err error) string {
	if wrong, ok := errors.AsType[*CheckError](err); ok {
		return wrong.Check
	}
	if err != nil {
		return err.Error()
	}
	return "ok"
}
