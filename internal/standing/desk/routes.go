package desk

import (
	"context"
	"net/http"
	"strings"

	"hustings/internal/server/signin"
	"hustings/internal/setup/officerpage"
)

// maxRequestSize bounds every request but those of the editor.
const maxRequestSize = 256 << 10

// A handler serves a person who is signed in.
type handler func(http.ResponseWriter, *http.Request, person)

func (d *Desk) routes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /{$}", officerpage.Page("desk.html"))
	routes.Handle("POST /sign-in", http.MaxBytesHandler(http.HandlerFunc(d.signIn), 1<<10))
	routes.HandleFunc("POST /sign-out", func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, 1<<10)
		officerpage.Answer(func(context.Context, struct{}) (struct{}, error) { return struct{}{}, d.sessions.End(r) })(w, r)
	})
	handle := func(pattern string, h handler) { routes.Handle(pattern, d.signedIn(h)) }
	handle("POST /overview", answer(d.overview))
	handle("POST /people", secretarial(answer(d.listPeople)))
	handle("POST /people/add", secretarial(answer(d.addPerson)))
	handle("POST /people/remove", secretarial(answer(d.removePerson)))
	handle("POST /drafts", answer(d.newDraft))
	handle("POST /drafts/{id}/delete", d.ofDraft(func(dr draft) handler { return answer(dr.delete) }))
	handle("POST /drafts/{id}/call", d.ofDraft(func(dr draft) handler { return answer(dr.call) }))
	handle("POST /drafts/{id}/{step}", d.ofDraft(func(dr draft) handler { return dr.edit }))
	handle("POST /calls/{name}/state", d.ofCall(func(c *call) handler { return answer(c.state) }))
	handle("POST /calls/{name}/candidates", d.ofCall(func(c *call) handler { return answer(c.candidates) }))
	handle("POST /calls/{name}/change", d.ofCall(func(c *call) handler { return answer(c.change) }))
	handle("GET /calls/{name}/declaration", d.ofCall(func(c *call) handler { return c.serveDeclaration }))
	handle("GET /calls/{name}/results", d.ofCall(func(c *call) handler { return c.serveResults }))
	routes.HandleFunc("/meetings/{name}/", func(w http.ResponseWriter, r *http.Request) {
		http.StripPrefix("/meetings/"+r.PathValue("name"), http.HandlerFunc(d.serveMeeting)).ServeHTTP(w, r)
	})
	return routes
}

func answer[In, Out any](handle func(context.Context, person, In) (Out, error)) handler {
	return func(w http.ResponseWriter, r *http.Request, p person) {
		r.Body = http.MaxBytesReader(w, r.Body, maxRequestSize)
		officerpage.Answer(func(ctx context.Context, in In) (Out, error) { return handle(ctx, p, in) })(w, r)
	}
}

func (d *Desk) signIn(w http.ResponseWriter, r *http.Request) {
	officerpage.Answer(func(_ context.Context, credential string) (struct{}, error) {
		p, err := d.personWith(signin.Hash(credential))
		if err != nil {
			return struct{}{}, err
		}
		d.Log.Info("signed in", "person", p.Name)
		return struct{}{}, d.sessions.Begin(w, strings.HasPrefix(d.URL, "https:"), p.Hash)
	})(w, r)
}

func (d *Desk) signedIn(next handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		hash, found := d.sessions.Holder(r)
		if !found {
			http.Error(w, "you are not signed in: open your personal link", http.StatusUnauthorized)
		} else if p, err := d.personWith(hash); err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
		} else {
			next(w, r, p)
		}
	}
}

func secretarial(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request, p person) {
		if !p.Secretary {
			http.Error(w, "only a secretary may do that", http.StatusForbidden)
			return
		}
		next(w, r, p)
	}
}

func (d *Desk) ofDraft(next func(draft) handler) handler {
	return func(w http.ResponseWriter, r *http.Request, p person) {
		dr, err := d.draft(r.PathValue("id"), p)
		if err != nil {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		}
		next(dr)(w, r, p)
	}
}

func (d *Desk) ofCall(next func(*call) handler) handler {
	return func(w http.ResponseWriter, r *http.Request, p person) {
		c := d.find(r.PathValue("name"))
		if c == nil || !p.holds(c.Office.ID) {
			http.Error(w, "your offices have no such election", http.StatusNotFound)
			return
		}
		next(c)(w, r, p)
	}
}
