package node

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/hedge"
)

// Condition returns the node's condition now.
func (n *Node) Condition() identity.Condition { return n.ConditionBehind(n) }

// ConditionBehind is Condition for a node whose members come through the public listener of another in the same process.
func (n *Node) ConditionBehind(listening *Node) identity.Condition {
	if !n.serving.Load() {
		return identity.Condition{Fault: "it has not started yet"}
	}
	var c identity.Condition
	if err := n.working(); err != nil {
		c.Fault = err.Error()
	}
	c.Unreached = n.Unreached()
	c.Crowd = n.Crowd()
	if listening.Limiter.Health() != nil {
		c.Overloaded = true
		c.Slow = true
		c.Unserved = c.Unserved || time.Since(c.Answered) > hedge.WorkTime
	}
	return c
}

func (n *Node) serveCondition(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set(identity.ElectionHeader, n.Election.Fingerprint())
	return ReplyJSON(w, r, n.Condition())
}

// health is the one word that an operator's monitor gets.
func (n *Node) health() error {
	return cmp.Or(n.working(), n.Lacks(), n.Limiter.Health(), n.Crowd().Err())
}

// working returns the role's own Health. Most roles also cannot work while they cannot reach the board.
func (n *Node) working() error {
	if n.needsBoard() && !n.boardUp.Load() {
		return errNoBoard
	}
	return n.Health()
}

var errNoBoard = errors.New("no healthy replica answers this node")

// needsBoard is false for a claim front, which hears of the board from its issuer.
func (n *Node) needsBoard() bool {
	return n.Self.Role != election.Board && n.Key != nil && !n.IsClaimFront()
}
