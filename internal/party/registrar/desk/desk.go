// Package desk serves a registrar's help desk: plain pages on which clerks look a member up, and help them.
//
//  1. Nothing is shown or done without a clerk's own credential, and what is done is recorded under their name.
//  2. A code appears only in a letter for printing, which is recorded first.
//  3. The pages need no script, and only a request from one of them can change anything.
//  4. A code is sent or replaced only if a box is ticked, so a stray click does neither. It goes only to the address that the clerk saw.
package desk

import (
	"bytes"
	"crypto/sha256"
	_ "embed" // for the pages
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/helpdesk"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/server/signin"
)

const (
	maxFound = 20
	maxForm  = 16 << 10
	maxQuery = 300
)

//go:embed pages.html
var source string

//go:embed paper.html
var paperSource string

// reload is the pages' one script. Chromium and WebKit keep even a no-store page for their Back button.
const reload = `onpageshow = (event) => { if (event.persisted) { document.body.remove(); location.replace(location.href); } };`

var (
	pages      = template.Must(template.New("").Parse(paperSource + source + "<script>" + reload + "</script>\n"))
	reloadHash = sha256.Sum256([]byte(reload))
	policy     = "default-src 'none'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(reloadHash[:]) +
		"'; style-src 'unsafe-inline'; img-src data:; form-action 'self'"
)

// Config is what a desk works with.
type Config struct {
	// Desk's book has been indexed, and follows the board.
	Desk   *helpdesk.Desk
	Clerks Clerks
	// Mail is nil for a desk that can only print.
	Mail   *mailer.Server
	Letter letter.Options
}

// Clerks returns the name of the clerk who has a credential, or nothing.
type Clerks interface {
	Clerk(credential string) (name string, err error)
}

type desk struct {
	Config
	sessions signin.Sessions[*session]
	// answers maps a name to each recent answer to a form for paper ballots.
	answers sync.Map
	// acting joins a clerk's clicks that send the same form at once, and replacing all those that replace one member's code.
	acting, replacing singleflight.Group
}

// page is all that the templates show.
type page struct {
	Heading, Clerk, Query string
	// Done and Problem tell of the last action, and Hint of what comes next.
	Done, Problem, Hint string
	Found               []registrar.Standing
	More                bool
	Member              *helpdesk.History
	CanMail, Stale      bool
	// Typed fills the fields for the member's addresses, and Letter is one that the last action has left to print.
	Typed  importing.Addresses
	Letter int64
	// Surprising asks the clerk to confirm what they have typed.
	Surprising bool
	// From is where a clerk who must sign in was at work.
	From place
	// TakesPaper adds the pages for paper ballots. At most one of those three is shown.
	TakesPaper bool
	Envelope   *envelopePage
	Keying     *keyingPage
	Unsettled  *unsettledPage
}

// New returns the desk's handler.
func New(c Config) http.Handler {
	d, routes := &desk{Config: c}, http.NewServeMux()
	d.sessions.Cookie = "hustings-desk"
	routes.HandleFunc("POST /sign-in", d.signIn)
	routes.HandleFunc("POST /sign-out", d.signOut)
	routes.Handle("GET /{$}", d.signedIn(d.search))
	routes.Handle("GET /member", d.signedIn(d.member))
	routes.Handle("POST /member", d.signedIn(d.act))
	routes.Handle("GET /letter", d.signedIn(d.letter))
	d.addPaperRoutes(routes)
	limited := http.NewServeMux()
	limited.Handle("/", http.MaxBytesHandler(routes, maxForm))
	limited.Handle("/papers", http.MaxBytesHandler(routes, maxKeyingForm))
	limited.Handle("/sign-in", http.MaxBytesHandler(routes, 2*maxKeyingForm)) // It may carry that form, encoded once more.
	return signin.Guard(policy, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		limited.ServeHTTP(w, r)
	}))
}

func (d *desk) show(w http.ResponseWriter, status int, p page) {
	p.Heading = d.Desk.Title()
	p.CanMail = d.Mail != nil
	p.TakesPaper = d.election().TakesPaper()
	var text bytes.Buffer
	if err := pages.Execute(&text, p); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.WriteHeader(status)
	_, _ = w.Write(text.Bytes()) // A clerk who has gone needs no answer.
}

func (d *desk) search(w http.ResponseWriter, r *http.Request, p page) {
	p.Query = strings.TrimSpace(fmt.Sprintf("%.*s", maxQuery, r.FormValue("find")))
	if p.Query == "" {
		d.show(w, http.StatusOK, p)
		return
	}
	found, err := d.Desk.Search(r.Context(), p.Query, maxFound+1)
	if err != nil {
		p.Problem = explain(err)
		d.show(w, http.StatusInternalServerError, p)
		return
	}
	p.Found = found[:min(len(found), maxFound)]
	p.More = len(found) > maxFound
	d.show(w, http.StatusOK, p)
}
