package codepage

import (
	"net/http"
	"strings"
)

// MaxMember is above the length of any id or email address.
const MaxMember = 320

func (p *Page) showForm(w http.ResponseWriter, r *http.Request) {
	arrival := r.URL.Query()
	if !p.turnsAway(w, r, arrival) {
		p.show(w, r, arrival, asking)
	}
}

func (p *Page) takeForm(w http.ResponseWriter, r *http.Request) {
	arrival := r.URL.Query()
	if !p.turnsAway(w, r, arrival) {
		p.show(w, r, arrival, p.askAgain(r))
	}
}

// askAgain passes a filled form on to the registrar.
func (p *Page) askAgain(r *http.Request) screen {
	member := strings.TrimSpace(r.PostFormValue("member"))
	if member == "" || len(member) > MaxMember {
		return mistyped
	}
	passed := p.pass(r, Request{Member: member})
	if !passed {
		return busy
	}
	return taken
}
