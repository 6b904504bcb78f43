package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"hustings/internal/server/site"
	"hustings/web"
)

func newPageCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "page",
		Short: "Print the voting page's hash, and write the page to a file",
		Long: `Print the SHA-256 of this program's voting page, which a manifest names.

With --out, also write the page: one file that works from any web server or from
disk, and beside it a folder, file, with its languages other than English.
Keep both with the manifest. A replica that runs another release takes them as
hustings board --page FILE.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := web.VotingPage(); err != nil {
				return err
			}
			page, err := site.FindPage(web.Hash())
			if err == nil && out != "" {
				err = page.Save(out)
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
