package voter_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/voter"
)

// reviewed returns the wallet of a member who has seen the ballot paper as it now is.
func reviewed(t *testing.T, b session, codes []voter.Code) *voter.Wallet {
	wallet := must(b.Wallet(t.TempDir(), codes))
	wallet.Expect(must(b.Wording(b.ctx, "")), "")
	return wallet
}

func wantFree(t *testing.T, b session, codes []voter.Code) {
	t.Helper()
	if must(b.FindClaim(b.ctx, codes[0].Slot)) != nil {
		t.Error("the slot was used")
	}
}

// The motion is reworded after the device's last question, as its claim reaches an issuer.
func TestAChangeStopsAClaimOnItsWay(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	codes, reword := b.NextMember(), sync.OnceFunc(b.Reword)
	wallet := reviewed(t, b, codes)
	for i := range b.Issuers {
		b.Replace(t, election.Issuer, i, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			reword()
			honest.ServeHTTP(w, r)
		})
	}
	x := must(b.Encrypt(someMarks))
	if _, err := wallet.Vote(b.ctx, x, 0); !errors.Is(err, voter.ErrChanged) {
		t.Fatalf("a vote for a wording that the member never saw gave %v", err)
	}
	wantFree(t, b, codes)
	wallet.Expect(must(b.Wording(b.ctx, "")), "")
	must(wallet.Vote(b.ctx, x, 0))
}

// hiding is a line on which every node lists no correction.
type hiding struct {
	// refused is called for each refusal of a claim.
	refused func()
}

func (h hiding) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.RawQuery = strings.Replace(r.URL.RawQuery, ",correct", "", 1)
	if r.URL.Path == "/ready" || r.URL.Path == "/latest" {
		r.URL.RawQuery = "known=1000&" + r.URL.RawQuery
	}
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && answer.StatusCode == http.StatusForbidden {
		h.refused()
	}
	return answer, err
}

func TestAChangeThatEveryReplicaHidesSpendsNothing(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	b.Reword()
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	var refusals atomic.Int64
	line := hiding{func() {
		if refusals.Add(1) > int64(len(b.Issuers)) { // The device has begun a second round.
			cancel()
		}
	}}
	deceived := b
	deceived.Client = must(voter.Connect(ctx, voter.Config{Election: b.Client.Election(), Network: b.Network, HTTP: &http.Client{Transport: line}}))
	codes := b.NextMember()
	if _, err := reviewed(t, deceived, codes).Vote(ctx, must(b.Encrypt(someMarks)), 0); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	wantFree(t, b, codes)
}

// Every issuer says once that the paper has changed, and no replica proves it.
func TestAnUnprovedChangeStopsNobody(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	for i := range b.Issuers {
		var lied atomic.Bool
		b.Replace(t, election.Issuer, i, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Path != "/claim" || lied.Swap(true) {
				honest.ServeHTTP(w, r)
				return
			}
			w.WriteHeader(http.StatusForbidden)
			must(io.Copy(w, strings.NewReader(`{"code": "changed"}`)))
		})
	}
	must(reviewed(t, b, b.NextMember()).Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
}

// A claim is logged, and is sent again after a change, with the old number and with the new.
func TestARetryAfterAChangeGetsTheSameSignature(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	claim, stale := b.claim(b.NextMember()), b.claim(b.NextMember())
	credential := must(b.Obtain(b.ctx, claim, 0))
	b.Retitle()
	if must(b.Obtain(b.ctx, claim, 1)) != credential {
		t.Error("the old number got another credential")
	}
	must(b.Obtain(b.ctx, stale, 0)) // It expects no wording, so it is signed again.
	if must(b.Obtain(b.ctx, claim, 2)) != credential || string(claim.Sent()) == string(claim.Entry) {
		t.Error("the new number was not sent, or got another credential")
	}
}

func TestAnEarlyClaimerHearsOfALaterChange(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	wallet := reviewed(t, b, b.NextMember())
	must(wallet.Claim(b.ctx))
	b.Retitle()
	if _, err := wallet.Vote(b.ctx, must(b.Encrypt(someMarks)), 0); !errors.Is(err, voter.ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestAVoteThatWasSuspendedInItsPauseLooksForChanges(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	wallet := reviewed(t, b, b.NextMember())
	wallet.SuspendInPause(b.Retitle)
	if _, err := wallet.Vote(b.ctx, must(b.Encrypt(someMarks)), voter.DefaultGap); !errors.Is(err, voter.ErrChanged) {
		t.Errorf("the wallet cast a ballot whose wording had changed: %v", err)
	}
}
