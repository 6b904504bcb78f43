package voter_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

// deviceWith returns the session of a device whose requests pass a line.
func deviceWith(b session, line roundTripper) session {
	b.Client = must(voter.Connect(b.ctx, voter.Config{Election: b.Client.Election(), Network: b.Network, HTTP: &http.Client{Transport: line}}))
	return b
}

func TestAMemberWhoReservedCastsThroughTheOneGroupThatIsLeft(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall, serving(2)).Open()
	b := deviceWith(newSession(t, p), func(r *http.Request) (*http.Response, error) {
		if "http://"+r.URL.Host == p.URL(election.Board, 1) {
			return nil, errors.New("no route")
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	early, late := reviewed(t, b, b.NextMember()), reviewed(t, b, b.NextMember())
	must(early.Claim(b.ctx))
	must(late.Claim(b.ctx))
	b.Stop(election.Issuer, 1)
	must(early.Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
	b.Reword()
	if _, err := late.Vote(b.ctx, must(b.Encrypt(someMarks)), 0); !errors.Is(err, voter.ErrChanged) {
		t.Errorf("after a correction the vote gives %v", err)
	}
}

// Every node that the device reaches leaves the correction out, and tries one way to pass that off as the replicas' word.
func TestNoHostCanHideAChangeFromAMemberWhoReserved(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	type lie func(latest *boardapi.Latest, old boardapi.Latest)
	lies := map[string]lie{
		"no receipts":   func(*boardapi.Latest, boardapi.Latest) {},
		"an old answer": func(latest *boardapi.Latest, old boardapi.Latest) { *latest = old },
		"old words":     func(latest *boardapi.Latest, old boardapi.Latest) { latest.Words = old.Words },
		"no words":      func(latest *boardapi.Latest, _ boardapi.Latest) { latest.Words = nil },
		"its own twice": func(latest *boardapi.Latest, _ boardapi.Latest) {
			own := boardapi.NewWord(b.Poll.Election, 0, b.Cluster().Key(election.Board, 0).Signing(), latest.Challenge, 1)
			latest.Words = []boardapi.Word{own, own}
		},
	}
	var old boardapi.Latest
	replica := remote.Peer{Client: http.DefaultClient, URL: b.URL(election.Board, 0)}
	must(hedge.Retry(b.ctx, func() (int, error) {
		return 0, remote.CallJSON(b.ctx, replica, "/latest?nonce="+b.ID.String()[:32], boardapi.MaxLatestSize, hedge.SilenceTime, &old)
	}))
	shown := must(b.Wording(b.ctx, ""))
	b.Reword()
	for name, tell := range lies {
		ctx, cancel := context.WithCancel(b.ctx)
		var told atomic.Int64
		deceived := deviceWith(b, func(r *http.Request) (*http.Response, error) {
			answer, err := hiding{func() {}}.RoundTrip(r)
			if err != nil || r.URL.Path != boardapi.LatestPath || answer.StatusCode != http.StatusOK {
				return answer, err
			}
			if told.Add(1) > int64(len(b.Issuers)+len(b.Replicas)) { // The device has begun a second round.
				cancel()
			}
			var latest boardapi.Latest
			err = errors.Join(json.NewDecoder(answer.Body).Decode(&latest), answer.Body.Close())
			tell(&latest, old)
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(latest))))}, err
		})
		dir, codes := t.TempDir(), b.NextMember()
		must(must(b.Wallet(dir, codes)).Claim(b.ctx))
		wallet := must(deceived.Wallet(dir, codes))
		wallet.Expect(shown, "")
		if _, err := wallet.Vote(ctx, must(b.Encrypt(someMarks)), 0); !errors.Is(err, voter.ErrNotSent) {
			t.Errorf("with %s the vote gives %v", name, err)
		}
		cancel()
	}
}
