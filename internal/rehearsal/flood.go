package rehearsal

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/flood"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/workload"
)

// FloodCommand is the subcommand of "hustings rehearse" that calls Plan.Flood. Each
// flood is a process of its own, since one process may not open enough files for all.
const FloodCommand = "flood"

// floods reports whether this machine sends the flood of fault i. A flood comes from
// where the downloads do, so that it takes none of the node's own processor.
func (p *runner) floods(i int) bool {
	hosts := p.Machines.downloaders()
	return hosts[i%len(hosts)] == p.Host
}

// startFlood starts the flood of fault i.
func (p *runner) startFlood(ctx context.Context, i int, who election.Party) error {
	await, err := StartFlood(ctx, p.Options, who, p.dir, strconv.Itoa(p.faultNumbers[i]), who.String())
	if err == nil {
		p.flooding.Go(func() { await(p.problem) })
	}
	return err
}

// StartFlood runs FloodCommand against a node. await returns when that has ended, by itself or with ctx.
func StartFlood(ctx context.Context, o Options, who election.Party, args ...string) (await func(problem func(error)), err error) {
	path := filepath.Join(o.Dir, floodLog)
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(o.Lab(), append([]string{"rehearse", FloodCommand}, args...)...)
	cmd.Stdout = log
	cmd.Stderr = log
	process, err := host.Start(cmd, "")
	if err != nil {
		return nil, err
	}
	return func(problem func(error)) {
		defer context.AfterFunc(ctx, process.Stop)()
		if _, err := process.Wait(); err != nil && ctx.Err() == nil {
			problem(fmt.Errorf("the flood of %s failed (%w): %s", who, err, host.LastWords(path)))
		}
	}, nil
}

// Flood sends the flood that a fault of the plan's workload describes, to one of the
// plan's own nodes. It returns how many requests it sent.
func (p *Plan) Flood(ctx context.Context, fault int, who election.Party) (sent flood.Size, err error) {
	faults := p.workload.Faults
	if fault < 0 || fault >= len(faults) || faults[fault].Do != workload.Flood || !slices.Contains(p.Machines.Counts().Victims(faults[fault]), who) {
		return sent, fmt.Errorf("fault %d of the plan is no flood of %s", fault, who)
	}
	target := flood.Target{URL: p.url(who), Role: p.Machines.Counts().Owner(who).Role, TLS: p.tls}
	return flood.Run(ctx, target, flood.Full, faults[fault].Length())
}
