package desk

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/helpdesk"
	"hustings/internal/party/registrar/importing"
)

// staleAfter is the age at which what is known of the board gets a warning.
const staleAfter = 30 * time.Second

func (d *desk) bookOf(p page) *helpdesk.Desk {
	book := d.Desk.As(p.Clerk)
	book.CannotMail = d.Mail == nil
	return book
}

func (d *desk) member(w http.ResponseWriter, r *http.Request, p page) {
	edit, isUnsaved := d.takeUnsaved(r)
	if isUnsaved {
		p.Problem = "What you typed is below, and is not saved yet. Check it, and save it again."
	}
	d.showMember(w, r, http.StatusOK, p, edit)
}

// showMember keeps in the form whatever the clerk had typed into it.
func (d *desk) showMember(w http.ResponseWriter, r *http.Request, status int, p page, edit importing.Edit) {
	h, err := d.bookOf(p).History(r.Context(), r.FormValue("id"))
	if errors.Is(err, registrar.ErrNoMember) {
		p.Problem = err.Error()
		d.show(w, http.StatusNotFound, p)
		return
	} else if err != nil {
		p.Problem = explain(err)
		d.show(w, http.StatusInternalServerError, p)
		return
	}
	p.Member = h
	p.Stale = time.Since(h.Seen) > staleAfter
	p.Typed, _ = edit.Over(addressesOf(h))
	if h.Last != "" && string(h.Last) == r.FormValue("done") {
		p.Done = d.outcome(h)
		last := len(h.Events) - 1
		if h.Recalled {
			last-- // The replacement of the code follows the correction's own events.
		}
		p.Letter = h.Events[last].Letter
	}
	d.show(w, status, p)
}

// outcome says what the last action has done. It is shown after a redirect, so that to reload the page
// repeats nothing, and it comes from the history, so that it is shown only while it is true.
func (d *desk) outcome(h *helpdesk.History) string {
	send := "email or print"
	if d.Mail == nil || h.Mailbox() == "" {
		send = "print"
	}
	saved := "The addresses are saved."
	if h.Untold {
		saved = "The addresses are saved, but nobody was told: no email went to the old address, and there was no postal address. Tell the registrar."
	}
	next := " Now " + send + " the code."
	if h.Recalled {
		next = " The old code no longer works. Now " + send + " the new one."
	}
	if h.Recalled && h.PaperCancelled {
		next += " Tell the member that the ballot paper which went to the old address is cancelled."
	}
	return map[helpdesk.Action]string{
		helpdesk.Mailing:    h.Events[len(h.Events)-1].What,
		helpdesk.Printing:   "The letter with the code is ready.",
		helpdesk.Reissuing:  "The old code no longer works. Now " + send + " the new one.",
		helpdesk.Correcting: saved + next,
	}[h.Last]
}

func addressesOf(h *helpdesk.History) importing.Addresses {
	return importing.Addresses{Email: h.Email, Postal: h.Address}
}

func editIn(form url.Values) importing.Edit {
	read := func(prefix string) importing.Addresses {
		return importing.Addresses{Email: form.Get(prefix + "email"), Postal: strings.ReplaceAll(form.Get(prefix+"address"), "\r\n", "\n")}
	}
	return importing.Edit{Shown: read("shown-"), Typed: read(""), Paper: importing.PaperChoice(form.Get("paper"))}
}

func (d *desk) letter(w http.ResponseWriter, r *http.Request, p page) {
	ctx, cancel := context.WithTimeout(r.Context(), boardTime)
	defer cancel()
	var text bytes.Buffer
	number, err := strconv.ParseInt(r.FormValue("number"), 10, 64)
	if err == nil {
		err = d.bookOf(p).WriteLetter(ctx, &text, r.FormValue("id"), number, d.Letter)
	}
	if err != nil {
		p.Problem = "The letter cannot be shown. " + explain(err)
		d.showMember(w, r, http.StatusConflict, p, importing.Edit{})
		return
	}
	_, _ = w.Write(text.Bytes()) // It can be opened again.
}
