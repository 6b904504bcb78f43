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
	Keeper  *timetable.Keeper
	Limits  timetable.Limits
	// Replayed reports whether the replica has read its own log.
	Replayed func() bool
	// Unchecked is as in package endorsing.
	Unchecked func() int64
	// SilentIssuers lists the issuers that have not told this start which checkpoint they saw last.
	SilentIssuers func() []int

	prober checklist.Prober
}

// mostClassesListed keeps a status, which every open board page asks for again and again, to some tens of kilobytes.
const mostClassesListed = 256

// Status returns the answer to GET /status.
func (r *Reporter) Status() boardapi.Status {
	return r.status(len(r.Election.Classes) > mostClassesListed)
}

// WholeStatus is never abridged.
func (r *Reporter) WholeStatus() boardapi.Status { return r.status(false) }

func (r *Reporter) status(abridged bool) boardapi.Status {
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
	if r.State.PapersOwed() != nil {
		s.PapersBy = r.Limits.PapersBy()
	}
	if s.PapersBy != 0 {
		s.Waiting += " Unless the paper ballots are on the record by " + utc(s.PapersBy) + ", they are given up, and the result is incomplete and names no winner."
	}
	if s.Phase >= election.Voting {
		s.StampedClaims = r.State.StampedClaims()
		s.Abridged = abridged
	}
	if s.Phase >= election.Voting && !abridged {
		s.Classes = r.State.Facts().Turnout
	}
	if s.Phase.Polling() && !abridged {
		s.ThinBoxes = r.State.ThinBoxes()
	}
	if s.Phase.Polling() {
		s.Outage = r.Trouble().Parts
		s.CanVote = s.Outage == nil
		s.StillCasting = s.Outage != nil && casting
		s.HeldFor = r.heldFor(s.Summary)
		s.EndBy = r.Limits.EndBy()
	}
	if s.HeldFor == boardapi.HeldForOutage && s.EndBy != 0 {
		s.Waiting += " If the poll is still open at " + utc(s.EndBy) + ", the replicas end it."
	}
	s.HeldOpen = s.HeldFor != ""
	s.Closing = r.Chart.Closing.Load()
	s.Schedule = r.Keeper.Schedule()
	for _, p := range r.Keeper.Postponements() {
		s.Postponements = append(s.Postponements, boardapi.Postponement{Deadline: p.Deadline, Cause: p.Cause.Words(), From: p.From, Until: p.Until})
	}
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
	if words, owed := r.troubleWaits(casting); words != "" && !s.Ended && s.Phase.Polling() {
		return words, owed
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
		if r.Election.IsMeeting() || now < r.Keeper.Schedule().Closing && s.Deadline != 0 {
			return r.votingWords(s), amendment
		}
		return "The closing time has passed, and the last call follows.", r.unendorsed("sign the last call")
	case election.Closing:
		return r.closingWords(), r.unendorsed("sign the close")
	case election.Mixing:
		return r.mixWaits(mix)
	}
	if s.Incomplete {
		return "The result is final, but incomplete: the paper ballots missed their deadline, so it has the online totals and names no winner.", nil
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
