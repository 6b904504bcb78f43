package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

func init() { register(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	var (
		networkFile string
		asJSON      bool
	)
	cmd := &cobra.Command{
		Use:   "status [URL...]",
		Short: "Say how far the election has come, and whom it is waiting for",
		Long: "Ask the replicas at the given URLs, or all those in the address book, how far the election has\n" +
			"come and whom it is waiting for. This is a replica's word; only 'hustings verify' proves anything.",
		RunE: func(cmd *cobra.Command, urls []string) error {
			if len(urls) == 0 {
				network, err := record.ReadNetwork(networkFile)
				if err != nil {
					return withHint(err, "give a replica's URL, or the address book with --network")
				}
				for p, address := range network.Nodes {
					if p.Role == election.Board {
						urls = append(urls, address.Public)
					}
				}
			}
			status, err := record.BestStatus(cmd.Context(), record.Servers(http.DefaultClient, urls...))
			if err != nil {
				return withHint(err, "the election is waiting for its board: start the replicas, or check their addresses")
			}
			if asJSON {
				return printJSON(cmd, status)
			}
			return status.WriteText(cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&networkFile, "network", "network.json", "the address book `file`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the status as one JSON object")
	return cmd
}
