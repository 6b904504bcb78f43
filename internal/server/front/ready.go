package front

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
)

// window is the claims' window, cut back while ballots wait. A member who has claimed has a secret to lose, so the crowd must stay before the claim.
func (f *Front) window() admission.Window {
	w := f.claims.Window()
	v := f.view.Load()
	if v != nil {
		w.Cutback = v.Cutback
	}
	return w
}

// serveReady answers GET /ready. A device's first question is answered at once, so that it can tell a full front from a dead one.
func (f *Front) serveReady(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	known, err := number("known", cmp.Or(query.Get("known"), "0"))
	if err != nil {
		return err
	}
	waited, err := number("waited", cmp.Or(query.Get("waited"), "0"))
	if err != nil {
		return err
	}
	v := f.view.Load()
	admitted := f.room.Open()
	if !admitted && query.Has("waited") && v != nil && v.CanCast {
		ctx, cancel := context.WithTimeout(r.Context(), hedge.HoldTime)
		defer cancel()
		admitted = f.room.Wait(ctx, time.Duration(waited)*time.Millisecond)
		v = f.view.Load()
	}
	if v == nil {
		return errNoIssuer
	}
	ready := frontapi.Ready{Turn: frontapi.Go, ClaimMS: f.claims.Window().Usual.Milliseconds()}
	switch {
	case !v.CanCast:
		ready.Turn = frontapi.Shut
	case v.Unready:
		return errUnready
	case !admitted:
		ready.Turn = frontapi.Wait
	}
	if v.PollCount > known && len(v.Poll) <= frontapi.MaxPartSize {
		ready.Poll = v.Poll
	}
	return node.ReplyJSON(w, r, ready)
}
