package desk

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"net/http"
	"net/url"
	"time"
)

// This file keeps forms out of the browser's history, where Back would find only an error page (Post/Redirect/Get).

// answerTime is how long a reload or Back still shows an answer. After that they show the empty form.
const answerTime = 10 * time.Minute

// An answer is the page that a form was answered with.
type answer struct {
	clerk  string
	header http.Header
	status int
	body   bytes.Buffer
}

func (a *answer) Header() http.Header            { return a.header }
func (a *answer) WriteHeader(status int)         { a.status = status }
func (a *answer) Write(text []byte) (int, error) { return a.body.Write(text) }

type pageHandler = func(http.ResponseWriter, *http.Request, page)

// addForm serves a page at a path, and takes its form. The form's answer gets an address of its own.
func (d *desk) addForm(routes *http.ServeMux, path string, show, take pageHandler) {
	routes.Handle("POST "+path, d.signedIn(func(w http.ResponseWriter, r *http.Request, p page) {
		name, a := rand.Text(), &answer{clerk: p.Clerk, header: w.Header()}
		take(a, r, p)
		d.answers.Store(name, a)
		time.AfterFunc(answerTime, func() { d.answers.Delete(name) })
		http.Redirect(w, r, path+"?"+url.Values{"answer": {name}}.Encode(), http.StatusSeeOther)
	}))
	routes.Handle("GET "+path, d.signedIn(func(w http.ResponseWriter, r *http.Request, p page) {
		kept, found := d.answers.Load(r.FormValue("answer"))
		if !found || kept.(*answer).clerk != p.Clerk {
			show(w, r, p)
			return
		}
		a := kept.(*answer)
		w.WriteHeader(cmp.Or(a.status, http.StatusOK))
		_, _ = w.Write(a.body.Bytes()) // A clerk who has gone needs no answer.
	}))
}
