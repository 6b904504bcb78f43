package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/standing/daemon"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/ledger"
	"hustings/web"
)

func newGroupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "group",
		Short: "Run a group's standing server, which holds every election under its charter",
		Long: "Runs in the folder where the group has joined. It answers calls, runs a process for each election and role, serves finished\n" +
			"records, and erases secrets and rolls on time. A registrar's server also needs --smtp and --from.",
	}
	config := daemon.Config{Page: web.Hash(), Log: slog.New(slog.NewJSONHandler(os.Stderr, nil))}
	cli.FrontFlags(cmd, &config.Front)
	cli.PeerListenFlag(cmd, &config.PeerListen)
	cmd.Flags().StringVar(&config.BallotListen, "ballot-listen", "", "the `address` for ballots (default: the port of the group's ballot_url)")
	var mail mailFlags
	mail.add(cmd)
	letterFlags(cmd, new(letter.Options))
	process := newProcessCommand()
	cmd.AddCommand(process, newGroupJoinCommand(), newGroupRestoreCommand(), newGroupImportCommand(), newGroupWatchCommand())
	cmd.AddCommand(newCallsCommand(), newConfirmCallCommand(), newRefuseCommand(), newAbandonCommand(), newRevokeCommand())
	return inGroup(cmd, cobra.NoArgs, func(l *ledger.Ledger, _ []string) error {
		if _, group := l.Group(l.State().Charter()); group.Has(election.Registrar) {
			if len(mail.URLs) == 0 {
				return cli.Usagef("a registrar's server mails the codes, and needs --smtp and --from")
			} else if _, err := mail.open(cmd); err != nil {
				return err
			}
		}
		program, err := os.Executable()
		if err != nil {
			return err
		}
		shared := sharedFlags(cmd, process)
		config.Command = func(name string, role election.Role) *exec.Cmd {
			return exec.Command(program, slices.Concat([]string{"group", "process", name, string(role)}, shared)...) //nolint:noctx // It ends with its standard input.
		}
		go node.TuneCollector(cmd.Context())
		return daemon.Run(cmd.Context(), l, config)
	})
}

// sharedFlags returns, as arguments, the flags that one command was given and another takes too.
func sharedFlags(given, taker *cobra.Command) (args []string) {
	given.Flags().Visit(func(f *pflag.Flag) {
		values := []string{f.Value.String()}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			if taker.Flags().Lookup(f.Name) != nil {
				args = append(args, "--"+f.Name+"="+value)
			}
		}
	})
	return args
}

// inGroup makes a command run on the ledger of the working folder.
func inGroup(cmd *cobra.Command, args cobra.PositionalArgs, run func(*ledger.Ledger, []string) error) *cobra.Command {
	cmd.Args = args
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		l, err := ledger.Open(cmd.Context(), ".")
		if err == nil {
			err = run(l, args)
		}
		if errors.Is(err, ledger.ErrNoGroup) {
			return cli.WithHint(err, "give this command in the folder of 'hustings group join'")
		} else if errors.Is(err, ledger.ErrMoved) {
			return cli.Final(err)
		}
		return err
	}
	return cmd
}

// newProcessCommand returns the command that a group's server runs for each election and role.
func newProcessCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "process NAME ROLE", Hidden: true, Args: cobra.ExactArgs(2)}
	var (
		mail    mailFlags
		options letter.Options
	)
	mail.add(cmd)
	letterFlags(cmd, &options)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, name, role := daemon.Lifeline(cmd.Context()), args[0], election.Role(args[1])
		log := slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("call", name, "role", role)
		go node.TuneCollector(ctx)
		if role == daemon.Publisher {
			l, err := ledger.Open(ctx, ".")
			if err != nil {
				return err
			}
			return daemon.Publish(ctx, l, name, log)
		} else if role != election.Registrar {
			return daemon.RunNode(ctx, name, role, log)
		}
		id, err := daemon.Files(name, role).Load(role)
		if err != nil {
			return err
		}
		server, err := mail.open(cmd)
		if err != nil {
			return err
		}
		err = enrol.Run(ctx, daemon.Folder(".", name, role), id, server, options, log)
		if blocked, ok := errors.AsType[*enrol.Blocked](err); ok {
			fmt.Fprintln(cmd.OutOrStdout(), blocked.Public)
			return cli.Final(fmt.Errorf("%s: %w", name, err))
		}
		return err
	}
	return cmd
}
