// Package codepage serves a registrar's public page, at which members sign in for their code or ask for it again.
//
//  1. The page needs only the manifest. It has no key and no list of members, and stores and logs nothing about them.
//  2. It never connects to the registrar, which collects the requests under its own signature.
//  3. A request for a lost code is answered before the registrar has seen it. So neither the answer nor its time can depend on who is a member.
//  4. A sign-in ends only in the browser that began it. That member's code passes through this process on its way there.
package codepage

import (
	"bytes"
	"cmp"
	"crypto/rand"
	_ "embed" // for the page
	"html/template"
	"net/http"
	"net/url"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
)

// maxForm allows for the longest id or email address, with every byte escaped.
const maxForm = 4 << 10

//go:embed page.html
var source string

var layout = template.Must(template.New("").Parse(source))

// Page is one of an election's code pages. It is safe for concurrent use.
type Page struct {
	*inbox
	e       *election.Election
	spec    election.CodePage
	address *url.URL
	limits  *limits
	handler http.Handler
	// clockKey keeps a browser from changing the time at which its sign-in began. It lasts only as long as the process.
	clockKey []byte
}

// New returns the page that spec describes.
func New(e *election.Election, spec election.CodePage) (*Page, error) {
	address, err := url.Parse(spec.Address)
	if err != nil {
		return nil, err
	}
	p := &Page{inbox: newInbox(), e: e, spec: spec, address: address, clockKey: []byte(rand.Text())}
	routes := http.NewServeMux()
	if spec.Portal == "" {
		p.limits = newLimits(resendsFromOne, resendsFromAll)
		routes.HandleFunc("GET "+address.Path+"/{$}", p.showForm)
		routes.Handle("POST "+address.Path+"/{$}", http.MaxBytesHandler(http.HandlerFunc(p.takeForm), maxForm))
	} else {
		p.limits = newLimits(signInsFromOne, signInsFromAll)
		routes.HandleFunc("GET "+address.Path+"/{$}", p.beginSignIn)
		routes.HandleFunc("GET "+address.Path+returnPath, p.endSignIn)
	}
	routes.HandleFunc("POST "+address.Path+callPath, p.serveRegistrar)
	p.handler = http.NewCrossOriginProtection().Handler(routes)
	return p, nil
}

func (p *Page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'")
	header.Set("Cache-Control", "no-store")
	header.Set("Referrer-Policy", "same-origin")
	if trouble := p.offer().Trouble; trouble != "" {
		header.Set(checklist.TroubleHeader, trouble) // The page goes on serving, since the next member may fare better.
	}
	p.handler.ServeHTTP(w, r)
}

// A screen is what a member is shown. Its name is that of its texts.
type screen struct {
	name   string
	status int
	// hasForm shows the field for a lost code, and canRetry a link to the page's start.
	hasForm, canRetry bool
}

var (
	asking      = screen{name: "ask", status: http.StatusOK, hasForm: true}
	mistyped    = screen{name: "ask", status: http.StatusBadRequest, hasForm: true}
	taken       = screen{name: "taken", status: http.StatusOK}
	busy        = screen{name: "busy", status: http.StatusTooManyRequests, canRetry: true}
	unavailable = screen{name: "unavailable", status: http.StatusServiceUnavailable, canRetry: true}
	closed      = screen{name: "closed", status: http.StatusGone}
	unfinished  = screen{name: "unfinished", status: http.StatusBadRequest, canRetry: true}
	unlisted    = screen{name: "unlisted", status: http.StatusForbidden, canRetry: true}
	unready     = screen{name: "unready", status: http.StatusServiceUnavailable, canRetry: true}
)

// view is a screen in one language, for the layout.
type view struct {
	*wording
	Title, TitleLanguage, Start, Contact string
	HasForm, CanRetry, Mistyped          bool
	screen                               screen
	blanks                               *strings.Replacer
}

// Say returns a text with its blanks filled in.
func (v view) Say(name string) string { return v.blanks.Replace(v.texts[name]) }

// Heading and Text are the screen's own.
func (v view) Heading() string { return v.Say(v.screen.name + "_title") }
func (v view) Text() string    { return v.Say(v.screen.name + "_text") }

// isolated keeps a name in one direction of writing from disturbing a sentence in the other.
func isolated(name string) string { return "\u2068" + name + "\u2069" }

// show answers with a screen. arrival holds the fields with which the member came from the voting page.
func (p *Page) show(w http.ResponseWriter, r *http.Request, arrival url.Values, s screen) {
	v := view{wording: wordingFor(arrival.Get("l"), r.Header.Get("Accept-Language"), p.e.Language), screen: s}
	v.Title = p.e.Title
	v.TitleLanguage = p.e.Language
	if translated := p.e.Translations[v.Tag][p.e.Title]; translated != "" {
		v.Title = translated
		v.TitleLanguage = v.Tag
	}
	v.Start = p.address.Path + "/?" + url.Values{"l": {cmp.Or(arrival.Get("l"), v.Tag)}, "from": arrival["from"]}.Encode()
	v.Contact = p.offer().Contact
	v.HasForm = s.hasForm
	v.CanRetry = s.canRetry
	v.Mistyped = s == mistyped
	v.blanks = strings.NewReplacer("{registrar}", isolated(p.e.Registrars[p.spec.Registrar].Name))
	var text bytes.Buffer
	if err := layout.Execute(&text, v); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(s.status)
	_, _ = w.Write(text.Bytes()) // A member who has gone needs no answer.
}

// turnsAway tells a member if the page can do nothing for anyone now, and reports whether it did.
func (p *Page) turnsAway(w http.ResponseWriter, r *http.Request, arrival url.Values) bool {
	switch {
	case p.offer().Closed:
		p.show(w, r, arrival, closed)
	case p.isDeserted():
		p.show(w, r, arrival, unavailable)
	default:
		return false
	}
	return true
}
