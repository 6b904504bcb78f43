package core

import "time"

const (
	// statusWindow is how many statuses may be on their way between two replicas. To or from a mixer it is one.
	statusWindow = 6
	// The batches on their way are what the stream has carried in the last flowTime, or else MinFlow bytes.
	flowTime = 200 * time.Millisecond
	// MinFlow is always allowed.
	MinFlow = 32 << 10
)

// A Flow says when a stream has room for another message. What is held back may be replaced or no longer wanted,
// so a narrow link carries less, and nothing waits long behind what is stale.
type Flow struct {
	window   int   // in messages, or 0 for a stream of batches
	inFlight []int // their sizes
	bytes    int

	carried   int
	carriedAt time.Duration
}

// Talks reports whether two members have streams between them.
func (q Quorum) Talks(a, b int) bool { return a != b && min(a, b) < q.Replicas }

// StatusFlow returns the flow of a new stream of statuses. That of batches is the zero Flow.
func (q Quorum) StatusFlow(from, to int) Flow {
	if max(from, to) >= q.Replicas {
		return Flow{window: 1}
	}
	return Flow{window: statusWindow}
}

func (f *Flow) recently(now time.Duration) int {
	return int(float64(f.carried) * max(0, 1-float64(now-f.carriedAt)/float64(flowTime)))
}

// HasRoom reports whether a message may be sent.
func (f *Flow) HasRoom(now time.Duration) bool {
	if f.window > 0 {
		return len(f.inFlight) < f.window
	}
	return f.bytes < max(MinFlow, f.recently(now))
}

// Sent notes a message of some size.
func (f *Flow) Sent(size int) {
	f.inFlight = append(f.inFlight, size)
	f.bytes += size
}

// Arrived notes that the oldest message on its way has been taken, if there is one.
func (f *Flow) Arrived(now time.Duration) {
	if len(f.inFlight) == 0 {
		return
	}
	f.carried = f.recently(now) + f.inFlight[0]
	f.carriedAt = now
	f.bytes -= f.inFlight[0]
	f.inFlight = f.inFlight[1:]
}
