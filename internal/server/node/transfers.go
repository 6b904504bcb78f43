package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hustings/internal/protocol/relay"
)

// WatchSwarm counts each failure of a peer to supply bulk data, and logs each new cause.
func (n *Node) WatchSwarm(swarm *relay.Swarm) {
	failures := promauto.With(n.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hustings_transfer_failures_total", Help: "Requests for bulk data that failed, by peer and cause.",
	}, []string{"peer", "cause"})
	swarm.OnTrouble(func(t relay.Trouble, fresh bool) {
		failures.WithLabelValues(t.Peer, string(t.Cause)).Inc()
		if fresh {
			n.Log.Warn("a peer does not supply bulk data", "peer", t.Peer, "cause", t.Cause, "error", t.Message)
		}
	})
}
