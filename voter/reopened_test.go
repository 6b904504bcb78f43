package voter_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

// reopenable returns a poll whose last calls the test makes itself, and whose grace period outlasts the test.
// It has version 6, whose log takes a last call without the replicas' reports.
func reopenable(t *testing.T) (b session, lastCall, extend func()) {
	b = newSession(t, votertest.Start(t, election.TestSmall, func(m *election.Manifest) { m.Version, m.GraceSeconds = 6, 3600 }).Open())
	c := b.Cluster()
	deadline := c.Closes
	return b, func() { c.Submit(c.Sign(&election.LastCall{Deadline: deadline})) }, func() {
		deadline += 3600
		c.Submit(c.Sign(&election.Extend{Deadline: deadline}))
	}
}

// One issuer holds its copy of the claim until after an extension, as a paused replica can. The member then votes on another device.
func TestAClaimThatWasRefusedAsLateUsesNoSlot(t *testing.T) {
	t.Parallel()
	b, lastCall, extend := reopenable(t)
	for range 2 {
		codes := b.NextMember()
		lastCall()
		claim := b.claim(codes)
		_, err := b.Obtain(b.ctx, claim, voter.AnyNode)
		wantRefusal(t, err, election.TooLate)
		extend()
		if _, err := b.post(election.Issuer, 0, "/claim", claim.Sent()); err == nil {
			t.Fatal("the refused claim has used the slot")
		}
		must(must(b.Wallet(t.TempDir(), codes)).Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
	}
}

func TestAClaimIsSignedAgainForAPollThatHasReopened(t *testing.T) {
	t.Parallel()
	b, lastCall, extend := reopenable(t)
	early, late := b.claim(b.NextMember()), b.claim(b.NextMember())
	obtain := func(claim *voter.Claim) voter.Credential { return must(b.Obtain(b.ctx, claim, 0)) }
	first := obtain(early)
	lastCall()
	extend()
	second := obtain(late)

	// The member's own claim under its other deadline is no rival, whatever an issuer says.
	own := must(b.FindClaim(b.ctx, must(b.Parse(early.Entry)).(*election.Claim).Slot))
	b.Replace(t, election.Issuer, 0, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(remote.Problem{Code: election.Taken, Receipt: string(own.Text())})
	})
	if obtain(early) != first || obtain(late) != second {
		t.Error("a retry got another credential")
	}
}

func TestOneIssuerIsEnoughForAClaimInAPollThatHasReopened(t *testing.T) {
	t.Parallel()
	b, lastCall, extend := reopenable(t)
	claim := b.claim(b.NextMember())
	lastCall()
	extend()
	// The member cannot reach the other issuers, though the issuers reach one another.
	for issuer := 1; issuer < len(b.Cluster().Issuers); issuer++ {
		b.Replace(t, election.Issuer, issuer, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Path == "/claim" {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(w, r)
		})
	}
	must(b.Obtain(b.ctx, claim, 0))
}
