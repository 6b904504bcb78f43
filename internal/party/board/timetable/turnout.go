package timetable

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// The log dates no claim or ballot, so each replica records the turnout chart, and when the poll closed, by its own clock.
const (
	turnoutVersion = 1
	// turnoutPoints is about how many points span the poll so far.
	turnoutPoints  = 128
	turnoutGap     = time.Second
	turnoutSave    = 5 * time.Second
	maxTurnoutSize = 1 << 20
)

type turnoutChart struct {
	Version int             `json:"version"`
	Points  json.RawMessage `json:"points"`
	CRC     uint32          `json:"crc"`
	record.Closing
}

// TurnoutFile is the file of a data folder that holds the chart.
const TurnoutFile = "turnout.json"

// A Chart is the turnout so far, and when the poll closed. It is safe for concurrent use.
type Chart struct {
	Points  wait.Value[[]boardapi.Turnout]
	Closing wait.Value[record.Closing]

	path string
	now  func() time.Time
}

// LoadChart reads the chart of earlier runs. One that is missing or damaged starts afresh.
func LoadChart(dir string, now func() time.Time) *Chart {
	c := &Chart{path: filepath.Join(dir, TurnoutFile), now: now}
	var chart turnoutChart
	var points []boardapi.Turnout
	data, _ := durable.ReadFile(c.path, maxTurnoutSize)
	if json.Unmarshal(data, &chart) == nil && chart.Version == turnoutVersion &&
		chart.CRC == crc32.ChecksumIEEE(chart.Points) && json.Unmarshal(chart.Points, &points) == nil {
		c.Points.Set(points)
		c.Closing.Set(chart.Closing)
	}
	return c
}

func (c *Chart) save() error {
	text, err := json.Marshal(c.Points.Load())
	if err != nil {
		return err
	}
	chart := turnoutChart{Version: turnoutVersion, Points: text, CRC: crc32.ChecksumIEEE(text), Closing: c.Closing.Load()}
	return durable.WriteJSON(c.path, chart)
}

// Run notes the turnout from the opening to the close. A replica that is not healthy may be out of date.
// No vote rests on the chart, so a failure to save it is only logged.
func (c *Chart) Run(ctx context.Context, state *election.State, joined func() bool, health func() error, log *slog.Logger) error {
	warnings := rate.Sometimes{Interval: time.Minute}
	save := func() {
		if err := c.save(); err != nil {
			warnings.Do(func() { log.Warn("cannot save the turnout chart", "error", err) })
		}
	}
	defer save()
	// watched is the phase at the last look, if the replica was up to date then.
	watched := election.Unstarted
	var saved time.Time
	for s := state.Summary(); s.Phase < election.Mixing; {
		running := wait.ForBeat(ctx, turnoutGap)
		s = state.Summary()
		now := c.now().Unix()
		if joined() && s.Phase >= election.Voting {
			c.Points.Set(withPoint(c.Points.Load(), boardapi.Turnout{Time: now, Claims: s.Claims, Ballots: s.Ballots}))
		}
		c.Closing.Set(withClosing(c.Closing.Load(), watched, s.Phase, now))
		watched = s.Phase
		if health() != nil {
			watched = election.Unstarted
		}
		if !running {
			break
		}
		if len(c.Points.Load()) > 0 && time.Since(saved) > turnoutSave {
			save()
			saved = time.Now()
		}
	}
	return nil
}

// withPoint returns a chart that ends at latest, thinned to even steps. It drops the points
// that a clock which has since been put back has left in the future.
func withPoint(points []boardapi.Turnout, latest boardapi.Turnout) []boardapi.Turnout {
	points = slices.DeleteFunc(slices.Clone(points), func(p boardapi.Turnout) bool { return p.Time > latest.Time })
	if len(points) == 0 {
		return []boardapi.Turnout{latest}
	}
	start, step := points[0].Time, int64(1)
	for step <= (latest.Time-start-1)/turnoutPoints {
		step *= 2
	}
	return append(slices.CompactFunc(points, func(a, b boardapi.Turnout) bool {
		return (a.Time-start)/step == (b.Time-start)/step
	}), latest)
}

// withClosing notes the time of a last call or a close that came between two looks.
func withClosing(c record.Closing, before, after election.Phase, now int64) record.Closing {
	if after <= election.Voting {
		return record.Closing{} // An extension undoes a last call.
	}
	if before == election.Voting {
		c.LastCallAt = now
	}
	if before >= election.Voting && after >= election.Mixing {
		c.ClosedAt = now
	}
	return c
}
