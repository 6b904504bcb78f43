package reporting

import (
	"github.com/prometheus/client_golang/prometheus"

	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
)

// MetricPrefix starts the name of each of a replica's metrics.
const MetricPrefix = "hustings_board_"

var (
	partyUp = prometheus.NewDesc(MetricPrefix+"party_up", "0 if a party's node is needed and is down, and otherwise 1.", []string{"party"}, nil)

	partyCertificate = prometheus.NewDesc(MetricPrefix+"party_certificate_expiry_timestamp_seconds",
		"When a party's certificate expires, if that is before the close, or 0 if it is bad.", []string{"party"}, nil)

	pageChanged = prometheus.NewDesc(MetricPrefix+"page_changed", "1 for a host that has served another voting page during the poll.", []string{"address"}, nil)

	countRests = prometheus.NewDesc(MetricPrefix+"count_rests", "1 while the shuffled ballots wait for paper ballots, or for the time of a held result.", nil, nil)
)

// Describe implements prometheus.Collector.
func (*Reporter) Describe(out chan<- *prometheus.Desc) {
	out <- partyUp
	out <- partyCertificate
	out <- pageChanged
	out <- countRests
}

// Collect exports the checklist, so that one replica's operator can watch over every party.
func (r *Reporter) Collect(out chan<- prometheus.Metric) {
	list := r.checklist()
	rests := 0.0
	if r.Status().CountRests {
		rests = 1
	}
	out <- prometheus.MustNewConstMetric(countRests, prometheus.GaugeValue, rests)
	for _, host := range list.Hosts {
		if host.Caught != 0 {
			out <- prometheus.MustNewConstMetric(pageChanged, prometheus.GaugeValue, 1, host.Address)
		}
	}
	for _, row := range list.Rows {
		up := 1.0
		if row.IsDown() || row.Unwell {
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
