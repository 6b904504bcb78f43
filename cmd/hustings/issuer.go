package main

import (
	"github.com/spf13/cobra"

	"hustings/internal/party/issuer"
	"hustings/internal/protocol/election"
)

func init() { register(newIssuerCommand) }

func newIssuerCommand() *cobra.Command {
	return nodeCommand(election.Issuer, "Run a node that signs voters' credentials, blind", issuer.Run)
}
