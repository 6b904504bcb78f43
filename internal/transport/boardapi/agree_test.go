package boardapi_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record/recordtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

func TestOneReplicaThatClaimsTheLongestLogIsNotBelieved(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{}).Election
	replica := func(size int64, members int) remote.Peer {
		return recordtest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
			var answer any = election.Proposal{Size: size, Members: []int{members}}
			if r.URL.Path == "/status" {
				answer = boardapi.Status{Replica: election.Party{Role: election.Board}, Joined: true, Summary: election.Summary{Size: size, Members: members}}
			}
			_ = json.NewEncoder(w).Encode(answer)
		})
	}
	current, lagging := replica(50, 30), replica(40, 20)
	for name, replicas := range map[string][]remote.Peer{
		"no liar":                     {lagging, lagging, current, current, current},
		"a liar":                      {replica(99, 31), current, current, current, lagging},
		"a liar who copies a laggard": {replica(99, 20), lagging, current, current, current},
		"one replica":                 {current},
	} {
		t.Run(name+", for the roll", func(t *testing.T) {
			t.Parallel()
			if got := must(boardapi.NewClient(e, replicas).Proposal(t.Context())).Total(); got != 30 {
				t.Errorf("the roll has %d members", got)
			}
		})
		t.Run(name+", for the status", func(t *testing.T) {
			t.Parallel()
			if got := must(boardapi.BestStatus(t.Context(), replicas)).Members; got != 30 {
				t.Errorf("the status gives %d members", got)
			}
		})
	}
}

func TestOneReplicaCannotHideAnOutage(t *testing.T) {
	replica := func(size int64, outage ...string) remote.Peer {
		return recordtest.Serve(t, func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(boardapi.Status{Replica: election.Party{Role: election.Board}, Joined: true, Summary: election.Summary{Size: size}, Outage: outage})
		})
	}
	if must(boardapi.BestStatus(t.Context(), []remote.Peer{replica(99), replica(50, "issuers"), replica(50, "issuers")})).Outage == nil {
		t.Error("the liar was believed")
	}
}

func TestTheRollIsNotTakenFromReplicasThatMayLag(t *testing.T) {
	t.Parallel()
	e := electiontest.New(t, electiontest.Config{Replicas: 5}).Election
	lagging := recordtest.Serve(t, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(election.Proposal{Size: 40, Members: []int{20}})
	})
	down := recordtest.Serve(t, http.NotFound)
	for _, replicas := range [][]remote.Peer{{lagging, lagging, down, down, down}, {down, down, down, down, down}} {
		if got, err := boardapi.NewClient(e, replicas).Proposal(t.Context()); !errors.Is(err, boardapi.ErrTooFew) {
			t.Errorf("got %v and %v", got, err)
		}
	}
}
