package workload

import (
	"strings"
	"testing"
	"time"
)

const meeting = `{"members": 3000, "classes": [{"id": "full", "share": 0.5}, {"id": "youth", "share": 0.5}],
	"arrivals": [{"seconds": 10, "per_second": 100}, {"seconds": 40, "per_second": 0}, {"seconds": 10, "per_second": 100}],
	"faults": [{"at": "round:2:close+1.5s", "do": "kill", "node": "group:1"}],
	"rounds": [{"at_seconds": 20, "open_seconds": 20, "turnout": 0.9, "burst": 0.6, "contests": [{"id": "m", "rule": "motion"}]},
		{"at_seconds": 50, "open_seconds": 30, "turnout": 1, "contests": [{"id": "n", "rule": "motion", "classes": ["youth"]}]}]}`

func TestARoundHasItsTurnoutAndBurst(t *testing.T) {
	w, err := Parse([]byte(meeting))
	if err != nil {
		t.Fatal(err)
	}
	if f := w.Faults[0]; f.Round() != 2 || f.Anchor() != AfterRound || w.Offset(f) != 1500*time.Millisecond {
		t.Errorf("the fault is %v after %s of round %d", w.Offset(f), f.Anchor(), f.Round())
	}
	present, casts, quick := 0, 0, 0
	for _, a := range w.Turnout(0, 20*time.Second) {
		present++
		if a.Intent == Vote {
			casts++
		}
		if a.Intent == Vote && a.At <= 23*time.Second {
			quick++
		}
		if a.At < 20*time.Second || a.At > 38*time.Second {
			t.Fatalf("a member casts at %v", a.At)
		}
	}
	if present != 1000 || casts != 900 || quick != 540 {
		t.Errorf("%d are present, %d cast, and %d in the burst", present, casts, quick)
	}
	latecomers := 0
	for checkIn, a := range w.Turnout(1, 50*time.Second) {
		if a.Class != 1 || a.At < checkIn.At {
			t.Fatalf("a member of class %d checks in at %v, and casts at %v", a.Class, checkIn.At, a.At)
		} else if checkIn.At > 50*time.Second {
			latecomers++
		}
	}
	if latecomers < 490 || latecomers > 510 {
		t.Errorf("%d latecomers vote", latecomers)
	}
}

func TestBadMeetingsAreRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"0.9", "1.5", "rounds[0].turnout"},
		{"0.6", "-1", "rounds[0].burst"},
		{`[{"id": "m", "rule": "motion"}]`, "[]", "rounds[0].contests"},
		{`["youth"]`, `["old"]`, `rounds[1].contests[0].classes: there is no class "old"`},
		{`"rule": "motion"`, `"rule": "approval", "seats": 1, "candidates": 2, "photos": true`, "photos"},
		{"3000", "1999", "arrivals: the members who check in"},
		{`"members"`, `"contests": [{"id": "m", "rule": "motion"}], "members"`, "no contests"},
		{"round:2:", "round:3:", "has no round 3"},
		{"round:2:", "round:0:", "round:K+Ns"},
	} {
		if _, err := Parse([]byte(strings.Replace(meeting, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: want %q, got %v", c[1], c[2], err)
		}
	}
}

func TestAClassMaySitOutAWholeMeeting(t *testing.T) {
	const text = `{"members": 40, "classes": [{"id": "full", "share": 0.5}, {"id": "guest", "share": 0.5}], "arrivals": [{"seconds": 1, "per_second": 10}],
		"rounds": [{"open_seconds": 5, "turnout": 1, "contests": [{"id": "m", "rule": "motion", "classes": ["full"]}]}]}`
	if _, err := Parse([]byte(text)); err != nil {
		t.Error(err)
	}
}
