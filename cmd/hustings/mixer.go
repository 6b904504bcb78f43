package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
	"hustings/internal/transport/remote"
)

func newMixerCommand() *cobra.Command {
	cmd := cli.NodeCommand(election.Mixer, "Run a mixer: hold a part of the ballot key, shuffle and decrypt", mixer.Run)
	cmd.AddCommand(newShowBackupCommand(), newEraseCommand())
	return cmd
}

func newShowBackupCommand() *cobra.Command {
	var (
		files  node.Files
		backup string
		secret passphrase
	)
	cmd := &cobra.Command{
		Use:   "show-backup --backup FILE",
		Short: "Prove on the board that a backup restores this mixer's secrets",
		Long: "Opens the backup, and proves on the board that it gives the mixer's part of the ballot key.\n" +
			"The poll cannot open until every mixer has done this.",
		Args: cobra.NoArgs,
	}
	cli.PartyFlags(cmd, &files)
	secret.addFlag(cmd)
	cmd.Flags().StringVar(&backup, "backup", "", "the `file` from 'hustings keys backup', or a folder with a copy of "+partykey.KeyFile)
	cli.Require(cmd, "backup")
	cmd.PreRunE = findMixerFolder
	waitFlag(cmd, time.Minute)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := partykey.ReadBackup(backup, files.KeyDir, secret.reader(cmd))
		if err != nil {
			return err
		}
		id, err := files.LoadWith(key, election.Mixer)
		if err != nil {
			return err
		}
		ctx, cancel := startWait(cmd) // Typing the passphrase takes none of this time.
		defer cancel()
		if err := mixer.ShowBackup(ctx, id); err != nil {
			return cli.WithHint(err, "the mixer must be running, so that its key is on the board; this command can be repeated")
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The board shows that this backup restores %s. Keep it offline until the result is final.\n", id.Self)
		return nil
	}
	return cmd
}

func newEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase",
		Short: "Destroy this mixer's secrets, once the result is final",
		Long: "Checks that the board, or the record given, holds the final result, then overwrites and deletes\n" +
			"the mixer's key and sealing key. Stop the mixer first. A key that has served another election\n" +
			"stays until that one is erased too.",
	}
	data := cmd.Flags().String("data", "data", "the data `folder`")
	published := recordFlag(cmd)
	cmd.PreRunE = findMixerFolder
	return onBoard(cmd, election.Mixer, time.Minute, func(ctx context.Context, p party) error {
		log := published(p.Election)
		if err := mixer.Erase(ctx, p.Identity, log, p.files.KeyDir, *data); errors.Is(err, mixer.ErrNotFinal) && log == nil {
			return cli.WithHint(err, "if the replicas have stopped, give the published record with --record")
		} else if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The secrets of %s are erased from this machine.\n"+
			"Now destroy every backup of %s: while one exists, the key does too.\n", p.Self, partykey.KeyFile)
		if log == nil {
			reportErased(cmd, p.Identity)
		}
		return nil
	})
}

// findMixerFolder lets a mixer's command be given in the folder where its group joined, unless a flag names one of its files.
func findMixerFolder(cmd *cobra.Command, _ []string) error {
	dir := join.FolderOf(election.Mixer)
	steps, err := join.ReadSteps(dir)
	if err != nil || steps.Role != election.Mixer {
		return err
	}
	dir = cmp.Or(steps.Service, dir)
	files := setup.FilesIn(dir)
	paths := map[string]string{"manifest": files.Manifest, "network": files.Network, "keys": files.KeyDir, "data": filepath.Join(dir, join.DataFolder)}
	if slices.ContainsFunc(slices.Collect(maps.Keys(paths)), cmd.Flags().Changed) {
		return nil
	}
	if steps.Left {
		return errors.New("your group's mixer is on another machine: give this command there")
	}
	for name, path := range paths {
		if flag := cmd.Flag(name); flag != nil {
			err = errors.Join(err, flag.Value.Set(path))
		}
	}
	return err
}

// recordFlag returns a function that gives the log of the record which the command was given, or nil.
func recordFlag(cmd *cobra.Command) func(*election.Election) *record.Log {
	published := cmd.Flags().String("record", "", "the published record, a `folder or URL`, in place of the replicas")
	return func(e *election.Election) *record.Log {
		if strings.Contains(*published, "://") {
			return remote.NewLog(e, remote.Servers(remote.Mirrored, *published)).Log
		} else if *published != "" {
			return record.OpenFolder(e, *published)
		}
		return nil
	}
}
