package desk

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/helpdesk"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
)

// A clerk waits this long for the mail server, and for the board.
const actionTime, boardTime = 40 * time.Second, 10 * time.Second

func (d *desk) act(w http.ResponseWriter, r *http.Request, p page) {
	// An action that has begun is finished and recorded, even if the clerk leaves the page.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), actionTime)
	defer cancel()
	id, action := r.FormValue("id"), r.PostFormValue("action")
	// The second half of a double click waits for the first, and shares its outcome.
	_, err, _ := d.acting.Do(fmt.Sprint(p.Clerk, id, r.PostForm), func() (any, error) {
		return nil, d.do(ctx, d.bookOf(p), id, helpdesk.Action(action), r.PostForm)
	})
	if err == nil {
		http.Redirect(w, r, "/member?"+url.Values{"id": {id}, "done": {action}}.Encode(), http.StatusSeeOther)
		return
	}
	p.Problem = explain(err)
	p.Surprising = errors.As(err, new(surprise))
	d.showMember(w, r, http.StatusConflict, p, editIn(r.PostForm))
}

// boxes names the box that must be ticked for each action on a code.
var boxes = map[helpdesk.Action]string{helpdesk.Reissuing: "sure", helpdesk.Mailing: "sure-mail", helpdesk.Printing: "sure-print"}

func (d *desk) do(ctx context.Context, book *helpdesk.Desk, id string, action helpdesk.Action, form url.Values) error {
	edit := editIn(form)
	switch {
	case action == helpdesk.Correcting && edit.Typed == edit.Shown: // Enter presses this button, whichever box is ticked.
		return errors.New("no address was changed; to replace or send the code, press the button beside its box")
	case action == helpdesk.Correcting && form.Has("email") && form.Has("address"):
		return d.correct(ctx, book, id, edit, form.Has("sure-address"))
	case boxes[action] == "" || action == helpdesk.Mailing && d.Mail == nil:
		return errors.New("the form is not complete")
	case edit.Typed != edit.Shown:
		return errors.New("you have changed an address, so first save it, or change it back")
	case !form.Has(boxes[action]):
		return errors.New("first tick the box beside that button")
	case action == helpdesk.Reissuing && d.election().TakesPaper() && !form.Has("paper"):
		return errors.New("first choose whether a ballot paper from an earlier letter still counts")
	case action == helpdesk.Reissuing:
		_, err, _ := d.replacing.Do(id, func() (any, error) { return nil, replace(ctx, book, id, form) })
		return err
	}
	switch h, err := book.History(ctx, id); {
	case err != nil:
		return err
	case addressesOf(h) != edit.Shown:
		return errors.New("someone else has changed an address since you opened this page, so check it again")
	case h.Last == action && form.Get("shown-events") == strconv.Itoa(len(h.Events)-1):
		return nil // This very page has just done it.
	case action == helpdesk.Printing:
		return book.Print(ctx, id, d.Letter)
	}
	return d.mail(ctx, book, id)
}

func (d *desk) mail(ctx context.Context, book *helpdesk.Desk, id string) error {
	tally, err := book.Send(ctx, d.Mail, sending.Selection{Members: []string{id}}, d.Letter)
	switch {
	case tally.Sent > 0:
		return nil
	case ctx.Err() != nil && !errors.Is(err, registrar.ErrNoBoard):
		return mailError{ctx.Err()}
	case len(tally.Troubles) > 0:
		return mailError{errors.New(tally.Troubles[0])}
	case errors.Is(err, mailer.ErrUnreachable) || err != nil && tally.Total > 0:
		return mailError{err}
	}
	return err
}

// correct saves a clerk's change. Unless they are sure, it refuses one that leaves no address, or gives another member's.
func (d *desk) correct(ctx context.Context, book *helpdesk.Desk, id string, edit importing.Edit, sure bool) error {
	if !sure {
		if err := checkAddresses(ctx, book, id, edit); err != nil {
			return err
		}
	}
	return book.Correct(ctx, d.Mail, id, edit, d.Letter)
}

func checkAddresses(ctx context.Context, book *helpdesk.Desk, id string, edit importing.Edit) error {
	h, err := book.History(ctx, id)
	if err != nil {
		return err
	}
	was := addressesOf(h)
	now, _ := edit.Over(was) // Correct refuses a stale edit.
	if plain(now.Email+now.Postal) == "" {
		return surprise("the member would have no address at all")
	}
	for _, change := range [][2]string{{was.Email, now.Email}, {was.Postal, now.Postal}} {
		address := plain(change[1])
		if address == "" || address == plain(change[0]) {
			continue
		}
		others, err := book.Search(ctx, address, maxFound)
		if err != nil {
			return err
		}
		for _, other := range others {
			if other.ID != h.ID && (plain(other.Email) == address || plain(other.Address) == address) {
				return surprise(fmt.Sprintf("%s is also the address of member %s (%s)", strings.TrimSpace(change[1]), other.ID, other.Name))
			}
		}
	}
	return nil
}

// plain is what two addresses share if they differ only in case, commas and spacing.
func plain(address string) string {
	return strings.Join(strings.Fields(strings.ToLower(strings.ReplaceAll(address, ",", " "))), " ")
}

// replace replaces the code that the clerk's page showed, so that a double click or an old page does not replace the next one too.
func replace(ctx context.Context, book *helpdesk.Desk, id string, form url.Values) error {
	shown := form.Get("shown-version")
	cancels := form.Get("paper") == "cancel"
	ctx, cancel := context.WithTimeout(ctx, boardTime)
	defer cancel()
	switch h, err := book.History(ctx, id); {
	case err != nil:
		return err
	case shown == strconv.Itoa(h.Version-1) && h.Last == helpdesk.Reissuing && h.PaperCancelled == cancels:
		return nil
	case shown != "" && shown != strconv.Itoa(h.Version):
		return errors.New("the code has been replaced since you opened this page, so check it again")
	}
	reissue := book.Reissue
	if cancels {
		reissue = book.CancelPaper
	}
	replaced, err := reissue(ctx, []string{id})
	if replaced == 0 {
		return err
	}
	return nil
}
