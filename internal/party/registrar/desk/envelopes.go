package desk

import (
	"errors"
	"fmt"
	"net/http"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
)

// envelopePage is the form for one returned envelope. It has a field for each registrar's code, and each is required,
// so the Enter that a scanner sends after one code moves on to the next.
type envelopePage struct{ Registrars []election.Card }

func (d *desk) addPaperRoutes(routes *http.ServeMux) {
	if !d.election().TakesPaper() {
		return
	}
	routes.Handle("GET /envelopes", d.signedIn(d.envelopes))
	routes.Handle("POST /envelopes", d.signedIn(d.recordEnvelope))
	routes.Handle("GET /papers", d.signedIn(d.keyingForm))
	routes.Handle("POST /papers", d.signedIn(d.key))
	routes.Handle("GET /unsettled", d.signedIn(d.unsettled))
	routes.Handle("POST /unsettled", d.signedIn(d.takeBack))
}

func (d *desk) election() *election.Election { return d.Book.Identity().Election }

func (d *desk) envelopes(w http.ResponseWriter, _ *http.Request, p page) {
	p.Envelope = &envelopePage{d.election().Registrars}
	d.show(w, http.StatusOK, p)
}

func (d *desk) recordEnvelope(w http.ResponseWriter, r *http.Request, p page) {
	p.Envelope = &envelopePage{d.election().Registrars}
	if err := r.ParseForm(); err != nil {
		d.fail(w, p, err)
		return
	}
	switch number, isNew, err := d.bookOf(p).RecordEnvelope(r.Context(), r.PostForm["code"]); {
	case errors.As(err, new(*registrar.RefusedEnvelope)):
		p.Problem = fmt.Sprintf("The envelope was not recorded, since %v. If the codes are as printed, set it aside with its inner envelope unopened.", err)
		d.show(w, http.StatusConflict, p)
	case errors.Is(err, paper.ErrMarked) || errors.Is(err, paper.ErrPublished):
		p.Problem = fmt.Sprintf("The envelope was not recorded, since %v. If it has no number yet, set it aside with its inner envelope unopened.", err)
		d.show(w, http.StatusConflict, p)
	case err != nil:
		d.fail(w, p, err)
	case !isNew:
		p.Problem = fmt.Sprintf("These codes are already recorded, as envelope %d. If this is another envelope, set it aside with its inner envelope unopened.", number)
		d.show(w, http.StatusConflict, p)
	default:
		p.Done = fmt.Sprintf("Recorded. Write %d on the outer envelope, and keep the inner one sealed inside it.", number)
		d.show(w, http.StatusOK, p)
	}
}

func (d *desk) fail(w http.ResponseWriter, p page, err error) {
	p.Problem = explain(err)
	d.show(w, http.StatusConflict, p)
}
