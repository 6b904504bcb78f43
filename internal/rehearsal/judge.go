package rehearsal

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
)

// judge gathers every machine's part, checks the history, and makes the report.
func (c *coordinator) judge(ctx context.Context, failure, unread error) *report.Report {
	r := &report.Report{
		Name: c.workload.Name, Suite: c.Suite, Election: c.election.ID.String(),
		Counted: c.checker.Ballots, Setup: rounded(c.setUp),
		Faults: []report.Fault{}, Violations: []string{}, Mix: []report.Event{},
		Nodes: map[string]host.Usage{}, Generators: map[string]host.Usage{},
	}
	violate := func(err error) { r.Violations = append(r.Violations, err.Error()) }
	if failure != nil && !errors.Is(failure, errMachineFailed) {
		violate(failure)
	}
	if unread != nil {
		violate(fmt.Errorf("the record could not be read: %w", unread))
	}
	var firings []fault.Firing
	var spending []report.Spending
	ctx, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	for _, m := range c.Machines {
		part, err := c.gather(ctx, m.Host)
		if err != nil {
			violate(fmt.Errorf("%s did not hand in its part: %w", m.Host, err))
		}
		maps.Copy(r.Nodes, part.Nodes)
		r.Generators[m.Host] = part.Generator
		r.DownloadedMiB = r.DownloadedMiB + float64(part.Downloaded>>20)
		r.Violations = append(r.Violations, part.Problems...)
		firings = append(firings, part.Firings...)
		spending = append(spending, part.Spending)
	}
	c.judgeFaults(r, fault.JoinGroups(c.workload, c.Machines.Counts(), firings))
	if err := c.judgeHistory(r); err != nil {
		violate(fmt.Errorf("the history could not be read: %w", err))
	}
	r.FillCosts(spending)
	r.OK = failure == nil && len(r.Violations) == 0
	return r
}

// gather awaits a machine's part, and appends its history to the coordinator's own.
func (c *coordinator) gather(ctx context.Context, hostName string) (p part, err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if m, _ := c.Machines.Find(hostName); m.Voters || m.Checker { // A machine that has only nodes may come back.
		go func() { abort(c.awaitLoss(ctx, hostName)) }()
	}
	handedIn, err := c.events.Await(ctx, eventPart+hostName)
	if err != nil {
		return p, err
	}
	for _, name := range []string{historyFile, observationsFile} {
		if err := moveLines(filepath.Join(c.Dir, name), filepath.Join(c.Dir, inboxFolder, hostName+"."+name)); err != nil {
			return p, err
		}
	}
	err = json.Unmarshal(handedIn.Note, &p)
	return p, err
}

// moveLines moves the content of from, if there is such a file, to the end of to.
func moveLines(to, from string) error {
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	in, err := os.Open(from)
	if err == nil {
		_, err = io.Copy(out, in)
		err = errors.Join(err, in.Close(), os.Remove(from))
	} else if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, out.Close())
}

// expectLies tells the history check for how long a replica had the order to lie.
func (c *coordinator) expectLies(f workload.Fault, firing fault.Firing) {
	end := firing.After + fault.OrderPatience
	if !firing.PassedOn {
		end += f.Length()
	}
	// A reader's request that began during the lie may be answered much later.
	c.check.ExpectLies(firing.Node, history.MillisOf(firing.After), history.MillisOf(end+readTimeout))
}

func (c *coordinator) judgeFaults(r *report.Report, firings []fault.Firing) {
	for _, firing := range firings {
		if f := c.workload.Faults[firing.Fault]; f.Do == workload.Lie && c.check != nil {
			c.expectLies(f, firing)
		}
	}
	JudgeFaults(r, c.workload.Faults, firings, c.checker.Rejected, map[election.Hash]bool{c.election.ID: c.checker.Accepted})
}

// JudgeFaults reports each fault, and requires that it fired once. The work that the checker
// rejected must be that of cheats, and of each one, unless accepted says that its election or round has no result.
func JudgeFaults(r *report.Report, faults []workload.Fault, firings []fault.Firing, rejected []*audit.Finding, accepted map[election.Hash]bool) {
	cheats := map[string]bool{}
	for i, f := range faults {
		line := report.Fault{Fault: f}
		for _, firing := range firings {
			if firing.Fault != i {
				continue
			}
			if firing.PassedOn {
				line.PassedOnBy = append(line.PassedOnBy, firing.Node.String())
				continue
			}
			if line.Fired {
				r.Violations = append(r.Violations, fmt.Sprintf("the fault %q at %s hit both %s and %s", f.Do, f.At, line.Hit, firing.Node))
			}
			line.Fired, line.Hit, line.FiredAt = true, firing.Node.String(), rounded(firing.After)
			names := func(finding *audit.Finding) bool { return finding.Party == f.Node }
			hasResult, known := accepted[firing.Poll]
			if f.Do == workload.Cheat && (hasResult || !known) && !slices.ContainsFunc(rejected, names) {
				r.Violations = append(r.Violations, fmt.Sprintf("the checker does not name %s, which cheated", f.Node))
			}
		}
		if !line.Fired {
			r.Violations = append(r.Violations, fmt.Sprintf("not tested: the fault %q on %s at %s never fired", f.Do, f.Node, f.At))
		}
		cheats[f.Node] = cheats[f.Node] || f.Do == workload.Cheat
		r.Faults = append(r.Faults, line)
	}
	for _, finding := range rejected {
		r.Rejected = append(r.Rejected, finding.Error())
		if !cheats[finding.Party] {
			r.Violations = append(r.Violations, fmt.Sprintf("the checker blames a mixer that did not cheat: %v", finding))
		}
	}
}

// judgeHistory reads what is left of the history, and adds the check's verdict and the waits to the report.
func (c *coordinator) judgeHistory(r *report.Report) error {
	defer c.waits.Fill(r, c.workload.Arrivals)
	check := c.check
	if check == nil || c.Guests.Pause != nil {
		return c.readVoters()
	}
	c.Logf("checking the history against the record")
	err := errors.Join(c.readVoters(), history.Read(filepath.Join(c.Dir, observationsFile), check.AddObservation))

	var outcome *history.Outcome
	if !c.Save {
		outcome = &c.checker.Outcome
	}
	verdict := check.Verdict(outcome)
	r.Voters = verdict.Voters
	r.Saved = verdict.Saved
	r.WithoutReceipt = verdict.WithoutReceipt
	r.TooLate = verdict.TooLate
	r.Violations = append(r.Violations, verdict.Violations...)
	if planned := c.workload.Voters(); verdict.Voters != planned {
		r.Violations = append(r.Violations, fmt.Sprintf("the history has %d of the %d voters", verdict.Voters, planned))
	}
	c.timeMix(r, check.SinceClose())
	return err
}

// timeMix measures from the earliest sign of the close, so that no time comes out too short.
func (c *coordinator) timeMix(r *report.Report, entries []history.Appearance) {
	if c.closed.IsZero() {
		return
	}
	closed := c.closed.Sub(c.started)
	if len(entries) > 0 {
		closed = min(closed, entries[0].At.Duration())
	}
	for _, a := range entries {
		event := report.Event{AfterClose: rounded(a.At.Duration() - closed), Entry: a.Entry.Kind().String()}
		if author, ok := c.election.Author(a.Entry); ok {
			event.Party = author.String()
		}
		r.Mix = append(r.Mix, event)
	}
	if c.checker.Accepted {
		r.CloseToVerified = rounded(c.verified.Sub(c.started) - closed)
		r.ClosingTimeToVerified = rounded(c.verified.Sub(c.closingTime))
	}
}

// rounded gives seconds, to the millisecond.
func rounded(d time.Duration) float64 { return math.Round(d.Seconds()*1000) / 1000 }
