package main

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
)

func TestAControlPassesOnlyIfTheJudgeFindsWhatItBroke(t *testing.T) {
	for _, c := range []struct {
		scenario, transcript string
		ok                   bool
	}{
		{"control", "\nVERDICT BROKEN B5 B6 B9; 10 voters", true},
		{"control", "\nVERDICT BROKEN B5; B9 voters", false},
		{"control", "\nVERDICT held; 10 voters", false},
		{"control", "ABORTED B5 B9", false},
		{"faults", "\nVERDICT held; 10 voters", true},
		{"faults", "\nVERDICT BROKEN set-up; 10 voters", false},
	} {
		if verdict, ok := verdictOf(c.scenario, c.transcript); ok != c.ok {
			t.Errorf("%s, with %q: %s", c.scenario, c.transcript, verdict)
		}
	}
}

func TestTheSlowestServiceIsFoundWhileABacklogStands(t *testing.T) {
	const limit = 100
	// run serves a backlog for a minute, at the limit but for half of it between two moments.
	run := func(waiting int, from, to float64) (samples []sample) {
		for s := (sample{waiting: waiting}); s.t <= 60; s.t++ {
			samples = append(samples, s)
			served := limit
			if s.t >= from && s.t < to {
				served /= 2
			}
			s.waiting = max(s.waiting-served, 0)
			s.finished += served
		}
		return samples
	}
	for name, c := range map[string]struct {
		samples []sample
		want    float64
	}{
		"slow in the middle":          {run(10000, 20, 40), limit / 2},
		"slow while it settles":       {run(10000, 0, settling), limit},
		"slow once hardly any wait":   {run(4000, 35, 60), limit},
		"drained before it is judged": {run(1000, 0, 0), 0},
	} {
		if slowest, stood := slowestService(c.samples, limit); stood != (c.want > 0) || math.Abs(slowest-c.want) > 1e-9 {
			t.Errorf("%s: %v a second, and a backlog stood: %v", name, slowest, stood)
		}
	}
}

func TestABreakIsAGapInTheThirdLatestReport(t *testing.T) {
	var log [][]byte
	for second := 100; second < 160; second += 2 {
		for replica := range 5 {
			// Two replicas never report Works, and a third misses it for 4 s and later for 10 s.
			silent := replica < 2 || replica == 2 && (second == 110 || second >= 130 && second < 138)
			at := binary.BigEndian.AppendUint64(nil, uint64(1000*second))[2:]
			log = append(log, slices.Concat([]byte{kindReport, byte(replica)}, at, []byte{map[bool]byte{true: 1, false: 3}[silent]}))
		}
	}
	table := readTimetable(log, 150)
	if len(table.open.breaks) > 0 || !slices.Equal(table.works.breaks, []span{{128, 136}}) {
		t.Errorf("Open breaks in %v, and Works in %v", table.open.breaks, table.works.breaks)
	}
}

func TestOnlyAnOutageExplainsABreak(t *testing.T) {
	never := math.Inf(1)
	a := account{faults: []fault{
		{span{0, never}, nil}, // delay on links
		{span{10, never}, names("b1 b2 s1 s2 t1 t2 m1 m2")},
		{span{50, 60}, names("b1")},
		{span{100, 120}, names("b3")},
		{span{300, 301}, names("t3")},
	}}
	for gap, want := range map[span]bool{
		{99, 132}: true, {130, 140}: true, {298, 310}: true,
		{9, 20}: false, {50, 60}: false, {80, 125}: false, {140, 150}: false, {99, 200}: false, {99, 310}: false,
	} {
		if got := a.explains(gap); got != want {
			t.Errorf("%v: %v", gap, got)
		}
	}
}

func TestAStopExcusesOnlyAMemberWhomAnOutageKeptOutUntilThen(t *testing.T) {
	for name, c := range map[string]struct {
		ended   float64
		down    string
		excused bool
	}{
		"kept out until the stop": {105, "s1 s2 s3", true},
		"failed long before it":   {30, "s1 s2 s3", false},
		"beside lesser faults":    {105, "s1 s2", false},
	} {
		trial := trial{
			manifest: []byte(`"closes_by_hand": true`), table: new(timetable), stop: 100, passed: map[string]int{}, failed: map[string]int{},
			voters: []event{{Who: "browser", T0: 10, T: c.ended, Note: "page no-answer"}},
		}
		trial.checkServed(&account{faults: []fault{{span{20, 101}, names(c.down)}}})
		if excused := len(trial.failed) == 0; excused != c.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}
