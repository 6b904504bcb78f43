// Package report holds the outcome of a rehearsal, and works out its figures
// from the history. Percentiles are exact, by nearest rank.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/workload"
)

// Report is the outcome of a rehearsal. docs/workloads/README.md explains each field.
type Report struct {
	OK             bool   `json:"ok"`
	Name           string `json:"name"`
	Suite          string `json:"suite"`
	Election       string `json:"election"`
	Voters         int    `json:"voters"`
	Saved          int    `json:"saved"`
	Counted        int    `json:"counted"`
	WithoutReceipt int    `json:"without_receipt"`
	TooLate        int    `json:"too_late,omitempty"`

	Wait Percentiles `json:"wait_ms"`
	// NewDeviceWait is the wait of those voters alone who first loaded the page.
	NewDeviceWait Percentiles `json:"new_device_wait_ms"`
	// BytesPerNewDevice is the mean that each received over TCP, with TLS and pictures.
	BytesPerNewDevice       int64     `json:"bytes_per_new_device"`
	ConnectionsPerNewDevice float64   `json:"connections_per_new_device"`
	PicturesPerNewDevice    float64   `json:"pictures_per_new_device,omitempty"`
	Segments                []Segment `json:"segments"`
	CloseToVerified         float64   `json:"close_to_verified_s"`
	// ClosingTimeToVerified runs from the closing time or the officer's stop.
	ClosingTimeToVerified float64  `json:"closing_time_to_verified_s"`
	Faults                []Fault  `json:"faults"`
	Violations            []string `json:"violations"`
	// Elections has a line for each of a workload's, and the counts above are then their sums.
	Elections []Election `json:"elections,omitempty"`
	// Rounds is the same for a meeting, and Shown is the time from Put until a device showed the round.
	Rounds []Round     `json:"rounds,omitempty"`
	Shown  Percentiles `json:"shown_ms,omitzero"`

	// Exchange is X, the time of one X25519 exchange during the poll, on the median machine.
	Exchange float64 `json:"x_us"`
	// PerVoter is each role's processor time during the poll, over the number of voters.
	PerVoter map[string]Cost `json:"cpu_per_voter"`
	Service  []Window        `json:"service"`

	Nodes map[string]host.Usage `json:"nodes"`
	// Generators has the cost of each machine's own rehearsal process, by host.
	Generators map[string]host.Usage `json:"generators"`
	// Late is how long after their moments the generator started the voters.
	Late  Percentiles `json:"generator_late_ms"`
	Setup float64     `json:"setup_s"`
	Mix   []Event     `json:"mix"`
	// Rejected has the wrong shuffles and decryptions that the checker named.
	Rejected      []string `json:"rejected,omitempty"`
	DownloadedMiB float64  `json:"downloaded_mib,omitempty"`
	Timeline      []Second `json:"timeline"`
}

// Election is the outcome of one among many.
type Election struct {
	Name                  string      `json:"name"`
	Members               int         `json:"members"`
	Saved                 int         `json:"saved"`
	Counted               int         `json:"counted"`
	Wait                  Percentiles `json:"wait_ms"`
	CallToOpen            float64     `json:"call_to_open_s"`
	CloseToVerified       float64     `json:"close_to_verified_s"`
	ClosingTimeToVerified float64     `json:"closing_time_to_verified_s"`
}

// Round is the outcome of one of a meeting's. If it was put again, the figures are of the last time.
type Round struct {
	// Number is the meeting's own, which also counts void rounds.
	Number  int         `json:"number"`
	Omitted []string    `json:"omitted,omitempty"`
	Present int         `json:"present"`
	Saved   int         `json:"saved"`
	Counted int         `json:"counted"`
	Repeats int         `json:"repeats"`
	Wait    Percentiles `json:"wait_ms"`
	// Prepare is the time that its keys took before it was put, which a motion from the floor would add.
	Prepare         float64 `json:"prepare_s"`
	PutAt           float64 `json:"put_at_s"`
	PutToOpen       float64 `json:"put_to_open_s"`
	PutToShown      float64 `json:"put_to_shown_s"`
	Open            float64 `json:"open_s"`
	CloseToVerified float64 `json:"close_to_verified_s"`
	// MemoryMiB is what the servers of each role held just after its result.
	MemoryMiB map[election.Role]float64 `json:"memory_mib"`
}

// Segment has the waits of the voters of one segment of arrivals.
type Segment struct {
	PerSecond float64     `json:"per_second"`
	Wait      Percentiles `json:"wait_ms"`
}

// Fault is a fault of the workload, and what came of it.
type Fault struct {
	workload.Fault
	Fired bool `json:"fired"`
	// Hit and FiredAt say which node it hit, and how long after the start.
	Hit     string  `json:"hit,omitempty"`
	FiredAt float64 `json:"fired_at_s,omitempty"`
	// PassedOnBy names the replicas that had the order before that node, and could not show in time that it took effect.
	PassedOnBy []string `json:"passed_on_by,omitempty"`
	// WaitAfter is the p99 wait of the voters who arrived in the next 10 s.
	WaitAfter float64 `json:"wait_p99_ms_next_10s"`
}

// Event is an entry that follows the close, and when a reader first saw it.
type Event struct {
	AfterClose float64 `json:"after_close_s"`
	Entry      string  `json:"entry"`
	Party      string  `json:"party,omitempty"`
}

// Second has the voters who arrived in one second. Served counts those who got their receipt in it, whenever they arrived.
type Second struct {
	Second   int         `json:"second"`
	Arrivals int         `json:"arrivals"`
	Served   int         `json:"served"`
	Wait     Percentiles `json:"wait_ms"`
	LateMax  float64     `json:"late_max_ms"`
}

// Write stores the report as JSON.
func (r *Report) Write(path string) error {
	data, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}

// Summarise writes the main figures, and every violation, for a person to read.
func (r *Report) Summarise(w io.Writer) {
	fmt.Fprintf(w, "%d voters: %d saved, %d counted, %d without a receipt\n", r.Voters, r.Saved, r.Counted, r.WithoutReceipt)
	fmt.Fprintf(w, "wait: p50 %.0f ms, p99 %.0f ms, max %.0f ms\n", r.Wait.P50, r.Wait.P99, r.Wait.Max)
	if wait := r.NewDeviceWait; wait.Max > 0 {
		fmt.Fprintf(w, "wait of new devices: p50 %.0f ms, p99 %.0f ms, max %.0f ms; each received %.1f KB on %.2f connections\n",
			wait.P50, wait.P99, wait.Max, float64(r.BytesPerNewDevice)/1000, r.ConnectionsPerNewDevice)
	}
	if r.Late.P99 > r.Wait.P99/4 && r.Late.P99 > 100 {
		fmt.Fprintf(w, "the generators started voters late, by %.0f ms at the p99, and the waits include that\n", r.Late.P99)
	}
	if all, ok := r.PerVoter[AllNodes]; ok {
		fmt.Fprintf(w, "processor time a voter: %.2f ms over all nodes, or %.0f X25519 exchanges of %.1f µs; %.2f ms to generate\n",
			all.Micros/1000, all.X, r.Exchange, r.PerVoter[Voters].Micros/1000)
	}
	for i, round := range r.Rounds {
		fmt.Fprintf(w, "round %d: %d counted, shown in %.2f s, verified in %.2f s, %d repeats\n", i+1, round.Counted, round.PutToShown, round.CloseToVerified, round.Repeats)
	}
	if r.CloseToVerified > 0 {
		fmt.Fprintf(w, "close to verified: %.2f s, and %.2f s from the closing time\n", r.CloseToVerified, r.ClosingTimeToVerified)
	}
	for _, v := range r.Violations {
		fmt.Fprintln(w, "violation:", v)
	}
}
