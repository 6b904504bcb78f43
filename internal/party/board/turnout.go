package board

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// The log holds no times, so each replica records the turnout chart, and when the poll closed, by its own clock.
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

// loadTurnout reads the chart of earlier runs. One that is missing or damaged starts afresh.
func (r *replica) loadTurnout() {
	var chart turnoutChart
	var points []record.Turnout
	data, _ := durable.ReadFile(r.path(turnoutFile), maxTurnoutSize)
	if json.Unmarshal(data, &chart) == nil && chart.Version == turnoutVersion &&
		chart.CRC == crc32.ChecksumIEEE(chart.Points) && json.Unmarshal(chart.Points, &points) == nil {
		r.turnout.Set(points)
		r.closing.Set(chart.Closing)
	}
}

// lastTurnoutTime returns about when an earlier run last saw the poll open, or the zero time.
func (r *replica) lastTurnoutTime() time.Time {
	if points := r.turnout.Load(); len(points) > 0 {
		return time.Now().Add(time.Unix(points[len(points)-1].Time, 0).Sub(r.now()))
	}
	return time.Time{}
}

func (r *replica) saveTurnout() error {
	points, err := json.Marshal(r.turnout.Load())
	if err != nil {
		return err
	}
	data, err := json.Marshal(turnoutChart{turnoutVersion, points, crc32.ChecksumIEEE(points), r.closing.Load()})
	if err != nil {
		return err
	}
	return durable.WriteFile(r.path(turnoutFile), data, 0o600)
}

// runTurnout notes the turnout from the opening to the close.
func (r *replica) runTurnout(ctx context.Context) error {
	// watched is the phase at the last look, if the replica was up to date then.
	watched := election.Unstarted
	for saved, s := time.Now(), r.state.Summary(); s.Phase < election.Mixing; {
		running := wait.Sleep(ctx, turnoutGap)
		s = r.state.Summary()
		now := r.now().Unix()
		if r.joined.Load() && s.Phase >= election.Voting {
			r.turnout.Set(withPoint(r.turnout.Load(), record.Turnout{Time: now, Claims: s.Claims, Ballots: s.Ballots}))
		}
		r.closing.Set(withClosing(r.closing.Load(), watched, s.Phase, now))
		if watched = s.Phase; r.health() != nil {
			watched = election.Unstarted
		}
		if !running {
			break
		}
		if time.Since(saved) > turnoutSave {
			if err := r.saveTurnout(); err != nil {
				return err
			}
			saved = time.Now()
		}
	}
	return r.saveTurnout()
}

// withPoint returns a chart that ends at latest, thinned to even steps. It drops the points
// that a clock which has since been put back has left in the future.
func withPoint(points []record.Turnout, latest record.Turnout) []record.Turnout {
	points = slices.DeleteFunc(slices.Clone(points), func(p record.Turnout) bool { return p.Time > latest.Time })
	if len(points) == 0 {
		return []record.Turnout{latest}
	}
	start, step := points[0].Time, int64(1)
	for step <= (latest.Time-start-1)/turnoutPoints {
		step *= 2
	}
	return append(slices.CompactFunc(points, func(a, b record.Turnout) bool {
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
