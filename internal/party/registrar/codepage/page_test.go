package codepage

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/oauth2"

	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
)

var (
	registrarKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	portalOffer  = Offer{AuthURL: "https://portal.example/auth?realm=1", ClientID: "hustings"}
)

// newPage returns a page whose registrar has just collected.
func newPage(t testing.TB, portal string) *Page {
	e := &election.Election{ID: election.Hash{1}}
	e.Title = "<b>Shed</b>"
	e.Language = "en"
	e.Registrars = []election.Card{{Name: "<i>Office</i>", SigningKey: election.PublicKey(registrarKey.Public().(ed25519.PublicKey))}}
	p, err := New(e, election.CodePage{Address: "https://codes.example/x", Portal: portal})
	if err != nil {
		t.Fatal(err)
	}
	p.last.Store(&visit{portalOffer, time.Now()})
	return p
}

func (p *Page) do(r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	p.ServeHTTP(w, r)
	return w
}

func form(source, member string) *http.Request {
	r := httptest.NewRequest(http.MethodPost, "https://codes.example/x/", strings.NewReader("member="+url.QueryEscape(member)))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	r.RemoteAddr = source + ":1"
	return r
}

// No registrar runs while the form answers, and no time passes. So it can neither know nor show who is a member.
func TestFormAnswersAllAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := newPage(t, ""), time.Now()
		first := p.do(form("192.0.2.1", " 417 "))
		want := []Request{{Member: "417"}}
		for _, member := range []string{"ann@example.org", "<script>", strings.Repeat("é", 100)} {
			want = append(want, Request{Member: member})
			got := p.do(form("192.0.2.1", member))
			if got.Code != http.StatusOK || got.Body.String() != first.Body.String() || !maps.EqualFunc(got.Header(), first.Header(), slices.Equal) {
				t.Errorf("%q gets an answer of its own: %d %s", member, got.Code, got.Body)
			}
		}
		if text := first.Body.String(); strings.Contains(text, "<b>") || strings.Contains(text, "<i>") || time.Since(began) > 0 {
			t.Errorf("after %v, got %s", time.Since(began), text)
		}
		if got, err := p.Collect(t.Context(), Offer{}); err != nil || !slices.Equal(got, want) {
			t.Errorf("the registrar gets %v, %v", got, err)
		}
	})
}

// A member is never told that a request was taken if it was not.
func TestFormSaysWhenItCannotHelp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPage(t, "")
		expect := func(what string, r *http.Request, status int) {
			if got := p.do(r).Code; got != status || len(p.requests) > 0 {
				t.Errorf("%s: got %d and %d requests, want %d and none", what, got, len(p.requests), status)
			}
		}
		expect("an empty field", form("192.0.2.1", " "), http.StatusBadRequest)
		expect("a long field", form("192.0.2.1", strings.Repeat("1", MaxMember+1)), http.StatusBadRequest)
		expect("a huge field", form("192.0.2.1", strings.Repeat("1", 1<<20)), http.StatusBadRequest)
		foreign := form("192.0.2.1", "417")
		foreign.Header.Set("Sec-Fetch-Site", "cross-site")
		expect("another site's form", foreign, http.StatusForbidden)
		time.Sleep(2 * absenceTime)
		expect("no registrar", form("192.0.2.1", "417"), http.StatusServiceUnavailable)
		p.Close()
		expect("after the close", form("192.0.2.1", "417"), http.StatusGone)
	})
}

func TestFormLimitsItsRate(t *testing.T) {
	proxied := func(header string) *http.Request {
		r := form("127.0.0.1", "417")
		r.TLS = nil
		r.Header.Set("X-Forwarded-For", header)
		return r
	}
	one, all := resendsFromOne.burst, resendsFromAll.burst
	for name, c := range map[string]struct {
		request func(i int) *http.Request
		want    int
	}{
		"one address":             {func(int) *http.Request { return form("192.0.2.1", "417") }, one},
		"one IPv6 network":        {func(i int) *http.Request { return form(fmt.Sprintf("[2001:db8::%x]", i), "417") }, one},
		"many addresses":          {func(i int) *http.Request { return form(fmt.Sprintf("[2001:db8:%x::]", i), "417") }, all},
		"one behind a proxy":      {func(i int) *http.Request { return proxied(fmt.Sprintf("2001:db8:%x::, 192.0.2.1", i)) }, one},
		"a proxy that adds ports": {func(i int) *http.Request { return proxied(fmt.Sprint("192.0.2.1:", i+1)) }, one},
		"a silent proxy":          {func(int) *http.Request { return proxied("") }, all},
		"a header and no proxy": {func(i int) *http.Request {
			r := form("192.0.2.1", "417")
			r.Header.Set("X-Forwarded-For", fmt.Sprintf("2001:db8:%x::", i))
			return r
		}, one},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, answers := newPage(t, ""), map[int]int{}
			for i := range all + 10 {
				answers[p.do(c.request(i)).Code]++
			}
			if answers[http.StatusOK] != c.want || answers[http.StatusTooManyRequests] != all+10-c.want || len(p.requests) != c.want {
				t.Errorf("%s: the answers are %v and %d requests wait, want %d", name, answers, len(p.requests), c.want)
			}
			time.Sleep(11 * time.Second)
			if p.do(c.request(0)).Code != http.StatusOK {
				t.Errorf("%s: waiting does not help", name)
			}
		})
	}
}

func TestOnlyTheRegistrarCollects(t *testing.T) {
	p := newPage(t, "")
	p.do(form("192.0.2.1", "417"))
	collect := func(key ed25519.PrivateKey, e *election.Election, age time.Duration) string {
		text, err := json.Marshal(call{Time: time.Now().Add(-age), Offer: &Offer{}})
		if err != nil {
			t.Fatal(err)
		}
		body := string(ed25519.Sign(key, signedMessage(e, text))) + string(text)
		return p.do(httptest.NewRequest(http.MethodPost, "/x/registrar", strings.NewReader(body))).Body.String()
	}
	_, stranger, _ := ed25519.GenerateKey(nil)
	for _, c := range [][2]string{
		{collect(stranger, p.e, 0), "another registrar"},
		{collect(registrarKey, new(election.Election), 0), "or election"},
		{collect(registrarKey, p.e, time.Hour), "clocks"},
		{collect(registrarKey, p.e, 0), `[{"member":"417"}]`},
	} {
		if !strings.Contains(c[0], c[1]) {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}

// begin returns what a browser is given at the start of a sign-in: a cookie, and a query for the portal.
func (p *Page) begin(t testing.TB) (*http.Cookie, url.Values) {
	header := p.do(httptest.NewRequest(http.MethodGet, "/x/?l=es&from=https://vote.example", nil)).Header()
	cookie, errCookie := http.ParseSetCookie(header.Get("Set-Cookie"))
	portal, errPortal := url.Parse(header.Get("Location"))
	if errCookie != nil || errPortal != nil {
		t.Fatal(errCookie, errPortal)
	}
	return cookie, portal.Query()
}

func comeBack(cookie *http.Cookie, state string) *http.Request {
	r := httptest.NewRequest(http.MethodGet, "https://codes.example/x/signed-in?code=grant&state="+state, nil)
	r.AddCookie(cookie)
	return r
}

func TestSignInStaysInItsBrowser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPage(t, "https://portal.example")
		cookie, query := p.begin(t)
		if !cookie.Secure || !cookie.HttpOnly || !strings.HasPrefix(cookie.Name, "__Host-") || query.Get("scope") != "openid" {
			t.Errorf("the cookie is %v, and the query %v", cookie, query)
		}
		another, _ := p.begin(t)
		for _, r := range []*http.Request{comeBack(another, query.Get("state")), comeBack(cookie, ""), comeBack(&http.Cookie{Name: "none"}, SignIn{}.state())} {
			if got := p.do(r).Code; got != http.StatusBadRequest || len(p.requests) > 0 {
				t.Fatalf("a sign-in that began elsewhere gets %d", got)
			}
		}
		answered := make(chan *httptest.ResponseRecorder)
		go func() { answered <- p.do(comeBack(cookie, query.Get("state"))) }()
		s := (<-p.requests).SignIn
		if oauth2.S256ChallengeFromVerifier(s.Verifier) != query.Get("code_challenge") || s.Nonce() != query.Get("nonce") || s.Language != "es" || s.From != "https://vote.example" {
			t.Errorf("the registrar gets %+v for %v", s, query)
		}
		const link = "https://vote.example/#c=CODE"
		err := p.Answer(t.Context(), Answer{Ticket: s.Ticket, Link: link})
		if got := (<-answered).Header(); err != nil || got.Get("Location") != link || got.Get("Cache-Control") != "no-store" {
			t.Errorf("the browser gets %v, %v", got, err)
		}
		if got := p.do(comeBack(cookie, query.Get("state"))).Code; got != http.StatusServiceUnavailable {
			t.Errorf("if the registrar never answers, the browser gets %d", got)
		}
	})
}

// The shipped proxies say who is asking only for GET, so any other method would miss the limit for one source.
func TestOnlyAGetEndsASignIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPage(t, "https://portal.example")
		cookie, query := p.begin(t)
		r := comeBack(cookie, query.Get("state"))
		r.Method = http.MethodHead
		if got := p.do(r).Code; got != http.StatusBadRequest || len(p.requests) > 0 {
			t.Errorf("it gets %d, and the registrar %d requests", got, len(p.requests))
		}
	})
}

func TestEachLanguageHasEachText(t *testing.T) {
	for _, w := range wordings[1:] {
		for name, english := range wordings[0].texts {
			if text := w.texts[name]; text == "" || text == english || strings.Count(text, "{registrar}") != strings.Count(english, "{registrar}") {
				t.Errorf("%s has %q for %s", w.Tag, text, name)
			}
		}
	}
	for want, wishes := range map[string][]string{"ar": {"ar", "es"}, "es": {"", "nl, es-MX;q=0.8", "ar"}, "en": {"<", "", "ja"}} {
		if got := wordingFor(wishes...).Tag; got != want {
			t.Errorf("%q gives %s, want %s", wishes, got, want)
		}
	}
}

// Whatever a stranger sends, they get no request back, and no redirect but the one to the portal.
func FuzzRequests(f *testing.F) {
	f.Add("l=es&code=a&state=b", "verifier=v&l=ar", "member=417")
	f.Add("l=%zz&from="+strings.Repeat("a", 2000), "%", strings.Repeat("\x00", 64)+`{"offer":{}}`)
	f.Fuzz(func(t *testing.T, query, header, body string) {
		for _, p := range []*Page{newPage(t, ""), newPage(t, "https://portal.example")} {
			for _, route := range []string{"GET /x/", "POST /x/", "GET /x/signed-in", "POST /x/registrar"} {
				method, path, _ := strings.Cut(route, " ")
				r := httptest.NewRequest(method, path, strings.NewReader(body))
				r.URL.RawQuery = query
				r.Header = http.Header{"Cookie": {"__Host-sign-in=" + header}, "Accept-Language": {header}, "X-Forwarded-For": {header}, "Content-Type": {"application/x-www-form-urlencoded"}}
				got := p.do(r).Header()
				if to := got.Get("Location"); to != "" && !strings.HasPrefix(to, portalOffer.AuthURL) || strings.Contains(got.Get("Content-Type"), "json") {
					t.Errorf("%s gives %v", route, got)
				}
			}
		}
	})
}

// The last call comes 30 s after the closing time, and the replicas may need 13 s for a look.
func TestADeadRegistrarShowsBeforeTheLastCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPage(t, "https://portal.example")
		time.Sleep(15 * time.Second)
		if got := p.do(httptest.NewRequest(http.MethodGet, "https://codes.example/x/", nil)); got.Code != http.StatusServiceUnavailable {
			t.Errorf("the page answers %d", got.Code)
		}
	})
}

// answering is a host with no network, so that a test's own clock can be used.
type answering http.HandlerFunc

func (serve answering) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	serve(w, r)
	return w.Result(), nil
}

func TestTheWatchTellsTheFormFromANotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPage(t, "")
		look := func(host answering) error {
			return checklist.AskCodePages(t.Context(), &http.Client{Transport: host}, []election.CodePage{p.spec})[0].Err
		}
		if err := look(p.ServeHTTP); err != nil {
			t.Errorf("the form is taken for a trouble: %v", err)
		}
		if look(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "Back soon", http.StatusOK) }) == nil {
			t.Error("a notice passes for the form")
		}
	})
}
