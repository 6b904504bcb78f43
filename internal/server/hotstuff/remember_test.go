package hotstuff

import (
	"testing"

	"hustings/internal/server/hotstuff/core"
)

// oneSignature takes only member 1's signature "good" on view 1, and counts its checks.
type oneSignature struct {
	core.Crypto
	checks int
}

func (o *oneSignature) Verify(member int, c core.Claim, s core.Signature) bool {
	o.checks++
	return member == 1 && c.Number == 1 && s == "good"
}

// A remembered signature is good only for its own member and claim, and a false one stays false.
func TestRemembering(t *testing.T) {
	crypto := new(oneSignature)
	r, view := remember(crypto, 0), core.Claim{Number: 1}
	for range 2 {
		if !r.Verify(1, view, "good") || r.Verify(2, view, "good") || r.Verify(1, core.Claim{Number: 2}, "good") || r.Verify(1, view, "bad") {
			t.Error("a verdict has changed")
		}
	}
	if crypto.checks != 7 {
		t.Errorf("it made %d checks", crypto.checks)
	}
}
