package link_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"hustings/internal/party/intake"
	"hustings/internal/protocol/election"
	"hustings/internal/server/front/link"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
	"hustings/voter"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var issuer1, intake1 = election.Party{Role: election.Issuer}, election.Party{Role: election.Intake}

// A running is a front in the test's process.
type running struct {
	*node.Node
	files node.Files
	url   string
	// ended waits for the front to stop.
	ended func() error
}

func addFront(t testing.TB, c *clustertest.Cluster, party *node.Identity, name string) node.Files {
	dir := t.TempDir()
	files := node.Files{Manifest: filepath.Join(dir, "m"), Network: filepath.Join(dir, "n"), KeyDir: filepath.Join(dir, "k"), AllowInsecure: true}
	c.Check(party.AddFront(name, files))
	return files
}

// startFront returns a healthy front.
func startFront(t testing.TB, p *votertest.Poll, party *node.Identity, name string) running {
	files := addFront(t, p.Cluster(), party, name)
	n := must(node.Config{Files: files, Front: node.Front{Listen: "127.0.0.1:0"}}.OpenAsFront())
	run := func() error { return intake.Run(t.Context(), n) }
	if party.Self.Role == election.Issuer {
		p.Cluster().Check(n.LinkTo(p.URL(election.Issuer, party.Self.Index)))
		run = func() error { return link.RunFront(t.Context(), n, 0) }
	}
	return awaitFront(t, p.Cluster(), n, files, run)
}

// awaitFront runs a front, and returns once it is healthy.
func awaitFront(t testing.TB, c *clustertest.Cluster, n *node.Node, files node.Files, run func() error) running {
	r := running{n, files, "http://" + n.PublicListener.Addr().String(), sync.OnceValue(run)}
	go r.ended() //nolint:errcheck // The cleanup gets its outcome.
	t.Cleanup(func() { t.Log(n.FrontName, "ended with", r.ended()) })
	must(hedge.Retry(c.Ctx, func() ([]byte, error) { return r.ask("/healthz", nil) }))
	return r
}

func (r running) ask(path string, body []byte) ([]byte, error) {
	return call(remote.Peer{URL: r.url, Client: remote.Direct}, path, body)
}

func call(peer remote.Peer, path string, body []byte) ([]byte, error) {
	return remote.Call(context.Background(), peer.Client, peer.URL+path, body, 1<<20, time.Minute)
}

// through sends every claim to one front, and every ballot to another.
type through struct{ claims, ballots running }

func (to through) RoundTrip(r *http.Request) (*http.Response, error) {
	if front, ok := map[string]running{"/claim": to.claims, "/ballot": to.ballots}[r.URL.Path]; ok {
		r = r.Clone(r.Context())
		r.URL.Host = front.PublicListener.Addr().String()
	}
	return http.DefaultTransport.RoundTrip(r)
}

func vote(ctx context.Context, client *voter.Client, codes []voter.Code) error {
	claim, err := client.NewClaim(ctx, voter.NewSecret(), codes)
	if err != nil {
		return err
	}
	credential, err := client.Obtain(ctx, claim, 0)
	if err != nil {
		return err
	}
	_, err = client.Cast(ctx, client.Seal(credential, must(client.Encrypt(voter.Marks{{1}, {1}, {1}}))), 0)
	return err
}

// forwarder returns another URL for a server, and the function that ends it with all its connections.
func forwarder(t testing.TB, target string) (address string, cut func()) {
	ctx, cancel := context.WithCancel(t.Context())
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(target)))
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server := httptest.NewUnstartedServer(proxy)
	server.Config.BaseContext = func(net.Listener) context.Context { return ctx }
	server.Start()
	t.Cleanup(server.Close)
	return server.URL, cancel
}

// logLines is what a node has logged.
type logLines struct{ text wait.Value[string] }

func (l *logLines) Write(line []byte) (int, error) {
	l.text.Update(func(text string) string { return text + string(line) })
	return len(line), nil
}

func (l *logLines) await(ctx context.Context, t testing.TB, words string) {
	if _, ok := l.text.Until(ctx, func(text string) bool { return strings.Contains(text, words) }); !ok {
		t.Fatalf("the front never logs %q", words)
	}
}

func TestFronts(t *testing.T) {
	p := votertest.Start(t, election.TestSmall).Open()
	c := p.Cluster()
	issuer, taker := c.Identity(issuer1), c.Identity(intake1)
	claims, ballots := startFront(t, p, issuer, "claims"), startFront(t, p, taker, "ballots")

	t.Run("follow a move of the issuer", func(t *testing.T) {
		files := addFront(t, c, issuer, "moved")
		former := httptest.NewServer(http.NotFoundHandler())
		defer former.Close()
		book := must(addressbook.ReadNetwork(files.Network))
		book.Nodes[issuer1] = addressbook.Address{Public: former.URL}
		c.Check(os.WriteFile(files.Network, book.Bytes(), 0o600))
		n := must(node.Config{Files: files, Front: node.Front{Listen: "127.0.0.1:0"}}.OpenAsFront())
		c.Check(n.FollowIssuer())
		awaitFront(t, c, n, files, func() error { return link.RunFront(t.Context(), n, 0) })
	})

	t.Run("follow the issuer after every replica has moved", func(t *testing.T) {
		files := addFront(t, c, issuer, "left")
		former, cut := forwarder(t, p.URL(election.Issuer, 0))
		book := must(addressbook.ReadNetwork(files.Network))
		book.Nodes[issuer1] = addressbook.Address{Public: former}
		for i := range p.Replicas {
			gone := httptest.NewServer(http.NotFoundHandler())
			defer gone.Close()
			book.Nodes[election.Party{Role: election.Board, Index: i}] = addressbook.Address{Public: gone.URL}
		}
		c.Check(os.WriteFile(files.Network, book.Bytes(), 0o600))
		n := must(node.Config{Files: files, Front: node.Front{Listen: "127.0.0.1:0"}}.OpenAsFront())
		var lines logLines
		n.Log = slog.New(slog.NewTextHandler(&lines, nil))
		c.Check(n.FollowIssuer())
		awaitFront(t, c, n, files, func() error { return link.RunFront(t.Context(), n, 0) })
		lines.await(c.Ctx, t, "a replica has moved")
		cut()
		lines.await(c.Ctx, t, "its issuer has moved")
	})

	t.Run("carry votes", func(t *testing.T) {
		config := voter.Config{Election: must(voter.LoadElection(p.Bytes, true)), Network: p.Network, HTTP: &http.Client{Transport: through{claims, ballots}}}
		client, first := must(voter.Connect(c.Ctx, config)), p.NextMember()
		c.Check(vote(c.Ctx, client, first))
		var voting sync.WaitGroup
		for range 20 {
			voting.Go(func() {
				if err := vote(c.Ctx, client, p.NextMember()); err != nil {
					t.Error(err)
				}
			})
		}
		// The proof of a refusal crosses the link too.
		if err := vote(c.Ctx, client, first); !errors.As(err, new(*voter.TakenError)) {
			t.Errorf("a second claim got %v", err)
		}
		voting.Wait()
		if slot := must(claims.ask("/slot/0", nil)); !bytes.Contains(slot, []byte(`"receipt"`)) {
			t.Errorf("the first slot is %s", slot)
		}
	})

	t.Run("pass on stamps", func(t *testing.T) {
		var arriving sync.WaitGroup
		for range 20 {
			arriving.Go(func() {
				arrival := must(p.NewArrival(p.NextMember()))
				if _, err := p.ParseStamp(must(claims.ask("/stamp", arrival.Bytes())), arrival); err != nil {
					t.Error(err)
				}
			})
		}
		arriving.Wait()
		for _, size := range []int{1, election.ArrivalSize + 1} {
			if _, err := claims.ask("/stamp", make([]byte, size)); !strings.Contains(fmt.Sprint(err), "exactly 68 bytes") {
				t.Errorf("%d bytes get %v", size, err)
			}
		}
		if door := must(claims.ask(fmt.Sprint("/door?closing=", p.Closes), nil)); !bytes.Contains(door, []byte(`"stamps":true,"empty":false`)) {
			t.Errorf("the door says %s", door)
		}
	})

	t.Run("pass on issuers' requests", func(t *testing.T) {
		channel := must(c.Identity(election.Party{Role: election.Issuer, Index: 1}).Channel(issuer1))
		sealed := channel.Seal([]byte{1}, nil, nil)
		must(issuer.Board.Checkpoint(must(channel.Open(must(claims.ask("/head", sealed)), sealed[1:]))))
		if _, err := claims.ask("/shares", []byte{1, 2, 3}); !strings.Contains(fmt.Sprint(err), "only another issuer") {
			t.Errorf("a request that is not sealed got %v", err)
		}
	})

	t.Run("have keys that admit little", func(t *testing.T) {
		replica := ballots.Peers(election.Board)[0]
		must(call(replica, "/checkpoint", nil))
		for path, body := range map[string][]byte{"/proposal": nil, "/log?from=0&to=1": nil, "/hold": {1}, "/erased": {}} {
			_, err := call(replica, path, body)
			if text := fmt.Sprint(err); !strings.Contains(text, "no such path") && !strings.Contains(text, "does not admit") {
				t.Errorf("%s: %v", path, err)
			}
		}
		if _, err := call(issuer.Peers(election.Board)[0], "/proposal", nil); err != nil {
			t.Errorf("a party is refused too: %v", err)
		}
		// The front of another issuer says that it is this one's, so that it is the issuer who must refuse.
		stranger := must(addFront(t, c, c.Identity(election.Party{Role: election.Issuer, Index: 1}), "stranger").LoadFront())
		stranger.Self = issuer1
		c.Check(stranger.LinkTo(p.URL(election.Issuer, 0)))
		if _, err := call(stranger.Link, "/pulse", nil); err == nil {
			t.Error("an issuer took another's front")
		}
	})

	// A thief has a copy of each front's folder, from before its removal.
	t.Run("are shut out once removed", func(t *testing.T) {
		for party, front := range map[*node.Identity]running{issuer: claims, taker: ballots} {
			var thieves []remote.Peer
			for range 2 {
				thief := must(front.files.LoadFront())
				c.Check(thief.LinkTo(p.URL(election.Issuer, 0)))
				thieves = append(thieves, map[*node.Identity]remote.Peer{issuer: thief.Link, taker: thief.Peers(election.Board)[0]}[party])
			}
			must(call(thieves[0], "/checkpoint", nil)) // Only the first holds a connection.
			off := front.files
			off.KeyDir = t.TempDir()
			c.Check(os.CopyFS(off.KeyDir, os.DirFS(front.files.KeyDir)))
			c.Check(os.Chmod(filepath.Join(off.KeyDir, "front.key"), 0o600))
			c.Check(party.RemoveFront(front.FrontName))
			must(party.SwapRosters(c.Ctx))
			if err := front.ended(); !strings.Contains(fmt.Sprint(err), "has removed this front") {
				t.Errorf("the front ended with %v", err)
			}
			// A front that was off, or cut off, at its removal must hear of it too.
			returned := must(off.LoadFront())
			c.Check(returned.LinkTo(p.URL(election.Issuer, 0)))
			must(returned.SwapRosters(c.Ctx))
			if slices.Contains(returned.Roster(party.Self).Names(), front.FrontName) {
				t.Errorf("%s: a front that connects afresh does not hear of its removal", party.Self)
			}
			for i, thief := range thieves {
				if _, err := call(thief, "/checkpoint", nil); err == nil {
					t.Errorf("%s: thief %d is still served", party.Self, i)
				}
			}
		}
	})
}

// The last issuer's group takes ballots. It serves no member, and yet its share makes up the threshold while two others are down.
func TestARemovalOutlastsARestartOfEveryNode(t *testing.T) {
	c := clustertest.New(t, electiontest.Config{Replicas: 1})
	c.StartBoard()
	party := c.Identity(intake1)
	stolen := addFront(t, c, party, "stolen")
	c.Check(party.RemoveFront("stolen"))
	for try := 0; must(party.SwapRosters(c.Ctx)) == 0; try++ {
		c.Check(hedge.Pause(c.Ctx, try))
	}
	c.StopNode(election.Party{Role: election.Board})
	c.StartBoard()

	thief := must(stolen.LoadFront())
	for try := 0; must(thief.SwapRosters(c.Ctx)) == 0; try++ {
		c.Check(hedge.Pause(c.Ctx, try))
	}
	if slices.Contains(thief.Roster(intake1).Names(), "stolen") {
		t.Error("the replica has forgotten the removal")
	}
	if _, err := call(thief.Peers(election.Board)[0], "/checkpoint", nil); err == nil {
		t.Error("the removed key is admitted again")
	}
}

func TestBallotsOnly(t *testing.T) {
	p := votertest.Start(t, election.TestSmall, func(m *election.Manifest) {
		m.Issuers[4].Name = m.Intakes[0].Name
		m.BallotsOnly = []string{m.Intakes[0].Name}
	}).Open()
	c := p.Cluster()
	p.Stop(election.Issuer, 2)
	p.Stop(election.Issuer, 3)
	c.Check(vote(c.Ctx, p.Client(), p.NextMember()))
	outsider := remote.Peer{URL: p.URL(election.Issuer, 4), Client: remote.Direct}
	for path, body := range map[string][]byte{"/": nil, "/start": nil, "/claim": {1}} {
		if _, err := call(outsider, path, body); !errors.Is(err, remote.StatusError(http.StatusNotFound)) {
			t.Errorf("%s: %v", path, err)
		}
	}
	t.Chdir(t.TempDir())
	err := c.Identity(election.Party{Role: election.Issuer, Index: 4}).AddFront("a", node.Files{Manifest: "m", Network: "n", KeyDir: "k"})
	if !strings.Contains(fmt.Sprint(err), "may have no front") {
		t.Errorf("adding a front gave %v", err)
	}
}
