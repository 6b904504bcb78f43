package codepage

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"hustings/internal/protocol/election"
	"hustings/internal/server/overload"
)

const (
	// returnPath is where the portal sends a member back to.
	returnPath = "/signed-in"
	// signInTime is how long a member may take at the portal.
	signInTime = time.Hour
	// AnswerTime is how long a member who has signed in waits for the registrar.
	AnswerTime = 20 * time.Second
	// maxGrant bounds the portal's code, and maxCookie all else that a sign-in carries.
	maxGrant, maxCookie = 4 << 10, 1 << 10
)

// ReturnURL is the redirect URI that the portal must know.
func ReturnURL(page election.CodePage) string { return page.Address + returnPath }

// A SignIn is what a browser brings back from the portal. Only the registrar can learn from it who has signed in.
type SignIn struct {
	// Ticket names the sign-in in its Answer.
	Ticket string `json:"ticket"`
	// Grant is the portal's authorization code, and Verifier the PKCE secret, which the browser kept in a cookie.
	Grant    string `json:"grant"`
	Verifier string `json:"verifier"`
	// Language and From are those of the voting page that the member came from, if they did.
	Language string `json:"language"`
	From     string `json:"from"`
	// Age is how long ago the browser was sent to the portal, as the registrar collects the sign-in.
	Age time.Duration `json:"age_ns"`
	// AgeIsKnown is false if the page has restarted since then. Age then counts from the browser's return.
	AgeIsKnown bool `json:"age_is_known,omitempty"`
	began      time.Time
}

// Nonce ties the portal's token to the browser's cookie.
func (s SignIn) Nonce() string { return oauth2.S256ChallengeFromVerifier("nonce " + s.Verifier) }

// state does the same for the portal's redirect.
func (s SignIn) state() string { return oauth2.S256ChallengeFromVerifier("state " + s.Verifier) }

// An Answer gives a member who has signed in their link, or else a refusal.
type Answer struct {
	Ticket  string  `json:"ticket"`
	Link    string  `json:"link,omitempty"`
	Refusal Refusal `json:"refusal,omitempty"`
}

// A Refusal says why a sign-in gave no code.
type Refusal string

// The refusals.
const (
	// Unproved says that the portal did not vouch for anyone.
	Unproved Refusal = "unproved"
	// Unlisted says that the account is not that of a member on the roll.
	Unlisted Refusal = "unlisted"
	// Unready says that the member's code cannot go out yet.
	Unready Refusal = "unready"
	// Busy says that more members are signing in than the portal can be asked about.
	Busy Refusal = "busy"
)

var refusalScreens = map[Refusal]screen{Unproved: unfinished, Unlisted: unlisted, Unready: unready, Busy: busy}

// cookie holds a sign-in's only state. Its prefix keeps a neighbouring host from planting one.
func (p *Page) cookie(value string, seconds int) *http.Cookie {
	c := &http.Cookie{Name: "sign-in", Value: value, Path: "/", MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteLaxMode}
	if p.address.Scheme == "https" {
		c.Name = "__Host-" + c.Name
		c.Secure = true
	}
	return c
}

func (p *Page) beginSignIn(w http.ResponseWriter, r *http.Request) {
	arrival := r.URL.Query()
	if p.turnsAway(w, r, arrival) {
		return
	}
	s := SignIn{Verifier: oauth2.GenerateVerifier()}
	kept := url.Values{"verifier": {s.Verifier}, "began": {p.stamp(time.Now())}, "l": arrival["l"], "from": arrival["from"]}
	if len(kept.Encode()) > maxCookie {
		kept.Del("l")
		kept.Del("from")
	}
	http.SetCookie(w, p.cookie(kept.Encode(), int(signInTime.Seconds())))
	offer := p.offer()
	client := oauth2.Config{ClientID: offer.ClientID, Endpoint: oauth2.Endpoint{AuthURL: offer.AuthURL}, RedirectURL: ReturnURL(p.spec), Scopes: []string{"openid"}}
	// Unless the portal asks afresh, the next person at a shared computer would get the last one's code. With max_age, its token must say when it asked.
	portal := client.AuthCodeURL(s.state(), oauth2.S256ChallengeOption(s.Verifier), oauth2.SetAuthURLParam("nonce", s.Nonce()),
		oauth2.SetAuthURLParam("prompt", "login"), oauth2.SetAuthURLParam("max_age", "0"))
	http.Redirect(w, r, portal, http.StatusSeeOther)
}

// stamp writes a time in a form that only this process can make.
func (p *Page) stamp(at time.Time) string {
	text := at.UTC().Format(time.RFC3339Nano)
	mac := hmac.New(sha256.New, p.clockKey)
	mac.Write([]byte(text))
	return fmt.Sprintf("%s %x", text, mac.Sum(nil))
}

// stamped returns the time in a stamp. One that is forged, or from before a restart, gives the present, which lets no earlier password pass.
func (p *Page) stamped(stamp string) (_ time.Time, isKnown bool) {
	text, _, _ := strings.Cut(stamp, " ")
	at, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || !hmac.Equal([]byte(stamp), []byte(p.stamp(at))) {
		return time.Now(), false
	}
	return at, true
}

// kept returns what beginSignIn left with a browser, or nothing.
func (p *Page) kept(r *http.Request) url.Values {
	cookie, err := r.Cookie(p.cookie("", 0).Name)
	if err != nil || len(cookie.Value) > maxCookie {
		return nil
	}
	kept, err := url.ParseQuery(cookie.Value)
	if err != nil {
		return nil
	}
	return kept
}

func (p *Page) endSignIn(w http.ResponseWriter, r *http.Request) {
	kept, query := p.kept(r), r.URL.Query()
	if p.turnsAway(w, r, kept) {
		return
	}
	s := SignIn{Ticket: rand.Text(), Grant: query.Get("code"), Verifier: kept.Get("verifier"), Language: kept.Get("l"), From: kept.Get("from")}
	// The route also takes HEAD, for which a proxy names no source.
	if r.Method != http.MethodGet || s.Verifier == "" || query.Get("state") != s.state() || s.Grant == "" || len(s.Grant) > maxGrant {
		p.show(w, r, kept, unfinished)
		return
	}
	s.began, s.AgeIsKnown = p.stamped(kept.Get("began"))
	http.SetCookie(w, p.cookie("", -1))
	link, failure := p.askRegistrar(r, s)
	if link == "" {
		p.show(w, r, kept, failure)
		return
	}
	w.Header().Set("Location", link)
	w.WriteHeader(http.StatusSeeOther)
}

// askRegistrar returns a member's link, or else the screen to show them.
func (p *Page) askRegistrar(r *http.Request, s SignIn) (link string, failure screen) {
	answered := make(chan Answer, 1)
	p.awaited.Store(s.Ticket, answered)
	defer p.awaited.Delete(s.Ticket)
	passed := p.pass(r, Request{SignIn: s})
	if !passed {
		return "", busy
	}
	ctx, cancel := context.WithTimeout(r.Context(), AnswerTime)
	defer cancel()
	var answer Answer
	overload.Exempt(ctx, func() {
		select {
		case answer = <-answered:
		case <-ctx.Done():
		}
	})
	if refused, known := refusalScreens[answer.Refusal]; known {
		return "", refused
	}
	return answer.Link, unavailable
}
