package intake

import (
	"errors"
	"sync"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// forgeryGap is the time that makes up for one forged ballot. A forgery that reaches the board takes a replica
	// about 5 ms to find, so a node that passes one on in each such time takes a twentieth of one core there.
	forgeryGap = 100 * time.Millisecond
	// The node checks while more than spareDebt is still to be made up for. It owes at most maxDebt, so that it soon forgets an attack.
	spareDebt, maxDebt = 10 * forgeryGap, time.Minute
	// The unchecked ballots on their way to the board bound the forgeries that a sudden attack can get past this node. A quiet node
	// allows leastUnchecked. A busy one allows as many more as it saved in the last roundTrip, or it would check most ballots.
	leastUnchecked, mostUnchecked = 192, 4096
	roundTrip                     = 150 * time.Millisecond
)

// A precheck decides whether an intake node checks a ballot before it submits it.
//
// The replicas check every ballot anyway. The node's own check only protects them
// from a stream of forgeries, and in small batches it is a sixth of the node's work. So the node skips
// its check while forgeries are rare. It is safe for concurrent use.
type precheck struct {
	mu        sync.Mutex
	unchecked int
	// paid is when the forgeries so far will have been made up for.
	paid time.Time
	// saving counts the ballots saved in the roundTrip that began at since, and saved those of the one before.
	saving, saved int
	since         time.Time
}

// allowance returns how many ballots may be unchecked now. The caller holds the lock.
func (p *precheck) allowance() int {
	if age := time.Since(p.since); age >= roundTrip {
		p.saved = p.saving / int(age/roundTrip)
		p.saving = 0
		p.since = time.Now()
	}
	return min(leastUnchecked+p.saved, mostUnchecked)
}

// trySkip reports whether a ballot may be submitted unchecked. If it may, the caller
// must call endSkip once the board has answered.
func (p *precheck) trySkip() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Until(p.paid) > spareDebt || p.unchecked >= p.allowance() {
		return false
	}
	p.unchecked++
	return true
}

func (p *precheck) endSkip() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unchecked--
}

// record updates the credit with a ballot's outcome, whether this node or the board decided it.
func (p *precheck) record(outcome error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if refusal, ok := errors.AsType[*election.Refusal](outcome); ok && refusal.Reason == election.Forged {
		debt := max(time.Until(p.paid), 0) + forgeryGap
		p.paid = time.Now().Add(min(debt, maxDebt))
	} else if outcome == nil {
		p.saving++
	}
}
