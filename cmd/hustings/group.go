package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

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
	var server groupServer
	server.addFlags(cmd)
	cmd.Flags().StringVar(&server.BallotListen, "ballot-listen", "", "the `address` for ballots (default: the port of the group's ballot_url)")
	cmd.AddCommand(newProcessCommand(), newGroupJoinCommand(), newGroupRestoreCommand(), newGroupImportCommand(), newGroupWatchCommand())
	cmd.AddCommand(newCallsCommand(), newConfirmCallCommand(), newRefuseCommand(), newAbandonCommand(), newRevokeCommand())
	return inGroup(cmd, cobra.NoArgs, func(l *ledger.Ledger, _ []string) error {
		if _, group := l.Group(l.State().Charter()); group.Has(election.Registrar) && len(server.mail.URLs) == 0 {
			return cli.Usagef("a registrar's server mails the codes, and needs --smtp and --from")
		} else if _, err := server.mail.openIfGiven(cmd); err != nil {
			return err
		}
		return server.run(cmd.Context(), cmd, l)
	})
}

// groupServer holds the flags of a group's server, or a club's.
type groupServer struct {
	daemon.Config
	mail mailFlags
}

func (s *groupServer) addFlags(cmd *cobra.Command) {
	s.Page, s.Log = web.Hash(), slog.New(slog.NewJSONHandler(os.Stderr, nil))
	cli.FrontFlags(cmd, &s.Front)
	cli.PeerListenFlag(cmd, &s.PeerListen)
	s.mail.add(cmd)
	letterFlags(cmd, new(letter.Options))
}

func (s *groupServer) run(ctx context.Context, cmd *cobra.Command, l *ledger.Ledger) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	shared := asArguments(cmd.Flags(), newProcessCommand().Flags())
	s.Command = func(name string, role election.Role) *exec.Cmd {
		return exec.Command(program, slices.Concat([]string{"group", "process", name, string(role)}, shared)...) //nolint:noctx // It ends with its standard input.
	}
	node.TuneServer(ctx)
	return daemon.Run(ctx, l, s.Config)
}

// inGroup makes a command run on the ledger of the working folder.
func inGroup(cmd *cobra.Command, args cobra.PositionalArgs, run func(*ledger.Ledger, []string) error) *cobra.Command {
	cmd.Args = args
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		l, err := ledger.Open(cmd.Context(), ".")
		if err == nil {
			err = run(l, args)
		}
		return explainGroup(err)
	}
	return cmd
}

func explainGroup(err error) error {
	if errors.Is(err, ledger.ErrNoGroup) {
		return cli.WithHint(err, "give this command in the folder of 'hustings group join' or 'hustings club desk'")
	} else if errors.Is(err, ledger.ErrMoved) || errors.Is(err, daemon.ErrTwin) {
		return cli.Final(err)
	}
	return err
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
	run := func(ctx context.Context, name string, role election.Role) error {
		log := slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("call", name, "role", role)
		node.TuneServer(ctx)
		if role == daemon.Publisher || role == daemon.Reader {
			l, err := ledger.Open(ctx, ".")
			if err != nil {
				return err
			} else if role == daemon.Reader {
				return daemon.Read(ctx, l, name, log)
			}
			return daemon.Publish(ctx, l, name, log)
		} else if role != election.Registrar {
			return daemon.RunNode(ctx, name, role, log)
		}
		id, err := daemon.Files(name, role).Load(role)
		if err != nil {
			return err
		}
		server, err := mail.openIfGiven(cmd)
		if err != nil {
			return err
		}
		return enrol.Run(ctx, daemon.Folder(".", name, role), id, server, options, log)
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		err := run(daemon.Lifeline(cmd.Context()), args[0], election.Role(args[1]))
		if why := daemon.Blocked(err); why != "" {
			fmt.Fprintln(cmd.OutOrStdout(), why)
			return cli.Final(fmt.Errorf("%s: %w", args[0], err))
		}
		return err
	}
	return cmd
}
