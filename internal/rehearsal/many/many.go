// Package many rehearses a workload's elections, or its meeting, under one charter.
//
// Each node of the cluster is a group with one role, and runs the real standing server. The registrars import a real list and
// mail real codes, and each call is made as an officer makes it. Each election or round then has its own voters and check of the history.
//
// A Plan gives each machine its parts, and a rehearsal on one machine is a plan with one host. The machine with the checker coordinates,
// through these events. NAME is that of an election or a round, and each machine announces its own copy of an event that ends in /HOST.
//
//	up/HOST → start → (call/NAME → ready/NAME/HOST → open/NAME → voted/NAME/HOST) → settled/HOST → end → part/HOST
package many

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/event"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
)

// What a run leaves in its folder, beside the archive of records.
const planFolder, groupsFolder, journalsFolder, pollsFolder, listFile, historyFile = "plan", "groups", "journals", "polls", "members.csv", "history.jsonl"

// The events. The package comment gives their order.
const (
	eventUp, eventStart, eventSettled, eventEnd, eventPart = "up/", "start", "settled/", "end", "part/"
	eventCall, eventReady, eventOpen, eventVoted           = "call/", "ready/", "open/", "voted/"
	// eventClose is the first closing time of an election, or the close of a meeting's last round.
	eventClose = "close"
	// At a meeting, eventPut counts the rounds that open, and eventEnded says of one whether it is void.
	eventPut, eventEnded = "put/", "ended/"
	// These are of the workload's rounds: the first opening and close, from 1, and the result, from 0.
	eventOpened, eventClosed, eventDecided = "opened/", "closed/", "decided/"
	// eventFailed says that a machine cannot go on.
	eventFailed = "failed"
	// With the number of a try at a fault, eventWhich asks which replica it hits, and eventReplica answers. eventOutcome says whether that one has misbehaved as it was told.
	eventWhich, eventReplica, eventOutcome = "which/", "replica/", "outcome/"
)

// leastPatience is how long a machine waits for a coordinator that it cannot reach.
const leastPatience = 15 * time.Minute

// A run is one machine's share of a rehearsal.
type run struct {
	*Plan
	rehearsal.Options
	rehearsal.Machine
	events  *event.Client
	servers map[election.Party]*host.Node
	// held are the reserved ports and the mail server.
	held  []io.Closer
	mails atomic.Int64
	// agenda is nil except at the coordinator.
	agenda agenda
	// supervised has the hello for each election or round in which a node here has taken orders.
	supervised sync.Map
	flooding   sync.WaitGroup

	mu   sync.Mutex
	part part
}

// part is what a machine tells the coordinator at the end.
type part struct {
	Nodes     map[string]host.Usage
	Generator host.Usage
	Firings   []fault.Firing
	Problems  []string
	// Memory has what the servers of each role held after each round.
	Memory []map[election.Role]float64
}

// Rehearse holds the elections or the meeting on this machine, and leaves their archive in the folder's rehearsal.RecordFolder.
func Rehearse(ctx context.Context, w *workload.Workload, counts workload.Counts, s rehearsal.Settings, o rehearsal.Options) (*report.Report, error) {
	return rehearse(ctx, w, counts, s, o, agendaOf)
}

func rehearse(ctx context.Context, w *workload.Workload, counts workload.Counts, s rehearsal.Settings, o rehearsal.Options, newAgenda func(*coordinator) agenda) (*report.Report, error) {
	began := time.Now()
	r, err := newRun(o)
	if err != nil {
		return nil, err
	}
	defer r.release()
	if r.Plan, err = Prepare(r.path(pollsFolder, planFolder), w, rehearsal.OneMachine(counts), s, r.freePort); err != nil {
		return nil, err
	}
	r.Machine = r.Machines[0]
	return r.play(ctx, began, newAgenda)
}

// Play plays the parts that a plan gives to one host, and returns when the rehearsal is over. Only the coordinator has a report to return.
func Play(ctx context.Context, plan *Plan, hostName string, o rehearsal.Options) (*report.Report, error) {
	machine, found := plan.Machines.Find(hostName)
	if !found {
		return nil, fmt.Errorf("the plan has no host %q", hostName)
	}
	r, err := newRun(o)
	if err != nil {
		return nil, err
	}
	defer r.release()
	r.Plan, r.Machine = plan, machine
	return r.play(ctx, time.Now(), agendaOf)
}

func newRun(o rehearsal.Options) (r *run, err error) {
	if o.Save || o.From != "" || o.Cores != nil {
		return nil, errors.New("a rehearsal under a charter has no --save, --from or --cores")
	}
	r = &run{Options: o, servers: map[election.Party]*host.Node{}}
	if r.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	return r, r.clearEarlierRun()
}

func (r *run) play(ctx context.Context, began time.Time, newAgenda func(*coordinator) agenda) (*report.Report, error) {
	if err := r.trustCertificate(); err != nil {
		return nil, err
	}
	r.events = event.NewClient(r.Coordinator, r.Token, r.Host, max(r.Patience, leastPatience))
	if r.Checker {
		c := &coordinator{run: r, began: began, accepted: map[election.Hash]bool{}}
		r.agenda = newAgenda(c)
		return c.coordinate(ctx, r.agenda)
	}
	return nil, r.runParts(ctx)
}

// runParts works until the end event, then stops the machine's servers and hands in its part.
func (r *run) runParts(ctx context.Context) error {
	working, stop := context.WithCancel(ctx)
	defer stop()
	injector := fault.NewInjector(r.workload, fault.Environment{
		Cluster: r.Machines.Counts(), Logf: r.Logf, Failed: r.problem, Replica: r.askForReplica, Round: r.awaitRound,
		Start: r.events.Once(working, eventStart), Close: r.events.Once(working, eventClose),
		Published: r.published, MoreWork: r.watchCloses(working), Share: r.shareOutcome,
		Stray:  func() ([]byte, error) { return nil, nil }, // Each replica is given its own.
		Floods: func(int) bool { return r.Checker }, Flood: r.startFlood,
	})
	var parts sync.WaitGroup
	begin := func(task func(context.Context) error) {
		parts.Go(func() {
			// An error that comes only from the end of the rehearsal is not a failure.
			if err := task(working); err != nil && working.Err() == nil {
				r.fail(working, err)
			}
		})
	}
	begin(func(ctx context.Context) error { return r.runServers(ctx, injector) })
	if r.Voters && len(r.workload.Rounds) > 0 {
		begin(r.attend)
	} else if r.Voters {
		for i, drawn := range r.workload.DrawElections() {
			begin(func(ctx context.Context) error { return r.voteIn(ctx, officeOf(i), drawn) })
		}
	}
	_, err := r.events.Await(ctx, eventEnd)
	stop()
	parts.Wait()
	r.flooding.Wait()
	usage := r.stopServers()
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Nodes, r.part.Generator, r.part.Firings = usage, host.OwnUsage(), injector.Firings()
	return r.announce(ctx, eventPart+r.Host, r.part)
}

// runServers starts the machine's servers, and returns when the last fault has hit them.
func (r *run) runServers(ctx context.Context, injector *fault.Injector) error {
	if err := r.startServers(ctx, injector); err != nil {
		return err
	}
	if err := r.announce(ctx, eventUp+r.Host, nil); err != nil {
		return err
	}
	var firing sync.WaitGroup
	firing.Go(func() { _ = injector.Run(ctx) }) // It tells Failed.
	err := r.meterRounds(ctx)
	firing.Wait()
	return errors.Join(err, r.announce(ctx, eventSettled+r.Host, nil))
}

func (r *run) meterRounds(ctx context.Context) error {
	for i := range r.workload.Rounds {
		if _, err := r.events.Await(ctx, fmt.Sprint(eventDecided, i)); err != nil {
			return err
		}
		held := map[election.Role]float64{}
		for who, server := range r.servers {
			held[who.Role] += math.Round(server.MemoryMiB())
		}
		r.mu.Lock()
		r.part.Memory = append(r.part.Memory, held)
		r.mu.Unlock()
	}
	return nil
}

func (r *run) awaitRound(ctx context.Context, number int, closed bool) (time.Time, error) {
	name := eventOpened
	if closed {
		name = eventClosed
	}
	return r.await(ctx, fmt.Sprint(name, number), nil)
}

// problem notes something that fails the run, though the run can go on.
func (r *run) problem(err error) {
	r.Logf("problem: %v", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Problems = append(r.part.Problems, err.Error())
}

// fail ends the run.
func (r *run) fail(ctx context.Context, err error) {
	r.problem(err)
	_ = r.announce(ctx, eventFailed, nil) // It fails only if the run is over anyway.
}

func (r *run) announce(ctx context.Context, name string, note any) error {
	return r.events.Announce(ctx, name, time.Now(), note)
}

// await returns the time of an event, and reads its note.
func (r *run) await(ctx context.Context, name string, note any) (time.Time, error) {
	e, err := r.events.Await(ctx, name)
	if err == nil && note != nil {
		err = json.Unmarshal(e.Note, note)
	}
	return e.At, err
}

// awaitEach awaits an event of each of some hosts.
func (r *run) awaitEach(ctx context.Context, name string, hosts []string) error {
	for _, host := range hosts {
		if _, err := r.events.Await(ctx, name+host); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) askForReplica(ctx context.Context, fault int, _ string) (hit election.Party, err error) {
	if err = r.announce(ctx, fmt.Sprint(eventWhich, fault), nil); err == nil {
		_, err = r.await(ctx, fmt.Sprint(eventReplica, fault), &hit)
	}
	return hit, err
}

// shard returns this machine's place among those with voters, and their number.
func (r *run) shard() (shard, shards int) {
	generators := r.Machines.Generators()
	return slices.Index(generators, r.Host), len(generators)
}

// recordVoters runs this machine's voters in an election or a round, and gives the coordinator their history.
func (r *run) recordVoters(ctx context.Context, name string, vote func(*history.Writer[history.Voter]) error) error {
	path := r.path(pollsFolder, name+".own")
	lines, err := history.Append[history.Voter](path)
	if err != nil {
		return err
	}
	if err := errors.Join(vote(lines), lines.Close()); err != nil {
		return err
	}
	if err := errors.Join(r.events.Send(ctx, name+"."+r.Host, path), os.Remove(path)); err != nil {
		return err
	}
	return r.announce(ctx, eventVoted+name+"/"+r.Host, nil)
}

func (r *run) path(names ...string) string {
	return filepath.Join(append([]string{r.Dir}, names...)...)
}

// clearEarlierRun deletes what such a rehearsal left in the folder, and nothing else.
func (r *run) clearEarlierRun() error {
	_, foreign := os.Stat(r.path(pollsFolder, marker))
	for _, name := range []string{groupsFolder, journalsFolder, listFile, historyFile, rehearsal.RecordFolder, pollsFolder} {
		if _, err := os.Lstat(r.path(name)); err == nil && foreign != nil {
			return fmt.Errorf("%s is in the way, and no rehearsal under a charter made it: name another folder", r.path(name))
		}
		if err := os.RemoveAll(r.path(name)); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(r.path(pollsFolder, marker), 0o700), os.MkdirAll(r.path(journalsFolder), 0o700))
}

const marker = ".rehearsal"

// patience is how long an election may take over any one step.
func (r *run) patience() time.Duration {
	return cmp.Or(r.Patience, 5*time.Minute+time.Duration(r.workload.Members)*time.Millisecond) + r.workload.LongestLull()
}
