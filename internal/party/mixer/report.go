package mixer

import (
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hustings/internal/server/keyholder"
	"hustings/internal/server/node"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/transport/relay"
	"hustings/internal/util/wait"
)

// statusWait is how long a request for the status waits for news.
const statusWait = 10 * time.Second

// maxNews bounds the changes in one answer, and with that its loans, of which a long and wide list makes very many.
const maxNews = 8192

// report is what a mixer tells others of its work: its status, log and metrics.
type report struct {
	log      *slog.Logger
	swarm    *relay.Swarm
	fraction *prometheus.GaugeVec

	mu     sync.Mutex
	status mixerapi.Report
	// lengths holds those of status.Released, status.Halves and status.Lent at each serial number so far.
	lengths []lengths
	// The status shows the progress of the largest stack, and largest is its number of
	// ballots.
	largest  int
	changed  wait.Broadcast
	closedAt time.Time
}

type lengths struct{ released, halves, lent int }

func newReport(n *node.Node, view *keyholder.View) *report {
	promauto.With(n.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "hustings_mixer_moved_bytes_total", Help: "The bytes of the log and of lists that the mixer has fetched and served.",
	}, func() float64 { return float64(view.Moved()) })
	return &report{
		log: n.Log, swarm: view.Swarm,
		fraction: promauto.With(n.Metrics).NewGaugeVec(prometheus.GaugeOpts{
			Name: "hustings_mixer_progress", Help: "How far each stage of the mixer's work is, from 0 to 1.",
		}, []string{"stage"}),
		// Serial starts at a random number, so that a reader notices when the mixer has
		// restarted.
		status: mixerapi.Report{Stage: string(waiting), Released: []mixerapi.Release{}, Serial: rand.Uint32()>>1 + 1},
	}
}

// progress takes the progress of a stack that holds so many ballots.
func (r *report) progress(ballots int, stage Stage, fraction float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ballots < r.largest {
		return
	}
	r.largest = ballots
	r.status.Stage = string(stage)
	r.status.Progress = fraction
	if stage != waiting {
		r.fraction.WithLabelValues(string(stage)).Set(fraction)
	}
}

func (r *report) announce(change func(*mixerapi.Report)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.status)
	r.status.Serial++
	r.lengths = append(r.lengths, lengths{len(r.status.Released), len(r.status.Halves), len(r.status.Lent)})
	r.changed.Raise()
}

func (r *report) released(release mixerapi.Release) {
	r.announce(func(s *mixerapi.Report) { s.Released = append(s.Released, release) })
}

func (r *report) halfReleased(half mixerapi.Half) {
	r.announce(func(s *mixerapi.Report) { s.Halves = append(s.Halves, half) })
}

func (r *report) lent(loan mixerapi.Loan) {
	r.announce(func(s *mixerapi.Report) { s.Lent = append(s.Lent, loan) })
}

func (r *report) sending(entry []byte) { r.announce(func(s *mixerapi.Report) { s.Entry = entry }) }

// since returns the status, without the releases and loans that a reader with that serial number has.
// If that leaves too many loans, it gives an earlier serial number, so that the reader asks for the rest.
func (r *report) since(after uint32) (mixerapi.Report, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	status, unseen := r.status, r.lengths
	var had lengths
	if behind := status.Serial - after; behind < uint32(len(r.lengths)) { // Any other is from an earlier run.
		seen := len(r.lengths) - int(behind)
		had = r.lengths[seen-1]
		unseen = r.lengths[seen:]
	}
	if len(unseen) > maxNews {
		status.Serial -= uint32(len(unseen) - maxNews)
		status.Lent = status.Lent[:unseen[maxNews-1].lent]
	}
	status.Released = status.Released[had.released:]
	status.Halves = status.Halves[had.halves:]
	status.Lent = status.Lent[had.lent:]
	return status, r.changed.Next()
}

func (r *report) serve(w http.ResponseWriter, request *http.Request) error {
	after, _ := strconv.ParseUint(request.URL.Query().Get("after"), 10, 32) // Without a number, the reader gets all.
	status, changed := r.since(uint32(after))
	if uint32(after) == status.Serial {
		select {
		case <-changed:
		case <-wait.Beat(statusWait):
		case <-request.Context().Done():
		}
		status, _ = r.since(uint32(after))
	}
	status.Troubles = r.swarm.Troubles()
	return node.ReplyJSON(w, request, status)
}

// closed starts the clock of the log's notes.
func (r *report) closed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closedAt = time.Now()
}

// note logs a step with its time since this process saw the close, and its
// length if it began at a known time.
func (r *report) note(message string, began time.Time, attributes ...any) {
	seconds := func(since time.Time) float64 { return float64(time.Since(since).Milliseconds()) / 1000 }
	r.mu.Lock()
	closedAt := r.closedAt
	r.mu.Unlock()
	if !closedAt.IsZero() {
		attributes = append(attributes, "since_close_s", seconds(closedAt))
	}
	if !began.IsZero() {
		attributes = append(attributes, "took_s", seconds(began))
	}
	r.log.Info(message, attributes...)
}
