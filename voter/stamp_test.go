package voter_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/remote"
	"hustings/internal/transport/testvote"
	"hustings/voter"
)

func graceOf(seconds int64) func(*election.Manifest) {
	return func(m *election.Manifest) { m.GraceSeconds = seconds }
}

// doorWatch counts the requests for stamps, and may send some of them elsewhere.
type doorWatch struct {
	asked atomic.Int64
	lie   func(*http.Request) *http.Response
}

func (d *doorWatch) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == frontapi.StampPath {
		d.asked.Add(1)
		if d.lie != nil {
			if answer := d.lie(r); answer != nil {
				return answer, nil
			}
		}
	}
	return http.DefaultTransport.RoundTrip(r)
}

func (b session) through(transport http.RoundTripper) *voter.Client {
	return must(voter.Connect(b.ctx, voter.Config{Election: b.Client.Election(), Network: b.Network, HTTP: &http.Client{Transport: transport}}))
}

func (b session) loggedClaim(slot int) *election.Claim {
	return must(b.Parse(must(b.FindClaim(b.ctx, slot)).Entry)).(*election.Claim)
}

func TestAMemberWhoOpenedInTimeVotesAfterTheLastCallWhateverRestarts(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600)).Open())
	early, slow, unaware, late, dir := b.NextMember(), b.NextMember(), b.NextMember(), b.NextMember(), t.TempDir()
	x := must(b.Encrypt(someMarks))
	must(must(b.Wallet(dir, early)).Vote(b.ctx, x, 0))
	must(0, must(b.Wallet(dir, slow)).Open(b.ctx))
	// This client hears of no last call, and sends its claim without the stamp at first.
	other := b.Poll.Client()
	claim := must(other.NewClaim(b.ctx, voter.NewSecret(), unaware))
	claim.Carry(must(other.GetStamp(b.ctx, unaware, voter.AnyNode)))

	c := b.Cluster()
	c.Submit(c.Sign(&election.Stop{}))
	c.Await(1, election.KindLastCall)
	for i := range b.Issuers {
		b.Restart(election.Issuer, i)
	}

	if _, err := must(b.Poll.Client().Wallet(dir, slow)).Vote(b.ctx, x, 0); err != nil {
		t.Fatalf("a member who opened their ballot in time got %v", err)
	}
	must(other.Obtain(b.ctx, claim, 0))
	_, err := must(b.Poll.Client().Wallet(dir, late)).Vote(b.ctx, x, 0)
	wantRefusal(t, err, election.TooLate)
	if b.loggedClaim(early[0].Slot).Stamp != nil {
		t.Error("a claim from long before the close shows who stamped it")
	}
	if left := must(filepath.Glob(filepath.Join(dir, "*", "*", "stamp"))); len(left) > 0 {
		t.Errorf("stamps outlast their receipts: %v", left)
	}
}

func TestStampsNeedNoBoard(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600), func(m *election.Manifest) { m.ClosesByHand = false }).Open())
	for i := range b.Issuers {
		must(b.GetStamp(b.ctx, b.NextMember(), i))
	}
	for i := range b.Replicas {
		b.Stop(election.Board, i)
	}
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(b.ctx, 10*time.Second)
	defer cancel()
	if stamp, err := b.GetStamp(ctx, b.NextMember(), 0); stamp == nil || stamp.Time != b.Closes {
		t.Errorf("got %+v (%v), and the poll closes at %d", stamp, err, b.Closes)
	}
}

// Such a request would tell the front when they cast.
func TestAMemberWhoHasClaimedAsksForNoStamp(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600)))
	codes, doors := b.NextMember(), new(doorWatch)
	client := b.through(doors)
	reserved, restored := must(client.Wallet(t.TempDir(), codes)), must(client.Wallet(t.TempDir(), codes))
	must(reserved.Claim(b.ctx)) // There are no stamps before the opening.
	must(0, restored.Restore(b.ctx, must(reserved.Secret())))
	b.Open()
	doors.asked.Store(0)
	x := must(b.Encrypt(someMarks))
	must(reserved.Vote(b.ctx, x, 0))
	must(restored.Vote(b.ctx, x, 0))
	if asked := doors.asked.Load(); asked > 0 {
		t.Errorf("the devices asked %d times", asked)
	}
}

func TestTwoFrontsCannotPassOffAUselessStamp(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600)).Open())
	codes := b.NextMember()
	arrival := must(b.NewArrival(codes))
	useless := []*election.Stamp{
		b.NewStamp(arrival, 0, b.Closes+12, b.Cluster().Key(election.Issuer, 0).Signing()),
		b.NewStamp(must(b.NewArrival(b.NextMember())), 1, b.Closes, b.Cluster().Key(election.Issuer, 1).Signing()),
	}
	client := b.through(&doorWatch{lie: func(r *http.Request) *http.Response {
		for i, stamp := range useless {
			if strings.HasSuffix(b.URL(election.Issuer, i), r.URL.Host) {
				answer := httptest.NewRecorder()
				must(answer.Write(stamp.Bytes()))
				return answer.Result()
			}
		}
		return nil
	}})
	for first := range useless {
		if stamp := must(client.GetStamp(b.ctx, codes, first)); stamp.Issuer < len(useless) {
			t.Errorf("the client keeps %+v", stamp)
		}
	}
}

// The first front stamps the member just before the stop. Its answer comes only once the others have refused, and the device has read the stop.
func TestAStampThatIsSlowToComeIsNotGivenUp(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600)).Open())
	codes, c := b.NextMember(), b.Cluster()
	given := b.NewStamp(must(b.NewArrival(codes)), 0, b.Closes, c.Key(election.Issuer, 0).Signing())
	asksForNews, notice := context.WithCancel(b.ctx)
	defer notice()
	client := b.through(roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == frontapi.StampPath && strings.HasSuffix(b.URL(election.Issuer, 0), r.URL.Host) {
			<-asksForNews.Done()
			time.Sleep(time.Second) // Time enough for a device to give up.
			answer := httptest.NewRecorder()
			must(answer.Write(given.Bytes()))
			return answer.Result(), nil
		}
		if r.URL.Path == boardapi.LatestPath || r.URL.Path == "/ready" {
			notice()
		}
		return http.DefaultTransport.RoundTrip(r)
	}))
	c.Submit(c.Sign(&election.Stop{}))
	c.Await(1, election.KindLastCall)
	if stamp, err := client.GetStamp(b.ctx, codes, 0); stamp == nil {
		t.Errorf("the member has no stamp (%v), although a front gave one", err)
	}
}

func TestALatecomerCostsTheBoardNothing(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600)).Open())
	var mu sync.Mutex
	asked, overloaded := map[string]int{}, false
	fronts := roundTripper(func(r *http.Request) (*http.Response, error) {
		mu.Lock()
		defer mu.Unlock()
		asked[r.URL.Path]++
		answer := httptest.NewRecorder()
		switch path := r.URL.Path; {
		case path == "/ready" && overloaded:
			answer.WriteHeader(http.StatusServiceUnavailable)
		case path == frontapi.StampPath:
			answer.WriteHeader(http.StatusForbidden)
			must(answer.WriteString(`{"code": "too-late", "message": "no"}`))
		case path == "/ready":
			poll := must(remote.Call(b.ctx, http.DefaultClient, b.URL(election.Board, 0)+"/entries?kind=open,stop", nil, boardapi.MaxListSize, time.Minute))
			must(0, json.NewEncoder(answer).Encode(frontapi.Ready{Turn: frontapi.Go, Poll: poll}))
		default:
			return http.DefaultTransport.RoundTrip(r)
		}
		return answer.Result(), nil
	})
	clients := []*voter.Client{b.through(fronts), b.through(fronts)}
	c := b.Cluster()
	c.Submit(c.Sign(&election.Stop{}))
	for _, client := range clients {
		stamp := must(client.GetStamp(b.ctx, b.NextMember(), 0))
		mu.Lock()
		if stamp != nil || asked[boardapi.LatestPath] > 0 || !overloaded && asked["/entries"] > 0 {
			t.Errorf("the latecomer has the stamp %v, after the requests %v", stamp, asked)
		}
		overloaded = true
		mu.Unlock()
	}
}

func TestAStampNeedsNoKeys(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600)).Open())
	codes, dir := b.NextMember(), t.TempDir()
	keyless := roundTripper(func(r *http.Request) (*http.Response, error) {
		if strings.HasPrefix(r.URL.Path, "/keys/") {
			t.Error("the device asks for the keys")
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	must(0, voter.Arrive(b.ctx, voter.Config{Election: b.Client.Election(), Network: b.Network, HTTP: &http.Client{Transport: keyless}}, dir, codes))
	c := b.Cluster()
	c.Submit(c.Sign(&election.Stop{}))
	c.Await(1, election.KindLastCall)
	must(must(b.Poll.Client().Wallet(dir, codes)).Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
}

func TestThePollClosesOnceEveryStampedMemberHasVoted(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, graceOf(600)).Open())
	wallet := must(b.Wallet(t.TempDir(), b.NextMember()))
	must(0, wallet.Open(b.ctx))
	c := b.Cluster()
	c.Submit(c.Sign(&election.Stop{}))
	c.Await(1, election.KindLastCall)
	time.Sleep(3 * testvote.Interval)
	must(wallet.Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
	c.Await(1, election.KindClose)
}

func TestAPollWithoutGraceHasNoStamps(t *testing.T) { voteWithoutStamps(t, graceOf(0)) }

func TestAPollOfVersion6HasNoStamps(t *testing.T) {
	voteWithoutStamps(t, func(m *election.Manifest) { m.Version = 6 })
}

func voteWithoutStamps(t *testing.T, edit func(*election.Manifest)) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, edit).Open())
	doors := new(doorWatch)
	must(must(b.through(doors).Wallet(t.TempDir(), b.NextMember())).Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
	_, err := b.post(election.Issuer, 0, frontapi.StampPath, make([]byte, election.ArrivalSize))
	if doors.asked.Load() > 0 || !errors.Is(err, remote.StatusError(http.StatusNotFound)) {
		t.Errorf("the device asked %d times, and a front says %v", doors.asked.Load(), err)
	}
}
