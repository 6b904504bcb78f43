package decryption

import (
	"context"
	"crypto/sha256"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffletest"
	"hustings/internal/crypto/shuffle/vec"
)

// poll is a small election with two mixers' keys, all from fixed seeds.
type poll struct {
	Params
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

func newPoll(t testing.TB, g group.Group, count, width int) *poll {
	secrets, joint, plaintexts, ballots := shuffletest.Ballots(t, g, count, width)
	p := &poll{t: t, count: count, secrets: secrets, plaintexts: plaintexts, ballots: ballots}
	p.Box = must(lists.NewBoxes(g, [32]byte{7}, 1, [][]group.Element{joint}))[0]
	return p
}

func (p *poll) list(rows []byte) lists.List { return lists.Bytes(rows, p.RowSize()) }

var collect, verdict = shuffletest.Collect, shuffletest.Verdict

// decrypt makes shares, lets spoil change them, and runs the honest prover.
func (p *poll) decrypt(secrets vector, rows []byte, spoil func(shares []byte)) Part {
	var shares []byte
	if err := p.Shares(p.t.Context(), secrets, schnorr.Publics(p.Group, secrets), p.list(rows), p.count, collect(&shares), lists.Work{}); err != nil {
		p.t.Fatal(err)
	}
	if spoil != nil {
		spoil(shares)
	}
	s := Statement{"mixer:1", schnorr.Publics(p.Group, secrets), p.count, sha256.Sum256(rows), sha256.Sum256(shares)}
	proof := must(p.Prove(p.t.Context(), s, secrets, p.list(rows), lists.Work{}))
	return Part{Statement: s, Shares: lists.Bytes(shares, p.ShareSize()), Proof: proof}
}

// open returns the plaintexts of rows.
func (p *poll) open(rows []byte) (plaintexts []byte, err error) {
	decryptions := []Part{p.decrypt(p.secrets[0], rows, nil), p.decrypt(p.secrets[1], rows, nil)}
	err = p.Open(p.t.Context(), p.list(rows), decryptions, collect(&plaintexts), lists.Work{})
	return plaintexts, err
}

// shift adds k·G to the element at the start of b.
func (p *poll) shift(b []byte, k int) {
	shifted := vec.Weighted(p.Group, vector{vec.One, vec.Signed(k)}, group.Element(b), p.Group.Generator())
	copy(b, shifted[:])
}

func whole(list lists.List) (rows []byte) {
	for i := 0; int64(len(rows)) < list.Size(); i++ {
		rows = append(rows, must(list.Chunk(context.Background(), i))...)
	}
	return rows
}
