package main

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"testing"

	"hustings/voter"
)

var marksForSecond = voter.Marks{{2}, {voter.For}}

// device returns a client that goes on running, and the first member's wallet.
func (c *plainClub) device(line *http.Client) (*voter.Client, *voter.Wallet) {
	e, err := voter.LoadElection([]byte(c.read("club/manifest.json")), false)
	c.check(err)
	network, err := voter.LoadNetwork([]byte(c.read("club/network.json")))
	c.check(err)
	client, err := voter.Connect(c.Context(), voter.Config{Election: e, Network: network, HTTP: line})
	c.check(err)
	code, err := e.ParseCode(c.mail.Messages()[0].Code())
	c.check(err)
	wallet, err := client.Wallet(c.path("phone"), []voter.Code{code})
	c.check(err)
	return client, wallet
}

// The restored log has as many changes as the lost one had.
func TestARestoreHidesNoWithdrawalFromARunningDevice(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.run("club", "hustings officer correct board 3 --name Cyril --keys keys/officer --yes")
	client, wallet := c.device(nil)
	vote := func(marks voter.Marks, meanwhile func()) error {
		shown, err := client.Wording(t.Context(), "")
		c.check(err)
		wallet.Expect(shown, "")
		x, err := client.Encrypt(marks)
		c.check(err)
		meanwhile()
		_, err = wallet.Vote(t.Context(), x, 0)
		return err
	}
	err := vote(marksForSecond, func() {
		c.vouchForCopy()
		c.run("club", "hustings officer withdraw board 2 --keys keys/officer --yes")
	})
	if !errors.Is(err, voter.ErrChanged) {
		t.Fatalf("a vote for a candidate who has withdrawn gave %v", err)
	}
	c.contains(c.run("", c.voting("other", c.mail.Messages()[0].Code(), "--check")), "Nobody has used your codes")
	c.check(vote(voter.Marks{{1}, {voter.For}}, func() {}))
}

func TestARunningDeviceReservesAgainAfterARestore(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	_, wallet := c.device(nil)
	_, err := wallet.Claim(t.Context())
	c.check(err)
	c.vouchForCopy()
	_, err = wallet.Claim(t.Context())
	c.check(err)
	c.contains(c.run("club", "hustings status || true"), "1 claim")
}

// stopAtReceipt is a line on which a vote ends just before its receipt comes.
type stopAtReceipt context.CancelFunc

func (stop stopAtReceipt) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || r.URL.Path != "/ballot" || answer.StatusCode != http.StatusOK {
		return answer, err
	}
	stop()
	return nil, errors.Join(context.Canceled, answer.Body.Close())
}

func TestABallotThatTheCopyHoldsHasArrived(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.awaitOpening()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	client, wallet := c.device(&http.Client{Transport: stopAtReceipt(stop)})
	x, err := client.Encrypt(marksForSecond)
	c.check(err)
	if _, err := wallet.Vote(ctx, x, 0); !errors.Is(err, context.Canceled) {
		t.Fatalf("a vote that was stopped gave %v", err)
	}
	c.keepCopy()
	c.vouchForCopy()
	_, wallet = c.device(nil)
	if marks, err := wallet.Arrived(t.Context()); !reflect.DeepEqual(marks, marksForSecond) {
		t.Errorf("the ballot that arrived has the marks %v (%v)", marks, err)
	}
}
