// Package rehearsal holds a whole election with generated voters and real
// faults, and judges it.
//
// A Plan gives each machine its parts: it runs nodes as processes, generates a share of
// the voters, or runs the checker. One machine is also the coordinator. It acts as the
// officer and the registrars, gathers the history and writes the report. A rehearsal on
// one machine is a plan with one host, and runs the same code.
//
// The machines keep in step through these events, which happen in this order. Each
// machine announces its own copy of an event that ends in /HOST.
//
//	open → ready/HOST → start → voted/HOST → polled → close → verified → settled/HOST → end → part/HOST
//
// A machine has settled when its last timed fault has fired, and its part is its share of
// the report. A machine that cannot go on announces "failed", and the coordinator skips to "end".
package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/partykey"
)

// The files and folders that a machine leaves.
const (
	planFolder       = "plan"
	nodesFolder      = "nodes"
	dataFolder       = "data"
	nginxFolder      = "nginx"
	siteFolder       = "devices-site"
	inboxFolder      = "inbox"
	RecordFolder     = "record"
	historyFile      = "history.jsonl"
	observationsFile = "readers.jsonl"
	checkerLog       = "checker.log"
	devicesLog       = "devices.log"
	floodLog         = "flood.log"
)

// Options is how one machine plays its parts.
type Options struct {
	// Program is the hustings binary, which must have hustings-lab beside it.
	Program string
	// Dir takes all that the machine writes.
	Dir string
	// Save ends the rehearsal before the close, so that Dir can serve as From.
	Save bool
	// From is the Dir of a saved poll, which is copied, closed and mixed. The
	// faults that are timed from the start of the voting are left out.
	From string
	// Export copies the public record to RecordFolder in Dir.
	Export bool
	// Cores reserves some of the machine's cores for some of its processes.
	Cores Cores
	// Guests, if it is set, lets people take part.
	Guests Guests
	// Logf takes progress messages.
	Logf func(format string, args ...any)

	// began is when Rehearse began to make the plan, if it did.
	began time.Time
}

// Rehearse holds an election on this machine alone. With Options.From, the
// saved poll's cluster and settings take the place of counts and s.
func Rehearse(ctx context.Context, w *workload.Workload, counts workload.Counts, s Settings, o Options) (*report.Report, error) {
	o.began = time.Now()
	var ports reservations
	defer ports.release()
	if err := w.Fits(counts); err != nil && o.From == "" {
		return nil, err
	}
	if err := o.checkFrom(); err != nil {
		return nil, err
	}
	if err := clearEarlierRun(o); err != nil {
		return nil, err
	}
	dir := filepath.Join(o.Dir, planFolder)
	var plan *Plan
	var err error
	if o.From == "" {
		plan, err = Prepare(dir, w, OneMachine(counts), s, ports.next)
	} else {
		plan, err = copyPlan(dir, filepath.Join(o.From, planFolder), w, &ports)
	}
	if err != nil {
		return nil, err
	}
	return Play(ctx, plan, loopback, o)
}

func (o Options) checkFrom() error {
	if o.From == "" {
		return nil
	}
	from, err := os.Stat(o.From)
	if err != nil {
		return fmt.Errorf("there is no saved poll: %w", err)
	}
	if dir, err := os.Stat(o.Dir); err == nil && os.SameFile(from, dir) {
		return errors.New("a saved poll is copied, so it needs a different folder to run in")
	}
	if _, err := os.Stat(filepath.Join(o.From, RecordFolder)); err == nil {
		return fmt.Errorf("the poll in %s has been closed: save one with --save", o.From)
	}
	return nil
}

// clearEarlierRun deletes what a rehearsal left in the folder, and nothing else.
// A folder that no rehearsal wrote must hold none of those names.
func clearEarlierRun(o Options) error {
	_, foreign := os.Stat(filepath.Join(o.Dir, planFolder, planFile))
	for _, name := range []string{nodesFolder, siteFolder, inboxFolder, RecordFolder, historyFile, observationsFile, checkerLog, devicesLog, floodLog, planFolder} {
		path := filepath.Join(o.Dir, name)
		if _, err := os.Lstat(path); err == nil && foreign != nil {
			return fmt.Errorf("%s is in the way, and no rehearsal made it: name another folder", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// copyPlan copies a saved plan, and gives it new ports and the faults of w. Intake nodes keep their ports, which the manifest fixes.
func copyPlan(to, from string, w *workload.Workload, ports *reservations) (*Plan, error) {
	if err := host.CopyFolder(to, from); err != nil {
		return nil, fmt.Errorf("copy %s: %w", from, err)
	}
	plan, err := LoadPlan(to)
	if err != nil {
		return nil, err
	}
	if err := w.Fits(plan.Machines.Counts()); err != nil {
		return nil, err
	}
	plan.workload.Faults = w.Faults
	saved := plan.network
	for _, link := range plan.election.IntakeAddresses {
		if err := ports.keep(link); err != nil {
			return nil, fmt.Errorf("the saved poll needs %s for an intake node: %w", link, err)
		}
	}
	if err := plan.place(ports.next); err != nil {
		return nil, err
	}
	for who := range plan.network.Nodes {
		if who.Role == election.Intake && plan.election.IntakeAddresses != nil {
			plan.network.Nodes[who] = saved.Nodes[who]
		}
		key, err := partykey.Load(plan.keyDir(who))
		if err != nil {
			return nil, err
		}
		plan.network.Sign(who, key.Signing())
	}
	return plan, plan.save()
}

// reservations holds free loopback ports.
type reservations []io.Closer

func (r *reservations) next() (int, error) { return r.hold(host.Reserve()) }

// keep holds the port of a URL.
func (r *reservations) keep(link string) error {
	port, err := strconv.Atoi(link[strings.LastIndexByte(link, ':')+1:])
	if err == nil {
		_, err = r.hold(host.ReservePort(port))
	}
	return err
}

func (r *reservations) hold(port int, reservation io.Closer, err error) (int, error) {
	if err == nil {
		*r = append(*r, reservation)
	}
	return port, err
}

func (r *reservations) release() {
	for _, reservation := range *r {
		reservation.Close()
	}
}

func replica(i int) election.Party { return election.Party{Role: election.Board, Index: i} }
