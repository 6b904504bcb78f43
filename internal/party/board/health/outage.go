package health

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
)

// A Shortage names the parts that keep members from voting, and the parties who should mend them. The zero value is none.
type Shortage struct {
	Parts []string
	Owed  []election.Owed
}

// String lists the parts for a person.
func (s Shortage) String() string {
	return strings.Replace(strings.Join(s.Parts, ", "), "hosts", "the voting page's hosts", 1)
}

func (s *Shortage) add(part string, owed []election.Owed) {
	if !slices.Contains(s.Parts, part) {
		s.Parts = append(s.Parts, part)
		s.Owed = append(s.Owed, owed...)
	}
}

// addIfOwed adds a part if any party owes something for it.
func (s *Shortage) addIfOwed(part string, owed []election.Owed) {
	if owed != nil {
		s.add(part, owed)
	}
}

// Outage returns the parts for want of which no member could finish a vote, by what this replica sees. It needs no voter to have tried.
func (m *Monitor) Outage() (s Shortage) {
	if !m.Election.Rules().TakesVotes {
		s.add("version", nil)
	}
	if !m.Works() {
		s.add("board", OwedByReplicas("start, or be reachable", m.Mesh.OutOfTouch()))
	}
	if m.needsMixers() {
		s.addIfOwed("mixers", m.lackingMixers())
	}
	if !m.Services.Issuers.Works() || !m.Election.OneGroupTakesClaims() {
		s.addIfOwed("issuers", m.Services.Issuers.Lacking())
	}
	s.addIfOwed("intakes", m.Services.Intakes.Lacking())
	return s
}

// withEntrance adds what keeps members out, and one party could bring about.
func (m *Monitor) withEntrance(s Shortage) Shortage {
	issuersWork := m.Services.Issuers.Works()
	if issuersWork && m.Election.OneGroupTakesClaims() {
		s.addIfOwed("issuers", m.Services.Issuers.Lacking())
	}
	// If the issuers are the hosts, their outage has its own account.
	if m.Services.NoHost() && (len(m.Election.PageAddresses) > 0 || m.Services.Issuers.Lacking() == nil) {
		s.add("hosts", nil)
	}
	if m.State.Summary().Phase == election.Voting {
		s.addIfOwed("sign-in", m.Services.NoSignIn())
	}
	return s
}

// Trouble is what people are told of: an outage, a barred entrance, an overload in which members are turned away,
// or test votes that fail although every node says that it is well.
func (m *Monitor) Trouble() Shortage {
	s := m.withEntrance(m.Outage())
	s.addIfOwed("issuers", m.Services.Issuers.Overloaded())
	s.addIfOwed("intakes", m.Services.Intakes.Overloaded())
	if s.Parts == nil && m.TestFailure() != nil {
		s.add("test-votes", nil)
	}
	return s
}

// Casting reports whether a ballot was saved just now.
func (m *Monitor) Casting() bool { return time.Since(m.cast.Load()) <= castingTime }

// CannotVote says why a member could not count on finishing a vote now, or is nil.
func (m *Monitor) CannotVote() error {
	phase := m.State.Summary().Phase
	parts := m.Trouble().String()
	switch {
	case !phase.Polling():
		return fmt.Errorf("the poll is not open: the phase is %s", phase)
	case !m.Election.Rules().TakesVotes:
		return m.Election.CheckTakesVotes()
	case parts == "":
		return nil
	case parts == "test-votes":
		return fmt.Errorf("every node says that it is well, but test votes fail: %.400s", record.Printable(fmt.Sprint(m.TestFailure())))
	case m.Casting():
		return fmt.Errorf("ballots are still being saved, but some members cannot vote now, because too few of these keep up: %s", parts)
	case m.Outage().Parts == nil:
		return fmt.Errorf("some or all members cannot vote now, because these are down or overloaded: %s", parts)
	}
	return fmt.Errorf("no member can vote now, because too few of these work: %s", parts)
}

// ServeCanCast answers a device's question whether a ballot could follow its claim.
func (m *Monitor) ServeCanCast(w http.ResponseWriter, _ *http.Request) error {
	if err := m.CannotCast(); err != nil {
		return err
	}
	return node.Reply(w, node.TextType, []byte("ok\n"))
}

// CannotCast says why no ballot could follow a claim now, or is nil. Nodes that are merely
// overloaded count as working here. Otherwise a crowd would wait until they were idle, and then swamp them again.
// While devices are kept waiting here, test votes fail too, so the poll does not close on them.
func (m *Monitor) CannotCast() error {
	switch phase := m.State.Summary().Phase; {
	case !phase.Polling():
		return remote.Problemf(remote.Busy, "the poll is not open: the phase is %s", phase)
	case !m.Serving() && !m.Vouched() || !m.Services.Intakes.Works() && !m.Casting():
		return remote.Problemf(remote.Busy, "no ballot can be saved now")
	}
	return nil
}
