package admission

import (
	"time"

	"hustings/internal/transport/hedge"
)

const (
	// spareWindow is added to every window. It lets an idle node begin, and evens out the shares of nodes that wait for the same board.
	spareWindow = 16
	// promptTime is longer than an entry takes while nothing queues. A sudden crowd may pass a window
	// that has yet to grow, for as long as no entry is older.
	promptTime = 400 * time.Millisecond
)

// A Window is how much work a node has under way, and how much it should have at most.
type Window struct {
	Used int
	// Size is what the node has lately answered in hedge.AnswerTime, and a few more. So it grows
	// while answers come sooner than that, and shrinks while they take longer, on any machine.
	Size int
	// Prompt says that nothing under way has taken long.
	Prompt bool
	// Usual is how long an entry has lately taken.
	Usual time.Duration
	// PerSecond is how many have lately been answered. Cutback, unless it is 0, is the percentage by which that should fall.
	PerSecond float64
	Cutback   int
}

// Window returns the handler's window as it is now.
func (h *Handler[E]) Window() Window {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Window{
		Used: len(h.running) + h.called, Size: min(spareWindow+int(h.pace.now()*hedge.AnswerTime.Seconds()), Limit),
		Prompt: h.longestWait() < promptTime && len(h.running) < Limit, Usual: h.usual, PerSecond: h.pace.now(),
	}
}

// longestWait returns the age of the oldest work under way. The caller holds the lock.
func (h *Handler[E]) longestWait() time.Duration {
	oldest := h.byAge.Front()
	if oldest == nil {
		return 0
	}
	return time.Since(oldest.Value.(*job).began)
}
