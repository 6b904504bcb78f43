package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/site"
	"hustings/internal/transport/remote"
	"hustings/web"
)

func newSiteCommand() *cobra.Command {
	var (
		identity      string
		allowInsecure bool
	)
	cmd := &cobra.Command{
		Use:   "site URL DIR",
		Short: "Write the voting page and its files for a web server",
		Long: "Copy what every voter loads from the replica at URL into the folder DIR, with compressed copies\n" +
			"beside each file. Everything is checked against the election's fingerprint. Run it again once the\n" +
			"officer has approved the poll, and whenever a node moves. A web server may be serving DIR meanwhile.\n" +
			"DIR/nginx.conf is a sample configuration.",
		Args: cobra.ExactArgs(2),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		const hint = "give the URL of a replica of this election, or of another one if this one fails"
		replica, dir := remote.Peer{URL: strings.TrimRight(args[0], "/"), Client: remote.Direct}, args[1]
		manifest, err := remote.Call(cmd.Context(), replica.Client, replica.URL+"/"+record.ManifestFile, nil, election.MaxManifestSize, time.Minute)
		if err != nil {
			return cli.WithHint(err, hint)
		}
		e, err := election.Load(manifest, allowInsecure)
		if err != nil {
			return err
		}
		if err := e.CheckIdentity(identity); err != nil {
			return err
		}
		files, err := site.Mirror(cmd.Context(), e, replica)
		if err != nil {
			return cli.WithHint(err, hint)
		}
		missing, err := files.Write(cmd.Context(), dir)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "wrote the site of election %s to %s\n", e.Fingerprint(), dir)
		if len(missing) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "The board does not have %d of the files with keys and pictures yet: run this again once the poll is approved.\n", len(missing))
		}
		return nil
	}
	cmd.Flags().StringVar(&identity, "election", "", "the election's `fingerprint`, from the officer")
	cli.InsecureFlag(cmd, &allowInsecure)
	cli.Require(cmd, "election")
	return cmd
}

func newPageCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "page",
		Short: "Print the voting page's hash, and write the page to a file",
		Long: `Print the SHA-256 of this program's voting page, which a manifest names.

With --out, also write the page: one file that works from any web server or from
disk, and beside it a folder, file, with its languages other than English.
Keep both with the manifest. If every replica loses its disk and runs a later release,
put them in one replica's data folder, with the page as page.html.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := web.VotingPage(); err != nil {
				return err
			}
			page, err := site.FindPage(web.Hash())
			if err == nil && out != "" {
				err = page.Save(out)
			}
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", web.Hash())
			}
			return err
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "write the page to this `file`")
	return cmd
}
