// Package reporting tells people how an election stands, as one replica sees it: the status, the
// parties' checklist, and the metrics that come from that list. Nothing that a replica signs depends on it.
package reporting

import (
	"fmt"
	"time"

	"hustings/internal/party/board/counting"
	"hustings/internal/party/board/health"
	"hustings/internal/party/board/services"
	"hustings/internal/party/board/timetable"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/relay"
)

// A Reporter reads the other parts of a replica, and changes none.
type Reporter struct {
	*health.Monitor
	Node    *node.Node
	Now     func() time.Time
	Swarm   *relay.Swarm
	Counter *counting.Counter
	Chart   *timetable.Chart
	// Replayed reports whether the replica has read its own log.
	Replayed func() bool
	// Unchecked, Held and GraceLeft are as in package endorsing.
	Unchecked func() int64
	Held      func() boardapi.Hold
	GraceLeft func() time.Duration
	// SilentIssuers lists the issuers that have not told this start which checkpoint they saw last.
	SilentIssuers func() []int

	prober checklist.Prober
}

// Status returns the answer to GET /status.
func (r *Reporter) Status() boardapi.Status {
	mix, _ := r.Counter.Verifier.Status()
	s := boardapi.Status{
		Election: r.Election.ID, Title: r.Election.Title, Suite: r.Election.Suite, Opens: r.Election.Opens,
		Replica: r.Node.Self, Joined: r.Joined(),
		Unchecked: r.Unchecked(), Summary: r.State.Summary(), Signed: r.Signed(),
		Codes: r.State.Deliveries(), Turnout: append([]boardapi.Turnout{}, r.Chart.Points.Load()...), WaitingFor: []election.Owed{},
		Troubles: r.Swarm.Troubles(), Issuers: []boardapi.NodeStatus{}, Intakes: []boardapi.NodeStatus{},
	}
	agreement, _ := r.Member.State()
	s.View = agreement.View
	if s.Joined && r.Commits() {
		s.Leader = r.Quorum.Leader(s.View) + 1
	}
	signed := r.Member.Standings()
	for i, card := range r.Election.Replicas {
		s.Replicas = append(s.Replicas, boardapi.ReplicaStatus{Party: health.Replica(i), Name: card.Name, Up: r.Mesh.Hears(i), Signed: signed[i]})
	}
	if s.Phase < election.Mixing {
		s.Issuers, s.Intakes = r.Services.Issuers.Status(r.Election), r.Services.Intakes.Status(r.Election)
	}
	for i := range r.Election.Mixers {
		s.Mixers = append(s.Mixers, r.mixerStatus(i, s.Phase, mix))
	}
	casting := s.Phase.Polling() && r.Casting()
	var owed []election.Owed
	s.Waiting, owed = r.boardWaits()
	if s.Waiting == "" {
		s.Waiting, owed = r.electionWaits(s.Summary, mix, casting)
	}
	s.WaitingFor = append(s.WaitingFor, owed...)
	s.CountRests = mix.Complete && s.Sealed && (r.State.PapersOwed() != nil || r.Now().Unix() < r.Election.HeldUntil)
	if s.Phase >= election.Voting {
		s.Classes = r.State.Facts().Turnout
	}
	if s.Phase.Polling() {
		s.ThinBoxes = r.State.ThinBoxes()
		s.Outage = r.Trouble().Parts
		s.CanVote = s.Outage == nil
		s.StillCasting = s.Outage != nil && casting
		s.HeldFor = r.heldFor(s.Summary, r.Outage().Parts)
	}
	s.HeldOpen, s.Closing = s.HeldFor != "", r.Chart.Closing.Load()
	return s
}

func (r *Reporter) mixerStatus(index int, phase election.Phase, mix verifier.Status) boardapi.MixerStatus {
	party := election.Party{Role: election.Mixer, Index: index}
	m := boardapi.MixerStatus{NodeStatus: boardapi.NodeStatus{Party: party, Name: r.Election.Mixers[index].Name}, Stage: r.mixerStage(party, phase, mix), Attempts: r.State.Mixer(index).Attempts}
	if reports := r.Services.Mixers.Load(); reports != nil {
		m.Activity = reports[index].Stage
		m.Progress = reports[index].Progress
		m.Troubles = reports[index].Troubles
	}
	if phase < election.Mixing {
		m.Problem = r.MixerProblem(index)
	} else if m.Activity == boardapi.Unreachable {
		m.Problem = services.ErrMixerSilent.Error()
	}
	m.Up = m.Problem == "" && phase < election.Final
	for _, finding := range mix.Rejected {
		if finding.Party == party.String() {
			m.Rejected = append(m.Rejected, finding.Error())
		}
	}
	return m
}

// electionWaits says what must happen next in a phase, and who must do it.
func (r *Reporter) electionWaits(s election.Summary, mix verifier.Status, casting bool) (string, []election.Owed) {
	officer := func(what string) []election.Owed {
		return []election.Owed{{Party: election.Party{Role: election.Officer}, What: what}}
	}
	now := r.Now().Unix()
	if s.Excess > 0 {
		return "The log holds more ballots than claims, so credentials were forged. This election can have no result.", nil
	}
	var amendment []election.Owed
	if roll := r.State.Proposal(); roll.Added+roll.Struck > 0 {
		amendment = officer(fmt.Sprintf("amend the roll, to add %d and strike %d as every registrar asks", roll.Added, roll.Struck))
	}
	if outage := r.Outage(); outage.Parts != nil && !s.Ended && s.Phase.Polling() {
		if casting {
			return "Ballots are still being saved, but some members cannot vote now. The poll will not close until they have had a grace period.", outage.Owed
		}
		return "No member can vote now. The poll will not close until they have had a grace period.", outage.Owed
	}
	if trouble := r.Trouble(); trouble.Parts != nil && !s.Ended && s.Phase.Polling() {
		return fmt.Sprintf("Some or all members cannot vote now, because these are down or overloaded: %s. The poll waits for them only for a limited time, so the officer may have to extend it.",
			trouble), trouble.Owed
	}
	if r.heldFor(s, nil) == boardapi.HeldForBacklog {
		return "The closing time has passed, and members who were waiting are still being served.", nil
	}
	if r.heldFor(s, nil) == boardapi.HeldForGrace {
		return fmt.Sprintf("Voting was interrupted, so members get time to try again before the poll closes: about %v more.", r.GraceLeft()), nil
	}
	switch s.Phase {
	case election.Unstarted, election.Setup:
		if missing := r.State.Missing(); missing != nil {
			return "The election is being set up.", missing
		}
		return "Keys, backups and roll are ready.", officer("approve the opening")
	case election.Approved:
		if now < r.Election.Opens {
			return "The poll opens at " + utc(r.Election.Opens) + ".", amendment
		}
		return "The poll is due to open.", r.unendorsed("sign the opening")
	case election.Voting:
		if now < s.Deadline && r.Election.ClosesByHand {
			return "Members may vote until " + utc(s.Deadline) + ", or until the officer stops the poll.", amendment
		} else if now < s.Deadline {
			return "Members may vote until " + utc(s.Deadline) + ".", amendment
		}
		return "The closing time has passed. The last call follows once members have had a grace period without an outage.", r.unendorsed("sign the last call")
	case election.Closing:
		return "Members who hold a credential may still cast, for the grace period.", r.unendorsed("sign the close")
	case election.Mixing:
		return r.mixWaits(mix)
	}
	return "The result is final.", nil
}

// unendorsed lists the replicas that hold up the next step of the timetable. Until some replica
// endorses that step its time has not come, and only those that cannot be heard are listed.
func (r *Reporter) unendorsed(what string) []election.Owed {
	due := false
	for i := range r.Election.Replicas {
		due = due || r.Mesh.Hears(i) && r.Mesh.Endorsement(i).Due
	}
	var indexes []int
	for i := range r.Election.Replicas {
		if !r.Mesh.Hears(i) || due && !r.Mesh.Endorsement(i).Due {
			indexes = append(indexes, i)
		}
	}
	return health.OwedByReplicas(what, indexes)
}

func utc(seconds int64) string { return time.Unix(seconds, 0).UTC().Format("2006-01-02 15:04:05 UTC") }

// heldFor says what is keeping the poll open past its closing time, if anything is.
func (r *Reporter) heldFor(s election.Summary, outage []string) boardapi.Hold {
	switch {
	case !s.Phase.Polling() || r.Now().Unix() < s.Deadline:
		return ""
	case outage != nil && !s.Ended || !r.Serving():
		return boardapi.HeldForOutage
	}
	return r.Held()
}
