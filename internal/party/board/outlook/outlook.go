// Package outlook tells issuers and intake nodes when something that concerns all voters has changed, so that they need not keep asking.
package outlook

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// lookEvery is how often a Server looks at its replica, whose health also changes by the mere passing of time.
const lookEvery = 50 * time.Millisecond

// leastWanted newcomers a second are always greeted.
const leastWanted = 16

// A Server reads the other parts of a replica, and changes none.
type Server struct {
	State   *election.State
	Rest    *wait.Rest
	Joined  func() bool
	CanCast func() bool
	// Slow lists the replicas that are much slower than most.
	Slow func() []int
	// BallotsWait reports whether no intake node answers promptly.
	BallotsWait func() bool
	// ClaimsWait reports whether no issuer does.
	ClaimsWait func() bool

	// wanted is 0 for no limit.
	wanted  wait.Value[float64]
	current wait.Value[boardapi.Outlook]
	flow    flow
	// fewest is the outlook's field of that name, as it was at fewestAt.
	fewest   []byte
	fewestAt time.Time
}

// Run keeps the outlook up to date until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	// A replica that has restarted must not repeat a serial.
	last := boardapi.Outlook{Serial: uint64(rand.Uint32()) << 20}
	entries := map[string]int{}
	for next := int64(0); s.Rest.ForBeat(ctx, lookEvery, node.RestLook); {
		for _, notice := range s.State.Notices(next) {
			next = notice.Index + 1
			if slices.Contains(boardapi.PollKinds(s.State.Election()), notice.Entry.Kind()) {
				entries[notice.Entry.Kind().String()]++
			}
		}
		now := boardapi.Outlook{Serial: last.Serial}
		if s.Joined() {
			now = boardapi.Outlook{Serial: last.Serial, Joined: true, CanCast: s.CanCast(), Entries: maps.Clone(entries), Slow: s.Slow()}
			s.noteFewBallots(&now)
		}
		cutback := s.flow.cutback(s.State.Summary())
		if now.CanCast && s.BallotsWait() {
			now.Cutback = cutback
		}
		s.ration(now.CanCast && (s.BallotsWait() || s.ClaimsWait()))
		if !reflect.DeepEqual(now, last) {
			now.Serial++
			s.current.Set(now)
			last = now
		}
	}
	return nil
}

// ration sets Wanted, to a little less than this replica's share of the ballots while members wait.
func (s *Server) ration(membersWait bool) {
	wanted := 0.0
	if membersWait {
		wanted = max(0.9*float64(s.flow.ballots)/float64(len(s.State.Election().Replicas)), leastWanted)
	}
	s.wanted.Set(wanted)
}

// Wanted returns the newcomers a second that the replica should greet if it is short of processor time. While members
// wait further on, a visitor either takes time from their entries or comes to join their queue.
func (s *Server) Wanted() float64 { return cmp.Or(s.wanted.Load(), math.MaxInt32) }

// A flow compares the claims and the ballots of each second.
type flow struct {
	at      time.Time
	last    election.Summary
	ballots int
	percent int
}

// cutback returns the percentage by which claims must fall, to be a tenth fewer than the ballots. Those who wait to cast then become fewer.
// It is negative if claims may rise, and never 0.
func (f *flow) cutback(now election.Summary) int {
	if time.Since(f.at) >= time.Second {
		claims := max(now.Claims-f.last.Claims, 1)
		f.ballots = now.Ballots - f.last.Ballots
		f.percent = cmp.Or(max(100-90*f.ballots/claims, -100), 1)
		f.at = time.Now()
		f.last = now
	}
	return f.percent
}

// fewestEvery is how often the figures of many classes are renewed. One of them changes with almost every ballot.
const fewestEvery = time.Second

func (s *Server) noteFewBallots(outlook *boardapi.Outlook) {
	e := s.State.Election()
	if !e.HasSheets() || time.Since(s.fewestAt) >= fewestEvery {
		s.fewest, s.fewestAt = make([]byte, len(e.Classes)), time.Now()
		for class := range s.fewest {
			s.fewest[class] = byte(s.State.FewestBallots(class))
		}
	}
	if e.HasSheets() {
		outlook.Fewest = s.fewest
		return
	}
	outlook.FewBallots = map[int]int{}
	for class, fewest := range s.fewest {
		if fewest < election.EnoughBallots {
			outlook.FewBallots[class] = int(fewest)
		}
	}
}

// Serve answers GET /outlook.
func (s *Server) Serve(w http.ResponseWriter, req *http.Request) error {
	ctx, cancel := context.WithTimeout(req.Context(), wait.UntilBeat(hedge.Heartbeat))
	defer cancel()
	known := req.URL.Query().Get("after")
	outlook, _ := s.current.Until(ctx, func(o boardapi.Outlook) bool { return strconv.FormatUint(o.Serial, 10) != known })
	outlook.ClockMS = time.Now().UnixMilli()
	return node.ReplyJSON(w, req, outlook)
}
