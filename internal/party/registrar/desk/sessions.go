package desk

import (
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"hustings/internal/party/registrar/importing"
)

type session struct {
	credential string
	// unsaved is what the clerk had typed when they were asked to sign in, until its page has shown it.
	unsaved atomic.Pointer[place]
}

// A place is where a clerk was at work. The form for signing in carries it, so that a restart of the desk loses nothing.
type place struct {
	ID, Find string
	Edit     importing.Edit
	// Page is the path of a page for paper ballots, and Form is what the clerk had sent to it.
	Page, Form string
}

func placeOf(r *http.Request) place {
	id, find := r.FormValue("id"), r.FormValue("find")
	p := place{ID: id, Find: find, Edit: editIn(r.PostForm), Page: r.PostFormValue("page"), Form: r.PostFormValue("typed")}
	if isPaperPage(r.URL.Path) {
		p.Page = r.URL.RequestURI()
		p.Form = r.PostForm.Encode()
	}
	return p
}

func isPaperPage(uri string) bool {
	path, _, _ := strings.Cut(uri, "?")
	return path == "/envelopes" || path == "/papers" || path == "/unsettled"
}

func (p place) url() string {
	switch {
	case isPaperPage(p.Page):
		return p.Page
	case p.ID != "":
		return "/member?" + url.Values{"id": {p.ID}}.Encode()
	case p.Find != "":
		return "/?" + url.Values{"find": {p.Find}}.Encode()
	}
	return "/"
}

func (d *desk) signIn(w http.ResponseWriter, r *http.Request) {
	credential, from := r.PostFormValue("credential"), placeOf(r)
	name, err := d.Clerks.Clerk(credential)
	if err != nil {
		d.show(w, http.StatusInternalServerError, page{From: from, Problem: err.Error()})
		return
	}
	if name == "" {
		d.show(w, http.StatusForbidden, page{From: from, Problem: "That is no clerk's password. Check it, or ask the registrar for a new one."})
		return
	}
	s := &session{credential: credential}
	if from.Edit.Typed != from.Edit.Shown || from.Form != "" {
		s.unsaved.Store(&from)
	}
	if err := d.sessions.Begin(w, r.TLS != nil, s); err != nil {
		d.show(w, http.StatusInternalServerError, page{From: from, Problem: err.Error()})
		return
	}
	http.Redirect(w, r, from.url(), http.StatusSeeOther)
}

func (d *desk) signOut(w http.ResponseWriter, r *http.Request) {
	if err := d.sessions.End(r); err != nil {
		d.show(w, http.StatusInternalServerError, page{Problem: err.Error()})
		return
	}
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

// clerk checks the credential each time, so that to remove a clerk ends their sessions.
func (d *desk) clerk(r *http.Request) (name string, err error) {
	s, found := d.sessions.Holder(r)
	if !found {
		return "", nil
	}
	return d.Clerks.Clerk(s.credential)
}

// takeUnsaved returns, once, what a request's clerk had typed for its member before they signed in.
func (d *desk) takeUnsaved(r *http.Request) (edit importing.Edit, found bool) {
	s, found := d.sessions.Holder(r)
	if !found {
		return edit, false
	}
	unsaved := s.unsaved.Load()
	if unsaved == nil || unsaved.Form != "" || unsaved.ID != r.FormValue("id") {
		return edit, false
	}
	s.unsaved.Store(nil)
	return unsaved.Edit, true
}

// takeUnsavedForm is takeUnsaved for a page for paper ballots.
func (d *desk) takeUnsavedForm(r *http.Request) (typed url.Values, found bool) {
	s, found := d.sessions.Holder(r)
	if !found {
		return nil, false
	}
	unsaved := s.unsaved.Load()
	if unsaved == nil || unsaved.Page != r.URL.RequestURI() {
		return nil, false
	}
	s.unsaved.Store(nil)
	typed, err := url.ParseQuery(unsaved.Form)
	return typed, err == nil
}

func (d *desk) signedIn(serve pageHandler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch clerk, err := d.clerk(r); {
		case err != nil:
			d.show(w, http.StatusInternalServerError, page{From: placeOf(r), Problem: err.Error()})
		case clerk != "":
			serve(w, r, page{Clerk: clerk})
		case r.Method == http.MethodPost:
			d.show(w, http.StatusForbidden, page{From: placeOf(r), Problem: "Nothing was done, since you are no longer signed in. Sign in, and you can carry on where you were."})
		default:
			d.show(w, http.StatusOK, page{From: placeOf(r)})
		}
	})
}
