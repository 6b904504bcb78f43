//go:build unix

package shuffle

// Prototypes of two other designs, for ballots of one element, to be measured
// with: go test -run '^$' -bench Alternatives -benchtime 1x

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"syscall"
	"testing"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/transcript"
	"hustings/internal/parallel"
)

// wikstromProof is a Terelius–Wikström proof (Africacrypt 2010).
type wikstromProof struct {
	matrix, chain, chainNonces []byte // N elements each
	nonces                     [5]group.Element
	responses                  [4]group.Scalar
	weights, chainBlinds       vector
}

func hashInto(t *transcript.Transcript, parts ...[]byte) {
	for _, part := range parts {
		digest := sha256.Sum256(part)
		t.Append("part", digest[:])
	}
}

// weigh returns the sum of k[i]·(element c of row i).
func (p *poll) weigh(rows []byte, width, c int, k vector) group.Element {
	r := must(newReader(Bytes(rows, 32*width), len(k), 32*width, "W", "list"))
	parts := make([]group.Element, ceilDiv(len(k), termBlock))
	parallel.Do(len(k), termBlock, func(lo, hi int) {
		points := p.g.NewPoints(hi - lo)
		must(0, r.component(p.g, points, rows[lo*r.rowSize:hi*r.rowSize], lo, 1, c))
		parts[lo/termBlock] = multiMul(p.g, k[lo:hi], points)
	})
	return sum(p.g, parts...)
}

func total(v vector) group.Scalar { return group.InnerProduct(v, slices.Repeat(vector{one}, len(v))) }

func (p *poll) wikstromProve(s *Shuffler, m mixed) *wikstromProof {
	n, g, t := p.count, p.g, p.transcript(m.Statement)
	generators, places, nonces := p.generators(n+1), s.secret.permutation(n), newSecret(t, s.seed[:])
	h, base := g.NewTable(generators.Slice(0, 1), 3*n), g.NewTable(generators.Slice(n+1, n+2), 2*n)
	encode := func(blinds vector, other func(dst group.Points, lo, hi int)) []byte {
		encoded := make([]byte, 32*n)
		parallel.Do(n, pointBlock, func(lo, hi int) {
			a, b := g.NewPoints(hi-lo), g.NewPoints(hi-lo)
			h.MulVarTime(a, blinds[lo:hi])
			other(b, lo, hi)
			g.Add(a, a, b)
			g.Encode(encoded[32*lo:32*hi], a)
		})
		return encoded
	}
	r, pr := nonces.scalars("r", 0, n), new(wikstromProof)
	pr.matrix = encode(r, func(dst group.Points, lo, hi int) { g.Gather(dst, generators.Slice(1, n+1), places[lo:hi]) })
	hashInto(t, pr.matrix)
	seed := t.Digest("u")
	u, permuted, nonces := shortWeights(&seed, 0, n), make(vector, n), newSecret(t, s.seed[:])
	for from, to := range places {
		permuted[to] = u[from]
	}
	// Link i of the chain is blinds[i]·H + products[i]·base.
	blinds, omega, omegaHat, w := nonces.scalars("chain", 0, n), nonces.scalars("w", 0, n), nonces.scalars("hat", 0, n), nonces.scalars("few", 0, 4)
	products, steps, nonceBlinds, nonceProducts := make(vector, n), make(vector, n), make(vector, n), make(vector, n)
	blind, product := group.Scalar{}, one
	for i := range n {
		steps[i] = sub(blinds[i], mul(permuted[i], blind))
		nonceBlinds[i], nonceProducts[i] = add(omegaHat[i], mul(omega[i], blind)), mul(omega[i], product)
		blind, product = blinds[i], mul(product, permuted[i])
		products[i] = product
	}
	pr.chain = encode(blinds, func(dst group.Points, lo, hi int) { base.MulVarTime(dst, products[lo:hi]) })
	pr.chainNonces = encode(nonceBlinds, func(dst group.Points, lo, hi int) { base.MulVarTime(dst, nonceProducts[lo:hi]) })
	pr.nonces = [5]group.Element{p.commit(nil, w[0]), p.commit(nil, w[1]), p.commit(omega, w[2])}
	for c, key := range []group.Element{g.Generator(), p.key[0]} {
		pr.nonces[3+c] = weighted(g, vector{one, neg(w[3])}, p.weigh(m.output, 2, c, omega), key)
	}
	hashInto(t, pr.chain, pr.chainNonces, group.Join(pr.nonces[:]))
	e := t.Challenge("e")
	combine(w, vector{e}, vector{total(r), blind, group.InnerProduct(r, u), group.InnerProduct(s.randomness(0, n), u)})
	combine(omega, vector{e}, permuted)
	combine(omegaHat, vector{e}, steps)
	pr.responses, pr.weights, pr.chainBlinds = [4]group.Scalar(w), omega, omegaHat
	return pr
}

// wikstromVerify sums the equations on commitments under random weights.
func (p *poll) wikstromVerify(m mixed, pr *wikstromProof) bool {
	n, g, t := p.count, p.g, p.transcript(m.Statement)
	hashInto(t, pr.matrix)
	seed := t.Digest("u")
	hashInto(t, pr.chain, pr.chainNonces, group.Join(pr.nonces[:]))
	u, e, s := shortWeights(&seed, 0, n), t.Challenge("e"), pr.responses
	fresh := transcript.New("fresh", [32]byte(new(group.RandomScalar()).Bytes())).Digest("")
	v, a := shortWeights(&fresh, 0, n), vector{group.RandomScalar(), group.RandomScalar(), group.RandomScalar()}
	matrix, chain, generators, product := make(vector, n), make(vector, n), make(vector, n+1), one
	for i := range n {
		matrix[i] = mul(e, add(a[0], mul(a[2], u[i])))
		generators[i] = add(mul(e, a[0]), mul(a[2], pr.weights[i]))
		chain[i] = mul(e, v[i])
		if i > 0 {
			chain[i-1] = sub(chain[i-1], mul(v[i], pr.weights[i]))
		}
		product = mul(product, u[i])
	}
	chain[n-1] = add(chain[n-1], mul(e, a[1]))
	generators[n] = add(mul(v[0], pr.weights[0]), mul(mul(e, a[1]), product))
	left := sum(g, weighted(g, a, pr.nonces[:3]...), p.weigh(pr.matrix, 1, 0, matrix), p.weigh(pr.chain, 1, 0, chain), p.weigh(pr.chainNonces, 1, 0, v))
	ok := left == p.commit(generators, add(group.InnerProduct(a, s[:3]), group.InnerProduct(v, pr.chainBlinds)))
	for c, key := range []group.Element{g.Generator(), p.key[0]} {
		ok = ok && weighted(g, vector{one, e, s[3]}, pr.nonces[3+c], p.weigh(m.input, 2, c, u), key) == p.weigh(m.output, 2, c, pr.weights)
	}
	return ok
}

// jointProve has the mixers prove the plaintexts together, in two rounds. A real
// protocol needs a third, to commit to the nonces, and fresh nonces kept on disk.
func (p *poll) jointProve(rows, plaintexts []byte) (proof DecryptionProof) {
	b := p.jointBatching(rows, plaintexts)
	base, nonces := p.weigh(rows, 2, 0, shortWeights(&b.seed, 0, p.count)), make(vector, len(p.secrets))
	var t, u terms
	for i := range nonces {
		nonces[i] = group.RandomScalar()
		t.plus(nonces[i:], p.g.Generator())
		u.plus(nonces[i:], base)
	}
	copy(proof[:], group.Join([]group.Element{t.sum(p.g), u.sum(p.g)}))
	combine(nonces, vector{b.challenge(&proof)}, slices.Concat(p.secrets...))
	copy(proof[64:], new(total(nonces)).Bytes())
	return proof
}

func (p *poll) jointBatching(rows, plaintexts []byte) *batching {
	return p.newBatching(DecryptionStatement{"all", p.key, p.count, [32]byte(rows), sha256.Sum256(plaintexts)})
}

func (p *poll) jointVerify(rows, plaintexts []byte, proof DecryptionProof) bool {
	b := p.jointBatching(rows, plaintexts)
	k, c, s := shortWeights(&b.seed, 0, p.count), b.challenge(&proof), must(group.DecodeScalar(proof[64:]))
	return weighted(p.g, vector{s, neg(c)}, p.g.Generator(), p.key[0]) == group.Element(proof[:]) &&
		weighted(p.g, vector{s, neg(c), c}, p.weigh(rows, 2, 0, k), p.weigh(rows, 2, 1, k), p.weigh(plaintexts, 1, 0, k)) == group.Element(proof[32:])
}

func TestAlternatives(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 11, 1)
	good, bad := p.mix(0, 3, p.ballots, nil), p.mix(0, 3, p.ballots, func(out []byte) { p.shift(out[32:], 1) })
	if !p.wikstromVerify(good, p.wikstromProve(p.shuffler(0), good)) || p.wikstromVerify(bad, p.wikstromProve(p.shuffler(0), bad)) {
		t.Error("wrong verdict on a shuffle")
	}
	wrong := bytes.Clone(p.plaintexts)
	p.shift(wrong, 1)
	if !p.jointVerify(p.ballots, p.plaintexts, p.jointProve(p.ballots, p.plaintexts)) || p.jointVerify(p.ballots, wrong, p.jointProve(p.ballots, wrong)) {
		t.Error("wrong verdict on plaintexts")
	}
}

func BenchmarkAlternatives(b *testing.B) {
	const count = 1_000_000
	p := &poll{t: b, count: count, ballots: make([]byte, 64*count)}
	var keys [][]group.Element
	for range 7 {
		p.secrets = append(p.secrets, vector{group.RandomScalar()})
		keys = append(keys, schnorr.Publics(group.Ristretto255(), p.secrets[len(keys)]))
	}
	p.Params = must(NewParams(group.Ristretto255(), [32]byte{}, must(elgamal.JointKey(group.Ristretto255(), keys))))
	p.ballots = must(p.shuffler(9).Shuffle(b.Context(), p.list(p.ballots), count, Work{}))
	p.generators(count + 1)
	var links []Link
	var first mixed
	var decryptions []Decryption
	for i, input := 0, p.ballots; i < 7; i++ {
		m := p.mix(i, 7, input, nil)
		if links, input = append(links, p.link(m)), m.output; i == 0 {
			first = m
		}
		decryptions = append(decryptions, p.decrypt(p.secrets[i], p.ballots, nil))
	}
	timed := func(name string, run func() bool) {
		cpu := func() int64 {
			var usage syscall.Rusage
			must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			return usage.Utime.Nano() + usage.Stime.Nano()
		}
		before := cpu()
		if !run() {
			b.Fatal(name)
		}
		println(name, (cpu()-before)/count, "ns a ballot")
	}
	ctx, list := b.Context(), p.list(p.ballots)
	for range 3 {
		var pr *wikstromProof
		var plaintexts []byte
		var joint DecryptionProof
		timed("bayer-groth-prove", func() bool { return must(p.shuffler(0).Prove(ctx, first.Statement, links[0].Output, Work{})) != nil })
		timed("wikstrom-prove", func() bool { pr = p.wikstromProve(p.shuffler(0), first); return true })
		timed("bayer-groth-verify", func() bool { return p.verify(first) == nil })
		timed("wikstrom-verify", func() bool { return p.wikstromVerify(first, pr) })
		timed("chain-of-7-verify", func() bool { return p.VerifyChain(ctx, list, links, Work{}) == nil })
		timed("open-7-shares", func() bool { return p.Open(ctx, list, decryptions, collect(&plaintexts), Work{}) == nil })
		timed("joint-prove", func() bool { joint = p.jointProve(p.ballots, plaintexts); return true })
		timed("joint-verify", func() bool { return p.jointVerify(p.ballots, plaintexts, joint) })
	}
}
