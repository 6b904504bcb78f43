package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
)

// version is set by the Makefile.
var version string

// Version names this build: its release tag, or its commit.
func Version() string { return cmp.Or(version, "unknown") }

// operatorRoutes are the metrics listener's. Metrics are not for the public:
// they time each voter's request at one node, show an attacker what their load
// achieves, and trace a mixer's memory and CPU through a shuffle.
func (n *Node) operatorRoutes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 2}))
	routes.HandleFunc("GET /healthz", n.serveHealth(n.health))
	routes.HandleFunc("GET /alive", n.serveHealth(n.alive))
	return routes
}

// alive is for a balancer, and fails only at a front that is cut off from the nodes behind it. If it followed the health, an overload would
// take every front away, and issuers that restart together could never ask one another for the heads that they need to become healthy.
func (n *Node) alive() error {
	switch {
	case n.FrontName == "":
		return nil
	case !n.admitted.Load():
		return errors.New("no node has admitted this front yet")
	case n.needsBoard() && !n.boardUp.Load():
		return errNoBoard
	case n.Unlinked.Load():
		return errors.New("this front does not reach its issuer")
	}
	return nil
}

// FrontHeader gives the name of the front that answers, so that a replica can tell when it has visited each.
const FrontHeader = "X-Served-By"

// named adds FrontHeader to a front's page and health.
func (n *Node) named(next http.Handler) http.Handler {
	if n.FrontName == "" {
		return next
	}
	name := []string{n.FrontName}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" || r.URL.Path == "/healthz" {
			w.Header()[FrontHeader] = name
		}
		next.ServeHTTP(w, r)
	})
}

func (n *Node) gauge(name, help string, value func() float64) {
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "hustings_" + name, Help: help}, value))
}

func (n *Node) addMetrics() {
	info := prometheus.NewGauge(prometheus.GaugeOpts{Name: "hustings_info", Help: "Which node this is, in its labels.", ConstLabels: prometheus.Labels{
		"party": n.Self.String(), "election": n.Election.Fingerprint(), "version": Version(), "arithmetic": group.Arithmetic(),
	}})
	info.Set(1)
	n.gauge("fronts", "The fronts that this node's party has added.", func() float64 { return float64(len(n.Roster(n.Self).Fronts)) })
	n.Metrics.MustRegister(info, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	space := func() (free, size float64) {
		free, size, err := durable.Space(cmp.Or(n.DataDir, n.KeyDir, "."))
		if err != nil {
			return math.NaN(), math.NaN()
		}
		return free, size
	}
	n.gauge("disk_free_bytes", "The space left on the disk of the node's data.", func() float64 { free, _ := space(); return free })
	n.gauge("disk_size_bytes", "The size of that disk.", func() float64 { _, size := space(); return size })
	n.gauge("healthy", "1 if GET /healthz answers ok, and otherwise 0.", func() float64 {
		if n.health() != nil {
			return 0
		}
		return 1
	})
}

// WatchState exports how far the election has come, for a role that follows the log.
func (n *Node) WatchState(summary func() election.Summary) {
	n.gauge("phase", "0 unstarted, 1 setup, 2 approved, 3 voting, 4 closing, 5 mixing, 6 final.", func() float64 { return float64(summary().Phase) })
	n.gauge("claims", "Claims in the log, as far as this node has checked it.", func() float64 { return float64(summary().Claims) })
	n.gauge("ballots", "Ballots in the log, as far as this node has checked it.", func() float64 { return float64(summary().Ballots) })
	n.gauge("opening_timestamp_seconds", "The opening time.", func() float64 { return float64(n.Election.Opens) })
	n.gauge("deadline_timestamp_seconds", "The closing time, or 0 after a stop.", func() float64 { return float64(summary().Deadline) })
}

// WatchSwarm counts each failure of a peer to supply bulk data, and logs each new cause.
// Once the result is final the peers may stop, so their silence is no failure.
func (n *Node) WatchSwarm(swarm *relay.Swarm, summary func() election.Summary) {
	failures := promauto.With(n.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hustings_transfer_failures_total", Help: "Requests for bulk data that failed, by peer and cause.",
	}, []string{"peer", "cause"})
	swarm.OnTrouble(func(t relay.Trouble, fresh bool) {
		if t.Cause == relay.NoAnswer && summary().Phase == election.Final {
			return
		}
		failures.WithLabelValues(t.Peer, string(t.Cause)).Inc()
		if fresh {
			n.Log.Warn("a peer does not supply bulk data", "peer", t.Peer, "cause", t.Cause, "error", t.Message)
		}
	})
}

// ClockHeader gives the sender's time, in milliseconds since 1970. A proxy would replace Date.
const ClockHeader = "Hustings-Clock"

// StampClock sets ClockHeader.
func StampClock(header http.Header) {
	header.Set(ClockHeader, strconv.FormatInt(time.Now().UnixMilli(), 10))
}

// ReadClock returns the time in ClockHeader.
func ReadClock(header http.Header) (time.Time, bool) {
	ms, err := strconv.ParseInt(header.Get(ClockHeader), 10, 64)
	return time.UnixMilli(ms), err == nil
}

// workingPath is like /healthz, but ignores what the node Lacks, and a crowd at its public port.
const workingPath = "/working"

func (n *Node) serveHealth(health func() error) http.HandlerFunc {
	fingerprint := n.Election.Fingerprint()
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set(identity.ElectionHeader, fingerprint)
		err := health()
		StampClock(w.Header())
		if err != nil {
			boardapi.WriteProblem(w, remote.Problemf(remote.Busy, "%v", err))
			return
		}
		fmt.Fprintln(w, "ok")
	}
}
