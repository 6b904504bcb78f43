package rehearsal

import (
	"context"
	"encoding/json"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/partykey"
)

// selectFaults leaves out the faults of the part of the election that the run skips.
func (p *runner) selectFaults() {
	all := p.workload.Faults
	p.workload = new(*p.workload)
	p.workload.Faults = nil
	for i, f := range all {
		mixing := f.Anchor().IsStage() || f.Anchor() == workload.AfterClose || f.Do == workload.Cheat
		if mixing && !p.Save || !mixing && (p.From == "" || f.Anchor() == workload.BeforeEnd) {
			p.workload.Faults = append(p.workload.Faults, f)
			p.faultNumbers = append(p.faultNumbers, i)
		}
	}
}

// agreeOnReplica returns the replica that a fault hits: the leader or follower that any machine
// saw first. No machine acts before the coordinator has that answer, so a machine that
// looks late, and sees the successor, is told of the earlier one.
func (p *runner) agreeOnReplica(ctx context.Context, fault int, which string) (hit election.Party, err error) {
	name := fmt.Sprint(eventLeader, fault)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// Either step fails only if ctx ends or the coordinator is lost, which Await reports.
		if seen, err := p.board.find(ctx, which, fault); err == nil {
			_ = p.announce(ctx, name, seen)
		}
	}()
	agreed, err := p.events.Await(ctx, name)
	if err == nil {
		err = json.Unmarshal(agreed.Note, &hit)
	}
	return hit, err
}

func (p *runner) strayEntry() ([]byte, error) {
	registrar, err := p.identity(election.Party{Role: election.Registrar})
	if err != nil {
		return nil, err
	}
	return StrayEntry(p.election, p.workload.Members, registrar.Key), nil
}

// StrayEntry returns what a registrar could give a lying replica: an addition to a roll of so many members, whose keys nobody holds.
func StrayEntry(e *election.Election, members int, registrar *partykey.Key) []byte {
	keys := election.Blob{Rows: 1, RowSize: e.RollRowSize(), Index: election.Hash{1}}
	return e.Sign(&election.Roll{First: members, Keys: keys}, registrar.Signing())
}

func (p *runner) shareOutcome(ctx context.Context, try int, outcome *bool) (done bool, err error) {
	name := fmt.Sprint(eventOutcome, try)
	if outcome != nil {
		return *outcome, p.announce(ctx, name, *outcome)
	}
	shared, err := p.events.Await(ctx, name)
	if err == nil {
		err = json.Unmarshal(shared.Note, &done)
	}
	return done, err
}
