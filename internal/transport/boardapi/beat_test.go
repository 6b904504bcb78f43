package boardapi

import (
	"testing"
	"testing/synctest"
	"time"
)

// A client that was once answered in 10 ms sends for 5 s.
// Its batches are due at the multiples of a beat, which depends on the log's growth and on how long answers take.
func TestBeat(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		perSecond  int64
		took, beat time.Duration
	}{
		"quiet":                            {160, 5 * ms, 10 * ms},
		"quiet and starved":                {160, 150 * ms, 200 * ms},
		"usual":                            {800, 20 * ms, 50 * ms},
		"short of cores":                   {800, 45 * ms, 100 * ms},
		"starved":                          {800, 150 * ms, 200 * ms},
		"slow, since its rounds are large": {3000, 45 * ms, 50 * ms},
		"busy":                             {6000, 15 * ms, 20 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			var r rhythm
			r.answered(10 * ms)
			var due, before time.Time
			for began := time.Now(); time.Since(began) < 5*time.Second; {
				before = due
				due = time.Now().Add(r.untilBeat())
				time.Sleep(time.Until(due) + c.took)
				r.answered(c.took)
				r.saw(time.Since(began).Milliseconds() * c.perSecond / 1000)
			}
			if due.Sub(before) != c.beat || time.Duration(due.UnixNano())%c.beat != 0 {
				t.Errorf("%s: batches are due at %v and %v", name, before, due)
			}
		})
	}
}

// On a board that has ten entries a second, one goes at once. The next waits for a beat, since a crowd may have come.
func TestNoBeatWhenAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rhythm
		r.saw(100)
		time.Sleep(time.Second)
		r.saw(110)
		first := r.untilBeat()
		second := r.untilBeat()
		if first != 0 || second == 0 {
			t.Errorf("they wait for %v and %v", first, second)
		}
	})
}

// Answers that are slow for distance alone do not lengthen the beat.
func TestDistanceIsNoLoad(t *testing.T) {
	const ms = time.Millisecond
	var r rhythm
	r.noteTrips([]*Outlook{{roundTrip: ms}, {roundTrip: 80 * ms}, {roundTrip: time.Hour}})
	for _, took := range []time.Duration{210 * ms, 300 * ms, 320 * ms, 290 * ms} {
		r.answered(took)
	}
	if r.beat() != quietBeat {
		t.Errorf("the beat is %v", r.beat())
	}
	for range r.answers {
		r.answered(500 * ms)
	}
	if r.beat() != longestBeat {
		t.Errorf("on a starved board, the beat is %v", r.beat())
	}
}
