package voter_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

// A cut is a set of faults. The links are those from one issuer to another.
type cut struct {
	issuers, intakes []int
	links            [][2]int
	// replicas is set if members reach none.
	replicas bool
	// deadReplicas and mixers are stopped, as the issuers and intakes are.
	deadReplicas, mixers []int
}

func randomCut(random *rand.Rand, e *election.Election) (c cut) {
	c.issuers = random.Perm(len(e.Issuers))[:random.IntN(len(e.Issuers)/2+2)]
	c.intakes = random.Perm(len(e.Intakes))[:random.IntN(len(e.Intakes)+1)]
	c.replicas = random.IntN(2) == 0
	share := random.Float64()
	for from := range e.Issuers {
		for to := range e.Issuers {
			if from != to && random.Float64() < share {
				c.links = append(c.links, [2]int{from, to})
			}
		}
	}
	return c
}

// allowsAVote says what is promised: the board's quorum, one intake node, and one issuer that serves members and reaches a threshold.
func (c cut) allowsAVote(e *election.Election) bool {
	// Three replicas are a quorum, and so are two with both mixers.
	if len(c.deadReplicas) > 1 || len(c.deadReplicas) == 1 && len(c.mixers) > 0 {
		return false
	}
	for from := range e.Issuers {
		shares := 0
		for to := range e.Issuers {
			if !slices.Contains(c.issuers, to) && !slices.Contains(c.links, [2]int{from, to}) {
				shares++
			}
		}
		if e.ServesMembers(election.Party{Role: election.Issuer, Index: from}) && !slices.Contains(c.issuers, from) && shares >= e.IssuerThreshold {
			return len(c.intakes) < len(e.Intakes)
		}
	}
	return false
}

// serving returns the layout in which only the first few of five groups serve members.
func serving(groups int) func(*election.Manifest) {
	return func(m *election.Manifest) {
		for i := groups; i < len(m.Issuers); i++ {
			m.Issuers[i].Name = m.Intakes[(i-groups)%len(m.Intakes)].Name
			if !slices.Contains(m.BallotsOnly, m.Issuers[i].Name) {
				m.BallotsOnly = append(m.BallotsOnly, m.Issuers[i].Name)
			}
			if i < len(m.Replicas) {
				m.Replicas[i].Name = m.Issuers[i].Name
			}
		}
	}
}

func TestCanVoteAgreesWithWhatANewAndAReservedMemberGet(t *testing.T) {
	t.Parallel()
	const cuts = 6
	for _, groups := range []int{5, 4, 2, 1} {
		t.Run(fmt.Sprint(groups, " serve members"), func(t *testing.T) {
			t.Parallel()
			b := newSession(t, votertest.Start(t, election.TestSmall, serving(groups)).Open())
			random := rand.New(rand.NewPCG(uint64(groups), 0))
			for i := range cuts {
				// Every other cut allows a vote, and most of the rest leave an intake node, since that outage is easy to see.
				c := randomCut(random, b.Poll.Election)
				for c.allowsAVote(b.Poll.Election) != (i%2 == 0) || (len(c.intakes) == len(b.Intakes)) != (i == 1) {
					c = randomCut(random, b.Poll.Election)
				}
				tryCut(t, b, c)
			}
		})
		t.Run(fmt.Sprint(groups, " serve members, and replicas stop"), func(t *testing.T) {
			t.Parallel()
			b := newSession(t, votertest.Start(t, election.TestSmall, serving(groups)).Open())
			b.StartWitnesses()
			random := rand.New(rand.NewPCG(uint64(groups), 1))
			for _, down := range []struct{ replicas, mixers int }{{1, 0}, {1, 1}, {1, 0}, {2, 0}, {0, 2}} {
				c := randomCut(random, b.Poll.Election)
				for !c.allowsAVote(b.Poll.Election) {
					c = randomCut(random, b.Poll.Election)
				}
				c.deadReplicas = random.Perm(len(b.Replicas))[:down.replicas]
				c.mixers = random.Perm(len(b.Mixers))[:down.mixers]
				tryCut(t, b, c)
			}
		})
	}
}

func tryCut(t *testing.T, b session, c cut) {
	awaitCanVote(t, b, cut{})
	device := deviceWith(b, func(r *http.Request) (*http.Response, error) {
		if c.replicas && slices.Contains(b.Network.URLs(b.Poll.Election, election.Board), "http://"+r.URL.Host) {
			return nil, errors.New("no route")
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	members := []*voter.Wallet{reviewed(t, device, b.NextMember()), reviewed(t, device, b.NextMember())}
	must(members[1].Claim(b.ctx))
	for _, i := range c.issuers {
		defer b.Stop(election.Issuer, i)()
	}
	for _, i := range c.intakes {
		defer b.Stop(election.Intake, i)()
	}
	for _, i := range c.deadReplicas {
		defer b.Stop(election.Board, i)()
	}
	for _, i := range c.mixers {
		defer b.Stop(election.Mixer, i)()
	}
	b.CutIssuers(c.links)
	defer b.CutIssuers(nil)

	awaitCanVote(t, b, c)
	ctx, allowed := b.ctx, c.allowsAVote(b.Poll.Election)
	if !allowed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, hedge.AnswerTime)
		defer cancel()
		if len(c.intakes) < len(b.Intakes) {
			members = members[:1] // One who has a credential needs no issuer, and may do better than /can-vote says.
		}
	}
	together(len(members), func(i int) {
		if _, err := members[i].Vote(ctx, must(b.Encrypt(someMarks)), 0); (err == nil) != allowed {
			t.Errorf("under %+v, /can-vote says %v, and a member (reserved: %v) gets %v", c, allowed, i == 1, err)
		}
	})
}

// awaitCanVote waits until every running replica gives the right answer for a cut, although nobody has tried to vote under it.
func awaitCanVote(t *testing.T, b session, c cut) {
	for i := range b.Replicas {
		if slices.Contains(c.deadReplicas, i) {
			continue
		}
		_, err := hedge.Retry(b.ctx, func() (int, error) {
			_, refusal := remote.Call(b.ctx, http.DefaultClient, b.URL(election.Board, i)+"/can-vote", nil, 1<<10, time.Minute)
			if (refusal == nil) != c.allowsAVote(b.Poll.Election) {
				return 0, errors.Join(errors.New("the answer is wrong"), refusal)
			}
			return 0, b.ctx.Err()
		})
		if err != nil {
			t.Fatalf("under %+v, at replica %d: %v", c, i+1, err)
		}
	}
}
