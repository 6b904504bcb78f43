package voter_test

import (
	"net/http"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
	"hustings/voter"
)

// A claim that goes to another issuer than the one that called it must not begin again at the back.
func TestAClaimStatesItsWaitForTheTurn(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	device := b.Device(&http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == "/claim" && !r.URL.Query().Has("waited") {
			t.Error("the claim states no wait")
		}
		return http.DefaultTransport.RoundTrip(r)
	})})
	issuer, err := device.AskTurn(b.ctx, voter.AnyNode, new(voter.Place))
	// Fronts that have just started may not know yet that ballots can be saved.
	for err != nil && wait.Sleep(b.ctx, 100*time.Millisecond) {
		issuer, err = device.AskTurn(b.ctx, voter.AnyNode, new(voter.Place))
	}
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(hedge.AnswerTime)
	must(device.Obtain(b.ctx, must(device.NewClaim(b.ctx, voter.NewSecret(), b.NextMember())), issuer))
}
