package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"hustings/internal/party/board"
	"hustings/internal/party/custodian"
	"hustings/internal/party/intake"
	"hustings/internal/party/issuer"
	"hustings/internal/party/mixer"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

const (
	joinFolder = "join"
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
func (j *joining) takePart(ctx context.Context, id *node.Identity) error {
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quiet := *j.client
	quiet.Waiting = nil
	beside.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, confirmPatience)
		defer cancel()
		if err := quiet.Confirmed(ctx, id.Election.ID); err != nil && ctx.Err() == nil {
			warner(j.cmd)(err)
		}
	})

	switch id.Self.Role {
	case election.Registrar:
		return j.publishRoll(ctx, id)
	case election.Custodian:
		err := j.once(ctx, id, custodian.Confirm)
		if err == nil {
			j.say("This custodian holds a good share of every mixer's key. Keep this folder offline.")
		}
		return err
	case election.Mixer:
		if !j.progress.Done && j.restored == nil {
			var err error
			if j.restored, err = j.backup.keyWithBackup(j.cmd, usualFiles.KeyDir, ""); err != nil {
				return err
			}
		}
	default:
		j.progress.Done = true
	}
	j.progress.Options = j.nodeOptions()
	if err := j.progress.Save(); err != nil {
		return err
	}
	go node.TuneCollector(ctx)
	var first sync.Once
	return j.node.Run(ctx, id.Self.Role, func(ctx context.Context, n *node.Node) error {
		first.Do(func() { beside.Go(func() { j.finishNode(ctx, id) }) })
		return nodeRuns[id.Self.Role](ctx, n)
	})
}

// finishNode shows a mixer's backup. If that fails the node goes on, since it also witnesses the log.
func (j *joining) finishNode(ctx context.Context, id *node.Identity) {
	err := j.once(ctx, id, func(ctx context.Context, _ *node.Identity) error {
		restored, err := usualFiles.LoadWith(j.restored, election.Mixer)
		if err != nil {
			return err
		}
		return mixer.ShowBackup(ctx, restored)
	})
	if err == nil {
		j.say("This node is set up. Leave it running, or stop it and run 'sudo hustings service' here.")
	} else if ctx.Err() == nil {
		warner(j.cmd)(fmt.Errorf("the backup was not shown, so give this command again: %w", err))
	}
}

// once takes a party's one step on the board, unless it has been taken.
func (j *joining) once(ctx context.Context, id *node.Identity, step func(context.Context, *node.Identity) error) error {
	if j.progress.Done {
		return nil
	}
	phase, err := j.awaitStart(ctx, id)
	if err == nil && phase == election.Setup { // No later phase is reached without the step.
		err = step(ctx, id)
	}
	// A run that was killed may have posted its own entry.
	if err != nil && !errors.As(err, new(*record.TakenError)) {
		return err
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
			j.say("Waiting for the replicas to run, and for the officer to start the election.")
		}
		if !wait.Sleep(ctx, checklistEvery) {
			return 0, context.Cause(ctx)
		}
	}
}

// nodeOptions returns the flags of this run that the node's own command takes too.
func (j *joining) nodeOptions() map[string]string {
	options := map[string]string{}
	nodeCommand(j.invitation.Role, "", nil).Flags().VisitAll(func(f *pflag.Flag) {
		if j.cmd.Flags().Changed(f.Name) {
			options[f.Name] = j.cmd.Flag(f.Name).Value.String()
		}
	})
	return options
}

func (j *joining) publishRoll(ctx context.Context, id *node.Identity) (err error) {
	book, err := registrar.Open("roll", id)
	if err != nil {
		return err
	}
	// The slot file is in the clear only here, and only while it is sealed or imported.
	slots := filepath.Join(joinFolder, "slots")
	defer func() { err = errors.Join(err, durable.Shred(slots), book.Close()) }()
	book.Warn = warner(j.cmd)
	if err := durable.Shred(slots); err != nil {
		return err
	}
	if _, err = j.importer.into(j.cmd, book); errors.Is(err, registrar.ErrNeedsSlots) {
		err = j.client.ReceiveSlots(ctx, id, func(data []byte) error {
			j.importer.Slots = slots
			if err := durable.WriteFile(slots, data, 0o600); err != nil {
				return err
			}
			_, err := j.importer.into(j.cmd, book)
			return errors.Join(err, durable.Shred(slots))
		})
	}
	if err != nil {
		return err
	}
	if book.Len() > j.progress.Slots {
		if err := j.confirm(fmt.Sprintf("Publish a roll of %d members?", book.Len())); err != nil {
			return withHint(err, "to begin again with another list before anything is published, delete the folder roll")
		}
		if id.Self.Index == 0 && len(id.Election.Registrars) > 1 {
			if err := j.sendSlots(ctx, id, book, slots); err != nil {
				return err
			}
		}
		j.progress.Slots = book.Len()
		if err := j.progress.Save(); err != nil {
			return err
		}
	}
	if _, err := j.awaitStart(ctx, id); err != nil {
		return err
	}
	if err := book.Publish(ctx); err != nil {
		return err
	}
	j.say("The board has this registrar's keys for all %d slots. Back up the folder roll. Once every registrar has published, run 'hustings roll send'.", book.Len())
	return nil
}

func (j *joining) sendSlots(ctx context.Context, id *node.Identity, book *registrar.Book, path string) error {
	if err := book.WriteSlots(path); err != nil {
		return err
	}
	data, err := durable.ReadFile(path, setup.MaxSlotsSize)
	if err = errors.Join(err, durable.Shred(path)); err != nil {
		return err
	}
	return j.client.SendSlots(ctx, id, data)
}
