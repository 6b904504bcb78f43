package boardapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/recordtest"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// An intake node tells a member of the changes in its watch's news, and the device asks nobody else once it has cast.
func TestAnIntakeNodeHearsOfAChangeAfterAThousandOthers(t *testing.T) {
	bugtest.Expect(t, "journal/voting/bugs/change-beyond-a-fronts-list.md", "the news lacks the latest change")
	const changes = boardapi.MaxListed + 1
	p := electiontest.New(t, electiontest.Config{})
	b := recordtest.NewBoard(p, "entry", 1)
	for i := range changes {
		b.Add(p.Sign(&election.Correct{Number: 1, Text: fmt.Sprint("Title ", i)}))
	}
	texts := []string{""}
	for index := range changes {
		texts = append(texts, string(b.Receipt(1+index).Text()))
	}
	replica := recordtest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		var answer any = boardapi.Outlook{Joined: true, Entries: map[string]int{election.KindCorrect.String(): changes}}
		if from, err := strconv.Atoi(r.FormValue("from")); err == nil {
			from = max(from, 1)
			answer = texts[from:min(from+boardapi.MaxListed, len(texts))]
		}
		_ = json.NewEncoder(w).Encode(answer) // The watch may have stopped.
	})
	watch := boardapi.NewClient(p.Election, []remote.Peer{replica}).NewWatch(election.KindWithdraw, election.KindCorrect)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { must(0, watch.Run(ctx)) })
	news, _ := watch.News.Until(ctx, func(n boardapi.News) bool { return n.Heard > 0 })
	stop()
	running.Wait()
	if held := must(boardapi.ReadList(record.NewVerifier(p.Election), news.Receipts, 0)); held[len(held)-1].Index != changes {
		t.Error("the news lacks the latest change")
	}
}
