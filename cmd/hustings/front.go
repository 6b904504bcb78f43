package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hustings/cmd/cli"
	"hustings/internal/party/intake"
	"hustings/internal/protocol/election"
	"hustings/internal/server/front/link"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/setup"
	"hustings/internal/setup/service"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

func newFrontCommand() *cobra.Command {
	var (
		config  node.Config
		issuer  string
		readMiB int
	)
	cmd := &cobra.Command{
		Use:   "front",
		Short: "Run one more machine that takes members' connections for an issuer or an intake node",
		Long: "Run a front, in a folder that 'hustings front add' has made. Put it behind the balancer at your node's\n" +
			"public URL, with a certificate for that URL. A front holds no key that can sign for its party.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if readMiB < 1 || readMiB > 1<<12 {
				return cli.Usagef("--read-rate must be from 1 to 4096")
			}
			node.TuneServer(cmd.Context())
			return runFront(cmd.Context(), config, issuer, readMiB<<20)
		},
	}
	cli.PartyFlags(cmd, &config.Files)
	cli.FrontFlags(cmd, &config.Front)
	cmd.Flags().StringVar(&issuer, "node", "", "for an issuer's front, the `URL` of the issuer's own listener (default: its public URL, by way of the shipped balancer)")
	cmd.Flags().IntVar(&readMiB, "read-rate", site.DefaultRate>>20, "for an issuer's front, about 40% of its link in `MiB` a second, which paces the voting page and its pictures")
	cmd.AddCommand(newFrontAddCommand(), newFrontRemoveCommand(), newFrontListCommand(), newFrontServiceCommand(cmd.Flags()))
	return cmd
}

func newFrontServiceCommand(frontFlags *pflag.FlagSet) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "service",
		Short: "Let systemd run the front in this folder, with these flags",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			systemd, err := service.ThisMachine(systemRoot)
			if err != nil {
				return err
			}
			unit, err := systemd.InstallFront(cmd.Context(), givenFlags(cmd.Flags()))
			if err == nil {
				sayInstalled(cmd, unit)
			}
			return err
		},
	}
	cmd.Flags().AddFlagSet(frontFlags)
	return cmd
}

var errFrontACME = cli.Usagef("a front cannot use --acme, since the authority may reach any of the group's machines: give --tls-cert and --tls-key")

func runFront(ctx context.Context, config node.Config, issuer string, readRate int) error {
	if config.ACME {
		return errFrontACME
	}
	n, err := config.OpenAsFront()
	if err != nil {
		return err
	}
	defer n.Close()
	if err := n.Election.CheckTakesVotes(); err != nil {
		return err
	}
	if n.Self.Role == election.Intake {
		return intake.Run(ctx, n)
	}
	if issuer == "" {
		err = n.FollowIssuer()
	} else {
		err = n.LinkTo(issuer)
	}
	if err != nil {
		return cli.WrongCall(err)
	}
	return link.RunFront(ctx, n, readRate)
}

// withRoster is asParty for a command that first learns the party's latest roster, which a restored key folder lacks.
func withRoster(cmd *cobra.Command, run func(party) error) *cobra.Command {
	return asParty(cmd, "", func(p party) error {
		if _, err := p.SwapRosters(cmd.Context()); err != nil {
			return err
		}
		return run(p)
	})
}

// changingRoster is withRoster for a command that signs a whole new roster. Those take turns, or one would undo another.
func changingRoster(cmd *cobra.Command, run func(party) error) *cobra.Command {
	return asParty(cmd, "", func(p party) error {
		turn, err := durable.LockJob(p.files.KeyDir, "fronts")
		for errors.Is(err, durable.ErrLocked) && wait.Sleep(cmd.Context(), 50*time.Millisecond) {
			turn, err = durable.LockJob(p.files.KeyDir, "fronts")
		}
		if err != nil {
			return err
		}
		defer turn.Close()
		answered, err := p.SwapRosters(cmd.Context())
		if err != nil {
			return err
		}
		mayBeRestored := p.Addresses().Nodes[p.Self].Moved > 0
		if mayBeRestored && p.Roster(p.Self).Serial == 0 && answered < election.Majority(len(p.Election.Replicas)) {
			return errors.New("this party's fronts are not known here, and too few replicas answer at their peer addresses: give the command again when most do")
		}
		return run(p)
	})
}

func newFrontAddCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add NAME FOLDER", Short: "Make the folder of a new front, in an issuer's or intake node's folder", Args: cobra.ExactArgs(2)}
	return changingRoster(cmd, func(p party) error {
		name, folder := cmd.Flags().Arg(0), cmd.Flags().Arg(1)
		if _, err := os.Lstat(folder); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s exists already: name a new folder", folder))
		}
		if err := p.AddFront(name, setup.FilesIn(folder)); err != nil {
			return err
		}
		cmd.Printf("%s has the front %s. Move %s to its machine, by a private way, and run 'hustings front' in it.\n", p.Self, name, folder)
		_, err := p.SwapRosters(cmd.Context())
		return err
	})
}

func newFrontRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Withdraw a front's key, which also stops that front", Args: cobra.ExactArgs(1)}
	return changingRoster(cmd, func(p party) error {
		name := cmd.Flags().Arg(0)
		if err := p.RemoveFront(name); err != nil {
			return err
		}
		told, err := p.SwapRosters(cmd.Context())
		cmd.Printf("%s has removed the front %s. %d of %d replicas have heard, and your node tells any others.\n", p.Self, name, told, len(p.Election.Replicas))
		return err
	})
}

func newFrontListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Name this party's fronts; 'hustings checklist' says which of them answer"}
	return withRoster(cmd, func(p party) error {
		for _, name := range p.Roster(p.Self).Names() {
			fmt.Fprintln(cmd.OutOrStdout(), name)
		}
		return nil
	})
}
