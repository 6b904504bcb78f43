package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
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

// waitFlag adds --wait, and returns a function that starts its clock.
func waitFlag(cmd *cobra.Command, usual time.Duration) func() (context.Context, context.CancelFunc) {
	wait := cmd.Flags().Duration("wait", usual, "how long to wait for the board")
	return func() (context.Context, context.CancelFunc) { return context.WithTimeout(cmd.Context(), *wait) }
}

// withBoard makes cmd do run, and give up on the board after --wait.
func withBoard(cmd *cobra.Command, usual time.Duration, run func(context.Context) error) *cobra.Command {
	wait := waitFlag(cmd, usual)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(*cobra.Command, []string) error {
		ctx, cancel := wait()
		defer cancel()
		return run(ctx)
	}
	return cmd
}

// partyFlags adds the flags that name a party's files.
func partyFlags(cmd *cobra.Command, f *node.Files) {
	cmd.Flags().StringVar(&f.Manifest, "manifest", "manifest.json", "the election's manifest `file`")
	cmd.Flags().StringVar(&f.Network, "network", "network.json", "the address book `file`")
	cmd.Flags().StringVar(&f.KeyDir, "keys", "keys", "this party's key `folder`")
	insecureFlag(cmd, &f.AllowInsecure)
}

// addressFlags adds the flags for the addresses on a party's card.
func addressFlags(cmd *cobra.Command, a *record.Address) {
	cmd.Flags().StringVar(&a.Public, "public", "", "the `URL` at which voters reach a board, issuer or intake node")
	cmd.Flags().StringVar(&a.Peer, "peer", "", "the `host:port` at which other parties reach a board or mixer")
}

func peerListenFlag(cmd *cobra.Command, address *string) {
	cmd.Flags().StringVar(address, "peer-listen", "", "the `address` for other parties (default: the port of this node's peer address)")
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
			go node.TuneCollector(cmd.Context())
			return config.Run(cmd.Context(), role, run)
		},
	}
	partyFlags(cmd, &config.Files)
	frontFlags(cmd, &config.Front)
	if node.HasData(role) {
		cmd.Flags().StringVar(&config.DataDir, "data", "data", "the data `folder`")
		peerListenFlag(cmd, &config.PeerListen)
	}
	return cmd
}

// frontFlags adds the flags of the listeners for the public and for the operator.
func frontFlags(cmd *cobra.Command, f *node.Front) {
	flags := cmd.Flags()
	flags.StringVar(&f.Listen, "listen", "", "the `address` for voters and checkers (default: the port of this node's public URL)")
	flags.StringVar(&f.TLSCert, "tls-cert", "", "the public listener's certificate chain, a PEM `file`, read again when it is renewed")
	flags.StringVar(&f.TLSKey, "tls-key", "", "the certificate's private key, a PEM `file`")
	flags.BoolVar(&f.ACME, "acme", false, "get and renew a certificate by ACME on port 443, accepting the authority's terms of service")
	flags.StringVar(&f.ACMEDirectory, "acme-directory", node.LetsEncrypt, "the `URL` of the ACME authority")
	flags.StringVar(&f.ACMEEmail, "acme-email", "", "an `address` at which the ACME authority can reach you")
	flags.BoolVar(&f.PlainHTTP, "plain-http", false, "serve without TLS off loopback, behind a proxy that adds it")
	flags.StringVar(&f.MetricsListen, "metrics-listen", "", "a private `address` for Prometheus metrics and health, such as 127.0.0.1:9100")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.MarkFlagsMutuallyExclusive("tls-cert", "acme")
}
