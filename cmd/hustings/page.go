package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"hustings/internal/util/durable"
	"hustings/web"
)

func init() { register(newPageCommand) }

func newPageCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "page",
		Short: "Print the voting page's hash, and write the page to a file",
		Long: `Print the SHA-256 of this program's voting page, which a manifest names.

With --out, also write the page: one file that works from any web server or from
disk. Keep it with the manifest. A replica that runs another release takes it as
hustings board --page FILE.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			page, err := web.VotingPage()
			if err == nil && out != "" {
				err = durable.WriteFile(out, page, 0o644)
			}
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", web.Hash())
			}
			return err
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "write the page to this `file`")
	return cmd
}
