package hedge

import (
	"encoding/json"
	"maps"
	"os"
	"testing"
	"time"
)

func TestTimeoutsAreInOrder(t *testing.T) {
	for path, outerFirst := range map[string][]time.Duration{
		"an entry":         {VisitTime, SilenceTime, PlaceTime + WorkTime, WorkTime, SubmitTime, OutcomeTime, AnswerTime, FirstHedge, LeastHedge},
		"the waiting room": {SilenceTime, HoldTime + AnswerTime, LineHedge, LinePace},
		"news":             {SilenceTime, NewsTime, Heartbeat},
	} {
		for i, inner := range outerFirst[1:] {
			if inner >= outerFirst[i] {
				t.Errorf("%s: timeout %d is %v, and does not outwait %v", path, i, outerFirst[i], inner)
			}
		}
	}
}

// web/client/timings.test.ts holds the page to the same file.
func TestTimingsAreThePages(t *testing.T) {
	var file struct {
		Milliseconds  map[string]time.Duration
		Hedges, Rests []map[string]time.Duration
	}
	data, err := os.ReadFile("../../../docs/specification/vectors/timings.json")
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	if err != nil || len(file.Hedges) == 0 || len(file.Rests) == 0 {
		t.Fatal(err)
	}
	own := map[string]time.Duration{
		"SILENCE": SilenceTime, "FIRST_HEDGE": FirstHedge, "LEAST_HEDGE": LeastHedge, "BALLOT_HEDGE": BallotHedge, "LINE_HEDGE": LineHedge,
		"SECOND_BALLOT_HEDGE": SecondBallotHedge,
		"LINE_PACE":           LinePace, "ANSWER": AnswerTime, "SHORTEST_GAP": shortestGap, "LONGEST_GAP": LongestGap, "LAST_CALL": VisitTime,
	}
	const ms = time.Millisecond
	if !maps.EqualFunc(own, file.Milliseconds, func(a, b time.Duration) bool { return a == b*ms }) {
		t.Errorf("the schedule is %v", own)
	}
	for _, r := range file.Rests {
		rest := LineRest(r["queued"] * ms)
		if rest != r["rest"]*ms || rest+RoundTime > ReturnTime(r["queued"]*ms) {
			t.Errorf("%v gives %v", r, rest)
		}
	}
	for _, h := range file.Hedges {
		start := StartHedge(h["round_trip"] * ms)
		ready := ReadyHedge(h["round_trip"] * ms)
		claim := ClaimHedge(h["round_trip"]*ms, h["usual"]*ms)
		if start != h["start"]*ms || ready != h["ready"]*ms || claim != h["claim"]*ms {
			t.Errorf("%v gives %v, %v and %v", h, start, ready, claim)
		}
	}
}
