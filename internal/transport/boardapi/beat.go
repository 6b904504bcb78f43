package boardapi

import (
	"slices"
	"sync"
	"time"

	"hustings/internal/util/wait"
)

// From the usual beat up, each is twice the one before, so a client on a longer beat is still in step with the others.
// The two short ones follow from the log's growth, which is the same for all clients.
const (
	quietBeat   = 10 * time.Millisecond
	busyBeat    = 20 * time.Millisecond
	usualBeat   = 50 * time.Millisecond
	longestBeat = 4 * usualBeat
)

const (
	// voterEntries is a claim and a ballot, and fewEntries is about the most that one voter after another can send in a usual beat.
	voterEntries, fewEntries = 2, 6
	// With fewer than quietEntries in a usual beat, some replica often gets none. The leader then waits for it, and the beat saves little.
	quietEntries = 15
	// roundEntries is how many entries cost the board as much to check as a round costs it in itself.
	roundEntries = 100
	// growthTime is the time over which the log's growth is measured.
	growthTime = 250 * time.Millisecond
	activeTime = 10 * time.Second
	// entryTrips is how many round trips an entry takes that has just missed a view.
	entryTrips = 4
	// forgetAfter is about how many answers it takes to forget that the board was once quicker.
	forgetAfter = 1024
)

// A rhythm says when a client sends voters' entries: at the multiples of a beat, by the wall clock.
//
// All clients then send at one moment, so the board makes one batch at each replica, one block and one checkpoint for them all,
// and an entry waits for no other pace. A client whose clock is wrong loses only that. See journal/board/one-beat.md.
type rhythm struct {
	mu sync.Mutex
	// latest is from the last answer. alone says that the log had grown too little for a beat to gather anything.
	latest sighting
	alone  bool
	// growth is the log's entries a second, until measured.
	measured sighting
	growth   float64
	// answers holds the times that the last answers took, and quickest is the least of a longer while.
	answers  [3]time.Duration
	quickest time.Duration
	// roundTrip is that to the middle replica. Distance makes answers slow and uneven, and a longer beat is no help against it.
	roundTrip time.Duration
}

// A sighting is the size of the log at some time.
type sighting struct {
	size int64
	at   time.Time
}

func (r *rhythm) entriesIn(beat time.Duration) float64 { return r.growth * beat.Seconds() }

// beat is short if a round then has enough entries to share its cost. If rounds have too few,
// it grows while every answer is slower than the board can be, as when cores are short.
// A quiet board that answers promptly has time to spare, and gets the shortest.
func (r *rhythm) beat() time.Duration {
	if r.entriesIn(usualBeat/2) >= roundEntries {
		return busyBeat
	}
	beat, queued := usualBeat, slices.Min(r.answers[:])-max(r.quickest, entryTrips*r.roundTrip)
	for beat < min(2*queued, longestBeat) && r.entriesIn(beat) < roundEntries {
		beat *= 2
	}
	if beat == usualBeat && r.entriesIn(usualBeat) < quietEntries {
		return quietBeat
	}
	return beat
}

func (r *rhythm) untilBeat() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.alone {
		r.alone = false
		return 0
	}
	return wait.UntilBeat(r.beat())
}

// busy reports whether the log grows fast enough for the busy beat.
func (r *rhythm) busy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.beat() == busyBeat
}

// active reports whether the log has lately been seen to grow.
func (r *rhythm) active() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.latest.at) < activeTime
}

// noteTrips takes the round trips to the replicas that answer.
func (r *rhythm) noteTrips(heard []*Outlook) {
	var trips []time.Duration
	for _, o := range heard {
		trips = append(trips, o.roundTrip)
	}
	slices.Sort(trips)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.roundTrip = trips[(len(trips)-1)/2]
}

// answered notes how long a batch took.
func (r *rhythm) answered(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	copy(r.answers[1:], r.answers[:])
	r.answers[0] = took
	if r.quickest == 0 || took < r.quickest {
		r.quickest = took
	}
	r.quickest += (took - r.quickest) / forgetAfter
}

// saw notes the size of a checkpoint that has just come.
func (r *rhythm) saw(size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if size <= r.latest.size {
		return
	}
	now := sighting{size, time.Now()}
	passed := now.at.Sub(r.measured.at)
	if passed >= growthTime {
		r.growth = float64(size-r.measured.size) / passed.Seconds()
		r.measured = now
	}
	beats := int64(now.at.Sub(r.latest.at) / usualBeat)
	r.alone = size-r.latest.size <= voterEntries+beats && r.entriesIn(usualBeat) < fewEntries
	r.latest = now
}
