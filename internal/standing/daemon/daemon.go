// Package daemon is a group's server under a charter. It decides on calls, runs one process for each election
// and role, and routes to them on the group's shared ports.
//
//  1. No process runs for a call until every group has accepted it.
//  2. A mixer's fresh secret is in the journal before its process starts, and is destroyed only once the log
//     proves the result, most replicas have stopped for good before the opening, or the operator has abandoned it.
//  3. The folder's elections and records are a cache. Whatever is missing is rebuilt from the journal and the other groups.
//  4. Each call has a goroutine and processes of its own, and none waits for another call's.
package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// The folders in a group's, beside ledger.ElectionsFolder.
const (
	recordsFolder = "records"
	socketsFolder = "sockets"
)

// Config is how an operator starts a group's server.
type Config struct {
	// Front is for the group's URL. A ballot URL that differs has the same certificate flags, and BallotListen.
	node.Front
	BallotListen, PeerListen string
	// Page is the hash of this release's voting page.
	Page election.Hash
	// Command returns the command that calls RunNode, Publish or a registrar's enrol.Run, in the group's folder.
	// It ends as Blocked says.
	Command func(name string, role election.Role) *exec.Cmd
	// Beside, if not nil, is called once this is the group's one server. It may add routes to the group's URL, and returns a task to run.
	Beside func(routes *http.ServeMux) (func(context.Context) error, error)
	// Space is durable.Space, unless a test has put another in its place.
	Space func(dir string) (free, size float64, err error)
	Log   *slog.Logger
}

type daemon struct {
	Config
	ledger *ledger.Ledger
	// run names this start in the journal.
	run string
	// routes has a *route for each server name whose process is meant to run.
	routes sync.Map
	// troubles has the error that keeps the journal, a call or one of its processes from its work, by name.
	troubles sync.Map
	metrics  metrics
	calendar calendar
	readers  readers
	// overdrawn names the elections whose processes must not run now.
	overdrawn wait.Value[map[string]bool]
	// beginning keeps the roles of one call from each beginning its journal of secrets.
	beginning sync.Mutex
	// sideBySide counts the running issuers whose devices make several requests at once.
	sideBySide atomic.Int64
}

// Run serves until ctx ends, and then stops its processes.
func Run(ctx context.Context, l *ledger.Ledger, c Config) error {
	lock, err := durable.Lock(l.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := durable.MkdirAll(filepath.Join(l.Dir, socketsFolder), 0o700); err != nil {
		return err
	}
	if c.Space == nil {
		c.Space = durable.Space
	}
	d := &daemon{Config: c, ledger: l, run: rand.Text(), readers: readers{byName: map[string]*reader{}}}
	_, group := l.Group(l.State().Charter())
	if err := CheckNoTwin(ctx, group.URL); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	public, err := d.listen(c.Front, group.URL)
	if err != nil {
		return err
	}
	defer public.Close()
	d.serveGroup(ctx, public)
	d.watch(public)
	ballots := public
	if group.BallotURL != "" && group.BallotURL != group.URL {
		front := c.Front
		front.Listen, front.MetricsListen = c.BallotListen, ""
		if ballots, err = d.listen(front, group.BallotURL); err != nil {
			return err
		}
		defer ballots.Close()
	}
	d.serveRole(ctx, ballots, election.Intake)
	var peers net.Listener
	if group.Peer != "" {
		if peers, err = net.Listen("tcp", cmp.Or(c.PeerListen, node.ListenAddress(group.Peer))); err != nil {
			return err
		}
		defer peers.Close()
	}
	// Only a server that has its ports takes another's place.
	if err := l.Change(ctx, func(*ledger.State) (*ledger.Fact, error) { return &ledger.Fact{Run: d.run}, nil }); err != nil {
		return err
	}
	if c.Beside != nil {
		task, err := c.Beside(public.Public)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return task(ctx) })
	}
	if peers != nil {
		tasks.Go(func() error { return d.servePeers(ctx, peers) })
	}
	if ballots != public {
		tasks.Go(func() error { return ballots.Serve(ctx) })
	}
	tasks.Go(func() error { return public.Serve(ctx) })
	tasks.Go(func() error { return d.follow(ctx) })
	tasks.Go(func() error { return d.guardDisk(ctx) })
	defer d.readers.running.Wait()
	return tasks.Wait()
}

// ErrTwin stops a server of which another copy runs.
var ErrTwin = errors.New("another copy of this server is running: go on with only one of the two")

// CheckNoTwin fails if a server answers at a group's URL already. So an old machine that reboots does not stop the one that members reach.
func CheckNoTwin(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if _, silence := groupapi.Charter(ctx, url, election.Hash{}, true); silence == nil {
		return fmt.Errorf("%s answers, so %w", url, ErrTwin)
	}
	return nil
}

// listen opens a public listener with a node's gate, limits and certificates.
func (d *daemon) listen(front node.Front, url string) (*node.Node, error) {
	standIn := &election.Election{ID: d.ledger.State().Charter().ID}
	n, err := front.OpenKeyless(standIn, election.Party{Role: "group"}, url, setup.FilesIn(d.ledger.Dir).KeyDir)
	if err == nil {
		n.Log, n.Health, n.Limiter = d.Log, d.health, overload.ForMembers(n.Self.Role, d.Log)
		n.Limiter.PreferSerial(func() bool { return d.sideBySide.Load() == 0 })
	}
	return n, err
}

// follow tends every case, and reads what the operator's commands add to the journal.
func (d *daemon) follow(ctx context.Context) error {
	var tending sync.WaitGroup
	defer tending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tended, tick := map[string]bool{}, time.Tick(time.Second)
	for {
		state, changed := d.ledger.Watch()
		if state.Run != d.run {
			return ErrTwin
		}
		for name := range state.Cases {
			if !tended[name] {
				tended[name] = true
				tending.Go(func() { d.tend(ctx, name) })
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-tick:
			// Open polls go on while the journal's store is away.
			err := d.ledger.CatchUp(ctx)
			if errors.Is(err, ledger.ErrMoved) {
				return err
			}
			d.note(ctx, "the journal", err)
		}
	}
}

// note keeps a subject's latest outcome for the health check, and logs each new error.
func (d *daemon) note(ctx context.Context, subject string, err error) {
	if err == nil || ctx.Err() != nil {
		d.troubles.Delete(subject)
	} else if before, _ := d.troubles.Swap(subject, err.Error()); before != err.Error() {
		d.Log.Warn("cannot go on for now", "subject", subject, "error", err)
	}
}

// health names what is in trouble. Anyone may read it, so the reasons stay in the log.
func (d *daemon) health() error {
	var subjects []string
	d.troubles.Range(func(subject, _ any) bool {
		subjects = append(subjects, subject.(string))
		return true
	})
	if subjects == nil {
		return nil
	}
	slices.Sort(subjects)
	return fmt.Errorf("the server's log says what is wrong with %s", strings.Join(subjects, ", "))
}

// persist repeats a step until it succeeds, and reports false if ctx ends first.
func (d *daemon) persist(ctx context.Context, subject string, step func() error) bool {
	return d.persistUpTo(ctx, subject, func() time.Duration { return lastPause }, step)
}

// persistUpTo is persist with pauses of at most what longest gives.
func (d *daemon) persistUpTo(ctx context.Context, subject string, longest func() time.Duration, step func() error) bool {
	for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, longest()) {
		err := step()
		d.note(ctx, subject, err)
		if err == nil {
			return true
		}
		wait.Sleep(ctx, pause)
	}
	d.note(ctx, subject, nil)
	return false
}

// The wait before a failed step or process is tried again doubles from the first to the last. A mailing's grows longer,
// since a mail server may lock an account that keeps failing.
const firstPause, lastPause, lastMailingPause = 250 * time.Millisecond, 8 * time.Second, 5 * time.Minute
