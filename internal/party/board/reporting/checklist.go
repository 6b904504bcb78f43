package reporting

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
)

// ServeChecklist answers at checklist.Path.
func (r *Reporter) ServeChecklist(w http.ResponseWriter, req *http.Request) error {
	return node.ReplyJSON(w, req, r.checklist())
}

func (r *Reporter) checklist() *checklist.List {
	facts := checklist.Facts{Election: r.Election, Status: r.Status(), Missing: r.State.Missing(), Papers: r.State.PapersOwed(), Probes: r.prober.Latest()}
	facts.Undirected = r.State.AwaitsDirection()
	for _, role := range []election.Role{election.Mixer, election.Registrar} {
		for i := 0; i < len(r.Election.Cards(role)) && facts.Status.Phase == election.Final; i++ {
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

// Probe keeps asking after the other parties' addresses and clocks.
func (r *Reporter) Probe(ctx context.Context) error { return r.prober.Run(ctx, r.Node.Identity) }

// WatchHosts keeps checking the voting page at each of its addresses.
func (r *Reporter) WatchHosts(ctx context.Context) error {
	return r.prober.WatchHosts(ctx, r.Node.Identity, r.Node.DataDir, func() election.Phase { return r.State.Summary().Phase }, r.Node.Log)
}

// ServeErased notes a party's word that it has erased its secrets. The log has ended by then.
func (r *Reporter) ServeErased(_ http.ResponseWriter, req *http.Request) error {
	if r.State.Summary().Phase != election.Final {
		return remote.Problemf(election.TooEarly, "this replica has no result yet")
	}
	caller, _ := r.Node.Caller(req)
	return durable.WriteFile(r.erasedPath(caller), nil, 0o644)
}

func (r *Reporter) erasedPath(p election.Party) string {
	return filepath.Join(r.Node.DataDir, fmt.Sprintf("erased-%s-%d", p.Role, p.Index+1))
}
