package front

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
)

type caughtUp struct {
	Backend
	count int
}

func (b caughtUp) CatchUp(context.Context) (int, error) { return b.count, nil }

// A device cannot tell from its class's few entries that the front's list was full, and would miss later withdrawals, extensions and the close.
func TestAFullListDoesNotPassForAWholeOne(t *testing.T) {
	var config electiontest.Config
	for i := range 17 {
		config.Classes = append(config.Classes, election.ClassSpec{ID: fmt.Sprint("c", i), Title: "C", Weight: 1})
	}
	c := clustertest.New(t, config)
	for count, isWhole := range map[int]bool{boardapi.MaxListed - 1: true, boardapi.MaxListed: false} {
		f := New(node.New(c.Identity(election.Party{Role: election.Issuer}), c.Log()), caughtUp{count: count})
		f.files.Set(new(files))
		f.latest.Set(&view{Snapshot: &Snapshot{Poll: []byte("[]"), PollCount: count}, starts: new(starts)})
		get := func(path string) *httptest.ResponseRecorder {
			answer := httptest.NewRecorder()
			f.node.Public.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			return answer
		}
		for _, path := range []string{"/start", "/start?class=3"} {
			start, err := frontapi.ParseStart(get(path).Body.Bytes())
			if err != nil || (len(start.Poll) > 0) != isWhole {
				t.Errorf("with %d entries, %s is wrong about the poll: %v", count, path, err)
			}
		}
		if answer := get("/entries?class=3&kind=" + boardapi.KindList(boardapi.PollKinds(f.e))); (answer.Code == http.StatusOK) != isWhole {
			t.Errorf("with %d entries, the list is %s", count, answer.Body)
		}
	}
}
