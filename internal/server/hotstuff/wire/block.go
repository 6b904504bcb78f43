package wire

import (
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
)

const (
	// maxSignature is the size of a cosignature: a time, and an Ed25519 signature.
	maxSignature = 8 + 64
	// remembered is how many blocks, and how many certificates, both ends of a stream keep.
	remembered = 6
)

// recent holds what a stream has carried in full, newest first. One block is in a proposal, two certificates and the next proposal.
type recent struct {
	blocks []*core.Block
	certs  []*core.Cert
}

// once takes 0 and then a value in full, or else one more than its place among the recent ones. A recent one may not come in full.
func once[T any](c *codec, recent *[]*T, v **T, same func(a, b *T) bool, inFull func() *T) {
	place := func(v *T) int { return 1 + slices.IndexFunc(*recent, func(old *T) bool { return same(old, v) }) }
	at := 0
	if !c.reading {
		at = place(*v)
	}
	number(c, &at, uint64(len(*recent)))
	var value *T
	if at > 0 {
		value = (*recent)[at-1]
	} else {
		value = inFull()
		c.require(place(value) == 0)
		*recent = slices.Insert((*recent)[:min(len(*recent), remembered-1)], 0, value)
	}
	if c.reading {
		*v = value
	}
}

func (c *codec) signature(s *core.Signature) {
	b := []byte(*s)
	c.bytes(&b, maxSignature)
	if c.reading {
		*s = core.Signature(b)
	}
}

func (c *codec) ref(r *core.Ref) {
	number(c, &r.Author, c.seats()-1)
	c.numbers(&r.Number)
	number(c, &r.Size, core.MaxBatch)
	c.hash(&r.Hash)
}

func (c *codec) block(v **core.Block) {
	once(c, &c.recent.blocks, v, func(a, b *core.Block) bool { return a.ID() == b.ID() }, func() *core.Block {
		b := *v
		if c.reading {
			b = new(core.Block)
		}
		c.numbers(&b.View, &b.ParentView, &b.Base.Epoch, &b.Base.Count)
		c.hash(&b.Parent)
		c.tree(&b.Base.Tree)
		list(c, &b.Batches, scaled(core.MaxRefs, c.replicas), c.ref)
		if c.reading {
			return b.Seal()
		}
		return b
	})
}

// cert takes a certificate. The claim of one that has a block is not written, since it follows from the block.
func (c *codec) cert(v **core.Cert) {
	once(c, &c.recent.certs, v, func(a, b *core.Cert) bool { return a.Claim == b.Claim }, func() *core.Cert {
		cert := *v
		if c.reading {
			cert = new(core.Cert)
		}
		number(c, &cert.Kind, uint64(core.Checkpoint))
		if cert.Kind <= core.Second {
			c.block(&cert.Block)
		} else {
			c.numbers(&cert.Epoch, &cert.Number)
			c.hash(&cert.Hash)
		}
		if c.reading && cert.Block != nil {
			cert.Claim = cert.Block.Claim(cert.Kind)
		}
		maxMembers := c.seats() + election.MaxParties
		list(c, &cert.Votes, maxMembers, func(v *core.Vote) {
			number(c, &v.Member, maxMembers-1)
			c.signature(&v.Signature)
		})
		return cert
	})
}

// certs takes for each a flag, and then the certificate unless that is none.
func (c *codec) certs(none *core.Cert, certs ...**core.Cert) {
	for _, v := range certs {
		if c.flag(*v != none) {
			c.cert(v)
		} else if c.reading {
			*v = none
		}
	}
}
