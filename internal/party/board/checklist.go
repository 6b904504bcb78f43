package board

import (
	"context"
	"fmt"
	"net/http"
	"os"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

func (r *replica) serveChecklist(w http.ResponseWriter, req *http.Request) error {
	return node.ReplyJSON(w, req, r.checklist())
}

func (r *replica) checklist() *checklist.List {
	facts := checklist.Facts{Election: r.e, Status: r.status(), Missing: r.state.Missing(), Probes: r.prober.Latest()}
	for _, role := range []election.Role{election.Mixer, election.Registrar} {
		for i := 0; i < len(r.e.Cards(role)) && facts.Status.Phase == election.Final; i++ {
			p := election.Party{Role: role, Index: i}
			if _, err := os.Stat(r.erasedPath(p)); err == nil {
				facts.Erased = append(facts.Erased, p)
			}
		}
	}
	list := facts.List()
	list.Hosts = r.prober.Hosts()
	return list
}

func (r *replica) watchHosts(ctx context.Context) error {
	return r.prober.WatchHosts(ctx, r.node.Identity, func() election.Phase { return r.state.Summary().Phase }, r.log)
}

// serveErased notes a party's word that it has erased its secrets. The log has ended by then.
func (r *replica) serveErased(_ http.ResponseWriter, req *http.Request) error {
	if r.state.Summary().Phase != election.Final {
		return record.Problemf(election.TooEarly, "this replica has no result yet")
	}
	caller, _ := r.node.Caller(req)
	return durable.WriteFile(r.erasedPath(caller), nil, 0o644)
}

func (r *replica) erasedPath(p election.Party) string {
	return r.path(fmt.Sprintf("erased-%s-%d", p.Role, p.Index+1))
}
