package main

import (
	"context"

	"github.com/spf13/cobra"

	"hustings/internal/party/board"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/web"
)

func init() { register(newBoardCommand) }

func newBoardCommand() *cobra.Command {
	var (
		options    board.Options
		readMiB    int
		acceptRisk bool
		pageFile   string
	)
	cmd := nodeCommand(election.Board, "Run a replica of the public board", func(ctx context.Context, n *node.Node) error {
		options.ReadRate = readMiB << 20
		if pageFile != "" {
			var err error
			if options.Page, err = record.ReadFile(pageFile, web.MaxPageSize); err != nil {
				return err
			}
		}
		return board.Run(ctx, n, options)
	})
	cmd.Long = "Run a replica of the public board. A replica with an empty, old or damaged data folder\n" +
		"fetches what it lacks from the others, so a new machine needs only the key folder.\n\n" +
		"When most replicas start at once, they wait for all the rest. If one is gone for good, start\n" +
		"each of the others with --without and its number."
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if readMiB < 1 || readMiB > 1<<10 {
			return usagef("--read-rate must be from 1 to 1024")
		}
		if len(options.Without) > 0 && !acceptRisk {
			return usagef("%s. To go on all the same, add --accept-risk", board.WithoutRisk)
		}
		return nil
	}
	flags := cmd.Flags()
	flags.IntVar(&readMiB, "read-rate", board.DefaultReadRate>>20, "the `MiB` a second of the record that the public may download until the poll closes")
	flags.StringVar(&pageFile, "page", "", "the election's voting page, a `file` from hustings page, if this release has another")
	flags.IntSliceVar(&options.Without, "without", nil, "go on without the replicas with these `numbers`, which are gone for good")
	flags.BoolVar(&acceptRisk, "accept-risk", false, "accept the risk that --without states")
	return cmd
}
