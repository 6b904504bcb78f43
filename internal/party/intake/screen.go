package intake

import (
	"errors"
	"sync"

	"hustings/internal/protocol/election"
)

const (
	// forgeryCost is how many saved ballots make up for one forgery. A forgery that
	// reaches the board costs the replicas about as much as checking that many saves here.
	forgeryCost = 400
	// The credit lies between these, so that neither a calm nor an attack is remembered for long.
	mostCredit, leastCredit = 5 * forgeryCost, -250 * forgeryCost
	// maxUnchecked is the most unchecked ballots on their way at once, and so the most
	// forgeries that a sudden attack gets to the board.
	maxUnchecked = 192
)

// A screen decides which ballots an intake node checks before it submits them. That
// check only spares the replicas work, and it is half of the node's own. So it is
// waived while the saved ballots outweigh the forged ones. It is safe for concurrent use.
type screen struct {
	mu                sync.Mutex
	credit, unchecked int
}

// waive reports whether a ballot may go unchecked. If so, the caller must call answered.
func (s *screen) waive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.credit < forgeryCost || s.unchecked >= maxUnchecked {
		return false
	}
	s.unchecked++
	return true
}

func (s *screen) answered() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unchecked--
}

// note takes the outcome of a ballot, whether this node or the board gave it.
func (s *screen) note(outcome error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if refusal, ok := errors.AsType[*election.Refusal](outcome); ok && refusal.Reason == election.Forged {
		s.credit = max(s.credit-forgeryCost, leastCredit)
	} else if outcome == nil {
		s.credit = min(s.credit+1, mostCredit)
	}
}
