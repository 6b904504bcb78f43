package identity

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

// books serves the true address book at every replica's public URL but the first, and what lie makes of it there.
func books(t *testing.T, lie func(*addressbook.Network)) (*electiontest.Poll, *addressbook.Network) {
	p := electiontest.New(t, electiontest.Config{Replicas: 5})
	network := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		book := &addressbook.Network{Version: network.Version, Nodes: maps.Clone(network.Nodes)}
		if r.URL.Path == "/board-1"+BookPath {
			lie(book)
		}
		_, _ = w.Write(book.Bytes())
	}))
	t.Cleanup(host.Close)
	for _, role := range []election.Role{election.Board, election.Issuer, election.Intake, election.Mixer} {
		for i := range p.Cards(role) {
			who, address := election.Party{Role: role, Index: i}, addressbook.Address{}
			if role == election.Intake {
				address.Public = p.IntakeAddresses[i]
			} else if addressbook.ServesVoters(role) {
				address.Public = fmt.Sprintf("%s/%s-%d", host.URL, role, i+1)
			}
			if role == election.Board || role == election.Mixer {
				address.Peer = "true.invalid:1"
			}
			network.Nodes[who] = address.Signed(role, p.Key(role, i).Signing())
		}
	}
	return p, network
}

func TestARestoredPartyTakesNoAddressOnOneReplicasWord(t *testing.T) {
	mixer := election.Party{Role: election.Mixer}
	for name, lie := range map[string]func(*addressbook.Network){
		"a false peer address":      func(n *addressbook.Network) { n.Nodes[mixer] = addressbook.Address{Peer: "false.invalid:1"} },
		"a move that nobody signed": func(n *addressbook.Network) { n.Nodes[mixer] = addressbook.Address{Peer: "false.invalid:1", Moved: 1} },
		"a party left out":          func(n *addressbook.Network) { delete(n.Nodes, mixer) },
	} {
		p, network := books(t, lie)
		got := must(FetchAddresses(t.Context(), p.Election, p.Key(election.Issuer, 0), network.URLs(p.Election, election.Board)[0]))
		if !bytes.Equal(got.Bytes(), network.Bytes()) {
			t.Errorf("after %s, the mixer is at %+v", name, got.Nodes[mixer])
		}
	}
}

func TestAPartyWithoutANodeLearnsOfMovesAtPublicURLs(t *testing.T) {
	p, network := books(t, func(*addressbook.Network) {})
	officer := must(New(p.Election, must(addressbook.ParseNetwork(network.Bytes())), p.Key(election.Officer, 0), election.Officer))
	officer.book.file = filepath.Join(t.TempDir(), "network.json")
	mover := election.Party{Role: election.Board, Index: 2}
	to := addressbook.Address{Public: network.Nodes[mover].Public + "-moved"}
	*network = *must(network.Move(p.Election, mover, p.Key(election.Board, 2).Signing(), to, time.Now()))
	if err := officer.LearnMoves(t.Context()); err != nil || must(addressbook.ReadNetwork(officer.book.file)).Nodes[mover].Public != to.Public {
		t.Errorf("the move is not stored: %v", err)
	}
}

func TestABookThatIsStoredIsNotWrittenAgain(t *testing.T) {
	p, network := books(t, nil)
	id := must(New(p.Election, network, p.Key(election.Intake, 0), election.Intake))
	id.book.file = filepath.Join(t.TempDir(), "network.json")
	store := func() os.FileInfo { return must(os.Stat(must(id.book.file, id.StoreBook()))) }
	if first, second := store(), store(); !os.SameFile(first, second) {
		t.Error("it is, so a full disk would stop the node")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
