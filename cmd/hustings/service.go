package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"hustings/internal/setup/service"
)

func newServiceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "service",
		Short: "Let systemd run the node that has joined in this folder",
		Long: "Moves the node's key and data to /var/lib/hustings/ROLE, writes its flags to /etc/hustings/ROLE.env, and\n" +
			"enables and starts hustings@ROLE. Stop 'hustings join' first, and run this as root. It can be repeated.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			systemd, err := service.ThisMachine()
			if err != nil {
				return err
			}
			unit, home, err := systemd.Install(cmd.Context())
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s is running, and starts with the machine. Its log: journalctl -u %[1]s\n"+
					"The node's folder is now %s. For later commands, open a shell with 'sudo -u hustings sh', and go there.\n", unit, home)
			}
			return err
		},
	}
}
