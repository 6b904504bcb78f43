package main

import (
	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/issuer"
	"hustings/internal/protocol/election"
)

func init() { register(newIssuerCommand) }

func newIssuerCommand() *cobra.Command {
	return cli.NodeCommand(election.Issuer, "Run a node that signs voters' credentials, blind", issuer.Run)
}
