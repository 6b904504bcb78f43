// Package many rehearses a workload's elections under one charter, on this machine.
//
// Each node of the cluster is a group with one role, and runs the real standing server. The registrars import a real list and
// mail real codes, and each election is called as an officer calls it. Each then has its own voters, checker and check of the history.
package many

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// What a run leaves in its folder, beside the archive of records.
const groupsFolder, journalsFolder, pollsFolder, listFile, historyFile = "groups", "journals", "polls", "members.csv", "history.jsonl"

type run struct {
	rehearsal.Settings
	rehearsal.Options
	workload *workload.Workload
	counts   workload.Counts
	*cluster
	polls []*poll
	// start is when the workload's times count from, and is a whole second.
	start time.Time
	// lead, if not 0, is the least time that each poll has left when it opens. Its officer extends it for that, and so departs from the workload.
	lead time.Duration

	mu       sync.Mutex
	problems []string
}

func (r *run) problem(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.problems = append(r.problems, err.Error())
}

// Rehearse holds the elections, and leaves their archive in the folder's rehearsal.RecordFolder.
func Rehearse(ctx context.Context, w *workload.Workload, counts workload.Counts, s rehearsal.Settings, o rehearsal.Options) (*report.Report, error) {
	return rehearse(ctx, w, counts, s, o, 0)
}

func rehearse(ctx context.Context, w *workload.Workload, counts workload.Counts, s rehearsal.Settings, o rehearsal.Options, lead time.Duration) (_ *report.Report, err error) {
	if len(counts.Fronts()) > 0 || s.FreshTLS || s.Downloads > 0 || s.ReadRate > 0 || o.Save || o.From != "" || o.Cores != nil {
		return nil, errors.New("elections: such a rehearsal has no fronts, --fresh-tls, --downloads, --read-rate, --save, --from or --cores")
	}
	if !(s.NewDevices >= 0 && s.NewDevices <= 1) || s.Patience < 0 {
		return nil, errors.New("the share of new devices must be from 0 to 1, and the patience cannot be negative")
	}
	began := time.Now()
	r := &run{Settings: s, Options: o, workload: w, counts: counts, lead: lead}
	if r.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	if err := errors.Join(w.Fits(counts), r.clearEarlierRun()); err != nil {
		return nil, err
	}
	for i, drawn := range w.DrawElections() {
		r.polls = append(r.polls, &poll{run: r, Election: drawn, office: fmt.Sprint("e", i+1)})
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	injector := fault.NewInjector(w, fault.Environment{
		Cluster: counts, Logf: o.Logf, Failed: r.problem, Replica: r.findReplica,
		Start: func(context.Context) (time.Time, error) { return r.start, nil }, Close: r.awaitFirstClose,
	})
	r.cluster = &cluster{servers: map[election.Party]*host.Node{}}
	defer r.stop()
	if err := r.setUp(running, injector, stop); err != nil {
		return nil, cmp.Or(context.Cause(running), err)
	}
	r.start = time.Now().Add(time.Second).Truncate(time.Second)
	o.Logf("%d groups' servers are running, and %d elections will be called", len(r.servers), len(r.polls))
	var all sync.WaitGroup
	all.Go(func() { _ = injector.Run(running) }) // It has told Failed.
	for _, p := range r.polls {
		all.Go(func() {
			if err := p.hold(running); err != nil {
				r.problem(fmt.Errorf("%s: %w", p.office, err))
			}
		})
	}
	all.Wait()
	if ctx.Err() != nil {
		return nil, errors.New("the rehearsal was interrupted, and its servers are stopped")
	}
	out := &report.Report{Name: w.Name, Suite: s.Suite, Election: r.charter.ID.String(), Mix: []report.Event{}, Faults: []report.Fault{}}
	if err := r.judge(running, out, fault.JoinGroups(w, counts, injector.Firings()), began); err != nil {
		r.problem(err)
	}
	stop(nil)
	out.Nodes, out.Generators = r.stop(), map[string]host.Usage{loopback: host.OwnUsage()}
	o.Logf("the registrars have sent %d mails", r.mails.Load())
	out.Violations = append([]string{}, r.problems...)
	out.OK = len(out.Violations) == 0
	return out, nil
}

func (r *run) path(names ...string) string {
	return filepath.Join(append([]string{r.Dir}, names...)...)
}

// clearEarlierRun deletes what such a rehearsal left in the folder, and nothing else.
func (r *run) clearEarlierRun() error {
	_, foreign := os.Stat(r.path(pollsFolder, marker))
	for _, name := range []string{groupsFolder, journalsFolder, listFile, historyFile, rehearsal.RecordFolder, pollsFolder} {
		if _, err := os.Lstat(r.path(name)); err == nil && foreign != nil {
			return fmt.Errorf("%s is in the way, and no rehearsal of many elections made it: name another folder", r.path(name))
		}
		if err := os.RemoveAll(r.path(name)); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(r.path(pollsFolder, marker), 0o700), os.MkdirAll(r.path(journalsFolder), 0o700))
}

const marker = ".rehearsal"

// findReplica returns the leader or a follower of the largest election that is under way.
func (r *run) findReplica(ctx context.Context, _ int, which string) (election.Party, error) {
	polls := slices.SortedFunc(slices.Values(r.polls), func(a, b *poll) int { return b.Members - a.Members })
	for wait.Sleep(ctx, 10*time.Millisecond) {
		left := false
		for _, p := range polls {
			called, over := p.called.Load(), p.over.Load()
			left = left || !over
			for i := 0; called != nil && !over && i < r.counts[election.Board]; i++ {
				s, err := boardapi.AskStatus(ctx, groupapi.Replicas(called)[i], time.Second)
				if err == nil && s.Joined && s.Leader > 0 && (s.Leader == i+1) == (which == workload.Leader) {
					return election.Party{Role: election.Board, Index: i}, nil
				}
			}
		}
		if !left {
			return election.Party{}, fmt.Errorf("no election is under way, so there is no %s", which)
		}
	}
	return election.Party{}, context.Cause(ctx)
}

// awaitFirstClose returns at the next closing time of any election.
func (r *run) awaitFirstClose(ctx context.Context) (time.Time, error) {
	first := time.Duration(math.MaxInt64)
	for _, p := range r.polls {
		if !p.over.Load() {
			first = min(first, p.Closes)
		}
	}
	wait.Sleep(ctx, first-time.Since(r.start))
	return time.Now(), context.Cause(ctx)
}

// judge exports the records from the groups, has 'hustings verify' check them all, and checks each history against its record.
func (r *run) judge(ctx context.Context, out *report.Report, firings []fault.Firing, began time.Time) (err error) {
	for i, f := range r.workload.Faults {
		line := report.Fault{Fault: f}
		if at := slices.IndexFunc(firings, func(firing fault.Firing) bool { return firing.Fault == i }); at >= 0 {
			line.Fired, line.Hit, line.FiredAt = true, firings[at].Node.String(), rounded(firings[at].After)
		} else {
			r.problem(fmt.Errorf("not tested: the fault %q on %s at %s never fired", f.Do, f.Node, f.At))
		}
		out.Faults = append(out.Faults, line)
	}
	polls := slices.DeleteFunc(slices.Clone(r.polls), func(p *poll) bool { return p.verified.IsZero() })
	if len(polls) == 0 {
		return errors.New("no election has a result")
	}
	verified, err := r.exportAndVerify(ctx, len(polls))
	if err != nil {
		return err
	}
	lines, err := history.Append[history.Voter](r.path(historyFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lines.Close()) }()
	var waits report.Waits
	firstOpen := time.Now()
	for _, p := range polls {
		line, verdict, err := p.judge(ctx, verified.Elections[p.called.Load().Name], func(v *history.Voter) {
			waits.Add(v)
			lines.Add(*v)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", p.office, err)
		}
		for _, violation := range verdict.Violations {
			r.problem(fmt.Errorf("%s: %s", p.office, violation))
		}
		out.Elections = append(out.Elections, line)
		out.Voters += verdict.Voters
		out.Saved += verdict.Saved
		out.WithoutReceipt += verdict.WithoutReceipt
		out.TooLate += verdict.TooLate
		out.CloseToVerified = max(out.CloseToVerified, line.CloseToVerified)
		out.ClosingTimeToVerified = max(out.ClosingTimeToVerified, line.ClosingTimeToVerified)
		if p.opened.Before(firstOpen) {
			firstOpen = p.opened
		}
	}
	out.Counted, out.Setup = verified.Ballots, rounded(firstOpen.Sub(began))
	waits.Fill(out, nil)
	return nil
}

func (r *run) exportAndVerify(ctx context.Context, finished int) (verified groupapi.ArchiveReport, err error) {
	r.Logf("exporting the records, and checking each history")
	patient, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	for try, names := 0, []string{}; err != nil || len(names) < finished; try++ {
		if !wait.Sleep(patient, 200*time.Millisecond) {
			return verified, errors.Join(fmt.Errorf("the groups give %d of the %d finished elections", len(names), finished), err)
		}
		names, err = groupapi.Export(patient, r.charter.Groups[try%len(r.charter.Groups)].URL, r.charter, r.path(rehearsal.RecordFolder))
	}
	said, failure := exec.CommandContext(ctx, r.Program, r.verifyArguments(r.charter.ID, r.path(rehearsal.RecordFolder))...).Output()
	if err := json.Unmarshal(said, &verified); err != nil || failure != nil {
		return verified, errors.Join(fmt.Errorf("the checker did not accept the archive: %s", verified.Error), failure, err)
	}
	return verified, nil
}

func (r *run) verifyArguments(id election.Hash, more ...string) []string {
	return append([]string{"verify", "--json", "--election", id.String(), fmt.Sprint("--allow-insecure=", r.Suite == election.TestSmall)}, more...)
}

// patience is how long an election may take over any one step.
func (r *run) patience() time.Duration {
	return cmp.Or(r.Patience, 5*time.Minute+time.Duration(r.workload.Members)*time.Millisecond) + r.workload.LongestLull()
}

// rounded gives seconds, to the millisecond.
func rounded(d time.Duration) float64 { return math.Round(d.Seconds()*1000) / 1000 }
