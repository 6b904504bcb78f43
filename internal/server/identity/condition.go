package identity

import (
	"errors"
	"time"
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

// ElectionHeader gives the fingerprint of a node's election, in its answers about its health.
const ElectionHeader = "Hustings-Election"
