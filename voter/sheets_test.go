package voter_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

const constituencies = 100

// startConstituencies opens a poll in which slot i votes in contest i alone.
func startConstituencies(t *testing.T) *votertest.Poll {
	p := votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) {
		model := m.Contests[1]
		m.Contests = nil
		for i := range constituencies {
			model.ID, model.Classes = fmt.Sprint("c", i), []string{fmt.Sprint("c", i)}
			m.Contests, m.ClassList = append(m.Contests, model), append(m.ClassList, election.ClassSpec{ID: model.ID, Title: model.ID, Weight: 1, OpenVotes: true})
		}
	})
	for i := range p.Registrars {
		must(registrar.Publish(p.Cluster().Ctx, p.Registrar(i), 0, constituencies, func(slot int) int { return slot }))
	}
	return p.Open()
}

func withdraw(p *votertest.Poll, contest int) {
	c := p.Cluster()
	for _, entry := range c.Agreed(&election.Withdraw{Contest: contest, Candidate: 1}) {
		c.Submit(c.Sign(entry))
	}
}

// A visitor is a member of the next constituency, who has read their ballot paper.
type visitor struct {
	*voter.Client
	wallet *voter.Wallet
	marks  voter.Marks
	// longest is the size of the longest answer other than the keys, which a hedged request can bring again at any time.
	longest atomic.Int64
}

func (v *visitor) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if !strings.HasPrefix(r.URL.Path, "/keys/") {
		v.longest.Store(max(v.longest.Load(), int64(len(body))))
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, err
}

func visit(t *testing.T, p *votertest.Poll) *visitor {
	ctx, codes, v := p.Cluster().Ctx, p.NextMember(), &visitor{marks: make(voter.Marks, constituencies)}
	own := codes[0].Slot
	for i := range codes {
		codes[i].Class = own
	}
	config := must(hedge.Retry(ctx, func() (voter.Config, error) {
		return voter.Start(ctx, p.URL(election.Issuer, 1), p.Fingerprint(), true)
	}))
	config.Class, config.HTTP = own, &http.Client{Transport: v}
	v.Client = must(hedge.Retry(ctx, func() (*voter.Client, error) { return voter.Connect(ctx, config) }))
	if known := slices.DeleteFunc(slices.Clone(v.Election().Contests), func(c voter.Contest) bool { return c.ID == "" }); len(known) != 1 {
		t.Fatalf("the device has %d contests", len(known))
	}
	v.wallet, v.marks[own] = must(v.Wallet(t.TempDir(), codes)), []int{2}
	v.wallet.Expect(must(v.Wording(ctx, "")), "")
	return v
}

func TestAWithdrawalConcernsOnlyTheMembersOfItsContest(t *testing.T) {
	t.Parallel()
	p := startConstituencies(t)
	ctx := p.Cluster().Ctx
	// Of each kind, one member claims at the cast, and one before the withdrawals.
	spared, sparedEarly, hit, hitEarly := visit(t, p), visit(t, p), visit(t, p), visit(t, p)
	must(sparedEarly.wallet.Claim(ctx))
	must(hitEarly.wallet.Claim(ctx))
	for contest := 2; contest < 22; contest++ {
		withdraw(p, contest)
	}
	for _, v := range []*visitor{hit, hitEarly} {
		if _, err := v.wallet.Vote(ctx, must(v.Encrypt(v.marks)), 0); !errors.Is(err, voter.ErrChanged) {
			t.Fatalf("a vote on a paper that has changed gave %v", err)
		}
		wording := must(v.Wording(ctx, ""))
		if len(wording.Withdrawn) != 1 {
			t.Errorf("the paper shows the withdrawals %v", wording.Withdrawn)
		}
		v.wallet.Expect(wording, "")
	}
	var receipt *voter.Receipt
	for _, v := range []*visitor{spared, sparedEarly, hit, hitEarly} {
		receipt = must(v.wallet.Vote(ctx, must(v.Encrypt(v.marks)), 0))
		must(v.WordingAtCast(ctx, ""))
		if v.longest.Load() > 5000 {
			t.Errorf("class %d got an answer of %d bytes, which has others' withdrawals", v.Class().Index, v.longest.Load())
		}
	}
	if _, _, err := voter.CheckReceipt(spared.Election(), receipt.Text()); err != nil {
		t.Errorf("a receipt of another class: %v", err)
	}
	if whole := must(voter.FetchElection(ctx, p.URL(election.Issuer, 0), p.Fingerprint(), true)); whole.Contests[constituencies-1].ID == "" {
		t.Error("FetchElection gives only the head")
	}
}

// A front that passed such a word on would keep every member who has reserved a ballot waiting for an entry that does not exist.
func TestAFrontRefusesAWordThatMisplacesAChange(t *testing.T) {
	t.Parallel()
	p := startConstituencies(t)
	c := p.Cluster()
	withdraw(p, 2)
	for _, changed := range [][]byte{{0, 2}, {0, 3}, {255, 255}, nil} {
		var latest boardapi.Latest
		for replica := range election.Majority(len(p.Replicas)) {
			latest.Words = append(latest.Words, boardapi.NewWord(p.Election, replica, c.Key(election.Board, replica).Signing(), nil, 2, changed...))
		}
		gatherer := &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path != boardapi.LatestPath {
				return http.DefaultTransport.RoundTrip(r)
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(latest))))}, nil
		})}
		board, kinds := boardapi.NewClient(p.Election, remote.Servers(gatherer, p.URL(election.Board, 0))), boardapi.PollKinds(p.Election)
		must(hedge.Retry(c.Ctx, func() ([]*voter.Receipt, error) { return board.Entries(c.Ctx, 0, 2, kinds...) }))
		if _, err := board.NewWatch(kinds...).Latest(c.Ctx, nil); (err == nil) != bytes.Equal(changed, []byte{0, 2}) {
			t.Errorf("a word with the changes %v gives %v", changed, err)
		}
	}
}
