package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/workload"
)

// faultWindow is how long after a fault voters count as hit by it.
const faultWindow = 10 * time.Second

// Percentiles are in milliseconds, and all 0 if there is no value.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Waits gathers the timing of every voter, in 24 bytes each.
type Waits struct {
	voters     timings
	shown      []float32
	newDevices int64
	// These are the new devices' sums.
	received, connections, pictures int64
}

type timing struct {
	at            history.Millis
	late, wait    float32 // wait is 0 without a receipt
	loaded, think float32 // loaded is 0 but for a new device
}

// pressed returns the moment at which the voter pressed Cast.
func (t timing) pressed() time.Duration { return (t.at + history.Millis(t.loaded+t.think)).Duration() }

// done returns the moment of their receipt.
func (t timing) done() time.Duration { return (t.at + history.Millis(t.wait+t.think)).Duration() }

type timings []timing

// Add takes one voter.
func (w *Waits) Add(v *history.Voter) {
	w.voters = append(w.voters, timing{v.At, float32(v.Late), float32(v.Wait), float32(v.Loaded), float32(v.Think)})
	if v.Shown > 0 {
		w.shown = append(w.shown, float32(v.Shown))
	}
	if v.Loaded > 0 {
		w.newDevices++
		w.received += v.Received
		w.connections += v.Connections
		w.pictures += v.Pictures
	}
}

// Fill sets every figure of r that is about waits. r.Faults must be filled already.
func (w *Waits) Fill(r *Report, segments []workload.Segment) {
	all := w.voters
	slices.SortFunc(all, func(a, b timing) int { return cmp.Compare(a.at, b.at) })
	r.Wait = all.waits()
	r.Late = all.lateness()
	r.Shown = percentiles(w.shown)
	r.NewDeviceWait = all.waitsOf(func(v timing) bool { return v.loaded > 0 })
	if n := w.newDevices; n > 0 {
		r.BytesPerNewDevice = w.received / n
		r.ConnectionsPerNewDevice = float64(100*w.connections/n) / 100
		r.PicturesPerNewDevice = float64(100*w.pictures/n) / 100
	}

	var end time.Duration
	r.Segments = []Segment{}
	r.Timeline = []Second{}
	for _, s := range segments {
		r.Segments = append(r.Segments, Segment{s.PerSecond, all.within(end, s.Duration()).waits()})
		end += s.Duration()
	}
	served := map[int]int{}
	for _, v := range all {
		if done := v.done(); v.wait > 0 {
			served[int(done/time.Second)]++
			end = max(end, done+1)
		}
	}
	for from := time.Duration(0); from < end; from += time.Second {
		part, second := all.within(from, time.Second), len(r.Timeline)
		r.Timeline = append(r.Timeline, Second{second, len(part), served[second], part.waits(), part.lateness().Max})
	}
	r.Service = all.service(r.Timeline)
	for i, f := range r.Faults {
		if f.Fired {
			r.Faults[i].WaitAfter = all.waitsAfter(time.Duration(f.FiredAt * float64(time.Second))).P99
		}
	}
}

// service adds up the seconds of each ServiceWindow.
func (t timings) service(timeline []Second) []Window {
	windows := []Window{}
	length := ServiceWindow.Seconds()
	for seconds := range slices.Chunk(timeline, int(length)) {
		served := 0
		for _, second := range seconds {
			served += second.Served
		}
		from := seconds[0].Second
		arrived := t.within(time.Duration(from)*time.Second, ServiceWindow)
		windows = append(windows, Window{from, float64(len(arrived)) / length, float64(served) / length, arrived.waits(), map[string]float64{}})
	}
	return windows
}

// waitsAfter covers those who arrived, or ended their thinking, in the faultWindow after a moment.
func (t timings) waitsAfter(fault time.Duration) Percentiles {
	inWindow := func(at time.Duration) bool { return at >= fault && at < fault+faultWindow }
	return t.waitsOf(func(v timing) bool { return inWindow(v.at.Duration()) || v.think > 0 && inWindow(v.pressed()) })
}

// within returns the voters who arrived in a stretch of time.
func (t timings) within(from, length time.Duration) timings {
	find := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(t, history.MillisOf(at), func(v timing, at history.Millis) int { return cmp.Compare(v.at, at) })
		return i
	}
	return t[find(from):find(from+length)]
}

func (t timings) waits() Percentiles { return t.waitsOf(func(timing) bool { return true }) }

func (t timings) waitsOf(match func(timing) bool) Percentiles {
	var values []float32
	for _, v := range t {
		if v.wait > 0 && match(v) {
			values = append(values, v.wait)
		}
	}
	return percentiles(values)
}

func (t timings) lateness() Percentiles {
	values := make([]float32, len(t))
	for i, v := range t {
		values[i] = v.late
	}
	return percentiles(values)
}

func percentiles(values []float32) Percentiles {
	if len(values) == 0 {
		return Percentiles{}
	}
	slices.Sort(values)
	rank := func(percent int) float64 {
		return math.Round(float64(values[(len(values)*percent+99)/100-1])*100) / 100
	}
	return Percentiles{rank(50), rank(99), rank(100)}
}
