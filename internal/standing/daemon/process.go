package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"hustings/internal/party/board"
	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/intake"
	"hustings/internal/party/issuer"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/meeting"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// BlockedStatus is the exit status of a process that cannot go on as it is, and has written why to its standard output.
const BlockedStatus = 3

// stale is what a club's replica writes if the data of the call's nodes must be made again.
const stale = "stale"

// Blocked returns what a process must write before it exits with BlockedStatus, or nothing if its error is of another kind.
func Blocked(err error) string {
	if roll, ok := errors.AsType[*enrol.Blocked](err); ok {
		return roll.Public
	} else if lost, ok := errors.AsType[Lost](err); ok {
		return lost.Error()
	} else if errors.Is(err, errStale) {
		return stale
	}
	return ""
}

var errStale = errors.New("the election's data is not its journal's, and is made again")

// A process that has run for steady is taken to be well again.
const steady = 10 * time.Second

// sockets returns the paths of a node's public and peer listeners. A system allows them about 100 bytes, so dir should be relative.
func sockets(dir, name string, role election.Role) (public, peer string) {
	stem := filepath.Join(dir, socketsFolder, name+"-"+string(role))
	return stem, stem + "-peer"
}

// supervise keeps a role's process running until ctx ends, or a registrar's until it has finished.
// It calls rebuild if a club's replica finds the data stale.
func (d *daemon) supervise(ctx context.Context, name string, role election.Role, rebuild func()) {
	subject := name + " " + string(role)
	r := newRoute(sockets(d.ledger.Dir, name, role))
	d.routes.Store(groupapi.ServerName(name, role), r)
	defer d.routes.Delete(groupapi.ServerName(name, role))
	defer r.transport.CloseIdleConnections()
	if role == election.Issuer && node.AsksSideBySide(d.caseOf(name).Election) {
		d.sideBySide.Add(1)
		defer d.sideBySide.Add(-1)
	}
	longest := func() time.Duration {
		if role == election.Registrar && d.caseOf(name).Phase >= election.Approved {
			return lastMailingPause
		}
		return lastPause
	}
	d.persistUpTo(ctx, subject, longest, func() error {
		if err := d.prepare(ctx, name, role); err != nil {
			return err
		}
		defer time.AfterFunc(steady, func() { d.note(ctx, subject, nil) }).Stop()
		said, err := d.runWithinAllowance(ctx, name, role)
		exit, _ := errors.AsType[*exec.ExitError](err)
		blocked := exit != nil && exit.ExitCode() == BlockedStatus && said != ""
		switch {
		case ctx.Err() != nil, role == election.Registrar && err == nil:
			return nil
		case errors.Is(err, errOverdrawn):
			return err
		case blocked && role == election.Registrar:
			return d.giveUpRoll(ctx, name, said)
		case blocked && said == stale:
			rebuild()
			return nil
		case blocked: // Members may have codes, although a journal that has gone back shows no approval. So the page of elections must list it.
			return errors.Join(d.reach(ctx, name, election.Approved), d.callOff(ctx, name, said))
		}
		d.metrics.restarts.WithLabelValues(string(role)).Inc()
		return errors.Join(errors.New("its process has ended, and is started again"), err)
	})
}

// runProcess returns what a process wrote to its standard output. The process ends when its standard input does, and so never outlives this one.
func (d *daemon) runProcess(ctx context.Context, name string, role election.Role) (string, error) {
	var said strings.Builder
	cmd := d.Command(name, role)
	cmd.Dir, cmd.Stdout, cmd.Stderr = d.ledger.Dir, &said, os.Stderr
	cmd.Env = append(budget(d.caseOf(name)), cmd.Environ()...) // The operator's own settings come last, and so count.
	lifeline, err := cmd.StdinPipe()
	if err != nil {
		return "", err
	}
	if err := cmd.Start(); err != nil {
		return "", err
	}
	defer context.AfterFunc(ctx, func() { _ = lifeline.Close() })() // Wait may have closed it.
	running, ended := context.WithCancel(ctx)
	defer ended()
	go d.giveWay(running, name, cmd.Process.Pid)
	err = cmd.Wait()
	return strings.TrimSpace(said.String()), err
}

// Lifeline returns a context for a supervised process, which ends with its standard input. The process is ended soon after, whatever it is doing.
func Lifeline(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // Any error means the same as the end.
		cancel()
		time.Sleep(2 * time.Second)
		os.Exit(1)
	}()
	return ctx
}

// Files returns those of a role in an election, for a process in the group's folder.
func Files(name string, role election.Role) node.Files {
	files := setup.FilesIn(Folder(".", name, role))
	files.AllowInsecure = true // The charter fixes the suite.
	return files
}

// RunNode is the process of a node in an election. It runs in the group's folder.
func RunNode(ctx context.Context, name string, role election.Role, log *slog.Logger) error {
	return Roles{Replica: board.Run, Mixer: mixer.Run}.RunNode(ctx, name, role, log)
}

// Roles lets another program run a replica or a mixer with options of its own, as a rehearsal does.
type Roles struct {
	Replica meeting.Role
	Mixer   func(context.Context, *node.Node) error
}

// RunNode is the package's RunNode with these roles.
func (r Roles) RunNode(ctx context.Context, name string, role election.Role, log *slog.Logger) error {
	config := node.Config{Files: Files(name, role), DataDir: dataOf(".", name, role)}
	config.Socket, config.PeerSocket = sockets(".", name, role)
	// A meeting starts a round's node again after any error, but this server must hear of a club's.
	ctx, halt := context.WithCancelCause(ctx)
	defer halt(nil)
	runRound := func(ctx context.Context, n *node.Node, options board.Options) error {
		err := r.run(ctx, n, options)
		if Blocked(err) != "" {
			halt(err)
		}
		return err
	}
	err := config.Run(ctx, role, func(ctx context.Context, n *node.Node) error {
		n.Log = log
		if n.PeerListener != nil {
			n.PeerListener = takingOver(n.PeerListener)
		}
		if n.Election.IsMeeting() {
			return meeting.Run(ctx, n, runRound, keepRound)
		}
		return r.run(ctx, n, board.Options{})
	})
	if cause := context.Cause(ctx); Blocked(cause) != "" {
		return cause
	}
	return err
}

// run implements meeting.Role.
func (r Roles) run(ctx context.Context, n *node.Node, options board.Options) error {
	switch n.Self.Role {
	case election.Board:
		return r.runReplica(ctx, n, options)
	case election.Issuer:
		return issuer.Run(ctx, n)
	case election.Intake:
		return intake.Run(ctx, n)
	case election.Mixer:
		var showing sync.WaitGroup
		defer showing.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if n.Election.Has(election.KindBackup) {
			showing.Go(func() { showBackup(ctx, n) })
		}
		return r.Mixer(ctx, n)
	}
	return fmt.Errorf("a group runs no node for the role %q", n.Self.Role)
}

// runReplica runs a replica, with a journal if it is a club's.
func (r Roles) runReplica(ctx context.Context, n *node.Node, options board.Options) error {
	if !n.Election.IsClub() {
		return r.Replica(ctx, n, options)
	}
	err := runClubReplica(ctx, n, options)
	if logjournal.IsStale(err) {
		return errors.Join(errStale, err)
	}
	return err
}

// showBackup proves on the board that the key, which came from the journal, gives the mixer's part of the ballot key.
func showBackup(ctx context.Context, n *node.Node) {
	for began := time.Now(); wait.Sleep(ctx, min(300*time.Millisecond+time.Since(began)/10, latest)); {
		// It is refused as too early until the mixer's key is in the log.
		err := mixer.ShowBackup(ctx, n.Identity)
		if err == nil || errors.As(err, new(*boardapi.TakenError)) || boardapi.ProblemOf(err).Code == election.TooLate {
			return
		}
	}
}
