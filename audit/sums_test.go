package audit_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/testkit/electiontest"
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

// A replica's verifier follows a live mix. So do some mixers' verifiers, whose answers from it meet different fates.
// The first three shuffles are right. The last mixer copies one ballot over another, and then shuffles again.
func TestSumsChangeNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := openPoll(t, electiontest.Config{Mixers: 4}, summedBallots)
		p.Close()
		replica := newRig(t, p, verifier.Config{Scope: verifier.ScopeCount, Store: must(chunk.OpenStore(t.TempDir())), KeepsSums: true})
		var forms [2]atomic.Bool
		fates := map[string]func(answer []byte) ([]byte, error){
			"true": func(answer []byte) ([]byte, error) {
				forms[answer[0]].Store(true)
				return answer, nil
			},
			"lost":  func([]byte) ([]byte, error) { return nil, errors.New("no replica answered") },
			"empty": func([]byte) ([]byte, error) { return []byte{}, nil },
			"false": func(answer []byte) ([]byte, error) {
				answer[1] ^= 2
				return answer, nil
			},
		}
		rigs, full := map[string]*rig{"replica": replica}, map[string]*atomic.Int64{}
		for name, fate := range fates {
			ask := func(ctx context.Context, box int, sides []election.Hash, _ int, timeout time.Duration) ([]byte, error) {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				answer, err := replica.Boxes[box].Sums(ctx, sides)
				if err != nil {
					return nil, err
				}
				return fate(answer)
			}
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
			synctest.Wait()
			return c.Output
		}
		list := p.FirstList()
		for mixer := range 3 {
			list = post(p.NewShuffle(mixer, mixer, list, nil))
		}
		for name, count := range full {
			if (count.Load() == 0) != (name == "true") {
				t.Errorf("%s sums led to %d full ones", name, count.Load())
			}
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
