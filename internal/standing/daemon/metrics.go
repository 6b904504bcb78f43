package daemon

import (
	"github.com/prometheus/client_golang/prometheus"

	"hustings/internal/server/node"
	"hustings/internal/standing/ledger"
)

// metrics covers all of a group's elections.
type metrics struct {
	ledger   *ledger.Ledger
	restarts *prometheus.CounterVec
	// cannotVote is 1 for each open poll in which, by a replica's last word, no member can vote.
	cannotVote *prometheus.GaugeVec
}

var (
	phaseMetric   = prometheus.NewDesc("hustings_call_phase", "For each call under way: 0 until its roll is approved, then 2, and 3 once its poll has opened.", []string{"call", "verdict"}, nil)
	openingMetric = prometheus.NewDesc("hustings_call_opening_timestamp_seconds", "For each call under way, the opening time.", []string{"call"}, nil)
)

func (d *daemon) watch(n *node.Node) {
	d.metrics = metrics{d.ledger, prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "hustings_process_restarts_total", Help: "Elections' processes that ended by themselves, by role.",
	}, []string{"role"}), prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "hustings_call_cannot_vote", Help: "For each open poll, 1 if no replica answers, or one has last said that no member can vote.",
	}, []string{"call"})}
	n.Metrics.MustRegister(d.metrics, d.metrics.restarts, d.metrics.cannotVote)
}

func (metrics) Describe(out chan<- *prometheus.Desc) {
	out <- phaseMetric
	out <- openingMetric
}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	for name, c := range m.ledger.State().Cases {
		if c.Ended == 0 {
			out <- prometheus.MustNewConstMetric(phaseMetric, prometheus.GaugeValue, float64(c.Phase), name, string(c.Verdict))
			out <- prometheus.MustNewConstMetric(openingMetric, prometheus.GaugeValue, float64(c.Election.Opens), name)
		}
	}
}
