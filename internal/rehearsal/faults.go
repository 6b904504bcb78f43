package rehearsal

import (
	"context"
	"encoding/json"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

// selectFaults leaves out the faults of the part of the election that the run skips.
func (p *runner) selectFaults() {
	all := p.workload.Faults
	p.workload = new(*p.workload)
	p.workload.Faults = nil
	for i, f := range all {
		mixing := f.Anchor().IsStage() || f.Anchor() == workload.AfterClose || f.Do == workload.Cheat
		if mixing && !p.Save || !mixing && (p.From == "" || f.Anchor() == workload.BeforeEnd) {
			p.workload.Faults, p.faultNumbers = append(p.workload.Faults, f), append(p.faultNumbers, i)
		}
	}
}

// agreeOnLeader returns the replica that a fault hits: the leader that any machine
// saw first. No machine acts before the coordinator has that answer, so a machine that
// looks late, and sees the successor, is told of the earlier one.
func (p *runner) agreeOnLeader(ctx context.Context, fault int) (leader election.Party, err error) {
	name := fmt.Sprint(eventLeader, fault)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// Either step fails only if ctx ends or the coordinator is lost, which Await reports.
		if seen, err := p.board.leader(ctx); err == nil {
			_ = p.announce(ctx, name, seen)
		}
	}()
	agreed, err := p.events.Await(ctx, name)
	if err == nil {
		err = json.Unmarshal(agreed.Note, &leader)
	}
	return leader, err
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
