package node

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
)

func TestAPeerCannotSendARequestOnToAnotherServer(t *testing.T) {
	p := newPlace(t)
	private := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("a server that holds no pinned key got %s %s", r.Method, r.URL)
	}))
	defer private.Close()
	liar := p.node(election.Board, "http://127.0.0.1:0")
	liar.Private.HandleFunc("POST /submit", func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, private.URL+"/any/path?any=query", http.StatusTemporaryRedirect)
	})
	p.serve(liar, Front{})
	peer := p.node(election.Officer, "").Peer(election.Party{Role: election.Board})
	if _, err := remote.Call(t.Context(), peer.Client, peer.URL+"/submit", []byte("entry"), 100, time.Minute); err == nil {
		t.Error("its answer was taken for the replica's")
	}
}

func TestANewNameThatLeadsToThisMachineIsNotDialled(t *testing.T) {
	local := httptest.NewServer(http.NotFoundHandler())
	defer local.Close()
	name := strings.Replace(local.Listener.Addr().String(), "127.0.0.1", "localhost", 1)
	mover := election.Party{Role: election.Board, Index: 1}
	n, _ := replicaWithFronts(t, &addressbook.Network{Nodes: map[election.Party]addressbook.Address{
		{Role: election.Board}: {Public: "https://203.0.113.7", Peer: "203.0.113.7:1"},
		mover:                  {Public: "http://" + name, Peer: name, Moved: 1, PeerRenamed: true},
	}})
	if _, err := n.Dial(t.Context(), mover); !errors.Is(err, remote.ErrTooLocal) {
		t.Errorf("dialling its peer address gave %v", err)
	}
	if err := n.AskHealth(t.Context(), mover); !errors.Is(err, remote.ErrTooLocal) {
		t.Errorf("asking its public URL gave %v", err)
	}
	for self, refused := range map[election.Party]bool{n.Self: true, mover: false} {
		command := &Identity{Election: n.Election, Network: n.Network, Self: self}
		_, err := remote.Call(t.Context(), command.Guard().Direct(), "http://"+name, nil, 100, time.Minute)
		if errors.Is(err, remote.ErrTooLocal) != refused {
			t.Errorf("a command of %s gave %v", self, err)
		}
	}
}

func TestOnlyAPartyGetsThePeerAddresses(t *testing.T) {
	p := newPlace(t)
	n := p.node(election.Board, "")
	named, stranger := p.poll.Key(election.Mixer, 0), electiontest.New(t, electiontest.Config{}).Key(election.Issuer, 0)
	for signer, want := range map[string]bool{string(named.Signing()): true, string(stranger.Signing()): false} {
		key, answer := named.Card().SigningKey, httptest.NewRecorder()
		proof := append(key[:], ed25519.Sign([]byte(signer), []byte("hustings/v3/address-book\x00"+n.Election.ID.String()))...)
		n.Answer(n.serveBook)(answer, httptest.NewRequest(http.MethodPost, identity.BookPath, bytes.NewReader(proof)))
		if bytes.Contains(answer.Body.Bytes(), []byte(n.PeerListener.Addr().String())) != want {
			t.Errorf("got %d %.80s", answer.Code, answer.Body)
		}
	}
}
