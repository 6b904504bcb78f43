package officer_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/frontapi"
)

// An issuer answers such a question only once it has read that closing time. Until then it would call a member late.
func TestAnExtensionWaitsForEveryIssuer(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall)
	closing := p.Closes + 600
	var asked sync.Map
	book := *p.Network
	book.Nodes = maps.Clone(book.Nodes)
	for i := range p.Issuers {
		door := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == frontapi.DoorPath && r.URL.Query().Get(frontapi.ClosingQuery) == fmt.Sprint(closing) {
				asked.Store(i, true)
			}
		}))
		defer door.Close()
		book.Nodes[election.Party{Role: election.Issuer, Index: i}] = addressbook.Address{Public: door.URL}
	}
	id, err := identity.New(p.Election, &book, p.Cluster().Officer.Key, election.Officer)
	if err == nil {
		err = officer.Change{Entry: &election.Extend{Deadline: closing}}.Make(t.Context(), id)
	}
	if err != nil {
		t.Fatal(err)
	}
	for i := range p.Issuers {
		if _, ok := asked.Load(i); !ok {
			t.Errorf("the extension was confirmed before issuer %d had read it", i+1)
		}
	}
}
