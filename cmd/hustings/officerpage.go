package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/setup/officerpage"
)

func newOfficerPageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "page [FILE]",
		Short: "Write the election, see its ballot and watch the poll, in this computer's browser",
		Long: "Serves a page to this computer alone, until an interrupt, and prints its address. The page changes only\n" +
			"the lines of the election file that you edit on it. This command uses no key.",
		Args: cobra.MaximumNArgs(1),
	}
	dir := cmd.Flags().String("dir", ".", "the `folder` in which the manifest is made, such as club")
	port := cmd.Flags().Uint16("port", 0, "the `port` to listen on, as for an SSH tunnel (default: any free one)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		server, err := officerpage.Listen(fileArgument(args), *dir, *port)
		if errors.Is(err, fs.ErrNotExist) {
			return cli.WithHint(err, "'hustings init' writes an election file")
		} else if err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "Open this address in a browser on this computer, and give it to nobody. Save your work before you press Ctrl-C here.")
		fmt.Fprintln(cmd.OutOrStdout(), server.URL())
		return server.Serve(cmd.Context())
	}
	return cmd
}
