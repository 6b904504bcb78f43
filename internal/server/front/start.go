package front

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"sync"

	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// A form says which parts a start has. From 0 on, it is the index of the class whose keys come with all the rest.
type form int

const (
	// keyless has all but the keys.
	keyless form = -1 - iota
	// brief is for a device that reads the site's files from another host.
	brief
)

// starts holds the answers to GET /start that have been made of one snapshot.
type starts struct {
	// byForm holds a func() (node.Handler, error) for each form.
	byForm sync.Map
}

// sameStart reports whether two snapshots give the same answers.
func (f *Front) sameStart(a, b *Snapshot) bool {
	return bytes.Equal(a.Network, b.Network) && a.PollCount == b.PollCount && a.Behind == b.Behind && (f.e.HasSheets() || maps.Equal(a.FewBallots, b.FewBallots))
}

// serveStart answers GET /start. It leaves out what the issuer does not supply in time, and the device then asks for that by itself.
func (f *Front) serveStart(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	if f.e.HasSheets() && query.Has(boardapi.ClassQuery) {
		return f.serveClassStart(w, r)
	}
	ctx, cancel := context.WithTimeout(r.Context(), hedge.FirstHedge)
	defer cancel()
	wanted := keyless
	if len(f.e.Classes) == 1 {
		wanted = 0
	}
	if query.Has("slot") {
		slot, err := node.Number("the slot", query.Get("slot"))
		if err != nil {
			return err
		}
		status, unknown := f.backend.Slot(ctx, slot, false)
		if unknown == nil {
			text, err := json.Marshal(status)
			if err != nil {
				return err
			}
			w.Header().Set(frontapi.SlotHeader, string(text))
			w.Header().Set("Access-Control-Expose-Headers", frontapi.SlotHeader)
		}
		if status.OnRoll {
			wanted = form(status.Class)
		}
	}
	if query.Has(remote.ElectionQuery) {
		wanted = brief
	}
	answer, err := f.start(ctx, wanted)
	if err != nil {
		return err
	}
	return answer(w, r)
}

// start returns the handler that sends the body of a start.
func (f *Front) start(ctx context.Context, wanted form) (node.Handler, error) {
	var keys []byte
	if wanted >= 0 {
		var missing error
		keys, missing = f.files.Load().Read(ctx, site.KeysPath(f.e, int(wanted)))
		if missing != nil {
			wanted = keyless
		}
	}
	v := f.latest.Load()
	made, ok := v.starts.byForm.Load(wanted)
	if !ok {
		made, _ = v.starts.byForm.LoadOrStore(wanted, sync.OnceValues(func() (node.Handler, error) { return f.makeStart(v, wanted, keys) }))
	}
	return made.(func() (node.Handler, error))()
}

func (f *Front) makeStart(v *view, wanted form, keys []byte) (node.Handler, error) {
	var start frontapi.Start
	if wanted != brief {
		start = frontapi.Start{Manifest: f.e.Head, Network: v.Network, Keys: keys}
	}
	if v.Behind != "" {
		return site.Prepare(start.Bytes()), nil
	}
	everyone, err := boardapi.Audience(f.e, "")
	if err == nil && !v.isCutShort() {
		start.Poll, err = f.sieve.Sift(v.Poll, v.PollCount, everyone, -1)
	}
	if err == nil && !f.e.HasSheets() { // Among many classes some figure changes all the time.
		start.FewBallots, err = json.Marshal(v.FewBallots)
	}
	return site.Prepare(start.Bytes()), err
}

// serveClassStart answers a start that names a class, with that class's own news and figure alone.
func (f *Front) serveClassStart(w http.ResponseWriter, r *http.Request) error {
	class, err := boardapi.Audience(f.e, r.URL.Query().Get(boardapi.ClassQuery))
	if err != nil {
		return err
	}
	v, own := f.latest.Load(), map[int]int{}
	if v.Behind != "" {
		return remote.Problemf(remote.Busy, "%s", v.Behind)
	}
	if few, thin := v.FewBallots[class.Index]; thin {
		own[class.Index] = few
	}
	var start frontapi.Start
	if !v.isCutShort() {
		if start.Poll, err = f.sieve.Sift(v.Poll, v.PollCount, class, -1); err != nil {
			return err
		}
	}
	if start.FewBallots, err = json.Marshal(own); err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, start.Bytes())
}
