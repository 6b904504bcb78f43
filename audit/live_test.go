package audit_test

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/wait"
)

// mirror is a web server whose copy of the record grows.
type mirror struct {
	mu    sync.Mutex
	files files
}

func (m *mirror) publish(f files) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.Copy(m.files, f)
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.files.ServeHTTP(w, r)
}

func serve(t *testing.T, h http.Handler) *httptest.Server {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server
}

// follower runs Verify with Follow, and tells when it finishes each step.
type follower struct {
	steps  chan string
	report chan *audit.Report
}

func follow(t *testing.T, url string) follower {
	f := follower{make(chan string, 1000), make(chan *audit.Report, 1)}
	go func() {
		f.report <- verifyAt(t, url, audit.Options{Follow: true, Progress: func(step string, fraction float64) {
			if fraction == 1 {
				f.steps <- step
			}
		}})
	}()
	return f
}

func (f follower) await(t *testing.T, want string) {
	t.Helper()
	for {
		select {
		case step := <-f.steps:
			if step == want {
				return
			}
		case r := <-f.report:
			t.Fatalf("the checker ended before it had checked %s: %s", want, r.Error)
		}
	}
}

func TestFollowingChecksEachStepAsItLandsAndOutlivesItsServer(t *testing.T) {
	p := openPoll(t, electiontest.Config{Mixers: 2}, 4)
	m := &mirror{files: p.Files()}
	first, second := serve(t, m), serve(t, m)
	book := addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{
		{Role: election.Board, Index: 0}: {Public: first.URL},
		{Role: election.Board, Index: 1}: {Public: second.URL},
	}}
	for party := range book.Nodes {
		book.Sign(party, p.Key(party.Role, party.Index).Signing())
	}
	m.publish(files{"network": book.Bytes()})
	f := follow(t, first.URL)
	f.await(t, "the log (voting, 4 ballots)")
	first.Close()

	p.Vote(markings[:3]...)
	list := p.Shuffle(p.Close(), 0, 0)
	m.publish(p.Files())
	f.await(t, "the shuffle of mixer:1")
	list = p.Shuffle(list, 1, 1)
	p.Decrypt(list, 1)
	m.publish(p.Files())
	f.await(t, "the decryption of mixer:2")
	p.Decrypt(list, 0)
	m.publish(p.Files())
	f.await(t, "the decryption of mixer:1, mixer:2")
	p.PostResult(list)
	m.publish(p.Files())
	wantResult(t, <-f.report, p)
}

func TestAFollowerGoesWithAReplicaThatMoves(t *testing.T) {
	t.Parallel()
	p := openPoll(t, electiontest.Config{}, 2)
	m := &mirror{files: p.Files()}
	replica, key, url := election.Party{Role: election.Board}, p.Key(election.Board, 0).Signing(), serve(t, m).URL
	book := addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{replica: {Public: url}}}
	book.Sign(replica, key)
	m.publish(files{"network": book.Bytes()})
	f := follow(t, url)
	f.await(t, "the log (voting, 2 ballots)")

	p.Close()
	p.Finish()
	moved, err := book.Move(p.Election, replica, key, addressbook.Address{Public: serve(t, p.Files()).URL}, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	m.publish(files{"network": moved.Public().Bytes()})
	report := <-f.report
	wantResult(t, report, p)
	if got := report.Servers; got[len(got)-1] != moved.Nodes[replica].Public {
		t.Errorf("an export would ask only %v", got)
	}
}

func TestAMirrorsAddressBookLeadsOnlyToAddressesThatAreSigned(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 2)
	p.Close()
	p.Finish()
	other := serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the checker was led to %s", r.URL) }))
	book := addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{{Role: election.Board}: {Public: other.URL}}}
	m := &mirror{files: p.Files()}
	m.publish(files{"network": book.Bytes()})
	wantResult(t, verifyAt(t, serve(t, m).URL, audit.Options{}), p)
}

func TestAMirrorThatNeverFinishesItsAddressBookDoesNotHoldUpTheChecker(t *testing.T) {
	t.Parallel()
	p := openPoll(t, electiontest.Config{}, 2)
	p.Close()
	p.Finish()
	whole := p.Files()
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/network" {
			whole.ServeHTTP(w, r)
			return
		}
		for wait.Sleep(r.Context(), time.Second) {
			_, _ = w.Write([]byte(" "))
			_ = http.NewResponseController(w).Flush()
		}
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if _, err := audit.Verify(ctx, server.URL, audit.Options{AllowInsecure: true}); err != nil {
		t.Error(err)
	}
}

func TestAFollowerKeepsProofOfAFork(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 2)
	other := p.Branch(t)
	p.Vote(markings[0])
	other.Vote(markings[1:3]...)
	m := &mirror{files: p.Files()}
	f := follow(t, serve(t, m).URL)
	f.await(t, "the log (voting, 3 ballots)")
	m.publish(other.Files())
	r := <-f.report
	wantFailure(t, r, "A17", "board:1, board:2, board:3, board:4")
	if r.Fork == nil {
		t.Error("the report has no proof")
	}
}

func TestAMirrorIsCheckedWithoutFollowing(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 4)
	wantFailure(t, verifyAt(t, serve(t, p.Files()).URL, audit.Options{}), "A14", "board")
	p.Close()
	p.Finish()
	wantResult(t, verifyAt(t, serve(t, p.Files()).URL+"/", audit.Options{}), p)
	wantFailure(t, verifyAt(t, serve(t, files{"manifest": []byte("{}")}).URL, audit.Options{}), "A1", "publisher")
}

func TestAFollowerOfManyClassesLosesNoBallotThatItHoldsBack(t *testing.T) {
	var config electiontest.Config
	for i := range 17 {
		config.Classes = append(config.Classes, election.ClassSpec{ID: string(rune('a' + i)), Title: "T", Weight: 1})
	}
	p := openPoll(t, config, 6)
	m, reads := &mirror{files: p.Files()}, make(chan struct{}, 1000)
	f := follow(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "tile/entries") {
			reads <- struct{}{}
		}
		m.ServeHTTP(w, r)
	})).URL)
	f.await(t, "the log (voting, 6 ballots)")
	for range 2 {
		for len(reads) > 0 {
			<-reads
		}
		p.Vote(markings[:2]...)
		m.publish(p.Files())
		<-reads
	}
	p.Close()
	p.Finish()
	m.publish(p.Files())
	wantResult(t, <-f.report, p)
}
