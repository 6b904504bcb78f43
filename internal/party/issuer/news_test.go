package issuer_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

func TestAnIssuerProvesEachEntryAboutThePollThatAVoterLacks(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall).Open()
	c, verifier := p.Cluster(), record.NewVerifier(p.Election)
	ask := func(known int, id election.Hash) (kinds []election.Kind, err error) {
		url := fmt.Sprintf("%s/entries?kind=%s&known=%d&election=%s", p.URL(election.Issuer, 0), boardapi.KindList(boardapi.PollKinds(p.Election)), known, id)
		body, err := remote.Call(c.Ctx, http.DefaultClient, url, nil, 1<<20, time.Minute)
		var texts []string
		if err == nil {
			err = json.Unmarshal(body, &texts)
		}
		for _, text := range texts {
			kinds = append(kinds, election.Kind(must(verifier.Receipt([]byte(text))).Entry[0]))
		}
		return kinds, err
	}
	watch := node.New(c.Identity(election.Party{Role: election.Issuer}), c.Log()).Board.NewWatch(boardapi.PollKinds(p.Election)...)
	go func() { _ = watch.Run(t.Context()) }() // It never fails.
	await := func(want ...election.Kind) {
		t.Helper()
		news, _ := watch.News.Until(c.Ctx, func(news boardapi.News) bool { return news.Count == len(want) })
		if news.Polling == slices.Contains(want, election.KindClose) {
			t.Errorf("after %v, a watch says that the poll is open: %v", want, news.Polling)
		}
		for try := 0; ; try++ {
			if kinds, _ := ask(len(want)-1, p.ID); slices.Equal(kinds, want) {
				break
			}
			c.Check(hedge.Pause(c.Ctx, try))
		}
		if kinds, err := ask(len(want), p.ID); err != nil || kinds != nil {
			t.Errorf("a voter who knows all was told %v (%v)", kinds, err)
		}
	}
	await(election.KindOpen)
	c.Submit(c.Sign(&election.Extend{Deadline: p.Closes + 60}))
	await(election.KindOpen, election.KindExtend)
	p.Restart(election.Issuer, 0)
	await(election.KindOpen, election.KindExtend)
	p.Close()
	await(election.KindOpen, election.KindExtend, election.KindStop, election.KindLastCall, election.KindClose)
	if _, err := ask(0, election.Hash{1}); err == nil {
		t.Error("the issuer answered for another election")
	}
}

func TestAnIssuerPassesOnNoListThatLacksWhatItHasRead(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	files := maps.Clone(b.shown[0].Load().files)
	files["entries"] = []byte("[]")
	b.shown[0].Store(&branch{b.opened, files})
	url := fmt.Sprintf("%s/entries?kind=%s&known=0&election=%s", b.Network.URLs(b.Election, election.Issuer)[0], boardapi.KindList(boardapi.PollKinds(b.Election)), b.ID)
	if body, err := remote.Call(b.Ctx, http.DefaultClient, url, nil, 1<<20, time.Minute); err == nil {
		t.Errorf("the issuer has read the opening, and answered %s", body)
	}
}

func TestAnIssuerThatIsCutOffDoesNotSayThatNothingIsNew(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	url := fmt.Sprintf("%s/entries?kind=%s&known=1&election=%s", b.Network.URLs(b.Election, election.Issuer)[0], boardapi.KindList(boardapi.PollKinds(b.Election)), b.ID)
	ask := func() ([]byte, error) { return remote.Call(b.Ctx, http.DefaultClient, url, nil, 1<<20, time.Minute) }
	must(hedge.Retry(b.Ctx, ask))
	// It still hears one replica, which may lag or lie.
	for i := 1; i < len(b.Replicas); i++ {
		b.StopNode(election.Party{Role: election.Board, Index: i})
	}
	time.Sleep(1100 * time.Millisecond)
	if body, err := ask(); err == nil {
		t.Errorf("the issuer answered %s", body)
	}
}
