package node

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// This file says what a front's key admits. A replica takes submissions and public reads from ballot
// fronts, and an issuer takes its own claim fronts. No route that asks for a party's role takes a front.

const (
	// At a replica, the requests of one group's fronts may hold quotaHeld bytes, and bring quotaRate bytes a second.
	// That rate is about 100,000 small ballots. Each request counts as at least leastRequest.
	quotaHeld, quotaRate, leastRequest = 2 * boardapi.MaxSubmissionSize, 32 << 20, 8 << 10
)

// These are "busy", so that a front passes no refusal of itself on as one of a member's entry.
var (
	errNotOnRoster = remote.Problemf(remote.Busy, "this front's party has removed it")
	errOverQuota   = remote.Problemf(remote.Busy, "this group's fronts are over their quota")
)

type quota struct {
	held *semaphore.Weighted
	rate *rate.Limiter
}

// frontGuard is the part of a node that stands between fronts and their routes.
type frontGuard struct {
	quotas   map[election.Party]quota
	requests *prometheus.CounterVec
}

func (n *Node) guardFronts() {
	n.guard.requests = promauto.With(n.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hustings_front_requests_total", Help: "Fronts' requests to this node, by their party and the outcome: taken, removed or over-quota.",
	}, []string{"party", "outcome"})
	n.Fronts.HandleFunc("/", n.Answer(func(http.ResponseWriter, *http.Request) error {
		return remote.Problemf(election.Forged, "a front's key does not admit this request")
	}))
	n.Fronts.Handle("GET "+workingPath, n.Private)
	n.Fronts.Handle("GET "+restingPath, n.Private)
	n.Fronts.Handle("GET "+identity.ConditionPath, n.Private)
	if n.Self.Role != election.Board {
		n.Fronts.HandleFunc("GET "+identity.BookPath, n.Answer(n.servePublicBook))
		return
	}
	n.guard.quotas = map[election.Party]quota{}
	for i := range n.Election.Intakes {
		n.guard.quotas[election.Party{Role: election.Intake, Index: i}] = quota{semaphore.NewWeighted(quotaHeld), rate.NewLimiter(quotaRate, quotaRate)}
	}
	n.Private.HandleFunc("POST "+identity.RostersPath, n.Answer(n.serveRosters))
	n.Fronts.Handle("GET /", n.Public)
	for _, pattern := range []string{"POST /submit", "GET /outlook", "POST " + identity.MovesPath} {
		n.Fronts.Handle(pattern, n.Private)
	}
}

// frontsParty returns the party whose front the other side says that it is. The handshake has checked that.
func frontsParty(state *tls.ConnectionState) (election.Party, bool) {
	if state == nil || len(state.PeerCertificates) == 0 || len(state.PeerCertificates[0].Subject.Organization) == 0 {
		return election.Party{}, false
	}
	party, err := election.ParseParty(state.PeerCertificates[0].Subject.Organization[0])
	return party, err == nil
}

// admit checks the other side of a connection to the peer listener, or through a tunnel.
func (n *Node) admit(state *tls.ConnectionState) error {
	party, isFront := frontsParty(state)
	if !isFront {
		return n.CheckParty(state, func(election.Party) bool { return HasData(n.Self.Role) })
	}
	subject := state.PeerCertificates[0].Subject
	_, hasQuota := n.guard.quotas[party]
	if !hasQuota && party != n.Self || len(subject.OrganizationalUnit) != 1 {
		return errors.New("this node takes no such front")
	}
	roster, err := addressbook.ParseRoster(n.Election, []byte(subject.OrganizationalUnit[0]))
	if err != nil {
		return err
	}
	if err := n.HearRosters(roster); err != nil {
		return err
	}
	// A front that has since been removed may connect, or it could never hear of that. servePeer gives it nothing else.
	if roster.Party != party || roster.Index(identity.ProvedKey(state)) < 0 {
		return errNotOnRoster
	}
	return nil
}

// servePeer gives a party's request to Private, and a front's to Fronts.
func (n *Node) servePeer(w http.ResponseWriter, r *http.Request) error {
	party, isFront := frontsParty(r.TLS)
	if !isFront {
		n.Private.ServeHTTP(w, r)
		return nil
	}
	count := func(outcome string) { n.guard.requests.WithLabelValues(party.String(), outcome).Inc() }
	if roster := n.Roster(party); roster.Index(identity.ProvedKey(r.TLS)) < 0 {
		count("removed")
		w.Header().Set("Connection", "close")
		if r.URL.Path == identity.RostersPath { // The proof lets the front stop.
			return ReplyJSON(w, r, []addressbook.Roster{roster})
		}
		return errNotOnRoster
	}
	if quota, limited := n.guard.quotas[party]; limited {
		size := max(r.ContentLength, leastRequest)
		if r.ContentLength < 0 || !quota.rate.AllowN(time.Now(), int(size)) || !quota.held.TryAcquire(size) {
			count("over-quota")
			return errOverQuota
		}
		defer quota.held.Release(size)
	}
	count("taken")
	if r.URL.Path == identity.RostersPath {
		return n.serveRosters(w, r)
	}
	n.Fronts.ServeHTTP(w, r)
	return nil
}

// holderOf returns the key under which a connection is counted. All the fronts of a party share one, which is not the party's own.
func holderOf(state *tls.ConnectionState) election.PublicKey {
	if party, isFront := frontsParty(state); isFront {
		return sha256.Sum256([]byte(party.String()))
	}
	return identity.ProvedKey(state)
}
