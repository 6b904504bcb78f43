package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

func init() { register(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	var (
		replicas func([]string) ([]chunk.Peer, error)
		asJSON   bool
	)
	cmd := &cobra.Command{
		Use:   "status [URL...]",
		Short: "Say how far the election has come, and whom it is waiting for",
		Long: "Ask the replicas at the given URLs, or all those in the address book, how far the election has\n" +
			"come and whom it is waiting for. This is a replica's word; only 'hustings verify' proves anything.",
		RunE: func(cmd *cobra.Command, urls []string) error {
			servers, err := replicas(urls)
			if err != nil {
				return err
			}
			status, err := record.BestStatus(cmd.Context(), servers)
			if err != nil {
				return cli.WithHint(err, noBoardHint)
			}
			if asJSON {
				return cli.PrintJSON(cmd, status)
			}
			return status.WriteText(cmd.OutOrStdout())
		},
	}
	replicas = replicaFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the status as one JSON object")
	return cmd
}

const noBoardHint = "the election is waiting for its board: start the replicas, or check their addresses"

// replicaFlags adds --network, and returns a function that gives the replicas at some URLs, or else all those in the address book.
func replicaFlags(cmd *cobra.Command) func(urls []string) ([]chunk.Peer, error) {
	path := cmd.Flags().String("network", "network.json", "the address book `file`")
	return func(urls []string) ([]chunk.Peer, error) {
		if len(urls) == 0 {
			network, err := record.ReadNetwork(*path)
			if err != nil {
				return nil, cli.WithHint(err, "give a replica's URL, or the address book with --network")
			}
			for p, address := range network.Nodes {
				if p.Role == election.Board {
					urls = append(urls, address.Public)
				}
			}
		}
		return record.Servers(http.DefaultClient, urls...), nil
	}
}
