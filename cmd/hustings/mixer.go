package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/election"
	"hustings/internal/mixer"
	"hustings/internal/node"
	"hustings/internal/party"
)

func init() { register(newMixerCommand) }

func newMixerCommand() *cobra.Command {
	cmd := nodeCommand(election.Mixer, "Run a mixer: hold a part of the ballot key, shuffle and decrypt", mixer.Run)
	cmd.AddCommand(newShowBackupCommand(), newEraseCommand())
	return cmd
}

// withBoard adds --wait, and makes run give up on the board after that long.
func withBoard(cmd *cobra.Command, run func(context.Context) error) *cobra.Command {
	wait := cmd.Flags().Duration("wait", time.Minute, "how long to wait for the board")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		return run(ctx)
	}
	return cmd
}

func newShowBackupCommand() *cobra.Command {
	var (
		files  node.Files
		backup string
		secret passphrase
		id     *node.Identity
	)
	cmd := &cobra.Command{
		Use:   "show-backup --backup FILE",
		Short: "Prove on the board that a backup restores this mixer's secrets",
		Long: "Opens the backup, and proves on the board that it gives the mixer's part of the ballot key.\n" +
			"The poll cannot open until every mixer has done this.",
	}
	partyFlags(cmd, &files)
	secret.addFlag(cmd)
	cmd.Flags().StringVar(&backup, "backup", "", "the `file` from 'hustings keys backup', or a folder with a copy of "+party.KeyFile)
	require(cmd, "backup")
	show := withBoard(cmd, func(ctx context.Context) error {
		if err := mixer.ShowBackup(ctx, id); err != nil {
			return withHint(err, "the mixer must be running, so that its key is on the board; this command can be repeated")
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The board shows that this backup restores %s. Keep it offline until the result is final.\n", id.Self)
		return nil
	}).RunE
	// Typing the passphrase takes none of the time that --wait allows.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := party.ReadBackup(backup, files.KeyDir, secret.reader(cmd))
		if err != nil {
			return err
		}
		if id, err = files.LoadWith(key, election.Mixer); err != nil {
			return err
		}
		return show(cmd, args)
	}
	return cmd
}

func newEraseCommand() *cobra.Command {
	var files node.Files
	var data string
	cmd := &cobra.Command{
		Use:   "erase",
		Short: "Destroy this mixer's secrets, once the result is final",
		Long: "Checks that the board holds the final result, then overwrites and deletes the mixer's\n" +
			"key and sealing key. Stop the mixer first. A key that has served another election\n" +
			"stays until that one is erased too.",
	}
	partyFlags(cmd, &files)
	cmd.Flags().StringVar(&data, "data", "data", "the data `folder`")
	return withBoard(cmd, func(ctx context.Context) error {
		id, err := files.Load(election.Mixer)
		if err != nil {
			return err
		}
		if err := mixer.Erase(ctx, id, files.KeyDir, data); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The secrets of %s are erased from this machine.\n"+
			"Now destroy every backup of %s: while one exists, the key does too.\n", id.Self, party.KeyFile)
		return nil
	})
}
