package registrar_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/attend"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// withPortal lets members sign in for the first registrar's code.
func withPortal(address, portal string) func(*election.Manifest) {
	return func(m *election.Manifest) {
		m.CodePages = []election.CodePage{{Address: address, Portal: portal, PortalOwner: "The Society"}}
	}
}

// newPortalPoll is for a test that needs neither the page nor the portal.
func newPortalPoll(t *testing.T, rows string) *poll {
	t.Parallel()
	return editedPoll(t, rows, withPortal("https://codes.example", "https://portal.example"))
}

func (p *poll) codeIn(link string) election.Code {
	return must(p.ParseCode(must(url.ParseQuery(must(url.Parse(link)).Fragment)).Get("c")))
}

func TestSignIn(t *testing.T) {
	p := newPortalPoll(t, numbered(0, 4))
	o := p.first
	p.second.send(sending.Selection{})
	if mail := p.second.smtp.Messages()[0].Body; !strings.Contains(mail, "sign in to your account with The Society") || strings.Contains(mail, "sent separately") {
		t.Errorf("the other registrar's mail is %s", mail)
	}
	signIn := func(id string) election.Code { return p.codeIn(must(o.SignIn(id, "", ""))) }
	check(o.Check(t.Context()))
	code := signIn("m0")
	check(p.claim(code, p.second.code("m0")))
	must(o.Strike(t.Context(), []string{"m1"}))
	if signIn("m0") != code {
		t.Error("a member who has claimed gets another code")
	}
	for _, subject := range []string{"m1", "M2", " m2", "m2@example.org", ""} {
		isNear := subject == "M2" || subject == " m2"
		if _, err := o.SignIn(subject, "", ""); !errors.Is(err, registrar.ErrNoMember) || errors.Is(err, sending.ErrOtherSpelling) != isNear {
			t.Errorf("%q gets %v", subject, err)
		}
	}

	links := site.NewHosts(p.Election, p.Network).Links(code.Slot, "", p.FormatCode(code))
	spare := links.Spare[1]
	for from, want := range map[string]string{strings.TrimSuffix(spare.Address, "/"): spare.URL, "https://thief.example": links.Own.URL, "http:/": links.Own.URL} {
		if got := must(o.SignIn("m0", "en&b=https://thief.example", from)); got != want {
			t.Errorf("from %s, the link is %s, want %s", from, got, want)
		}
	}

	// A newcomer gets the id of a member who had signed in.
	leavers := signIn("m2")
	must(o.Import(list(numbered(0, 1)+"m2,Newcomer,m2@example.org\n"+numbered(3, 5)), confirmed(nil)))
	check(o.Check(t.Context()))
	for _, id := range []string{"m2", "m4"} {
		if _, err := o.SignIn(id, "", ""); !errors.Is(err, sending.ErrNotReady) {
			t.Errorf("before the roll has changed, %s gets %v", id, err)
		}
	}
	check(o.Settle(t.Context()))
	if p.claim(leavers, p.second.code("m2")) == nil {
		t.Error("the leaver's code still works")
	}
	check(p.claim(signIn("m2"), p.second.code("m2")))
}

// Nobody is told to mail codes that members sign in for, but a postal voter still needs this registrar's letter.
func TestSignInCountsAsSent(t *testing.T) {
	t.Parallel()
	p := editedPoll(t, numbered(0, 2)+"postal,Postal,\n", func(m *election.Manifest) {
		withPortal("https://codes.example", "https://portal.example")(m)
		m.ReturnAddress = "Freepost"
	})
	check(p.first.Check(t.Context()))
	p.first.ReportSignIn(t.Context())
	// Each registrar has also reported when it published.
	if got := p.Cluster().Await(3, election.KindDelivery)[2].(*election.Delivery); got.Registrar != 0 || got.Unsent > 0 {
		t.Errorf("the report is %+v", got)
	}
	if s := must(p.first.Status(t.Context())); s.CanSignIn != 2 || s.NeedLetters != 1 {
		t.Errorf("the status is %+v", s)
	}

	// A member who has had a letter may have posted it, and has no reason to sign in.
	p.first.printed(sending.Selection{Members: []string{"m0"}})
	must(p.first.Reissue(t.Context(), []string{"m0"}))
	if s := must(p.first.Status(t.Context())); s.CanSignIn != 1 {
		t.Errorf("after a letter's code is replaced, the status is %+v", s)
	}
}

// A thief who has a member's account changes its address, and the change comes to both registrars in the next list.
func TestPortalCannotMoveTheMailedCode(t *testing.T) {
	p := newPortalPoll(t, numbered(0, 2))
	o := p.second
	o.send(sending.Selection{})
	// One of the two victims was struck, and gets a new slot, which the repeated import finds unpublished.
	must(o.Strike(t.Context(), []string{"m1"}))
	later := "m0,Member 0,new@example.org\nm1,Member 1,new@example.net\n"
	must(p.first.Import(list(later), confirmed(nil)))
	must(o.Import(list(later), confirmed(p.first.slotFile())))
	d := must(o.Import(list(later), confirmed(p.first.slotFile())))
	check(errors.Join(p.first.Publish(t.Context()), o.Publish(t.Context())))
	o.send(sending.Selection{Again: true})
	mailedThere := func() (n int) {
		for _, m := range o.smtp.Messages() {
			n += strings.Count(m.To, "new@")
		}
		return n
	}
	if d.Unconfirmed != 2 || mailedThere() > 0 {
		t.Errorf("%d mails went to the new address, after %+v", mailedThere(), d.Counts)
	}
	o.correct("id,email\nm0,new@example.org\n")
	o.send(sending.Selection{})
	if mailedThere() != 1 {
		t.Error("a confirmed address gets no code")
	}
}

// The code page and the portal fail every request from the start, so no member can ever vote.
// The closing time has passed, and the poll should now wait until members have been served for a grace period.
func TestAnOutageOfSignInPutsOffTheClose(t *testing.T) {
	down := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()
	p := editedPoll(t, numbered(0, 2), func(m *election.Manifest) {
		withPortal(down.URL, down.URL+"/portal")(m)
		m.Closes = m.Opens - 600
		m.Opens -= 3600
		m.ClosesByHand = false
	})
	c := p.Cluster()
	p.Open()
	status := must(hedge.Retry(c.Ctx, func() (*boardapi.Status, error) {
		s, err := boardapi.AskStatus(c.Ctx, c.Officer.Peer(election.Party{Role: election.Board}), time.Minute)
		if err == nil && s.Phase <= election.Voting && (s.HeldFor != boardapi.HeldForOutage || !slices.Equal(s.Outage, []string{"sign-in"})) {
			err = errors.New(s.Waiting)
		}
		return s, err
	}))
	if status.Phase != election.Voting || status.CanVote {
		t.Errorf("while nobody can sign in, the status is %+v", status)
	}
}

// portalPoll has a code page, an attendant, and a portal that takes any ID token as its own authorization code.
type portalPoll struct {
	*poll
	key          *ecdsa.PrivateKey
	page, portal *httptest.Server
	browsers     http.Transport
	tokens       atomic.Pointer[http.HandlerFunc]
}

func giveToken(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, `{"access_token": "unused", "id_token": %q}`, r.FormValue("code"))
}

// The portal's settings list methods as the ways in which it takes the client's secret.
func startPortalPoll(t testing.TB, rows string, methods ...string) *portalPoll {
	p := &portalPoll{key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), page: httptest.NewUnstartedServer(nil)}
	p.browsers.MaxIdleConnsPerHost = 1000
	settings := &oidctest.Server{Algorithms: []string{oidc.ES256}, PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Public(), KeyID: "1", Algorithm: oidc.ES256}}}
	routes := http.NewServeMux()
	routes.Handle("/", settings)
	routes.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		check(json.NewEncoder(w).Encode(map[string]any{
			"issuer": p.portal.URL, "authorization_endpoint": p.portal.URL + "/auth", "token_endpoint": p.portal.URL + "/token", "jwks_uri": p.portal.URL + "/keys",
			"id_token_signing_alg_values_supported": settings.Algorithms, "token_endpoint_auth_methods_supported": methods,
		}))
	})
	routes.HandleFunc("GET /auth", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<form></form>") })
	p.answerTokens(giveToken)
	routes.HandleFunc("POST /token", func(w http.ResponseWriter, r *http.Request) { (*p.tokens.Load())(w, r) })
	p.portal = httptest.NewServer(routes)
	t.Cleanup(p.portal.Close)
	settings.SetIssuer(p.portal.URL)
	p.poll = editedPoll(t, rows, withPortal("http://"+p.page.Listener.Addr().String(), p.portal.URL))
	p.servePage(must(attend.OpenPortal(t.Context(), p.CodePages[0], "hustings", "secret")))
	return p
}

// servePage starts the code page, and the first registrar's attendant.
func (p *portalPoll) servePage(portal *attend.Portal) {
	t := p.t
	page := must(codepage.New(p.Election, p.CodePages[0]))
	p.page.Config.Handler = page
	p.page.Start()
	t.Cleanup(p.page.Close)
	p.first.attend(attend.Config{Page: codepage.NewLink(p.first.id), Portal: portal})
	for page.Health() != nil && p.Cluster().Ctx.Err() == nil {
		wait.Sleep(t.Context(), 10*time.Millisecond)
	}
}

func (p *portalPoll) get(path, cookie string) (status int, header http.Header) {
	request := must(http.NewRequestWithContext(p.t.Context(), http.MethodGet, p.page.URL+path, nil))
	request.Header.Set("Cookie", cookie)
	response, err := p.browsers.RoundTrip(request)
	check(err)
	defer response.Body.Close()
	must(io.Copy(io.Discard, response.Body))
	return response.StatusCode, response.Header
}

// signIn goes through the page as a browser does, with a token under a key that has some claims of its own.
func (p *portalPoll) signIn(key *ecdsa.PrivateKey, own map[string]any) (status int, link string) {
	_, header := p.get("/", "")
	return p.endSignIn(header, key, own)
}

// endSignIn is signIn for a browser that the page has sent to the portal with a header.
func (p *portalPoll) endSignIn(header http.Header, key *ecdsa.PrivateKey, own map[string]any) (status int, link string) {
	query := must(url.Parse(header.Get("Location"))).Query()
	claims := map[string]any{"iss": p.portal.URL, "aud": "hustings", "sub": "m0", "nonce": query.Get("nonce"), "exp": time.Now().Add(time.Hour).Unix()}
	claims["iat"] = time.Now().Unix()
	claims["auth_time"] = claims["iat"]
	maps.Copy(claims, own)
	token := oidctest.SignIDToken(key, "1", oidc.ES256, string(must(json.Marshal(claims))))
	status, header = p.get("/signed-in?code="+token+"&state="+query.Get("state"), header.Get("Set-Cookie"))
	return status, header.Get("Location")
}

func TestOnlyThePortalsTokenGivesACode(t *testing.T) {
	t.Parallel()
	p := startPortalPoll(t, numbered(0, 2))
	for name, c := range map[string]struct {
		key    *ecdsa.PrivateKey
		claims map[string]any
		want   int
	}{
		"another key":         {must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), nil, http.StatusBadRequest},
		"another issuer":      {p.key, map[string]any{"iss": p.portal.URL + "/other"}, http.StatusBadRequest},
		"another client":      {p.key, map[string]any{"aud": "shop"}, http.StatusBadRequest},
		"another sign-in":     {p.key, map[string]any{"nonce": ""}, http.StatusBadRequest},
		"an expired token":    {p.key, map[string]any{"exp": 1}, http.StatusBadRequest},
		"an earlier password": {p.key, map[string]any{"iat": 1000, "auth_time": 940}, http.StatusBadRequest},
		"no password's time":  {p.key, map[string]any{"auth_time": nil}, http.StatusBadRequest},
		"another party":       {p.key, map[string]any{"azp": "shop"}, http.StatusBadRequest},
		"two audiences":       {p.key, map[string]any{"aud": []string{"hustings", "shop"}}, http.StatusBadRequest},
		"a member's email":    {p.key, map[string]any{"sub": "thief", "email": "m0@example.org", "email_verified": true}, http.StatusForbidden},
	} {
		if status, link := p.signIn(c.key, c.claims); status != c.want || link != "" {
			t.Errorf("%s: got %d and the link %q", name, status, link)
		}
	}
	_, link := p.signIn(p.key, map[string]any{"iat": 1000, "auth_time": 1000}) // The portal's clock need not be right.
	p.second.send(sending.Selection{})
	check(p.claim(p.codeIn(link), p.second.code("m0")))
}

// BenchmarkCodePages shows that the size of the roll makes no difference. A sign-in includes the browser, the portal and the synced record of it.
func BenchmarkCodePages(b *testing.B) {
	for _, size := range []int{20_000, 500_000} {
		var rows strings.Builder
		for i := range size {
			rows.WriteString(numbered(i, i+1))
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			p := startPortalPoll(b, rows.String())
			check(p.first.Index(b.Context(), func() {}))
			var count atomic.Int64
			next := func() string { return fmt.Sprint("m", count.Add(7919)%int64(size)) }
			b.Run("sign-in", func(b *testing.B) {
				b.SetParallelism(200)
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						if status, _ := p.signIn(p.key, map[string]any{"sub": next()}); status != http.StatusSeeOther {
							b.Error(status)
						}
					}
				})
			})
			for _, by := range [][2]string{{"by-id", ""}, {"by-email", "@example.org"}} {
				b.Run(by[0], func(b *testing.B) {
					for b.Loop() {
						must(p.first.AskAgain(next()+by[1], time.Now()))
					}
				})
			}
		})
	}
}
