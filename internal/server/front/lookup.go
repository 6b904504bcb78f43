package front

import (
	"cmp"
	"context"
	"net/http"

	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// These answers have a replica's form. A device counts them as its group's word, so they come from the log
// that the issuer follows itself, after it has caught up. A plain visit needs neither.

var errOnlyFirst = remote.Problemf(remote.Busy, "a front lists only the first entries about the poll: ask a replica")

// isCutShort reports whether the poll may have more entries than a view holds. One class's share of those would pass for all of its own.
func (v *view) isCutShort() bool { return v.PollCount >= boardapi.MaxListed }

// serveEntries answers GET /entries for the kinds about the poll.
func (f *Front) serveEntries(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	if query.Get("kind") != boardapi.KindList(boardapi.PollKinds(f.e)) || cmp.Or(query.Get("from"), "0") != "0" {
		return errOnlyFirst
	}
	known, err := node.Number("known", cmp.Or(query.Get("known"), "0"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), hedge.Linger)
	defer cancel()
	count, err := f.backend.CatchUp(ctx)
	if err != nil {
		return err
	}
	if count <= known && count < boardapi.MaxListed {
		return node.Reply(w, node.JSONType, []byte("[]\n"))
	}
	v, current := f.latest.Until(ctx, func(v *view) bool { return v.PollCount >= count })
	if !current {
		return remote.Problemf(remote.Busy, "no replica proves the entries that this front's issuer has read")
	}
	if v.isCutShort() {
		return errOnlyFirst
	}
	list, err := f.newsFor(r, v, -1)
	if err != nil {
		return err
	}
	return node.Reply(w, node.JSONType, list)
}

// serveLatest answers GET /latest, with the entries that the device lacks.
func (f *Front) serveLatest(w http.ResponseWriter, r *http.Request) error {
	known, err := node.Number("known", cmp.Or(r.FormValue("known"), "0"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), hedge.WorkTime)
	defer cancel()
	latest, err := f.challenger.Ask(ctx, r.FormValue("nonce"))
	if err != nil {
		return err
	}
	// If this view does not come in time, the device asks for the entries by their own path.
	v, _ := f.latest.Until(ctx, func(v *view) bool { return v.PollCount >= min(latest.Entries(), boardapi.MaxListed) })
	if latest.Poll, err = f.newsFor(r, v, known); err != nil {
		return err
	}
	return node.ReplyJSON(w, r, latest)
}

// serveSlot answers GET /slot/N.
func (f *Front) serveSlot(w http.ResponseWriter, r *http.Request) error {
	slot, err := node.Number("the slot", r.PathValue("slot"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), hedge.WorkTime)
	defer cancel()
	status, err := f.backend.Slot(ctx, slot, true)
	if err != nil {
		return err
	}
	few, thin := f.latest.Load().FewBallots[status.Class]
	if thin && status.OnRoll {
		status.FewBallots = &few
	}
	return node.ReplyJSON(w, r, status)
}

// newsFor returns the receipts about the poll that concern a request's class, or nil unless they are more than known.
func (f *Front) newsFor(r *http.Request, v *view, known int) ([]byte, error) {
	class, err := boardapi.Audience(f.e, r.URL.Query().Get(boardapi.ClassQuery))
	if err != nil {
		return nil, err
	}
	return f.sieve.Sift(v.Poll, v.PollCount, class, known)
}
