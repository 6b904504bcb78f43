//go:build linux

package rehearsal

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/event"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// program is the binary that the nodes run.
var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "hustings-rehearsal-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "hustings")
	if output, err := exec.Command("go", "build", "-o", dir, "hustings/cmd/hustings", "hustings/cmd/hustings-lab").CombinedOutput(); err != nil {
		panic(string(output))
	}
	m.Run()
}

var (
	small     = workload.Counts{election.Board: 3, election.Issuer: 3, election.Intake: 2, election.Mixer: 3}
	testSuite = Settings{Suite: election.TestSmall, Registrars: 2, NewDevices: 0.1, Patience: 2 * time.Minute}
)

const misbehaviour = `"behaviour": {"retry_same": 0.3, "second_ballot": 0.2, "second_credential": 0.2, "abandon": 0.05,
	"ineligible": 0.05, "forged_credential": 0.05, "copied_ciphertext": 0.05, "blank": 0.05, "undecodable": 0.05,
	"hot_voters": 2, "hot_repeats": 20}`

// newWorkload has voters arrive over some seconds, and takes further fields as JSON.
func newWorkload(t *testing.T, voters, seconds float64, fields ...string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse(fmt.Appendf(nil, `{%s}`, strings.Join(append(fields, fmt.Sprintf(`"members": 500,
		"arrivals": [{"seconds": %v, "per_second": %v}],
		"contests": [{"id": "board", "rule": "scottish-stv", "seats": 2, "candidates": 5, "mean_marks": 2},
		             {"id": "merger", "rule": "motion"}]`, seconds, voters/seconds)), ",")))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func newOptions(t *testing.T) Options {
	return Options{Program: program, Dir: t.TempDir(), Logf: t.Logf, Export: true}
}

// rehearse requires a rehearsal to pass, and its record to verify from the folder.
func rehearse(t *testing.T, w *workload.Workload, counts workload.Counts, s Settings, o Options) *report.Report {
	t.Helper()
	r, err := Rehearse(t.Context(), w, counts, s, o)
	if err != nil {
		t.Fatal(err)
	}
	requirePass(t, r, o)
	return r
}

func requirePass(t *testing.T, r *report.Report, o Options) {
	t.Helper()
	if !r.OK || r.WithoutReceipt != 0 {
		t.Fatalf("%d without a receipt, and these violations:\n%s", r.WithoutReceipt, strings.Join(r.Violations, "\n"))
	}
	if o.Save {
		return
	}
	verified, err := audit.Verify(t.Context(), filepath.Join(o.Dir, RecordFolder), audit.Options{AllowInsecure: true})
	if err != nil || verified.Ballots != r.Saved || r.Counted != r.Saved || r.CloseToVerified <= 0 {
		t.Fatalf("%d saved, %d counted in %v s, %d in the folder (%v)", r.Saved, r.Counted, r.CloseToVerified, verified.Ballots, err)
	}
}

func TestShortListsEndCleanlyThroughFaults(t *testing.T) {
	t.Parallel()
	for ballots := range 3 {
		t.Run(fmt.Sprint(ballots), func(t *testing.T) {
			t.Parallel()
			w := newWorkload(t, float64(ballots), 0.5, `"faults": [
				{"at": "shuffle:50%", "do": "cheat", "node": "mixer:1"},
				{"at": "proof:100%", "do": "kill", "node": "mixer:1"},
				{"at": "shuffle:0%", "do": "wipe", "node": "mixer:2"},
				{"at": "decrypt:50%", "do": "cheat", "node": "mixer:3"}]`)
			if r := rehearse(t, w, small, testSuite, newOptions(t)); r.Counted != ballots || len(r.Rejected) != 2 {
				t.Errorf("%d counted, and the checker set aside %q", r.Counted, r.Rejected)
			}
		})
	}
}

// While the cheat is down, the others give up on the slices. So no entry ever ends the work in which it first lied.
func TestACheatThatIsKilledInItsSlicesCheatsAgain(t *testing.T) {
	t.Parallel()
	w := newWorkload(t, 100, 1, `"faults": [
		{"at": "decrypt:0%", "do": "cheat", "node": "mixer:2"},
		{"at": "decrypt:50%", "do": "kill", "node": "mixer:2", "for_seconds": 6}]`)
	s := testSuite
	s.MixerDeadline = 2 * time.Second
	rehearse(t, w, workload.Counts{election.Board: 1, election.Issuer: 1, election.Intake: 1, election.Mixer: 3}, s, newOptions(t))
}

func TestEveryBehaviourThroughEveryFault(t *testing.T) {
	t.Parallel()
	rehearse(t, newWorkload(t, 200, 4, misbehaviour, `"faults": [
		{"at": "voting+0.5s", "do": "isolate", "node": "board:leader", "for_seconds": 1},
		{"at": "voting+1s", "do": "wipe", "node": "issuer:1", "for_seconds": 0.5},
		{"at": "voting+1s", "do": "isolate", "node": "intake:1", "for_seconds": 1},
		{"at": "voting+2s", "do": "wipe", "node": "board:2"},
		{"at": "voting+2s", "do": "rollback", "node": "board:4", "age_seconds": 1},
		{"at": "close-1s", "do": "pause", "node": "board:leader", "for_seconds": 0.5},
		{"at": "close+0s", "do": "kill", "node": "board:leader"},
		{"at": "voting+1s", "do": "cheat", "node": "mixer:2"},
		{"at": "proof:50%", "do": "rollback", "node": "mixer:4", "age_seconds": 1}]`),
		workload.Standard, testSuite, newOptions(t))
}

func TestVotingOutlastsALyingLeaderAndACensor(t *testing.T) {
	t.Parallel()
	o := newOptions(t)
	r := rehearse(t, newWorkload(t, 300, 6, misbehaviour, `"faults": [
		{"at": "voting+0.5s", "do": "lie", "node": "board:leader", "for_seconds": 1},
		{"at": "voting+4s", "do": "censor", "node": "board:leader", "for_seconds": 600}]`),
		workload.Standard, testSuite, o)
	requireRecovery(t, r, o)
	requireNoBlame(t, r, o)
}

// requireRecovery holds every voter's wait to the time within which voting is promised to resume after a lie.
// It also holds each honest replica to the time for which a liar may keep it out.
func requireRecovery(t *testing.T, r *report.Report, o Options) {
	t.Helper()
	if r.Wait.Max > float64(workload.Recovery.Milliseconds()) {
		t.Errorf("a voter waited %.0f ms", r.Wait.Max)
	}
	var seen []history.Observation
	err := history.Read(filepath.Join(o.Dir, observationsFile), func(s *history.Observation) { seen = append(seen, *s) })
	if err != nil || len(seen) == 0 {
		t.Fatalf("the readers saw %d things (%v)", len(seen), err)
	}
	for i := range workload.Standard[election.Board] {
		if slices.ContainsFunc(r.Faults, func(f report.Fault) bool { return f.Do.Dishonest() && f.Hit == replica(i).String() }) {
			continue
		}
		for _, first := range seen {
			caughtUp := seen[len(seen)-1].At
			if at := slices.IndexFunc(seen, func(s history.Observation) bool {
				return s.Node == replica(i) && s.Checkpoint.Size >= first.Checkpoint.Size
			}); at >= 0 {
				caughtUp = seen[at].At
			}
			if lag := caughtUp - first.At; lag > history.MillisOf(80*time.Second) {
				t.Fatalf("%s lacked a checkpoint for %v ms", replica(i), lag)
			}
		}
	}
}

// requireNoBlame demands that no node's log accuses an honest party. It returns how often they accuse a liar.
func requireNoBlame(t *testing.T, r *report.Report, o Options) int {
	t.Helper()
	logs, err := filepath.Glob(filepath.Join(o.Dir, nodesFolder, "*", "*log"))
	if err != nil || logs == nil {
		t.Fatalf("the nodes have no logs (%v)", err)
	}
	var liars []string
	for _, f := range r.Faults {
		if f.Do.Dishonest() {
			liars = slices.Concat(liars, f.PassedOnBy, []string{f.Hit})
		}
	}
	accusation := regexp.MustCompile(`has broken the board's protocol".*"party":"(.*?)"`)
	count := 0
	for _, name := range logs {
		log, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, accused := range accusation.FindAllSubmatch(log, -1) {
			count++
			if !slices.Contains(liars, string(accused[1])) {
				t.Errorf("%s accuses %s, which is honest", name, accused[1])
			}
		}
	}
	return count
}

func TestVotingOutlastsAForgingFollower(t *testing.T) {
	t.Parallel()
	o := newOptions(t)
	r := rehearse(t, newWorkload(t, 300, 6, misbehaviour, `"faults": [
		{"at": "voting+0.5s", "do": "forge", "node": "board:follower", "for_seconds": 600},
		{"at": "close+0s", "do": "pause", "node": "board:follower", "for_seconds": 0.2}]`),
		workload.Standard, testSuite, o)
	requireRecovery(t, r, o)
	if requireNoBlame(t, r, o) == 0 {
		t.Error("no node has caught the forger")
	}
}

func TestAPollClosesByTheClockThroughLostAndFloodedNodes(t *testing.T) {
	t.Parallel()
	w := newWorkload(t, 200, 4, misbehaviour, `"grace_seconds": 10, "faults": [
		{"at": "voting+0.5s", "do": "destroy", "node": "board:leader"},
		{"at": "voting+1s", "do": "destroy", "node": "issuer:2"},
		{"at": "voting+1s", "do": "destroy", "node": "intake:1"},
		{"at": "voting+0s", "do": "flood", "node": "issuer:1", "for_seconds": 1}]`)
	o := newOptions(t)
	r := rehearse(t, w, workload.Counts{election.Board: 5, election.Issuer: 3, election.Intake: 3, election.Mixer: 2}, testSuite, o)
	if lost := r.Nodes[r.Faults[0].Hit]; lost.DiskMiB != 0 || lost.PeakDiskMiB == 0 || r.NewDeviceWait.P50 == 0 {
		t.Errorf("the destroyed replica used %+v, and new devices waited %+v", lost, r.NewDeviceWait)
	}
	if log, err := os.ReadFile(filepath.Join(o.Dir, floodLog)); err != nil || !strings.Contains(string(log), "issuer:1 got") {
		t.Errorf("the flood says %q (%v)", log, err)
	}
}

func TestEveryVoterIsAnsweredWithTwoNodesOfEachRoleDestroyed(t *testing.T) {
	t.Parallel()
	var faults []string
	for _, node := range []string{"board:1", "board:2", "issuer:1", "issuer:2", "intake:1", "intake:2"} {
		faults = append(faults, `{"at": "voting+0.5s", "do": "destroy", "node": "`+node+`"}`)
	}
	w := newWorkload(t, 200, 3, misbehaviour, `"faults": [`+strings.Join(faults, ",")+`]`)
	rehearse(t, w, workload.Counts{election.Board: 5, election.Issuer: 5, election.Intake: 3, election.Mixer: 2}, testSuite, newOptions(t))
}

// A machine that looks for the leader after another has killed it must not hit its successor too.
func TestMachinesAgreeOnTheLeaderThatAFaultHits(t *testing.T) {
	var leader atomic.Int64
	var urls []string
	for i := range 3 {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(boardapi.Status{Replica: replica(i), Leader: int(leader.Load())}) // The asker may have gone.
		}))
		defer replica.Close()
		urls = append(urls, replica.URL)
	}
	server := httptest.NewServer(event.NewServer("token", t.TempDir()))
	defer server.Close()
	for _, c := range []struct{ leader, fault, want int }{{1, 0, 1}, {2, 0, 1}, {2, 1, 2}} {
		leader.Store(int64(c.leader))
		machine := &runner{
			events: event.NewClient(server.Listener.Addr().String(), "token", "a", time.Minute),
			board:  &observer{replicas: remote.Servers(server.Client(), urls...)},
		}
		if hit, err := machine.agreeOnReplica(t.Context(), c.fault, workload.Leader); err != nil || hit != replica(c.want-1) {
			t.Errorf("%+v: the fault hits %s (%v)", c, hit, err)
		}
	}
}

func TestClassesVoteInTheirOwnContestsAtTheirOwnWeights(t *testing.T) {
	t.Parallel()
	w := newWorkload(t, 300, 1, misbehaviour,
		`"classes": [{"id": "north", "share": 0.6}, {"id": "empty", "share": 0}, {"id": "south", "share": 0.38}, {"id": "societies", "share": 0.02, "weight": 250}]`,
		`"faults": [{"at": "shuffle:50%", "do": "cheat", "node": "mixer:1"}, {"at": "proof:50%", "do": "kill", "node": "mixer:2"}]`)
	w.Contests[1].Classes = []string{"societies", "south"}
	rehearse(t, w, small, testSuite, newOptions(t))
}

func TestConstituenciesVoteInTheirOwnContests(t *testing.T) {
	t.Parallel()
	w := newWorkload(t, 200, 1, misbehaviour, `"constituencies": [
		{"count": 6, "members": [1, 300], "contests": [{"id": "council", "rule": "approval", "seats": 2, "candidates": 4}]},
		{"count": 2, "members": [50, 50], "contests": []}]`)
	if r := rehearse(t, w, small, testSuite, newOptions(t)); r.Setup <= 0 {
		t.Errorf("the set-up took %v s", r.Setup)
	}
}

func TestEveryVoterIsServedWithTwoIssuersDown(t *testing.T) {
	t.Parallel()
	// The issuers that most voters ask first stay down until long after the run.
	w := newWorkload(t, 400, 1, `"intake_zipf": 2`)
	o, counts := newOptions(t), workload.Counts{election.Board: 3, election.Issuer: 5, election.Intake: 2, election.Mixer: 1}
	w.Faults = []workload.Fault{
		{At: "close-1.1s", Do: workload.Kill, Node: "issuer:1", ForSeconds: 3600},
		{At: "close-1.1s", Do: workload.Pause, Node: "issuer:2", ForSeconds: 3600},
	}
	if r := rehearse(t, w, counts, testSuite, o); r.Saved != 400 {
		t.Errorf("%d of 400 were saved", r.Saved)
	}
}

func TestASavedPollIsMixedAgain(t *testing.T) {
	t.Parallel()
	w, saved, again := newWorkload(t, 50, 0.5, `"faults": [{"at": "proof:10%", "do": "kill", "node": "mixer:2"},
		{"at": "voting+0s", "do": "kill", "node": "intake:1"},
		{"at": "close-1s", "do": "kill", "node": "mixer:1", "for_seconds": 0.5},
		{"at": "close+0s", "do": "wipe", "node": "mixer:3"}]`), newOptions(t), newOptions(t)
	saved.Save = true
	again.From = saved.Dir
	rehearse(t, w, small, testSuite, saved)
	if r := rehearse(t, w, small, testSuite, again); r.Counted != 50 || len(r.Faults) != 3 || r.Nodes["mixer:2"].PeakDiskMiB == 0 {
		t.Errorf("%d counted, with the faults %+v", r.Counted, r.Faults)
	}
}

func TestSeveralMachinesMakeOneReport(t *testing.T) {
	t.Parallel()
	// One address spelled in several ways stands for several machines. "make test" puts nginx on the path.
	pageHost := ""
	if _, err := exec.LookPath("nginx"); err == nil {
		pageHost = "localhost nginx"
	}
	machines, err := ParseHosts(pageHost + `
		127.0.0.1           board board issuer mixer
		::ffff:127.0.0.1    board intake mixer voters # This one coordinates.
		::ffff:7f00:1       voters
		0::ffff:7f00:1      checker`)
	if err != nil {
		t.Fatal(err)
	}
	var ports reservations
	defer ports.release()
	w := newWorkload(t, 100, 1, misbehaviour, `"faults": [{"at": "voting+0.3s", "do": "isolate", "node": "board:leader", "for_seconds": 0.5}]`)
	s, dir := testSuite, t.TempDir()
	s.FreshTLS = true
	s.NewDevices = 0.5
	s.Downloads = 2
	if _, err := Prepare(dir, w, machines, s, ports.next); err != nil {
		t.Fatal(err)
	}
	var playing sync.WaitGroup
	reports, options := make([]*report.Report, len(machines)), make([]Options, len(machines))
	for i, m := range machines {
		options[i] = newOptions(t)
		playing.Go(func() {
			plan, err := LoadPlan(dir)
			if err == nil {
				reports[i], err = Play(t.Context(), plan, m.Host, options[i])
			}
			if err != nil {
				t.Error(m.Host, err)
			}
		})
	}
	playing.Wait()
	if t.Failed() {
		return
	}
	lead := len(machines) - 3
	requirePass(t, reports[lead], options[lead])
	if reports[lead].Voters != 100 || len(reports[lead].Nodes) != 8 || reports[lead].BytesPerNewDevice == 0 {
		t.Errorf("the report has %d voters, and the nodes %v", reports[lead].Voters, reports[lead].Nodes)
	}
}

func TestARehearsalThatLosesAGeneratorEnds(t *testing.T) {
	t.Parallel()
	machines, err := ParseHosts("127.0.0.1 board issuer intake mixer voters checker\n::ffff:127.0.0.1 voters")
	if err != nil {
		t.Fatal(err)
	}
	var ports reservations
	defer ports.release()
	plan, err := Prepare(t.TempDir(), newWorkload(t, 400, 3600), machines, testSuite, ports.next)
	if err != nil {
		t.Fatal(err)
	}
	second, lose := context.WithCancel(t.Context())
	var playing sync.WaitGroup
	defer playing.Wait()
	defer lose()
	o, lost := newOptions(t), newOptions(t)
	playing.Go(func() { _, _ = Play(second, plan, machines[1].Host, lost) })
	o.Logf = func(format string, _ ...any) {
		if strings.HasPrefix(format, "the poll is open") {
			lose()
		}
	}
	r, err := Play(t.Context(), plan, machines[0].Host, o)
	if err != nil || r.OK || !strings.Contains(r.Violations[0], machines[1].Host+" is lost") {
		t.Errorf("the rehearsal ended with %v, and the report %+v", err, r)
	}
}

func TestAnInterruptStopsTheNodes(t *testing.T) {
	t.Parallel()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	o := newOptions(t)
	o.Logf = func(format string, _ ...any) {
		if strings.HasPrefix(format, "fault") {
			interrupt()
		}
	}
	w := newWorkload(t, 100, 3600, `"faults": [{"at": "voting+0s", "do": "pause", "node": "mixer:1", "for_seconds": 3600}]`)
	if _, err := Rehearse(ctx, w, small, testSuite, o); err == nil {
		t.Error("an interrupted rehearsal did not fail")
	}
	if left := processesIn(o.Dir); left != 0 {
		t.Errorf("%d nodes are still running", left)
	}
}

// processesIn counts the nodes that run in a rehearsal's folder.
func processesIn(dir string) (n int) {
	commands, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); strings.Contains(string(command), filepath.Join(dir, nodesFolder)) {
			n++
		}
	}
	return n
}

func TestNodesDieWithTheirSupervisor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := filepath.Join(dir, "w.json")
	if err := WriteJSON(file, newWorkload(t, 1, 3600)); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), program, "rehearse", file, "--dir", dir, "--suite", "test-small",
		"--replicas", "1", "--issuers", "1", "--intakes", "1", "--mixers", "1")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	await := func(nodes int) {
		for deadline := time.Now().Add(time.Minute); processesIn(dir) != nodes; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d nodes run, want %d", processesIn(dir), nodes)
			}
		}
	}
	await(4)
	_, _ = cmd.Process.Kill(), cmd.Wait() // The count below shows whether it worked.
	await(0)
}

func TestABrokenNodeAndAnUnfiredFaultFailTheRun(t *testing.T) {
	o := newOptions(t)
	o.Program = filepath.Join(t.TempDir(), "broken")
	// The intake node ends by itself as soon as the poll has opened.
	script := fmt.Sprintf(`#!/bin/sh
		[ "$1" = intake ] || exec %q "$@"
		until [ -e %q ]; do sleep 0.1; done; echo no good; exit 1`, program, filepath.Join(o.Dir, historyFile))
	lab := filepath.Join(filepath.Dir(o.Program), "hustings-lab")
	if err := errors.Join(os.WriteFile(o.Program, []byte(script), 0o700), os.Symlink(program+"-lab", lab)); err != nil {
		t.Fatal(err)
	}
	t.Parallel() // Not before: a process that another test forks could hold the script open.
	w := newWorkload(t, 1, 0.01, `"faults": [{"at": "decrypt:1%", "do": "kill", "node": "mixer:1"}]`)
	r, err := Rehearse(t.Context(), w, workload.Counts{election.Board: 1, election.Issuer: 1, election.Intake: 1, election.Mixer: 1}, testSuite, o)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"intake:1 ended by itself (exit status 1): no good", "not tested", "served: voter 0"} {
		if r.OK || r.WithoutReceipt != 1 || !strings.Contains(strings.Join(r.Violations, "\n"), want) {
			t.Errorf("want a failure that says %q, got %q", want, r.Violations)
		}
	}
}

func TestBadHostsFilesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"a voters checker\nb bord": "line 2", "a voters checker\na board": "line 2", "a": "line 1",
		"a board checker": "voters", "a voters checker\nb checker": "checker",
	} {
		if _, err := ParseHosts(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error about %s", text, err, want)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a board voters # coordinates\nb checker mixer mixer")
	f.Fuzz(func(t *testing.T, text string) {
		machines, err := ParseHosts(text)
		for _, who := range machines.Counts().Nodes() {
			if hosts := machines.with(func(m Machine) bool { return slices.Contains(m.Nodes, who) }); err == nil && len(hosts) != 1 {
				t.Errorf("%s is on the hosts %q", who, hosts)
			}
		}
	})
}
