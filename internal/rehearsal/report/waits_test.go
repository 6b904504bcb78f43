package report

import (
	"testing"

	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/workload"
)

func TestWaitsAreGroupedByArrival(t *testing.T) {
	// A voter arrives every 100 ms for 20 s, and the nth waits n ms.
	var w Waits
	for n := 200; n > 0; n-- {
		w.Add(&history.Voter{At: history.Millis(100 * (n - 1)), Wait: history.Millis(n), Late: 3, Loaded: history.Millis(n % 2), Received: int64(n)})
	}
	w.Add(&history.Voter{At: 50}) // One who holds no receipt has no wait.
	r := Report{Faults: []Fault{{Fired: true, FiredAt: 2}, {}}}
	w.Fill(&r, []workload.Segment{{Seconds: 10, PerSecond: 10}, {Seconds: 10, PerSecond: 10}, {Seconds: 0.5}})

	for _, c := range []struct {
		name      string
		got, want any
	}{
		{"all", r.Wait, Percentiles{100, 198, 200}},
		{"second segment", r.Segments[1].Wait, Percentiles{150, 199, 200}},
		{"empty segment", r.Segments[2].Wait, Percentiles{}},
		{"bytes of the odd voters", r.BytesPerNewDevice, int64(100)},
		{"served after the last arrival", r.Timeline[20].Served, 1},
		{"seconds", len(r.Timeline), 21},
		{"first second", r.Timeline[0], Second{0, 11, 10, Percentiles{5, 10, 10}, 3}},
		{"after the fault", r.Faults[0].WaitAfter, 119.0},
		{"after no fault", r.Faults[1].WaitAfter, 0.0},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %v, want %v", c.name, c.got, c.want)
		}
	}
}
