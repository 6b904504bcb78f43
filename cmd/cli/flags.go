package cli

import (
	"context"

	"github.com/spf13/cobra"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup/retired"
)

// Require makes it a wrong call to leave out any of the named flags.
func Require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// InsecureFlag adds the flag without which test-small is refused.
func InsecureFlag(cmd *cobra.Command, allow *bool) {
	// --allow-insecure makes large rehearsals cheap, and is off since test-small protects nothing. Turn it on only for a trial. See journal/testing/rehearsal.md.
	cmd.Flags().BoolVar(allow, "allow-insecure", false, "accept the INSECURE suite test-small")
}

// JSONFlag adds the flag with which a command prints something by PrintJSON.
func JSONFlag(cmd *cobra.Command, what string) *bool {
	// --json gives stable fields, and is off since people read plain text. Turn it on for a script.
	return cmd.Flags().Bool("json", false, "print "+what+" as one JSON object")
}

// PartyFlags adds the flags that name a party's files.
func PartyFlags(cmd *cobra.Command, f *node.Files) {
	cmd.Flags().StringVar(&f.Manifest, "manifest", "manifest.json", "the election's manifest `file`")
	cmd.Flags().StringVar(&f.Network, "network", "network.json", "the address book `file`")
	cmd.Flags().StringVar(&f.KeyDir, "keys", "keys", "this party's key `folder`")
	InsecureFlag(cmd, &f.AllowInsecure)
}

// PeerListenFlag adds the flag of the listener for other parties.
func PeerListenFlag(cmd *cobra.Command, address *string) {
	cmd.Flags().StringVar(address, "peer-listen", "", "the `address` for other parties (default: the port of this node's peer address)")
}

// NodeCommand returns the command, named after role, that opens a node and runs
// it until an interrupt. The caller may add flags and subcommands.
func NodeCommand(role election.Role, short string, run func(context.Context, *node.Node) error) *cobra.Command {
	var config node.Config
	var asItStands bool
	cmd := &cobra.Command{
		Use:   string(role),
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !asItStands {
				if err := checkPoll(cmd.Context(), config, role); err != nil {
					return err
				}
			}
			node.TuneServer(cmd.Context())
			return runNode(cmd, config, role, run)
		},
	}
	PartyFlags(cmd, &config.Files)
	AsItStandsFlag(cmd, &asItStands)
	FrontFlags(cmd, &config.Front)
	cmd.Flags().StringVar(&config.Address.Public, "public", "", "move to this public `URL`, and tell the other parties")
	if node.HasData(role) {
		cmd.Flags().StringVar(&config.DataDir, "data", "data", "the data `folder`")
		cmd.Flags().StringVar(&config.Address.Peer, "peer", "", "move to this `host:port` for other parties, and tell them")
		PeerListenFlag(cmd, &config.PeerListen)
	}
	return cmd
}

// AsItStandsFlag adds the flag without which nothing starts on an open poll that this release takes no votes for.
func AsItStandsFlag(cmd *cobra.Command, given *bool) {
	// --count-as-it-stands lets this release finish an older poll, and is off since no member can vote after it. Turn it on if the old
	// release cannot finish the voting. See journal/operating/retiring-older-versions.md.
	cmd.Flags().BoolVar(given, retired.Flag, false, "start on an open poll of an older version, which then takes no more votes")
}

func checkPoll(ctx context.Context, config node.Config, role election.Role) error {
	id, err := config.Load(role)
	if err != nil {
		return err
	}
	return retired.CheckParty(ctx, id, config.DataDir)
}

// FrontFlags adds the flags of the listeners for the public and for the operator.
func FrontFlags(cmd *cobra.Command, f *node.Front) {
	flags := cmd.Flags()
	flags.StringVar(&f.Listen, "listen", "", "the `address` for voters and checkers (default: the port of this node's public URL)")
	flags.StringVar(&f.TLSCert, "tls-cert", "", "the public listener's certificate chain, a PEM `file`, read again when it is renewed")
	flags.StringVar(&f.TLSKey, "tls-key", "", "the certificate's private key, a PEM `file`")
	// --acme saves getting and renewing a certificate by hand, and is off since it accepts an authority's terms. Turn it on if the node has a
	// public name and port 443. See journal/operating/operations.md.
	flags.BoolVar(&f.ACME, "acme", false, "get and renew a certificate by ACME on port 443, accepting the authority's terms of service")
	flags.StringVar(&f.ACMEDirectory, "acme-directory", node.LetsEncrypt, "the `URL` of the ACME authority")
	flags.StringVar(&f.ACMEEmail, "acme-email", "", "an `address` at which the ACME authority can reach you")
	flags.StringVar(&f.ACMECache, "acme-cache", "", "a `folder` of certificates that this machine's nodes share, so that only one of them needs port 443")
	// --plain-http lets a proxy end TLS, and is off since claims and ballots would otherwise travel in the clear. Turn it on only behind such a
	// proxy. See journal/operating/bugs/redirects.md.
	flags.BoolVar(&f.PlainHTTP, "plain-http", false, "serve without TLS off loopback, behind a proxy that adds it")
	// --metrics-listen feeds Prometheus, and is off since the counters say when each request came, and a mixer's load can be sampled. Turn it on
	// at a private address, for alerts. See journal/operating/operations.md.
	flags.StringVar(&f.MetricsListen, "metrics-listen", "", "a private `address` for Prometheus metrics and health, such as 127.0.0.1:9100")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.MarkFlagsMutuallyExclusive("tls-cert", "acme")
}
