package health

import (
	"testing"
	"time"

	"hustings/internal/server/hotstuff/core"
)

// Each case changes what a replica sees in ten seconds, in which it lacks half of a log that stands.
func TestLosses(t *testing.T) {
	standing := &core.Cert{Claim: core.Claim{Number: 50}}
	for name, c := range map[string]struct {
		change func(s *sighting, look int)
		want   Loss
	}{
		"nothing comes":          {func(*sighting, int) {}, LostEntries},
		"it flickers":            {func(s *sighting, look int) { s.Lost = look%40 != 0 }, NoLoss},
		"it downloads":           {func(s *sighting, look int) { s.fetched = int64(look / 40) }, NoLoss},
		"it replays":             {func(s *sighting, look int) { s.size += int64(look / 40) }, NoLoss},
		"the others go on":       {func(s *sighting, look int) { s.Committed += uint64(look) }, NoLoss},
		"it is cut off":          {func(s *sighting, _ int) { s.heard = false }, NoLoss},
		"the cut has just ended": {func(s *sighting, look int) { s.heard = look > 180 }, NoLoss},
		"no checkpoint is known": {func(s *sighting, _ int) { s.Longest = standing }, LostBatches},
		"its log is another":     {func(s *sighting, _ int) { s.Forked = true }, Forked},
		"no log is adopted yet":  {func(s *sighting, _ int) { s.State = core.State{Lost: true} }, NoLoss},
	} {
		var p progress
		for look := range 200 {
			s := sighting{at: time.Unix(1, 0).Add(time.Duration(look) * lookEvery), size: 50, heard: true}
			s.State = core.State{Committed: 7, Lost: true, Standing: standing, Longest: &core.Cert{Claim: core.Claim{Number: 100}}}
			c.change(&s, look)
			p = p.after(s)
		}
		if p.loss != c.want || (p.explain() == "") != (c.want == NoLoss) {
			t.Errorf("%s: the loss is %d: %s", name, p.loss, p.explain())
		}
	}
}

// A resting monitor looks only once a second. That second must not count against the first entry after the rest.
func TestTheEndOfARestIsNoDelay(t *testing.T) {
	var m Monitor
	calm := progress{}.after(sighting{at: time.Now().Add(-time.Hour), State: core.State{Committed: 7, Calm: true}})
	woke := time.Now().Add(time.Hour) // which no stall of the test overtakes
	m.progress.Set(calm.after(sighting{at: woke, State: core.State{Committed: 7, Lost: true}}))
	if p := m.progress.Load(); m.CatchingUp() || !p.committedAt.Equal(woke) {
		t.Errorf("the replica has lacked a batch since %v, and has waited for a commit since %v", p.whole, p.committedAt)
	}
}
