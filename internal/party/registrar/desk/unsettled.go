package desk

import (
	"errors"
	"fmt"
	"net/http"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
)

const maxUnsettled = 200

// unsettledPage lists the first of the papers on which two clerks have yet to agree.
type unsettledPage struct {
	Agreed, Once, Differing int
	Papers                  []paper.Keyed
	Classes                 []*election.Class

	seen int
}

// A removal is the form with which a clerk says that no paper has a number.
type removal struct{ Number, Seen int }

// Removal returns that form for one of the papers.
func (u *unsettledPage) Removal(k paper.Keyed) removal { return removal{k.Paper().Number, u.seen} }

func (d *desk) unsettled(w http.ResponseWriter, _ *http.Request, p page) {
	seen, err := d.Desk.CountKeyings()
	if err != nil {
		d.fail(w, p, err)
		return
	}
	u := &unsettledPage{Classes: d.election().Classes, seen: seen}
	err = d.Desk.EachKeyed(1, maxPaperNumber, func(k paper.Keyed) {
		switch {
		case k.Agreed:
			u.Agreed++
		case k.IsDisputed():
			u.Differing++
		default:
			u.Once++
		}
		if !k.Agreed && len(u.Papers) < maxUnsettled {
			u.Papers = append(u.Papers, k)
		}
	})
	if err != nil {
		d.fail(w, p, err)
		return
	}
	p.Unsettled = u
	d.answer(w, p)
}

func (d *desk) removePaper(w http.ResponseWriter, r *http.Request, p page) {
	number, err := paperNumber(r.PostFormValue("number"))
	if err == nil && !isSure(r.PostForm, number) {
		err = errors.New("first tick the box beside the button")
	}
	var keyed paper.Keyed
	if err == nil {
		keyed, err = d.save(r, p, paper.Paper{Number: number})
	}
	switch {
	case err != nil:
		p.Problem = explain(err)
	case len(keyed.Readings) == 0:
		p.Done = fmt.Sprintf("The number %d now has no reading.", number)
	default:
		p.Done = fmt.Sprintf("That is noted. Another clerk must also say that there is no paper %d.", number)
	}
	d.unsettled(w, r, p)
}
