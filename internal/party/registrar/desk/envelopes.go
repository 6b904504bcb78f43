package desk

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// envelopePage is the form for one returned envelope. It has a field for each registrar's code, and each is required,
// so the Enter that a scanner sends after one code moves on to the next.
type envelopePage struct {
	Registrars []election.Card
	// Lacking says which envelopes must be recorded again, if any must. The form then asks for the number too.
	Lacking string
}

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
	p.Envelope = &envelopePage{Registrars: d.election().Registrars}
	err := d.Book.HasAllEnvelopes()
	if lacking, lacksSome := errors.AsType[store.LackingError](err); lacksSome {
		p.Envelope.Lacking = lacking.Error()
	} else if err != nil {
		p.Problem = explain(err)
	}
	status := http.StatusOK
	if p.Problem != "" {
		status = http.StatusConflict
	}
	d.show(w, status, p)
}

func (d *desk) recordEnvelope(w http.ResponseWriter, r *http.Request, p page) {
	switch number, isNew, err := record(r, d.bookOf(p)); {
	case errors.As(err, new(*registrar.RefusedEnvelope)):
		p.Problem = fmt.Sprintf("The envelope was not recorded, since %v. If the codes are as printed, set it aside with its inner envelope unopened.", err)
	case errors.Is(err, paper.ErrMarked) || errors.Is(err, paper.ErrPublished):
		p.Problem = fmt.Sprintf("The envelope was not recorded, since %v. If it has no number yet, set it aside with its inner envelope unopened.", err)
	case err != nil:
		p.Problem = explain(err)
	case !isNew:
		p.Problem = fmt.Sprintf("These codes are already recorded, as envelope %d. If this is another envelope, set it aside with its inner envelope unopened.", number)
	case r.PostForm.Has("number"):
		p.Done = fmt.Sprintf("Envelope %d is recorded again.", number)
	default:
		p.Done = fmt.Sprintf("Recorded. Write %d on the outer envelope, and keep the inner one sealed inside it.", number)
	}
	d.envelopes(w, r, p)
}

func record(r *http.Request, book *registrar.Book) (number int, isNew bool, err error) {
	if err := r.ParseForm(); err != nil {
		return 0, false, err
	}
	if !r.PostForm.Has("number") {
		return book.RecordEnvelope(r.Context(), r.PostForm["code"])
	}
	number, err = strconv.Atoi(strings.TrimSpace(r.PostForm.Get("number")))
	if err != nil {
		return 0, false, errors.New("type the envelope's number in digits")
	}
	return book.RecordEnvelopeAgain(number, r.PostForm["code"])
}

func (d *desk) fail(w http.ResponseWriter, p page, err error) {
	p.Problem = explain(err)
	d.show(w, http.StatusConflict, p)
}
