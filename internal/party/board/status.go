package board

import (
	"fmt"
	"time"

	"hustings/internal/party/board/consensus"
	"hustings/internal/party/board/services"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
)

func (r *replica) signedSize() int64 {
	if c := r.checkpoint.Load(); c != nil {
		return c.N
	}
	return 0
}

func (r *replica) status() record.Status {
	cluster, _ := r.consensus.Status()
	mix, _ := r.counter.Verifier.Status()
	s := record.Status{
		Election: r.e.ID, Title: r.e.Title, Suite: r.e.Suite, Opens: r.e.Opens,
		Replica: r.node.Self, Joined: r.joined.Load(), Leader: cluster.Leader + 1, Term: cluster.Term,
		Unchecked: r.unchecked.Load().size(), Summary: r.state.Summary(), Signed: r.signedSize(),
		Codes: r.state.Deliveries(), Turnout: append([]record.Turnout{}, r.chart.Points.Load()...), WaitingFor: []election.Owed{},
		Troubles: r.blobs.Swarm.Troubles(), Issuers: []record.NodeStatus{}, Intakes: []record.NodeStatus{},
	}
	for i, card := range r.e.Replicas {
		s.Replicas = append(s.Replicas, record.ReplicaStatus{Party: replicaParty(i), Name: card.Name, Up: r.mesh.Hears(i), Signed: r.notary.SignedSize(i)})
	}
	if s.Phase < election.Mixing {
		s.Issuers, s.Intakes = r.services.Issuers.Status(r.e), r.services.Intakes.Status(r.e)
	}
	for i := range r.e.Mixers {
		s.Mixers = append(s.Mixers, r.mixerStatus(i, s.Phase, mix))
	}
	var owed []election.Owed
	if s.Waiting, owed = r.boardWaits(cluster); s.Waiting == "" {
		s.Waiting, owed = r.electionWaits(s.Summary, mix)
	}
	s.WaitingFor = append(s.WaitingFor, owed...)
	if polling(s.Summary) {
		s.Outage, _ = r.outage()
		s.CanVote, s.HeldFor = s.Outage == nil, r.heldFor(s.Summary, s.Outage)
	}
	s.HeldOpen, s.Closing = s.HeldFor != "", r.chart.Closing.Load()
	return s
}

func (r *replica) mixerStatus(index int, phase election.Phase, mix verifier.Status) record.MixerStatus {
	party := election.Party{Role: election.Mixer, Index: index}
	m := record.MixerStatus{NodeStatus: record.NodeStatus{Party: party, Name: r.e.Mixers[index].Name}, Stage: r.mixerStage(party, phase, mix), Attempts: r.state.Mixer(index).Attempts}
	if reports := r.services.Mixers.Load(); reports != nil {
		m.Activity, m.Progress, m.Troubles = reports[index].Stage, reports[index].Progress, reports[index].Troubles
	}
	if phase < election.Mixing {
		m.Problem = r.services.Witnesses.Problem(index)
	} else if m.Activity == record.Unreachable {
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

func owedByReplicas(what string, indexes []int) (owed []election.Owed) {
	for _, i := range indexes {
		owed = append(owed, election.Owed{Party: replicaParty(i), What: what})
	}
	return owed
}

// boardWaits says what keeps the board itself from working, if anything does.
func (r *replica) boardWaits(cluster consensus.Status) (string, []election.Owed) {
	const comeBack = "start, or be reachable"
	absent, otherBranches, witnesses := cluster.WaitingFor, r.notary.OnOtherBranches(), r.owedByWitnesses()
	if r.serving() {
		absent = r.mesh.Unheard()
	}
	switch {
	case !r.replayed.Load():
		return "This replica is reading its log.", owedByReplicas("read its log", []int{r.self})
	case otherBranches != nil && r.notary.Stalled():
		return splitAdvice(cluster.Barred), append(owedByReplicas("hold the same log as this replica", otherBranches), witnesses...)
	case witnesses != nil && r.notary.Stalled() && (r.serving() || cluster.Phase == consensus.Waiting && len(absent) == 1 && r.quorum.MayOmit()):
		return fmt.Sprintf("The board is waiting for mixers or replicas. A receipt needs %s, and a restart needs every replica or the mixers.", r.quorum),
			append(owedByReplicas(comeBack, absent), witnesses...)
	case len(cluster.WaitingFor) > 0:
		return "The board is waiting for more of its replicas.", owedByReplicas(comeBack, absent)
	case !r.joined.Load():
		return "This replica is catching up with the others.", owedByReplicas("catch up", []int{r.self})
	case !r.serving() && len(r.mesh.Unheard()) > 0:
		return fmt.Sprintf("The board needs %d replicas to give receipts.", r.e.ReceiptQuorum), owedByReplicas(comeBack, r.mesh.Unheard())
	}
	return "", nil
}

// splitAdvice names a replica only if it is known to have lied.
func splitAdvice(barred []int) string {
	liar := "find the replica to leave out as the runbook says, stop it"
	if len(barred) == 1 {
		liar = "stop " + replicaParty(barred[0]).String() + ", which lied"
	}
	return "The log has split, and neither branch stands. If that lasts for a minute, " + liar +
		", and restart each other replica with --resolve-split and that one's number."
}

// electionWaits says what must happen next in a phase, and who must do it.
func (r *replica) electionWaits(s election.Summary, mix verifier.Status) (string, []election.Owed) {
	officer := func(what string) []election.Owed {
		return []election.Owed{{Party: election.Party{Role: election.Officer}, What: what}}
	}
	now := r.now().Unix()
	if s.Excess > 0 {
		return "The log holds more ballots than claims, so credentials were forged. This election can have no result.", nil
	}
	var amendment []election.Owed
	if roll := r.state.Proposal(); roll.Added+roll.Struck > 0 {
		amendment = officer(fmt.Sprintf("amend the roll, to add %d and strike %d as every registrar asks", roll.Added, roll.Struck))
	}
	if outage, lacking := r.outage(); outage != nil && !s.Ended && polling(s) {
		return "No member can vote now. The poll will not close until they have had a grace period.", lacking
	}
	switch s.Phase {
	case election.Unstarted, election.Setup:
		if missing := r.state.Missing(); missing != nil {
			return "The election is being set up.", missing
		}
		return "Keys, backups and roll are ready.", officer("approve the opening")
	case election.Approved:
		if now < r.e.Opens {
			return "The poll opens at " + utc(r.e.Opens) + ".", amendment
		}
		return "The poll is due to open.", r.unendorsed("sign the opening")
	case election.Voting:
		if now < s.Deadline && r.e.ClosesByHand {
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

// unendorsed lists the replicas that endorse nothing.
func (r *replica) unendorsed(what string) []election.Owed {
	var indexes []int
	for i := range r.e.Replicas {
		if !r.mesh.Hears(i) || !r.mesh.Endorsement(i).Due {
			indexes = append(indexes, i)
		}
	}
	return owedByReplicas(what, indexes)
}

func utc(seconds int64) string { return time.Unix(seconds, 0).UTC().Format("2006-01-02 15:04:05 UTC") }
