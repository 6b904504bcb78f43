package services

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/identity"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// A Service is the nodes of one role. A member needs so many of them to work, and among those one that
// they can use: it serves members, reaches enough of the others, and answers those who come.
type Service struct {
	need  int
	nodes []*serviceNode
}

type serviceNode struct {
	party election.Party
	// listed is false for a node without a public URL, which no voter can use.
	listed bool
	// servesMembers is false for an issuer that only gives its shares to the others.
	servesMembers bool
	latest        wait.Value[answer]
}

type answer struct {
	asked      time.Time
	life, took time.Duration
	identity.Condition
	err error
}

// newService returns the service of a role, which never needs more nodes than the address
// book lists.
func (w *Watch) newService(role election.Role, need int) *Service {
	s, listed := new(Service), 0
	for i, url := range w.node.Network.URLs(w.e, role) {
		n := &serviceNode{party: election.Party{Role: role, Index: i}, listed: url != "" || role == election.Mixer}
		n.servesMembers = role != election.Issuer || w.e.ServesMembers(n.party)
		s.nodes = append(s.nodes, n)
		if n.listed {
			listed++
		}
	}
	s.need = min(need, listed)
	return s
}

// silence says why nothing is known of the node, or is empty.
func (n *serviceNode) silence() string {
	switch answer := n.latest.Load(); {
	case !n.listed:
		return "the address book has no public URL for it"
	case answer.err != nil:
		return answer.err.Error()
	case time.Since(answer.asked) > answer.life+2*answer.took:
		return "it does not answer in time"
	}
	return ""
}

// fault says why the node does not work, or is empty.
func (n *serviceNode) fault() string { return cmp.Or(n.silence(), n.latest.Load().Fault) }

// Problem says why one of the nodes does not work, or why members cannot use it although they should. Otherwise it is empty.
func (s *Service) Problem(index int) string {
	n := s.nodes[index]
	answer := n.latest.Load()
	switch fault := n.fault(); {
	case fault != "":
		return fmt.Sprintf("%.200s", record.Printable(fault))
	case s.working(answer.Unreached) < s.need && s.Works():
		return "it reaches too few of the other issuers to make a credential"
	case answer.Unserved:
		return answer.Err().Error()
	}
	return ""
}

// working counts the nodes that work, apart from those at some indexes.
func (s *Service) working(except []int) (count int) {
	for i, n := range s.nodes {
		if n.fault() == "" && !slices.Contains(except, i) {
			count++
		}
	}
	return count
}

// usable returns the answers of the nodes that a member can use.
func (s *Service) usable() (answers []answer) {
	for i, n := range s.nodes {
		if n.servesMembers && s.Problem(i) == "" {
			answers = append(answers, n.latest.Load())
		}
	}
	return answers
}

// Works reports whether enough nodes work, whatever becomes of the members who come to them.
func (s *Service) Works() bool { return s.working(nil) >= s.need }

// Lacking returns the nodes that have a problem, if no member can be served.
func (s *Service) Lacking() []election.Owed {
	if s.need == 0 || s.Works() && s.usable() != nil {
		return nil
	}
	return s.troubled()
}

// Overloaded returns the nodes that have a problem or turn members away, if that is all that a member could use.
func (s *Service) Overloaded() []election.Owed {
	if s.need == 0 || s.Works() && slices.ContainsFunc(s.usable(), func(a answer) bool { return !a.Overloaded }) {
		return nil
	}
	return s.troubled()
}

func (s *Service) troubled() (owed []election.Owed) {
	for i, n := range s.nodes {
		if s.Problem(i) != "" || n.latest.Load().Overloaded {
			owed = append(owed, election.Owed{Party: n.party, What: "serve voters"})
		}
	}
	return owed
}

// Slow reports whether a member finds no node that answers promptly.
func (s *Service) Slow() bool {
	return s.need > 0 && !(s.Works() && slices.ContainsFunc(s.usable(), func(a answer) bool { return !a.Slow }))
}

// listed returns the nodes that have a public URL.
func (s *Service) listed() []*serviceNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *serviceNode) bool { return !n.listed })
}

// Status returns the status of each node.
func (s *Service) Status(e *election.Election) []boardapi.NodeStatus {
	statuses := make([]boardapi.NodeStatus, len(s.nodes))
	for i, n := range s.nodes {
		card, _ := e.Card(n.party)
		problem := s.Problem(i)
		statuses[i] = boardapi.NodeStatus{Party: n.party, Name: card.Name, Up: problem == "", Problem: problem}
	}
	return statuses
}
