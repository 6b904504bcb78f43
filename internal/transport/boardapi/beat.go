package boardapi

import (
	"sync"
	"time"

	"hustings/internal/util/wait"
)

// Each beat is twice the one before, so a client on a longer beat is still in step with the others.
const (
	shortestBeat = 25 * time.Millisecond
	usualBeat    = 2 * shortestBeat
	longestBeat  = 8 * shortestBeat
)

const (
	// voterEntries is a claim and a ballot.
	voterEntries = 2
	// roundEntries is how many entries cost the board as much to check as a round costs it in itself.
	roundEntries = 100
	// growthTime is the time over which the log's growth is measured.
	growthTime = 500 * time.Millisecond
	// A beat lasts at least lateFactor times the wait for a core, which is averaged over about lateSamples batches.
	lateFactor, lateSamples = 10, 8
)

// A rhythm says when a client sends voters' entries: at the multiples of a beat, by the wall clock.
//
// All clients then send at one moment, so the board makes one batch at each replica, one block and one checkpoint for them all,
// and an entry waits for no other pace. A client whose clock is wrong loses only that. See journal/one-beat.md.
type rhythm struct {
	mu sync.Mutex
	// The last answer showed the size latest, at latestAt. alone says that the log had grown too little for a beat to gather anything.
	latest   int64
	latestAt time.Time
	alone    bool
	// The log had size entries at sizeAt. Before that, it was busy if it filled the shortest beats.
	size   int64
	sizeAt time.Time
	busy   bool
	// due is the beat that a batch waits for, or zero, and late is how long after their beats batches have started.
	due  time.Time
	late time.Duration
}

// beat is short if a round has enough entries to share its cost. It is long if the machine is short of cores.
func (r *rhythm) beat() time.Duration {
	beat := usualBeat
	if r.busy {
		beat = shortestBeat
	}
	for beat < min(lateFactor*r.late, longestBeat) {
		beat *= 2
	}
	return beat
}

func (r *rhythm) untilBeat() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.alone {
		r.alone = false
		return 0 // There is nobody to wait for.
	}
	delay := wait.UntilBeat(r.beat())
	r.due = time.Now().Add(delay)
	return delay
}

// woke notes that a batch has started. A full one may do so before its beat.
func (r *rhythm) woke() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.due.IsZero() || time.Now().Before(r.due) {
		return
	}
	// One long pause, as of a collection, must not count for much.
	late := min(time.Since(r.due), longestBeat/lateFactor)
	r.late += (late - r.late) / lateSamples
	r.due = time.Time{}
}

// saw notes the size of a checkpoint that has just come.
func (r *rhythm) saw(size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.alone = size > r.latest && size-r.latest <= voterEntries+int64(time.Since(r.latestAt)/usualBeat)
	r.latestAt = time.Now()
	r.latest = max(r.latest, size)
	passed := time.Since(r.sizeAt)
	if passed < growthTime {
		return
	}
	r.busy = (size-r.size)/roundEntries >= int64(passed/shortestBeat)
	r.size = size
	r.sizeAt = time.Now()
}
