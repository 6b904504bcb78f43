// Package desk serves a registrar's help desk: plain pages on which clerks look a member up, and help them.
//
//  1. Nothing is shown or done without a clerk's own credential, and what is done is recorded under their name.
//  2. A code appears only in a letter for printing, which is recorded first.
//  3. The pages have no script, and only a request from one of them can change anything.
package desk

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed" // for the pages
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
)

const (
	maxFound    = 20
	maxForm     = 16 << 10
	maxQuery    = 300
	sessionTime = 12 * time.Hour
	actionTime  = 90 * time.Second
	// staleAfter is the age at which what is known of the board gets a warning.
	staleAfter = 30 * time.Second
	cookieName = "hustings-desk"
)

//go:embed pages.html
var source string

var pages = template.Must(template.New("").Parse(source))

// Config is what a desk works with.
type Config struct {
	// Book has been indexed, and follows the board.
	Book *registrar.Book
	// Mail is nil for a desk that can only print.
	Mail   *mailer.Server
	Letter letter.Options
}

type desk struct {
	Config
	clerks registrar.Clerks
	// sessions maps each cookie to its session.
	sessions sync.Map
}

type session struct {
	credential string
	ends       time.Time
}

// page is all that the templates show.
type page struct {
	Heading, Clerk, Query string
	// Done and Problem tell of the last action.
	Done, Problem  string
	Found          []registrar.Standing
	More           bool
	Member         *registrar.History
	CanMail, Stale bool
}

// New returns the desk's handler.
func New(c Config) (http.Handler, error) {
	clerks, err := c.Book.Clerks()
	if err != nil {
		return nil, err
	}
	d, routes := &desk{Config: c, clerks: clerks}, http.NewServeMux()
	routes.HandleFunc("POST /sign-in", d.signIn)
	routes.HandleFunc("POST /sign-out", d.signOut)
	routes.Handle("GET /{$}", d.signedIn(d.search))
	routes.Handle("GET /member", d.signedIn(d.member))
	routes.Handle("POST /member", d.signedIn(d.act))
	guarded := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(routes, maxForm))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range map[string]string{
			"Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'",
			"Content-Type":            "text/html; charset=utf-8",
			"Cache-Control":           "no-store",
			"Referrer-Policy":         "same-origin",
			"X-Content-Type-Options":  "nosniff",
		} {
			w.Header().Set(name, value)
		}
		guarded.ServeHTTP(w, r)
	}), nil
}

func (d *desk) show(w http.ResponseWriter, status int, p page) {
	p.Heading, p.CanMail = d.Book.Title(), d.Mail != nil
	var text bytes.Buffer
	if err := pages.Execute(&text, p); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.WriteHeader(status)
	_, _ = w.Write(text.Bytes()) // A clerk who has gone needs no answer.
}

func (d *desk) signIn(w http.ResponseWriter, r *http.Request) {
	credential := r.PostFormValue("credential")
	if name, err := d.clerks.Clerk(credential); err != nil {
		d.show(w, http.StatusInternalServerError, page{Problem: err.Error()})
		return
	} else if name == "" {
		d.show(w, http.StatusForbidden, page{Problem: "That is no clerk's credential. Check it, or ask the registrar for a new one."})
		return
	}
	for key, s := range d.sessions.Range {
		if time.Now().After(s.(session).ends) {
			d.sessions.Delete(key)
		}
	}
	key := rand.Text()
	d.sessions.Store(key, session{credential, time.Now().Add(sessionTime)})
	http.SetCookie(w, &http.Cookie{Name: cookieName, Value: key, Path: "/", HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode})
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (d *desk) signOut(w http.ResponseWriter, r *http.Request) {
	if cookie, err := r.Cookie(cookieName); err == nil {
		d.sessions.Delete(cookie.Value)
	}
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

// clerk checks the credential each time, so that to remove a clerk ends their sessions.
func (d *desk) clerk(r *http.Request) (name string, err error) {
	for _, cookie := range r.CookiesNamed(cookieName) {
		if s, ok := d.sessions.Load(cookie.Value); ok && time.Now().Before(s.(session).ends) {
			return d.clerks.Clerk(s.(session).credential)
		}
	}
	return "", nil
}

func (d *desk) signedIn(serve func(http.ResponseWriter, *http.Request, page)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch clerk, err := d.clerk(r); {
		case err != nil:
			d.show(w, http.StatusInternalServerError, page{Problem: err.Error()})
		case clerk != "":
			serve(w, r, page{Clerk: clerk})
		case r.Method == http.MethodPost:
			d.show(w, http.StatusForbidden, page{Problem: "Nothing was done, since you are not signed in."})
		default:
			d.show(w, http.StatusOK, page{})
		}
	})
}

func (d *desk) search(w http.ResponseWriter, r *http.Request, p page) {
	if p.Query = strings.TrimSpace(fmt.Sprintf("%.*s", maxQuery, r.FormValue("find"))); p.Query == "" {
		d.show(w, http.StatusOK, p)
		return
	}
	found, err := d.Book.Search(r.Context(), p.Query, maxFound+1)
	if err != nil {
		p.Problem = err.Error()
		d.show(w, http.StatusInternalServerError, p)
		return
	}
	p.Found, p.More = found[:min(len(found), maxFound)], len(found) > maxFound
	d.show(w, http.StatusOK, p)
}

// outcomes says what each action has done. It is shown after a redirect, so that to reload the page repeats nothing.
var outcomes = map[string]string{
	"mail":    "The mail server took the code.",
	"reissue": "The old code no longer works. Now mail or print the new one.",
	"correct": "The addresses are saved. If someone else may have the code, replace it. Then mail or print it.",
}

func (d *desk) member(w http.ResponseWriter, r *http.Request, p page) {
	p.Done = outcomes[r.FormValue("done")]
	d.showMember(w, r, http.StatusOK, p)
}

func (d *desk) showMember(w http.ResponseWriter, r *http.Request, status int, p page) {
	var err error
	if p.Member, err = d.Book.As(p.Clerk).History(r.Context(), r.FormValue("id")); errors.Is(err, registrar.ErrNoMember) {
		status, p.Done, p.Problem = http.StatusNotFound, "", err.Error()
	} else if err != nil {
		status, p.Problem = http.StatusInternalServerError, err.Error()
	} else {
		p.Stale = time.Since(p.Member.Seen) > staleAfter
	}
	d.show(w, status, p)
}

func (d *desk) act(w http.ResponseWriter, r *http.Request, p page) {
	// An action that has begun is finished and recorded, even if the clerk leaves the page.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), actionTime)
	defer cancel()
	id, action := r.FormValue("id"), r.PostFormValue("action")
	switch printable, err := d.do(ctx, d.Book.As(p.Clerk), id, action, r.PostForm); {
	case err != nil:
		p.Problem = "That did not work: " + err.Error()
		d.showMember(w, r, http.StatusConflict, p)
	case len(printable) > 0:
		_, _ = w.Write(printable) // It is on record, and can be printed again.
	default:
		http.Redirect(w, r, "/member?"+url.Values{"id": {id}, "done": {action}}.Encode(), http.StatusSeeOther)
	}
}

// do carries out an action, and returns any page that must then be printed.
func (d *desk) do(ctx context.Context, book *registrar.Book, id, action string, form url.Values) (printable []byte, err error) {
	switch {
	case action == "print":
		return book.Print(ctx, id, d.Letter)
	case action == "correct" && form.Has("email") && form.Has("address"):
		return book.Correct(ctx, d.Mail, id, form.Get("email"), form.Get("address"), d.Letter)
	case action == "reissue" && form.Has("sure"):
		_, err := book.Reissue(ctx, []string{id})
		return nil, err
	case action == "mail" && d.Mail != nil:
		tally, err := book.Send(ctx, d.Mail, registrar.Selection{Members: []string{id}}, d.Letter)
		if err == nil && tally.Sent == 0 {
			err = fmt.Errorf("no mail went. %s", strings.Join(tally.Troubles, " "))
		}
		return nil, err
	}
	return nil, errors.New("the form is not complete")
}
