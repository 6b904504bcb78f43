package front

import (
	"cmp"
	"context"
	"net/http"

	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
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

// wanted returns the newcomers a second that a strained front should greet, if so many devices are connected.
//
// In an outage nobody waits in the room, but each device that has the page keeps asking, and will join the line at the repair. So no more are
// let in than the room holds. The rest cost nothing while they wait outside. Before and after the poll, visitors wait for nothing.
func (f *Front) wanted(devices int) float64 {
	v := f.view.Load()
	outage := v != nil && v.Polling && !v.CanCast
	if outage && devices >= admission.RoomSize {
		return 0
	}
	return f.room.Wanted()
}

var errUnready = remote.Problemf(remote.Busy, "this front's issuer cannot sign now")

// usableView fails if the fault may be this group's own, which sends a member on to another. The answer
// shut would instead count towards the majority at which a device gives up, so it needs the word of most replicas.
func (f *Front) usableView() (*view, error) {
	v := f.view.Load()
	switch {
	case v == nil:
		return nil, errNoIssuer
	case v.CanCast && v.Unready:
		return nil, errUnready
	case !v.CanCast && v.Behind != "":
		return nil, remote.Problemf(remote.Busy, "%s", v.Behind)
	}
	return v, nil
}

// serveReady answers GET /ready. A device's first question is answered at once, so that it can tell a full front from a dead one.
func (f *Front) serveReady(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	known, err := node.Number("known", cmp.Or(query.Get("known"), "0"))
	if err != nil {
		return err
	}
	waited, err := admission.Waited(r)
	if err != nil {
		return err
	}
	v, err := f.usableView()
	if err != nil {
		return err
	}
	admitted := f.room.Admit(overload.ConnectionOf(r), waited)
	if !admitted && query.Has("waited") && v.CanCast {
		ctx, cancel := context.WithTimeout(r.Context(), hedge.HoldTime)
		defer cancel()
		admitted = f.room.Wait(ctx, overload.ConnectionOf(r), waited)
		v, err = f.usableView()
		if err != nil {
			return err
		}
	}
	ready := frontapi.Ready{Turn: frontapi.Go, ClaimMS: f.claims.Window().Usual.Milliseconds()}
	switch {
	case !v.CanCast:
		ready.Turn = frontapi.Shut
	case !admitted:
		ready.Turn = frontapi.Wait
	}
	news, err := f.newsFor(r, v, known)
	if err != nil {
		return err
	}
	if len(news) <= frontapi.MaxPartSize {
		ready.Poll = news
	}
	return node.ReplyJSON(w, r, ready)
}
