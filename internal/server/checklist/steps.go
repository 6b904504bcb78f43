package checklist

import (
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
)

// Facts is what a replica knows of the parties.
type Facts struct {
	Election *election.Election
	Status   boardapi.Status
	// Missing is what the set-up still lacks.
	Missing []election.Owed
	// Papers is what the paper ballots wait for.
	Papers []election.Owed
	// Undirected says that a motion lacks the chair's direction.
	Undirected bool
	Probes     map[election.Party]Probe
	Erased     []election.Party
}

// List works out each party's row.
func (f *Facts) List() *List {
	list := &List{Election: f.Election.ID, Phase: f.Status.Phase, Size: f.Status.Size, PapersBy: f.Status.PapersBy}
	offsets := map[election.Party]time.Duration{}
	for p, card := range f.Election.Parties() {
		probe := f.Probes[p]
		row := Row{Party: p, Name: card.Name, Address: probe.Answer, Problem: probe.Problem, Fronts: probe.Fronts}
		row.State, row.Next = f.standing(p)
		row.Unwell = probe.Unwell && f.Status.Phase >= election.Approved && !row.isDone()
		if row.isDone() {
			row.Problem = "" // Its node may stop.
		} else if row.State == Ready && probe.Unhealthy != "" {
			row.State = Preparing
			row.Problem = probe.Unhealthy
		}
		if row.Address == GoodCertificate && probe.Expires.Unix() < f.Status.Deadline {
			row.Address, row.Expires = Expiring, probe.Expires.Unix()
		}
		if probe.Astray {
			row.Address = ""
		}
		if probe.HasClock {
			offsets[p] = probe.Offset
		}
		if i := p.Index; p.Role == election.Registrar && i < len(f.Status.Codes) && f.Status.Codes[i].Number > 0 {
			row.Codes = &f.Status.Codes[i]
		}
		list.Rows = append(list.Rows, row)
	}
	list.SetClocks(offsets)
	return list
}

// SetClocks takes how far each party's clock is ahead of this machine's. This machine's
// clock may itself be wrong, so each row shows the offset from the median.
func (l *List) SetClocks(offsets map[election.Party]time.Duration) {
	var sorted []int64
	for _, offset := range offsets {
		sorted = append(sorted, offset.Milliseconds())
	}
	slices.Sort(sorted)
	for i, row := range l.Rows {
		if offset, known := offsets[row.Party]; known {
			l.Rows[i].ClockMS = new(offset.Milliseconds() - sorted[len(sorted)/2])
		}
	}
}

func (f *Facts) standing(p election.Party) (State, Step) {
	s, isNode := &f.Status, node.IsOnline(p.Role)
	owes := func(o election.Owed) bool { return o.Party == p }
	switch owed := slices.IndexFunc(f.Missing, owes); {
	case slices.Contains(f.Erased, p):
		return Erased, DestroyBackup
	case s.Phase == election.Final:
		return Finished, lastSteps[p.Role]
	case s.Phase == election.Mixing && (p.Role == election.Issuer || p.Role == election.Intake):
		return Finished, ""
	case f.Probes[p].Astray:
		return Astray, Rejoin
	case f.Probes[p].Answer == BadCertificate:
		return Down, FixCertificate
	case isNode && (f.Probes[p].Cut || !f.up(p)):
		return Down, StartNode
	case owed >= 0:
		return Preparing, setupStep(f.Missing[owed])
	case slices.ContainsFunc(f.Papers, owes):
		return Counting, paperSteps[f.Papers[slices.IndexFunc(f.Papers, owes)].What]
	case p.Role == election.Chair && f.Undirected:
		return Ready, Direct
	case s.Phase == election.Unstarted && !isNode:
		return Preparing, ""
	case s.Phase == election.Unstarted:
		return Preparing, KeepRunning
	case s.Phase == election.Mixing && p.Role == election.Mixer && p.Index < len(s.Mixers) && s.Mixers[p.Index].Stage != boardapi.StageDecrypted:
		return Counting, KeepRunning
	case isNode:
		return Ready, KeepRunning
	case p.Role == election.Officer && s.Phase == election.Setup:
		return Preparing, Approve
	case p.Role == election.Officer && s.Phase <= election.Voting && slices.ContainsFunc(s.WaitingFor, owes):
		return Ready, Amend
	case p.Role == election.Registrar && s.Phase <= election.Voting && p.Index < len(s.Codes) && (s.Codes[p.Index].Unsent > 0 || s.Codes[p.Index].Number == 0):
		return Preparing, SendCodes
	}
	return Ready, ""
}

var paperSteps = map[string]Step{election.OwesMarks: MarkEnvelopes, election.OwesAttest: AttestPapers, election.OwesPapers: PublishPapers, election.OwesPapersAny: AttestPapers}

var lastSteps = map[election.Role]Step{
	election.Officer: Declare, election.Registrar: EraseRoll, election.Mixer: EraseKey, election.Custodian: DestroyKey,
	election.Board: StopNode, election.Issuer: StopNode, election.Intake: StopNode,
}

func setupStep(owed election.Owed) Step {
	switch role := owed.Party.Role; {
	case role == election.Officer:
		return StartElection
	case role == election.Registrar:
		return PublishRoll
	case role == election.Custodian:
		return ConfirmShares
	case strings.Contains(owed.What, "backup"):
		return ShowBackup
	}
	return PostKeys
}

// up reports whether a node is running. One that waits for the election to start is not healthy yet, but answers a probe.
func (f *Facts) up(p election.Party) bool {
	s := &f.Status
	return f.Probes[p].Running ||
		slices.ContainsFunc(s.Replicas, func(r boardapi.ReplicaStatus) bool { return r.Party == p && r.Up }) ||
		slices.ContainsFunc(slices.Concat(s.Issuers, s.Intakes), func(n boardapi.NodeStatus) bool { return n.Party == p && n.Up })
}
