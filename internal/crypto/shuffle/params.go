package shuffle

import (
	"slices"
	"sync"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
)

// Params is the group, key and commitment generators of one box of an election. It
// is safe for concurrent use. Keep it, since it caches the generators.
type Params struct {
	g            group.Group
	election     [32]byte
	version, box int
	key          []group.Element
	// components holds this process's secret weights for the elements of a ciphertext.
	components vector
	shared     *shared

	kept       []*keptList // under shared.keptMu, like keptPoints
	keptPoints int
}

// shared is what the boxes of an election have in common.
type shared struct {
	mu     sync.Mutex
	hashed group.Points // the generators so far

	keptMu     sync.Mutex
	keptPoints int

	scratch sync.Pool // of group.Points
}

// NewParams returns the parameters of an election of version 1. It checks the joint
// key, whose length is the width of a ballot.
func NewParams(g group.Group, election [32]byte, key []group.Element) (*Params, error) {
	boxes, err := NewBoxes(g, election, [][]group.Element{key})
	if err != nil {
		return nil, err
	}
	boxes[0].version = 1
	return boxes[0], nil
}

// NewBoxes returns the parameters of each box of an election of version 2, given
// each box's joint key. They share their generators and their bound on memory.
func NewBoxes(g group.Group, election [32]byte, keys [][]group.Element) ([]*Params, error) {
	boxes, common := make([]*Params, len(keys)), &shared{hashed: g.NewPoints(0)}
	for box, key := range keys {
		if _, err := elgamal.NewPublicKey(g, key, 0); err != nil {
			return nil, err
		}
		components := vector{one}
		for range key {
			components = append(components, group.RandomScalar())
		}
		boxes[box] = &Params{g: g, election: election, version: 2, box: box, key: slices.Clone(key), components: components, shared: common}
	}
	return boxes, nil
}

func (p *Params) width() int { return len(p.key) }

// RowSize is the length of a ciphertext.
func (p *Params) RowSize() int { return elgamal.CiphertextSize(p.width()) }

// ShareSize is the length of one party's shares of a ciphertext, and of its plaintext.
func (p *Params) ShareSize() int { return p.width() * group.ElementSize }

// Prepare derives, ahead of need, the generators for a shuffle of count ballots
// in the default number of rows.
func (p *Params) Prepare(count int) {
	p.generators(columns(count, p.DefaultRows(count)))
}

// generators returns H, G₁, …, G_n. They are hashed from the election's
// identity, so nobody knows a relation among them.
func (p *Params) generators(n int) group.Points {
	p.shared.mu.Lock()
	defer p.shared.mu.Unlock()
	if have := p.shared.hashed.Len(); have <= n {
		// Growing by an eighth or more keeps the copying linear.
		grown := p.g.NewPoints(max(n+1, have+have/8))
		p.g.Add(grown.Slice(0, have), grown.Slice(0, have), p.shared.hashed)
		seed := transcript.New("hustings/generators/1", p.election).Digest("generators")
		parallel.Do(grown.Len()-have, pointBlock, func(lo, hi int) {
			uniform := make([]byte, 0, (hi-lo)*64)
			for i := have + lo; i < have+hi; i++ {
				block := expand(&seed, i)
				uniform = append(uniform, block[:]...)
			}
			p.g.FromUniform(grown.Slice(have+lo, have+hi), uniform)
		})
		p.shared.hashed = grown
	}
	return p.shared.hashed.Slice(0, n+1)
}

// commit returns com(v; blind) = blind·H + Σ v[j]·G_{j+1}.
func (p *Params) commit(v vector, blind group.Scalar) group.Element {
	k, generators := append(vector{blind}, v...), p.generators(len(v))
	parts := make([]group.Element, blocks(len(k), termBlock, 1))
	parallel.Do(len(parts), 1, func(i, _ int) {
		lo, hi := split(len(k), len(parts), i)
		parts[i] = multiMul(p.g, k[lo:hi], generators.Slice(lo, hi))
	})
	if len(parts) == 1 {
		return parts[0]
	}
	return sum(p.g, parts...)
}

// addEncryption adds to t component c of Enc(messages·G; r), times weight.
func (p *Params) addEncryption(t *terms, weight group.Scalar, c int, messages vector, r group.Scalar) {
	if c == 0 {
		t.plus(vector{mul(weight, r)}, p.g.Generator())
		return
	}
	t.plus(vector{mul(weight, messages[c-1]), mul(weight, r)}, p.g.Generator(), p.key[c-1])
}
