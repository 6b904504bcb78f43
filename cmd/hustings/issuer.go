package main

import (
	"context"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/issuer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

func newIssuerCommand() *cobra.Command {
	var data string
	cmd := cli.NodeCommand(election.Issuer, "Run a node that signs voters' credentials, blind", func(ctx context.Context, n *node.Node) error {
		n.DataDir = data
		return issuer.Run(ctx, n)
	})
	cmd.Flags().StringVar(&data, "data", "", "the `folder` in which to save the roll and the claims, for a quick restart (default: the key folder)")
	return cmd
}
