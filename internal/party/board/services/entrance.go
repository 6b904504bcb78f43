package services

import (
	"context"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
	"hustings/internal/server/site"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

// The entrance is what a member needs before they reach the nodes: a host of the page, and perhaps sign-in.
// One party can shut it, so its outages put off the close only for a limited time.

// entrancePoll is the pause between two looks at the entrance.
const entrancePoll, restingEntrancePoll = 3 * time.Second, 15 * time.Second

// An entrance is what the last look found.
type entrance struct {
	// hostsDown has an element for each of the manifest's page addresses.
	hostsDown []bool
	// noSignIn holds the registrars whose members cannot sign in.
	noSignIn []election.Owed
}

// portals returns the code pages at which members sign in.
func (w *Watch) portals() []election.CodePage {
	return slices.DeleteFunc(slices.Clone(w.e.CodePages), func(page election.CodePage) bool { return page.Portal == "" })
}

func (w *Watch) watchEntrance(ctx context.Context) {
	portals := w.portals()
	for again := true; again && w.state.Summary().Phase < election.Mixing; again = w.node.Rest.Sleep(ctx, entrancePoll, restingEntrancePoll) {
		found := new(entrance)
		found.hostsDown, _ = parallel.Map(w.e.PageAddresses, func(address string) (bool, error) {
			return checklist.AskHost(ctx, remote.Onlooker, address, w.e.Page) != nil, nil
		})
		for i, page := range checklist.AskCodePages(ctx, remote.Onlooker, portals) {
			if page.Err != nil {
				registrar := election.Party{Role: election.Registrar, Index: portals[i].Registrar}
				found.noSignIn = append(found.noSignIn, election.Owed{Party: registrar, What: "let members sign in"})
			}
		}
		w.entrance.Set(found)
	}
}

// NoSignIn returns the registrars whose members cannot sign in.
func (w *Watch) NoSignIn() []election.Owed {
	if found := w.entrance.Load(); found != nil {
		return found.noSignIn
	}
	return nil
}

// NoHost reports whether every link in some member's letter is dead.
func (w *Watch) NoHost() bool {
	if len(w.e.PageAddresses) > 0 {
		found := w.entrance.Load()
		return found != nil && site.Strands(found.hostsDown, nil)
	}
	var down []bool
	var moved []int
	for _, n := range w.Issuers.nodes {
		if n.listed && n.servesMembers {
			if w.node.Addresses().Nodes[n.party].Unapproved() {
				moved = append(moved, len(down))
			}
			down = append(down, n.silence() != "")
		}
	}
	return site.Strands(down, moved)
}
