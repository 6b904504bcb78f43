package shuffle

import (
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
)

// Params adds the commitment generators to a box. It is safe for concurrent use. Keep it,
// since it caches the generators.
type Params struct {
	*lists.Box
	// components holds this process's secret weights for the elements of a ciphertext.
	components vector
	// joinsColumns is set only within FindFault.
	joinsColumns bool
	shared       *shared
}

// shared is what the boxes of an election have in common.
type shared struct {
	mu     sync.Mutex
	hashed group.Points // the generators so far
}

// NewBoxes returns the parameters of each box of an election, from each
// box's joint key. They share their generators.
func NewBoxes(g group.Group, election [32]byte, form lists.Form, keys [][]group.Element) ([]*Params, error) {
	boxes, err := lists.NewBoxes(g, election, form, keys)
	params, common := make([]*Params, len(boxes)), &shared{hashed: g.NewPoints(0)}
	for i, box := range boxes {
		components := vector{vec.One}
		for range box.Key {
			components = append(components, group.RandomScalar())
		}
		params[i] = &Params{Box: box, components: components, shared: common}
	}
	return params, err
}

// Prepare derives, ahead of need, the generators for a shuffle of count ballots
// in the default number of rows.
func (p *Params) Prepare(count int) {
	p.Generators(columns(count, p.DefaultRows(count)))
}

// Generators returns H, G₁, …, G_n. They are hashed from the election's
// identity, so nobody knows a relation among them.
func (p *Params) Generators(n int) group.Points {
	p.shared.mu.Lock()
	defer p.shared.mu.Unlock()
	if have := p.shared.hashed.Len(); have <= n {
		// Growing by an eighth or more keeps the copying linear.
		grown := p.Group.NewPoints(max(n+1, have+have/8))
		p.Group.Add(grown.Slice(0, have), grown.Slice(0, have), p.shared.hashed)
		seed := transcript.New("hustings/generators/1", p.Election).Digest("generators")
		parallel.Do(grown.Len()-have, vec.PointBlock, func(lo, hi int) {
			uniform := make([]byte, 0, (hi-lo)*64)
			for i := have + lo; i < have+hi; i++ {
				block := vec.Expand(&seed, i)
				uniform = append(uniform, block[:]...)
			}
			p.Group.FromUniform(grown.Slice(have+lo, have+hi), uniform)
		})
		p.shared.hashed = grown
	}
	return p.shared.hashed.Slice(0, n+1)
}

// Commit returns com(v; blind) = blind·H + Σ v[j]·G_{j+1}.
func (p *Params) Commit(v vector, blind group.Scalar) group.Element {
	k, generators := append(vector{blind}, v...), p.Generators(len(v))
	parts := make([]group.Element, vec.CommitmentBlocks(len(k), 1))
	parallel.Do(len(parts), 1, func(i, _ int) {
		lo, hi := vec.Split(len(k), len(parts), i)
		parts[i] = vec.MultiMul(p.Group, k[lo:hi], generators.Slice(lo, hi))
	})
	if len(parts) == 1 {
		return parts[0]
	}
	return vec.Sum(p.Group, parts...)
}

// AddEncryption adds to t component c of Enc(messages·G; r), times weight.
func (p *Params) AddEncryption(t *vec.Terms, weight group.Scalar, c int, messages vector, r group.Scalar) {
	if c == 0 {
		t.Plus(vector{vec.Mul(weight, r)}, p.Group.Generator())
		return
	}
	t.Plus(vector{vec.Mul(weight, messages[c-1]), vec.Mul(weight, r)}, p.Group.Generator(), p.Key[c-1])
}

type vector = []group.Scalar
