package main

import (
	"context"

	"github.com/spf13/cobra"

	"hustings/internal/election"
	"hustings/internal/node"
)

// insecureFlag adds the flag without which test-small is refused.
func insecureFlag(cmd *cobra.Command, allow *bool) {
	cmd.Flags().BoolVar(allow, "allow-insecure", false, "accept the INSECURE suite test-small")
}

// require makes it a wrong call to leave out any of the named flags.
func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// partyFlags adds the flags that name a party's files.
func partyFlags(cmd *cobra.Command, f *node.Files) {
	cmd.Flags().StringVar(&f.Manifest, "manifest", "manifest.json", "the election's manifest `file`")
	cmd.Flags().StringVar(&f.Network, "network", "network.json", "the address book `file`")
	cmd.Flags().StringVar(&f.KeyDir, "keys", "keys", "this party's key `folder`")
	insecureFlag(cmd, &f.AllowInsecure)
}

// nodeCommand returns the command, named after role, that opens a node and runs
// it until an interrupt. The caller may add flags and subcommands.
func nodeCommand(role election.Role, short string, run func(context.Context, *node.Node) error) *cobra.Command {
	var config node.Config
	cmd := &cobra.Command{
		Use:   string(role),
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			n, err := config.Open(role)
			if err != nil {
				return err
			}
			return run(cmd.Context(), n)
		},
	}
	partyFlags(cmd, &config.Files)
	flags := cmd.Flags()
	flags.StringVar(&config.Listen, "listen", "", "the `address` for voters and checkers, such as :443")
	flags.StringVar(&config.TLSCert, "tls-cert", "", "the public listener's certificate chain, a PEM `file`")
	flags.StringVar(&config.TLSKey, "tls-key", "", "the certificate's private key, a PEM `file`")
	flags.BoolVar(&config.PlainHTTP, "plain-http", false, "serve without TLS off loopback, behind a proxy that adds it")
	require(cmd, "listen")
	if node.HasData(role) {
		flags.StringVar(&config.DataDir, "data", "data", "the data `folder`")
		flags.StringVar(&config.PeerListen, "peer-listen", "", "the `address` for other parties, such as :7443")
		require(cmd, "peer-listen")
	}
	return cmd
}
