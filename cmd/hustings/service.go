package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"hustings/internal/setup/service"
)

// systemRoot is where /etc, /run and /var are. A test gives each of its machines another.
var systemRoot = "/"

func newServiceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "service",
		Short: "Let systemd run the nodes that have joined in this folder",
		Long: "Moves each node's key and data to /var/lib/hustings/ROLE, writes its flags to /etc/hustings/ROLE.env, and\n" +
			"enables and starts hustings@ROLE. Stop 'hustings join' first, and run this as root. It can be repeated.\n" +
			"For a new front, use 'hustings front service'.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			systemd, err := service.ThisMachine(systemRoot)
			if err != nil {
				return err
			}
			return installServices(cmd.Context(), cmd, systemd)
		},
	}
}

func installServices(ctx context.Context, cmd *cobra.Command, systemd *service.Systemd) error {
	units, err := systemd.Install(ctx)
	if err != nil {
		return err
	}
	for _, unit := range units {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s is running in %s, and starts with the machine. Its log: journalctl -u %[1]s\n", unit.Name, unit.Home)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "For a node's later commands, open a shell with 'sudo -u hustings sh', and go to its folder.")
	return nil
}
