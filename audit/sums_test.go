package audit_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// summedBallots is enough for a mixer to ask for sums.
const summedBallots = 1024

// fullSums is a group that counts the sums over a whole column that are made without windows.
type fullSums struct {
	group.Group
	count *atomic.Int64
}

func (g fullSums) MultiMulVarTime(dst group.Points, k []group.Scalar, p group.Points) {
	if len(k) == summedBallots {
		g.count.Add(1)
	}
	g.Group.MultiMulVarTime(dst, k, p)
}

// A summer is a replica that answers requests for sums.
type summer func(*http.Request) ([]byte, error)

func (s summer) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := s(r)
	recorder := httptest.NewRecorder()
	if errors.Is(err, verifier.ErrNoSums) {
		boardapi.WriteProblem(recorder, remote.Problemf(remote.NotFound, "%v", err))
	} else if err != nil {
		return nil, err
	}
	recorder.Body.Write(answer)
	return recorder.Result(), nil
}

func askSummers(summers ...summer) verifier.AskSums {
	var peers []remote.Peer
	for _, s := range summers {
		peers = append(peers, remote.Peer{URL: "http://replica.test", Client: &http.Client{Transport: s}})
	}
	return keyholder.AskReplicas(peers)
}

// A replica's verifier follows a live mix. So do some mixers' verifiers, each of which has replicas that fail in another way.
// The first three shuffles are right. The last mixer copies one ballot over another, and then shuffles again.
// One honest answer spares a mixer the full weighing, and no mixer waits for a silent replica.
func TestSumsChangeNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const honestDelay = time.Millisecond
		p := openPoll(t, electiontest.Config{Mixers: 4}, summedBallots)
		p.Close()
		replica := newRig(t, p, verifier.Config{Scope: verifier.ScopeCount, Store: must(chunk.OpenStore(t.TempDir())), KeepsSums: true})
		var forms [2]atomic.Bool
		var lies atomic.Int64
		sums := func(r *http.Request) ([]byte, error) {
			var sides []election.Hash
			for _, side := range r.URL.Query()["side"] {
				sides = append(sides, must(election.ParseHash(side)))
			}
			return replica.Sums(r.Context(), 0, sides)
		}
		honest := func(r *http.Request) ([]byte, error) {
			answer, err := sums(r)
			if err == nil {
				forms[answer[0]].Store(true)
			}
			time.Sleep(honestDelay)
			return answer, err
		}
		liar := func(r *http.Request) ([]byte, error) {
			answer, err := sums(r)
			if err == nil {
				answer[1] ^= 2
			}
			return answer, err
		}
		countedLiar := func(r *http.Request) ([]byte, error) {
			lies.Add(1)
			return liar(r)
		}
		silent := func(r *http.Request) ([]byte, error) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		down := func(*http.Request) ([]byte, error) { return nil, errors.New("connection refused") }
		empty := func(*http.Request) ([]byte, error) { return nil, nil }
		lacking := func(*http.Request) ([]byte, error) { return nil, verifier.ErrNoSums }
		fates := map[string][]summer{
			"true":                     {honest},
			"true after a lie":         {countedLiar, honest, silent},
			"true after a denial":      {lacking, honest, silent},
			"true among many failures": {silent, down, liar, down, honest},
			"lost":                     {down},
			"empty":                    {empty},
			"false":                    {liar},
			"none beside silence":      {silent, lacking, lacking},
		}
		defer time.Sleep(time.Minute) // The requests to silent replicas run out.
		rigs, full := map[string]*rig{"replica": replica}, map[string]*atomic.Int64{}
		for name, summers := range fates {
			ask := askSummers(summers...)
			full[name] = new(atomic.Int64)
			rigs[name] = newRig(t, p, verifier.Config{Store: must(chunk.OpenStore(t.TempDir())), AskSums: ask})
			plain := p.Group
			p.Group = fullSums{plain, full[name]}
			rigs[name].feed(len(p.Entries))
			p.Group = plain
		}
		post := func(c *election.Completion) election.Blob {
			p.PostShuffle(c)
			for _, r := range rigs {
				r.feed(len(p.Entries))
			}
			time.Sleep(5 * honestDelay)
			synctest.Wait()
			return c.Output
		}
		list := p.FirstList()
		for mixer := range 3 {
			list = post(p.NewShuffle(mixer, mixer, list, nil))
		}
		for name, count := range full {
			if (count.Load() == 0) != strings.HasPrefix(name, "true") {
				t.Errorf("%s: there were %d full sums", name, count.Load())
			}
			if s, _ := rigs[name].Stack(0).Status(); len(s.Chain) != 2 { // The third link waits for the next proof.
				t.Errorf("%s: %d links are verified", name, len(s.Chain))
			}
		}
		if lies.Load() != 1 {
			t.Errorf("a liar was asked %d times", lies.Load())
		}
		post(p.NewShuffle(3, 3, list, func(rows []byte) { copy(rows[:list.RowSize], rows[list.RowSize:]) }))
		post(p.NewShuffle(3, 3, list, nil))
		for name, r := range rigs {
			s := r.settle(len(p.Entries))
			if !s.Complete || len(s.Rejected) != 1 || s.Rejected[0].Party != "mixer:4" || s.Rejected[0].Check != "S15" {
				t.Errorf("%s: the links are %v, and rejected are %v", name, linksOf(s), s.Rejected)
			}
		}
		if !forms[0].Load() || !forms[1].Load() {
			t.Error("the replica never weighed a list for two sides together, or never singly")
		}
	})
}
