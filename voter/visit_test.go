package voter_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
	"hustings/voter"
)

// A requestLog notes the role and path of each request. On a busy machine one may be sent to a second node, which counts as the same.
type requestLog struct {
	poll *votertest.Poll
	mu   sync.Mutex
	seen []string
}

func (r *requestLog) RoundTrip(request *http.Request) (*http.Response, error) {
	r.mu.Lock()
	for who, address := range r.poll.Network.Nodes {
		if strings.HasSuffix(address.Public, request.URL.Host) {
			r.seen = slices.Compact(append(r.seen, fmt.Sprint(who.Role, " ", strings.Split(request.URL.Path, "/")[1])))
		}
	}
	r.mu.Unlock()
	return http.DefaultTransport.RoundTrip(request)
}

func (r *requestLog) expect(t *testing.T, want ...string) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.seen, want) {
		t.Errorf("the client asked for %q, and not %q", r.seen, want)
	}
	r.seen = nil
}

func TestAVisitReachesNoReplica(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall).Open()
	ctx := p.Cluster().Ctx
	warm := p.Client()
	for front := range p.Issuers {
		must(hedge.Retry(ctx, func() (int, error) { return 0, turnAt(ctx, warm, front) }))
	}

	starts := 0
	counting := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { starts++ }})
	config := must(voter.Start(counting, p.URL(election.Issuer, 1), p.Fingerprint(), true))
	if starts != 1 {
		t.Errorf("the start took %d requests", starts)
	}
	requests := &requestLog{poll: p}
	config.HTTP = &http.Client{Transport: requests}
	c := must(voter.Connect(ctx, config))
	wallet := must(c.Wallet(t.TempDir(), p.NextMember()))
	wallet.Expect(must(c.Wording(ctx, "")), "")
	if _, few, err := c.FewBallots(ctx); !few {
		t.Errorf("the first member is not warned (%v)", err)
	}
	receipt := must(wallet.Vote(ctx, must(c.Encrypt(someMarks)), 0))
	requests.expect(t, "issuer stamp", "issuer ready", "issuer claim", "intake ballot")

	early := must(c.Wallet(t.TempDir(), p.NextMember()))
	must(early.Claim(ctx))
	must(early.Vote(ctx, must(c.Encrypt(someMarks)), 0))
	requests.expect(t, "issuer stamp", "issuer claim", "issuer latest", "intake ballot")

	p.Close()
	must(c.FindReceipt(ctx, must(voter.BallotOf(c.Election(), receipt)).Credential))
	requests.expect(t, "intake ballot")
}

// turnAt fails unless one front itself says to go.
func turnAt(ctx context.Context, c *voter.Client, front int) error {
	issuer, err := c.Device(http.DefaultClient).AskTurn(ctx, front, new(voter.Place))
	if err == nil && issuer != front {
		return fmt.Errorf("front %d answered", issuer)
	}
	return err
}

func TestAFrontCannotKeepAMemberInItsLine(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall).Open()
	ctx := p.Cluster().Ctx
	liar := roundTripper(func(r *http.Request) (*http.Response, error) {
		if !strings.HasSuffix(p.URL(election.Issuer, 0), r.URL.Host) {
			return http.DefaultTransport.RoundTrip(r)
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"turn":"wait"}`))}, nil
	})
	queued := false
	issuer, err := p.Client().Device(&http.Client{Transport: liar}).AskTurn(ctx, 0, &voter.Place{Queued: func() { queued = true }})
	if err != nil || issuer == 0 || !queued {
		t.Errorf("the turn came at issuer %d; told of the queue: %v (%v)", issuer, queued, err)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// A majority includes an honest front, so the others would only be more connections for a crowd to make.
func TestAMajoritysShutEndsTheRound(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall).Open()
	c := p.Client()
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		shut := roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.Context().Err() == nil {
				asked.Add(1)
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"turn":"shut"}`))}, nil
		})
		_, err := c.Device(&http.Client{Transport: shut}).AskTurn(t.Context(), 0, new(voter.Place))
		if err == nil || int(asked.Load()) != election.Majority(len(p.Issuers)) {
			t.Errorf("it asked %d of %d fronts (%v)", asked.Load(), len(p.Issuers), err)
		}
	})
}

func TestAQueuedDeviceSeldomAsks(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall).Open()
	c := p.Client()
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		asked := map[string]int{}
		full := roundTripper(func(r *http.Request) (*http.Response, error) {
			mu.Lock()
			asked[r.URL.Host]++
			mu.Unlock()
			if r.URL.Query().Has("waited") && !wait.Sleep(r.Context(), hedge.HoldTime) {
				return nil, r.Context().Err()
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"turn":"wait"}`))}, nil
		})
		go func() {
			_, _ = c.Device(&http.Client{Transport: full}).AskTurn(t.Context(), 0, new(voter.Place)) // It ends with the test.
		}()
		time.Sleep(10 * time.Minute)
		mu.Lock()
		defer mu.Unlock()
		if len(asked) != election.Majority(len(p.Issuers)) || slices.Max(slices.Collect(maps.Values(asked))) > 12 {
			t.Errorf("in ten minutes it asked %v", asked)
		}
	})
}
