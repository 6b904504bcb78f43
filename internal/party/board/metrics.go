package board

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
)

const metricPrefix = "hustings_board_"

type metrics struct {
	checked prometheus.Counter
	answers *prometheus.CounterVec
	waits   prometheus.Histogram
}

func newMetrics(r *replica) *metrics {
	r.node.WatchState(func() election.Summary { return r.state.Summary() })
	add := promauto.With(r.node.Metrics)
	gauge := func(name, help string, value func() int64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("applied_entries", "Entries in this replica's log.", func() int64 { return r.applied.Load().N })
	gauge("durable_entries", "Entries that this replica has synced.", func() int64 { return r.durable.Load().N })
	gauge("signed_entries", "Entries under the latest checkpoint.", r.signedSize)
	gauge("unchecked_entries", "Entries from other replicas that await a check.", func() int64 { return r.unchecked.Load().size() })
	gauge("waiting_entries", "Submitted entries that have no outcome yet.", func() int64 { return int64(r.pending.Waiting()) })
	gauge("replicas_up", "Replicas that have joined and can be heard.", func() int64 { return int64(len(r.e.Replicas) - len(r.mesh.Unheard())) })
	gauge("can_vote", "1 if a member could finish voting now, and otherwise 0.", func() int64 {
		if r.cannotVote() != nil {
			return 0
		}
		return 1
	})
	gauge("leader", "The leader's number, or 0.", func() int64 {
		status, _ := r.consensus.Status()
		return int64(status.Leader + 1)
	})
	gauge("barred_replicas", "Replicas that lied as leaders, and may not lead again.", func() int64 {
		status, _ := r.consensus.Status()
		return int64(len(status.Barred))
	})
	r.node.Metrics.MustRegister(partyMetrics{r})
	return &metrics{
		checked: add.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "checks_total", Help: "Entries whose signatures and proofs were checked."}),
		answers: add.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "answers_total", Help: "Submitted entries, by their answer."}, []string{"answer"}),
		waits: add.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "submit_seconds", Help: "Time from a submission to its answer.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}),
	}
}

func (m *metrics) answered(answers []record.Answer, wait time.Duration) {
	m.waits.Observe(wait.Seconds())
	counts := map[string]float64{}
	for _, a := range answers {
		switch {
		case a.Refusal != nil:
			counts[string(a.Refusal.Reason)]++
		case a.Earlier != nil:
			counts[string(election.Taken)]++
		default:
			counts["saved"]++
		}
	}
	for answer, n := range counts {
		m.answers.WithLabelValues(answer).Add(n)
	}
}

// partyMetrics exports the checklist, so that one replica's operator can watch over every party.
type partyMetrics struct{ *replica }

var (
	partyUp = prometheus.NewDesc(metricPrefix+"party_up", "0 if a party's node is needed and is down, and otherwise 1.", []string{"party"}, nil)

	partyCertificate = prometheus.NewDesc(metricPrefix+"party_certificate_expiry_timestamp_seconds",
		"When a party's certificate expires, if that is before the close, or 0 if it is bad.", []string{"party"}, nil)

	pageChanged = prometheus.NewDesc(metricPrefix+"page_changed", "1 for a host that has served another voting page during the poll.", []string{"address"}, nil)
)

func (partyMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- partyUp
	out <- partyCertificate
	out <- pageChanged
}

func (p partyMetrics) Collect(out chan<- prometheus.Metric) {
	list := p.checklist()
	for _, host := range list.Hosts {
		if host.Caught != 0 {
			out <- prometheus.MustNewConstMetric(pageChanged, prometheus.GaugeValue, 1, host.Address)
		}
	}
	for _, row := range list.Rows {
		up := 1.0
		if row.IsDown() {
			up = 0
		}
		if node.IsOnline(row.Party.Role) {
			out <- prometheus.MustNewConstMetric(partyUp, prometheus.GaugeValue, up, row.Party.String())
		}
		if row.Address == checklist.Expiring || row.Address == checklist.BadCertificate {
			out <- prometheus.MustNewConstMetric(partyCertificate, prometheus.GaugeValue, float64(row.Expires), row.Party.String())
		}
	}
}
