package hotstuff

import (
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/util/recent"
)

// rememberedSignatures is more than every member makes in a few views.
const rememberedSignatures = 256

type signature struct {
	member int
	claim  core.Claim
	bytes  core.Signature
}

// remembering is a core.Crypto that verifies each signature once. Most come twice: as a vote, and in a peer's certificate.
// It is not safe for concurrent use.
type remembering struct {
	core.Crypto
	self int
	good recent.Map[signature, bool]
}

func remember(crypto core.Crypto, self int) *remembering {
	r := &remembering{Crypto: crypto, self: self}
	r.good.Size = rememberedSignatures
	return r
}

func (r *remembering) Sign(c core.Claim) core.Signature {
	s := r.Crypto.Sign(c)
	r.good.Put(signature{r.self, c, s}, true)
	return s
}

func (r *remembering) Verify(member int, c core.Claim, s core.Signature) bool {
	name := signature{member, c, s}
	if r.good.Get(name) {
		return true
	}
	good := r.Crypto.Verify(member, c, s)
	if good {
		r.good.Put(name, true)
	}
	return good
}
