package desk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"hustings/internal/party/registrar/helpdesk"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

const maxLatest = 10

// envelopePage is the form for one returned envelope. It has a field for each registrar's code, and each is required,
// so the Enter that a scanner sends after one code moves on to the next.
type envelopePage struct {
	Codes []field
	// Form is stored with the envelope, and tells a form that is sent twice from a second envelope with the same codes.
	Form string
	// Total counts the desk's envelopes, and Latest holds the last few.
	Total  int
	Latest []store.Envelope
}

func (d *desk) addPaperRoutes(routes *http.ServeMux) {
	if !d.election().TakesPaper() {
		return
	}
	d.addForm(routes, "/envelopes", d.envelopeForm, d.recordEnvelope)
	d.addForm(routes, "/papers", d.keyingForm, d.key)
	d.addForm(routes, "/unsettled", d.unsettled, d.removePaper)
}

func (d *desk) election() *election.Election { return d.Desk.Identity().Election }

func (d *desk) envelopeForm(w http.ResponseWriter, r *http.Request, p page) {
	typed, found := d.takeUnsavedForm(r)
	if found {
		p.Problem = "This envelope is not recorded yet. Check it, and record it again."
	}
	d.showEnvelope(w, p, typed)
}

// showEnvelope shows the form, with anything that the clerk had typed.
func (d *desk) showEnvelope(w http.ResponseWriter, p page, typed url.Values) {
	form := &envelopePage{Form: rand.Text()}
	p.Envelope = form
	codes := make([]string, len(d.election().Registrars))
	copy(codes, typed["code"])
	for i, card := range d.election().Registrars {
		form.Codes = append(form.Codes, field{Name: fmt.Sprint("code", i), Label: card.Name, Value: codes[i]})
	}
	var err error
	form.Total, form.Latest, err = d.Desk.LatestEnvelopes(maxLatest)
	if err != nil {
		p.Problem = explain(err)
	}
	d.answer(w, p)
}

func (d *desk) recordEnvelope(w http.ResponseWriter, r *http.Request, p page) {
	var kept url.Values
	number, isNew, err := record(r, d.bookOf(p))
	switch {
	case errors.As(err, new(*postal.RefusedEnvelope)):
		p.Problem = fmt.Sprintf("The envelope was not recorded, since %v. If the codes are as printed, set it aside with its inner envelope unopened.", err)
		if _, mistake := paper.ParseCodes(d.election(), r.PostForm["code"]); mistake != nil {
			kept = r.PostForm
		}
	case errors.Is(err, paper.ErrMarked) || paper.IsOver(err):
		p.Problem = fmt.Sprintf("The envelope was not recorded, since %v. If it has no number yet, set it aside with its inner envelope unopened.", err)
	case err != nil:
		p.Problem = explain(err)
		kept = r.PostForm
	case !isNew:
		p.Problem = fmt.Sprintf("These codes are already recorded, as envelope %d. If another envelope bears that number, "+
			"set this one aside with its inner envelope unopened. If none does, give it to this one.", number)
	default:
		p.Done = fmt.Sprintf("Recorded. Write %d on the outer envelope, and keep the inner one sealed inside it.", number)
	}
	d.showEnvelope(w, p, kept)
}

func record(r *http.Request, book *helpdesk.Desk) (number int, isNew bool, err error) {
	if err := r.ParseForm(); err != nil {
		return 0, false, err
	}
	return book.RecordEnvelope(r.Context(), r.PostForm["code"], r.PostForm.Get("form"))
}

// answer shows a page, with the status that its problem calls for.
func (d *desk) answer(w http.ResponseWriter, p page) {
	status := http.StatusOK
	if p.Problem != "" {
		status = http.StatusConflict
	}
	d.show(w, status, p)
}

func (d *desk) fail(w http.ResponseWriter, p page, err error) {
	p.Problem = explain(err)
	d.answer(w, p)
}
