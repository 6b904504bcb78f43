package services

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/planttest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/remote"
	"hustings/internal/transport/testvote"
)

// A state is how a made-up node answers.
type state int

const (
	well state = iota
	// crowded tells members to wait, which is no failure.
	crowded
	// occupied has a stamped member to come.
	occupied
	// Those from here on pass no claim or ballot. The first two still give stamps.
	shut
	// cheating brings too few signatures, or an old checkpoint.
	cheating
	// sluggish would give a stamp, but takes too long over the start that comes before it.
	sluggish
	// stampless passes nobody on either.
	stampless
	dead
	mute
	states
)

const logSize = 9

// A world is five issuers and three intake nodes, which answer in memory.
type world struct {
	*electiontest.Poll
	nodes map[election.Party]state
}

func (w *world) visit(_ context.Context, to election.Party, use func(remote.Peer) error) error {
	return use(remote.Peer{URL: "https://node.example", Client: &http.Client{Transport: madeUp{w, w.nodes[to]}}})
}

type madeUp struct {
	*world
	state state
}

func (n madeUp) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.Context().Err() != nil:
		return nil, r.Context().Err()
	case n.state == dead:
		return nil, errors.New("no route")
	case n.state == mute, n.state == sluggish && r.URL.Path == "/start":
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	time.Sleep(10 * time.Millisecond)
	answer, err := n.answer(r)
	w := httptest.NewRecorder()
	_, _ = w.Write(answer) // A recorder takes all.
	return w.Result(), err
}

func (n madeUp) answer(r *http.Request) ([]byte, error) {
	switch r.URL.Path {
	case frontapi.DoorPath:
		return json.Marshal(frontapi.Door{Stamps: n.state != stampless, Empty: n.state != occupied})
	case "/start":
		return new(frontapi.Start).Bytes(), nil
	case "/ready":
		turns := map[state]frontapi.Turn{well: frontapi.Go, occupied: frontapi.Go, cheating: frontapi.Go, crowded: frontapi.Wait}
		return json.Marshal(frontapi.Ready{Turn: cmp.Or(turns[n.state], frontapi.Shut)})
	case testvote.BallotPath:
		if n.state >= shut {
			return n.Checkpoint(tlog.Tree{N: logSize - 1}).Note, nil
		}
		return n.Checkpoint(tlog.Tree{N: logSize}).Note, nil
	}
	ticket, err := testvote.TicketOf(n.Election, r)
	if err != nil {
		return nil, err
	}
	signatures := testvote.Signatures{}
	for i := range n.IssuerThreshold {
		signatures[i] = ticket.Sign(n.Election, n.Key(election.Issuer, i).Signing())
	}
	if n.state == cheating {
		signatures[0] = signatures[1]
	}
	return json.Marshal(signatures)
}

func (w *world) count(role election.Role, among ...state) (n int) {
	for p, s := range w.nodes {
		if p.Role == role && slices.Contains(among, s) {
			n++
		}
	}
	return n
}

func (w *world) newWatch(t *testing.T) *Watch {
	network := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	for p := range w.Parties() {
		network.Nodes[p] = addressbook.Address{Peer: "peer.example:1", Public: "https://node.example"}
	}
	id, err := identity.New(w.Election, network, w.Key(election.Board, 0), election.Board)
	if err != nil {
		t.Fatal(err)
	}
	return New(node.New(id, slog.New(slog.DiscardHandler)), nil, w.State, nil, w.visit)
}

func TestATestVoteFindsWhatAMemberWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{Poll: electiontest.New(t, electiontest.Config{Issuers: 5, Intakes: 3})}
		watch := w.newWatch(t)
		for seed := range uint64(1000) {
			random := rand.New(rand.NewPCG(seed, 0))
			w.nodes = map[election.Party]state{}
			faulty := random.Float64()
			for _, n := range slices.Concat(watch.Issuers.nodes, watch.Intakes.nodes) {
				w.nodes[n.party] = well
				if random.Float64() < faulty {
					w.nodes[n.party] = state(random.IntN(int(states)))
				}
			}
			began := time.Now()
			ticket := testvote.NewTicket(w.Election, 0, w.Key(election.Board, 0).Signing(), logSize)
			test := watch.TestVote(t.Context(), ticket, election.Schedule{Phase: election.Voting})
			if broken := w.check(test, time.Since(began)); broken != "" {
				t.Fatalf("seed %d: %s, with %v: %+v", seed, broken, w.nodes, test)
			}
		}
	})
}

// check names the invariant that a test's outcome breaks. Every letter has links to three of the five issuers.
func (w *world) check(test Test, took time.Duration) string {
	stamping := w.count(election.Issuer, well, crowded, occupied, shut, cheating)
	signing := w.count(election.Issuer, well, crowded, occupied)
	saving := w.count(election.Intake, well, crowded, occupied)
	switch {
	case stamping >= 3 && test.Entrance != nil:
		return "two doors bar the entrance"
	case stamping < 2 && test.Entrance == nil:
		return "some letters lead to no stamp, and the entrance passes"
	case signing >= 3 && saving > 0 && test.Path != nil:
		return "a member could vote, and the test fails"
	case (signing == 0 || saving == 0) && test.Path == nil:
		return "no member could vote, and the test passes"
	case test.Empty != (w.count(election.Issuer, occupied, sluggish, stampless, dead, mute) == 0):
		return "Empty is not the word of every door"
	case took > testvote.Timeout:
		return fmt.Sprint("it takes ", took)
	case test.Entrance == nil && test.Path == nil && w.count(election.Issuer, occupied) > 0 && took > time.Second:
		return "it waits for a silent node that cannot matter"
	}
	return ""
}

func TestPlantedBugsInTheTestVoteAreCaught(t *testing.T) {
	const own, wire = "testvote.go", "../../../transport/testvote/testvote.go"
	for name, bug := range map[string]planttest.Bug{
		"most doors make it empty":    {File: own, Right: "f.empty == len(f.doors)", Wrong: "2*f.empty > len(f.doors)"},
		"one door is tried":           {File: own, Right: "max(leastDoors, election.Majority(len(tried)))", Wrong: "1"},
		"a wait is a failure":         {File: own, Right: " && ready.Turn != frontapi.Wait", Wrong: ""},
		"a door need give no stamp":   {File: own, Right: "if !stamps {", Wrong: "if !stamps && false {"},
		"the start is not tested":     {File: own, Right: `"/start?slot=0"`, Wrong: "frontapi.DoorPath"},
		"an old checkpoint will do":   {File: wire, Right: "c.N < t.size()", Wrong: "false"},
		"any signature is an issuers": {File: wire, Right: "if t.IsSigned(e, issuer, signature) {", Wrong: "if issuer < len(signature) {"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug.Fails(t, "-run", "TestATestVoteFindsWhatAMemberWould", ".")
		})
	}
}
