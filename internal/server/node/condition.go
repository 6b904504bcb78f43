package node

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
)

// ConditionPath is where a node answers with its Condition.
const ConditionPath = "/condition"

// A Condition is the facts from which the replicas tell people and devices whether members can vote. The zero value says that all is well.
type Condition struct {
	// Fault says why the node cannot do its own part, however few members come.
	Fault string `json:"fault,omitempty"`
	// Unreached holds the indexes of the other issuers that an issuer cannot ask for their shares.
	Unreached []int `json:"unreached,omitempty"`
	Crowd
}

// A Crowd says how the members who come to a node are faring.
type Crowd struct {
	// Unserved says that members have lately come, and that none has been served.
	Unserved bool `json:"unserved,omitempty"`
	// Overloaded says that some are being turned away.
	Overloaded bool `json:"overloaded,omitempty"`
	// Slow says that answers take longer than hedge.AnswerTime, or fail.
	Slow bool `json:"slow,omitempty"`
	// Answered is when a claim or ballot last got its answer.
	Answered time.Time `json:"-"`
}

// Err says why a member who came now might be sent away.
func (c Crowd) Err() error {
	switch {
	case c.Unserved:
		return errors.New("this node serves none of the members who come: it is overloaded, or a node that it needs is out")
	case c.Overloaded:
		return errors.New("this node is overloaded, and turns some members away")
	}
	return nil
}

// Condition returns the node's condition now.
func (n *Node) Condition() Condition { return n.ConditionBehind(n) }

// ConditionBehind is Condition for a node whose members come through the public listener of another in the same process.
func (n *Node) ConditionBehind(listening *Node) Condition {
	if !n.serving.Load() {
		return Condition{Fault: "it has not started yet"}
	}
	var c Condition
	if err := n.working(); err != nil {
		c.Fault = err.Error()
	}
	c.Unreached = n.Unreached()
	c.Crowd = n.Crowd()
	if listening.limiter.gate.health() != nil {
		c.Overloaded = true
		c.Slow = true
		c.Unserved = c.Unserved || time.Since(c.Answered) > hedge.WorkTime
	}
	return c
}

func (n *Node) serveCondition(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set(ElectionHeader, n.Election.Fingerprint())
	return ReplyJSON(w, r, n.Condition())
}

// health is the one word that an operator's monitor gets.
func (n *Node) health() error {
	return cmp.Or(n.working(), n.Lacks(), n.limiter.gate.health(), n.Crowd().Err())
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
	return n.Self.Role != election.Board && n.Key != nil && !n.isClaimFront()
}
