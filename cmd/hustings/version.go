package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/web"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Name this build, the arithmetic in use and the voting page",
		Long: "The arithmetic is avx512 or avx2 where the program was built with 'make' and the processor has those\n" +
			"instructions, and otherwise portable. All three give the same bytes.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			page := "none: this program was built without it"
			if _, err := web.VotingPage(); err == nil {
				page = election.Hash(web.Hash()).String()
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "hustings       %s\nbuilt with     %s, for %s/%s\narithmetic     %s\nrecord format  %d\nvoting page    %s\n",
				node.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, group.Path(), election.Version, page)
			return err
		},
	}
}
