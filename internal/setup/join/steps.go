package join

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"hustings/internal/party/board"
	"hustings/internal/party/custodian"
	"hustings/internal/party/intake"
	"hustings/internal/party/issuer"
	"hustings/internal/party/mixer"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/setup/retired"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	logFile  = "node.log"
	askEvery = time.Second
	// confirmPatience is how long a party tries to tell a set-up server that may be gone for good.
	confirmPatience = 10 * time.Minute
)

var nodeRuns = map[election.Role]func(context.Context, *node.Node) error{
	election.Issuer: issuer.Run, election.Intake: intake.Run, election.Mixer: mixer.Run,
	election.Board: func(ctx context.Context, n *node.Node) error {
		return board.Run(ctx, n, board.Options{ReadRate: board.DefaultReadRate})
	},
}

// takePart does what the party's role has to do under a confirmed manifest. A node then runs until ctx ends.
func (j *joining) takePart(ctx context.Context, id *node.Identity, stages *stages) error {
	if !j.AsItStands {
		if err := retired.CheckParty(ctx, id, filepath.Join(j.Dir, DataFolder)); err != nil {
			return err
		}
	}
	if err := j.connect(id.Key); err != nil {
		return err
	}
	if id.Self.Role == election.Intake {
		if refusal := id.Election.CheckURL(id.Self, strings.TrimRight(j.Address.Public, "/")); refusal != nil {
			return j.askForAnotherManifest(ctx, id, refusal)
		}
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quiet := *j.client
	quiet.Waiting = nil
	beside.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, confirmPatience)
		defer cancel()
		if err := j.confirmAndHandIn(ctx, &quiet, id); err != nil && ctx.Err() == nil {
			j.Warn(err)
		}
	})

	switch id.Self.Role {
	case election.Registrar:
		return j.publishRoll(ctx, id)
	case election.Chair:
		beside.Wait() // A chair has no further step, during which the confirmation could go.
		j.Say("%s", chairsStep)
		return nil
	case election.Custodian:
		err := j.once(ctx, id, custodian.Confirm)
		if err == nil {
			j.Say("This custodian holds a good share of every mixer's key. Keep this folder offline.")
		}
		return err
	}
	return j.runNode(ctx, id, stages)
}

// confirmAndHandIn tells the set-up server which manifest the party has confirmed, and its addresses, which may be new.
func (j *joining) confirmAndHandIn(ctx context.Context, client *setup.Client, id *node.Identity) error {
	if err := client.Confirmed(ctx, id.Election.ID); err != nil {
		return err
	}
	return client.HandIn(ctx, officer.NewCard(id.Key, id.Self.Role, j.Address))
}

// askForAnotherManifest hands in the card of a node that cannot run at its new URL, and always fails.
func (j *joining) askForAnotherManifest(ctx context.Context, id *node.Identity, refusal error) error {
	j.Say("This node cannot run, since %v. If the manifest's URL is a mistake, the officer needs your new card, which is handed in now.", refusal)
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	// An officer who has already deleted the manifest takes the card, and no confirmation.
	err := j.client.HandIn(ctx, officer.NewCard(id.Key, id.Self.Role, j.Address))
	if problem, ok := errors.AsType[*remote.Problem](err); ok && problem.Code == election.TooLate {
		err = j.confirmAndHandIn(ctx, j.client, id)
	}
	if err != nil {
		return fmt.Errorf("the officer does not have your new card: %w", err)
	}
	return fmt.Errorf("the officer has your new card, and must make another manifest: then delete %s here, and give this command again", j.files().Manifest)
}

// runNode runs the party's node until ctx ends, and takes its last step once its listeners are open.
func (j *joining) runNode(ctx context.Context, id *node.Identity, stages *stages) (err error) {
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if id.Self.Role != election.Mixer {
		j.progress.Done = true
	} else if !j.progress.Done && j.restored == nil {
		j.restored, err = j.Key(id.Key.Card().Name, election.Mixer)
		if err != nil {
			return err
		}
	}
	j.progress.Options = j.Options(id.Self.Role)
	if err := j.progress.Save(); err != nil {
		return err
	}
	// The log would bury what the operator has to read.
	log, err := os.OpenFile(filepath.Join(j.Dir, logFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	var started sync.Once
	config := node.Config{Files: j.files(), Front: j.Listeners, Address: j.Address, Restored: j.takesOver, ForService: true, DataDir: filepath.Join(j.Dir, DataFolder), PeerListen: j.PeerListen}
	err = config.Run(ctx, id.Self.Role, func(ctx context.Context, n *node.Node) error {
		n.Log = slog.New(slog.NewJSONHandler(log, nil)).With("node", id.Self.String())
		started.Do(func() {
			beside.Go(func() { j.finishNode(ctx, n, stages) })
		})
		return nodeRuns[id.Self.Role](ctx, n)
	})
	if refused, ok := errors.AsType[*net.OpError](err); ok && errors.Is(refused, fs.ErrPermission) && j.progress.Done && len(j.Seats) == 1 {
		return fmt.Errorf("%w\nOnly root may listen on that port. This node has no other step left, so run 'sudo hustings service' here", err)
	} else if ok && errors.Is(refused, fs.ErrPermission) {
		return fmt.Errorf("%w\nOnly root may listen on that port: give the same command with sudo", err)
	}
	return err
}

// finishNode shows a mixer's backup. If that fails the node goes on, since it also witnesses the log.
func (j *joining) finishNode(ctx context.Context, n *node.Node, stages *stages) {
	j.Say("The %s node is running, and its log is %s.", j.Role, filepath.Join(j.Dir, logFile))
	// The next node must not ask the authority for the same certificate at the same time.
	if j.Listeners.ACME {
		if err := n.CheckCertificate(ctx); err != nil && ctx.Err() == nil {
			j.Warn(err)
		}
	}
	close(stages.listening)
	err := j.once(ctx, n.Identity, func(ctx context.Context, _ *node.Identity) error {
		restored, err := j.files().LoadWith(j.restored, election.Mixer)
		if err != nil {
			return err
		}
		return mixer.ShowBackup(ctx, restored)
	})
	if err != nil {
		err = fmt.Errorf("the backup was not shown, so give this command again: %w", err)
	}
	stages.setUp <- err
}

// once takes a party's one step on the board, unless it has been taken.
func (j *joining) once(ctx context.Context, id *node.Identity, step func(context.Context, *node.Identity) error) error {
	if j.progress.Done {
		return nil
	}
	for told := false; ; told = true {
		phase, err := j.awaitStart(ctx, id)
		if err == nil && phase == election.Setup { // No later phase is reached without the step.
			err = step(ctx, id)
		}
		// A run that was killed may have posted its own entry.
		if err == nil || errors.As(err, new(*boardapi.TakenError)) {
			break
		}
		// Another party may be days behind.
		if problem, ok := errors.AsType[*remote.Problem](err); !ok || problem.Code != election.TooEarly {
			return err
		}
		if !told {
			j.Say("Waiting, since %v.", err)
		}
		wait.Sleep(ctx, askEvery)
	}
	j.progress.Done = true
	return j.progress.Save()
}

func (j *joining) awaitStart(ctx context.Context, id *node.Identity) (election.Phase, error) {
	for told := false; ; told = true {
		if status, err := officer.Status(ctx, id); err == nil && status.Phase > election.Unstarted {
			return status.Phase, nil
		}
		if !told {
			j.Say("Waiting for the replicas to run, and for the officer to start the election.")
		}
		if !wait.Sleep(ctx, askEvery) {
			return 0, context.Cause(ctx)
		}
	}
}

const chairsStep = "Once the officer has approved the opening, cast the votes that members leave to you with 'hustings chair direct'."
