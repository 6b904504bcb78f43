package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hustings/cmd/cli"
	"hustings/internal/server/node"
	"hustings/internal/setup/service"
)

// systemRoot is where /etc, /run and /var are. A test gives each of its machines another.
var systemRoot = "/"

func newServiceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "service",
		Short: "Let systemd run the roles that have joined in this folder",
		Long: "Moves each node's key and data to /var/lib/hustings/ROLE, writes its flags to /etc/hustings/ROLE.env, and\n" +
			"enables and starts hustings@ROLE. Stop 'hustings join' first, and run this as root. It can be repeated.\n" +
			"With the flags of 'hustings roll serve', it also runs that in this folder, as hustings-roll. With --code-page and the\n" +
			"flags for its certificate, it runs hustings@code-page. For a new front, use 'hustings front service'.",
		Args: cobra.NoArgs,
	}
	var more registrarServices
	more.add(cmd)
	var page cobra.Command
	cli.FrontFlags(&page, new(node.Front))
	page.Flags().VisitAll(func(flag *pflag.Flag) { flag.Usage = "for --code-page: " + flag.Usage })
	cmd.Flags().AddFlagSet(page.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		pageFlags := givenFlags(page.Flags())
		if len(pageFlags) > 0 && more.page == "" {
			return cli.Usagef("those flags are for --code-page: a node keeps the ones with which it joined")
		}
		systemd, err := service.ThisMachine(systemRoot)
		if err != nil {
			return err
		}
		systemd.LeaveRunning = more.areAsked() // A new mail password must not interrupt the poll.
		err = installServices(cmd.Context(), cmd, systemd)
		if errors.Is(err, service.ErrNoNode) && more.areAsked() {
			err = nil
		}
		if err != nil {
			return err
		}
		return more.install(cmd, pageFlags)
	}
	return cmd
}

func sayInstalled(cmd *cobra.Command, unit service.Unit) {
	fmt.Fprintf(cmd.ErrOrStderr(), "%s is running in %s, and starts with the machine. Its log: journalctl -u %[1]s\n", unit.Name, unit.Home)
	if unit.Copies != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "It reads copies of %s there. Renew those, or renew these and give this command again.\n", strings.Join(unit.Copies, " and "))
	}
}

func installServices(ctx context.Context, cmd *cobra.Command, systemd *service.Systemd) error {
	units, err := systemd.Install(ctx)
	if err != nil {
		return err
	}
	for _, unit := range units {
		sayInstalled(cmd, unit)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "For a node's later commands, open a shell with 'sudo -u hustings sh', and go to its folder.")
	return nil
}
