package many

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/event"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// partPatience is how long a machine may take to stop its servers.
const partPatience = time.Minute

// A coordinator acts as the officer, and judges the rehearsal.
type coordinator struct {
	*run
	// start is when the workload's times count from, and is a whole second.
	began, start time.Time
	// lines and waits take every voter whom judgeVoters reads.
	lines *history.Writer[history.Voter]
	waits report.Waits
	// accepted says of each election or round whether it has a result. rejected is the work in them that the checker rejected, by the names of the mixers' groups.
	accepted map[election.Hash]bool
	rejected []*audit.Finding
}

// An agenda is the elections or the meeting.
type agenda interface {
	// hold starts the workload's clock, and returns when nothing is left to count.
	hold(ctx context.Context) error
	// busiest returns the call that a fault should now hit, if any, with the number of its round or else 0. It also says whether one may yet come.
	busiest() (now *charter.Called, round int, later bool)
	// judge checks the records and histories, and fills in the report.
	judge(ctx context.Context, out *report.Report) error
}

func agendaOf(c *coordinator) agenda {
	if len(c.workload.Rounds) > 0 {
		return newMeeting(c)
	}
	return newPolls(c, 0)
}

// errMachineFailed is left out of the report, because the machine that failed reports the cause.
var errMachineFailed = errors.New("a machine failed")

// coordinate runs the machine's own parts, as every machine does, and meanwhile leads the rehearsal.
func (c *coordinator) coordinate(ctx context.Context, a agenda) (*report.Report, error) {
	server, err := event.Serve(node.ListenAddress(c.Coordinator), c.Token, c.path(pollsFolder))
	if err != nil {
		return nil, err
	}
	defer server.Close(ctx)
	finished := make(chan error, 1)
	go func() { finished <- c.runParts(ctx) }()
	out := &report.Report{
		Name: c.workload.Name, Suite: c.Suite, Election: c.charter.ID.String(), Mix: []report.Event{}, Faults: []report.Fault{}, Violations: []string{},
		Nodes: map[string]host.Usage{}, Generators: map[string]host.Usage{},
	}
	failure := c.holdAndJudge(ctx, a, out)
	if failure != nil && !errors.Is(failure, errMachineFailed) {
		c.problem(failure)
	}
	c.Logf("the registrars have sent %d mails", c.mails.Load())
	if err := errors.Join(c.announce(ctx, eventEnd, nil), <-finished); ctx.Err() != nil {
		return nil, errors.New("the rehearsal was interrupted, and its servers are stopped")
	} else if err != nil {
		return nil, err
	}
	c.gather(ctx, out)
	c.waits.Fill(out, nil)
	out.OK = failure == nil && len(out.Violations) == 0
	return out, nil
}

func (c *coordinator) holdAndJudge(ctx context.Context, a agenda, out *report.Report) (err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	go func() {
		if _, err := c.events.Await(ctx, eventFailed); err == nil {
			abort(errMachineFailed)
		}
	}()
	for i, f := range c.workload.Faults {
		if !f.Named() {
			go func() {
				for try := i; ctx.Err() == nil; try += len(c.workload.Faults) {
					c.nameReplica(ctx, a, try, f.Node)
				}
			}()
		}
	}
	if err := c.awaitServers(ctx); err != nil {
		return err
	}
	if err := a.hold(ctx); err != nil {
		return err
	}
	if err := c.awaitEach(ctx, eventSettled, c.Machines.Hosts()); err != nil {
		return err
	}
	if c.lines, err = history.Append[history.Voter](c.path(historyFile)); err != nil {
		return err
	}
	return errors.Join(a.judge(ctx, out), c.lines.Close())
}

func (c *coordinator) awaitServers(ctx context.Context) error {
	if err := c.awaitEach(ctx, eventUp, c.Machines.Hosts()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	for _, g := range c.charter.Groups {
		for _, err := groupapi.List(ctx, g.URL); err != nil; _, err = groupapi.List(ctx, g.URL) {
			if !wait.Sleep(ctx, 20*time.Millisecond) {
				return fmt.Errorf("the server of %s does not answer: %w", g.Name, err)
			}
		}
	}
	c.Logf("%d groups' servers are running", len(c.charter.Groups))
	return nil
}

// startClock fixes the moment from which the workload's times count.
func (c *coordinator) startClock(ctx context.Context) error {
	c.start = time.Now().Add(time.Second + c.workload.LeadIn()).Truncate(time.Second)
	return c.events.Announce(ctx, eventStart, c.start, nil)
}

func (c *coordinator) officer(office string) *caller.Officer {
	key := c.keys[secretary]
	return &caller.Officer{Charter: c.charter, Office: office, Key: key, Appointment: c.charter.Appoint(office, key.Card(), key.Signing())}
}

// nameReplica tells the machines, once one asks, which replica is the leader or a follower.
func (c *coordinator) nameReplica(ctx context.Context, a agenda, try int, which string) {
	if _, err := c.events.Await(ctx, fmt.Sprint(eventWhich, try)); err != nil {
		return
	}
	// An announcement fails only if the run is over.
	for called, round, later := a.busiest(); later && ctx.Err() == nil; called, round, later = a.busiest() {
		for i := 0; called != nil && i < len(called.Election.Replicas); i++ {
			replica := groupapi.Replicas(called)[i]
			replica.URL += roundPath(round)
			s, err := boardapi.AskStatus(ctx, replica, time.Second)
			if err == nil && s.Joined && s.Leader > 0 && (s.Leader == i+1) == (which == workload.Leader) {
				_ = c.announce(ctx, fmt.Sprint(eventReplica, try), election.Party{Role: election.Board, Index: i})
				return
			}
		}
		wait.Sleep(ctx, 10*time.Millisecond)
	}
	// No machine has this replica, so the fault does not fire, and is not tried again.
	_ = c.announce(ctx, fmt.Sprint(eventReplica, try), election.Party{Role: election.Board, Index: election.MaxParties})
	_ = c.announce(ctx, fmt.Sprint(eventOutcome, try), true)
}

// gather adds each machine's part to the report.
func (c *coordinator) gather(ctx context.Context, out *report.Report) {
	ctx, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	var firings []fault.Firing
	for _, name := range c.Machines.Hosts() {
		var p part
		if _, err := c.await(ctx, eventPart+name, &p); err != nil {
			p.Problems = []string{fmt.Sprintf("%s did not hand in its part: %v", name, err)}
		}
		maps.Copy(out.Nodes, p.Nodes)
		out.Generators[name] = p.Generator
		for i, held := range p.Memory[:min(len(p.Memory), len(out.Rounds))] {
			for role, size := range out.Rounds[i].MemoryMiB {
				held[role] += size
			}
			out.Rounds[i].MemoryMiB = held
		}
		out.Violations, firings = append(out.Violations, p.Problems...), append(firings, p.Firings...)
	}
	rehearsal.JudgeFaults(out, c.workload.Faults, fault.JoinGroups(c.workload, c.Machines.Counts(), firings), c.rejected, c.accepted)
}

// exportAndVerify copies the records of so many finished calls from the groups, and has 'hustings verify' check them all.
func (c *coordinator) exportAndVerify(ctx context.Context, finished int) (verified groupapi.ArchiveReport, err error) {
	c.Logf("exporting the records, and checking each history")
	patient, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	for try, names := 0, []string{}; err != nil || len(names) < finished; try++ {
		if !wait.Sleep(patient, 200*time.Millisecond) {
			return verified, errors.Join(fmt.Errorf("the groups give %d of the %d finished calls", len(names), finished), err)
		}
		names, err = groupapi.Export(patient, c.charter.Groups[try%len(c.charter.Groups)].URL, c.charter, c.path(rehearsal.RecordFolder))
	}
	said, failure := exec.CommandContext(ctx, c.Program, c.verifyArguments(c.charter.ID, c.path(rehearsal.RecordFolder))...).Output()
	if err := json.Unmarshal(said, &verified); err != nil || failure != nil {
		return verified, errors.Join(fmt.Errorf("the checker did not accept the archive: %s", verified.Error), failure, err)
	}
	return verified, nil
}

func (c *coordinator) verifyArguments(id election.Hash, more ...string) []string {
	return append([]string{"verify", "--json", "--election", id.String(), fmt.Sprint("--allow-insecure=", c.Suite == election.TestSmall)}, more...)
}

// A tally is an election or a round that has a result.
type tally struct {
	name     string
	election *election.Election
	// folder has its record, and checked is the checker's report on that.
	folder  string
	checked *audit.Report
	roll    history.Roll
	clock   history.Clock
	// Its voters' times count from since.
	voters int
	since  time.Time
}

// judgeVoters checks a tally's history against its record, and adds both to the report's sums. It returns its own Saved and waits.
func (c *coordinator) judgeVoters(ctx context.Context, n tally, out *report.Report) (own report.Report, err error) {
	if n.checked == nil {
		return own, errors.New("the archive lacks it")
	}
	log := record.OpenFolder(n.election, n.folder)
	checkpoint, err := log.Latest(ctx)
	if err != nil {
		return own, err
	}
	check := history.NewCheck(n.election, n.roll, checkpoint.N)
	check.LimitStalls(history.MillisOf(c.workload.LongestStall()))
	check.CloseBy(n.clock)
	err = log.Read(ctx, checkpoint, 0, func(_ int64, entries [][]byte) error {
		for _, entry := range entries {
			check.AddEntry(entry)
		}
		return nil
	})
	var waits report.Waits
	err = errors.Join(err, c.readVoters(n.name, n.since, func(v *history.Voter) {
		check.AddVoter(v)
		waits.Add(v)
	}))
	result := n.checked.Result
	verdict := check.Verdict(&history.Outcome{Accepted: true, Ballots: result.Ballots, Count: result.Digest(), Seed: n.checked.Seed})
	if verdict.Voters != n.voters {
		verdict.Violations = append(verdict.Violations, fmt.Sprintf("the history has %d of the %d voters", verdict.Voters, n.voters))
	}
	c.accepted[n.election.ID] = true
	for _, finding := range n.checked.Rejected {
		if who, err := election.ParseParty(finding.Party); err == nil && who.Role == election.Mixer {
			finding.Party = n.election.Mixers[who.Index].Name // A round numbers only the mixers that it has.
		}
		c.rejected = append(c.rejected, finding)
	}
	for _, violation := range verdict.Violations {
		c.problem(fmt.Errorf("%s: %s", n.name, violation))
	}
	out.Voters += verdict.Voters
	out.Saved += verdict.Saved
	out.WithoutReceipt += verdict.WithoutReceipt
	out.TooLate += verdict.TooLate
	own.Saved = verdict.Saved
	waits.Fill(&own, nil)
	return own, err
}

// readVoters gives use each voter of an election or a round, whose times count from since, and adds them to the whole history.
func (c *coordinator) readVoters(name string, since time.Time, use func(*history.Voter)) (err error) {
	for _, host := range c.Machines.Generators() {
		path := c.path(pollsFolder, name+"."+host)
		err = errors.Join(err, history.Read(path, func(v *history.Voter) {
			use(v)
			v.Poll = name
			v.At += history.MillisOf(since.Sub(c.start))
			c.waits.Add(v)
			c.lines.Add(*v)
		}), os.Remove(path))
	}
	return err
}

// mixerDeadline is that of an election with so many voters, in seconds.
func (c *coordinator) mixerDeadline(voters int) int64 {
	return int64(cmp.Or(c.MixerDeadline, time.Minute+time.Duration(voters)*10*time.Millisecond) / time.Second)
}

// An announcement gives the machines with voters what a member's link would lead to.
type announcement struct {
	Call    charter.Call
	Network []byte
	Classes slotClasses
}

// rounded gives seconds, to the millisecond.
func rounded(d time.Duration) float64 { return math.Round(d.Seconds()*1000) / 1000 }
