package main

import (
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/groupapi"
)

const termsFile = "charter.toml"

//go:embed charter.toml
var termsTemplate []byte

func newCharterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "charter", Short: "Set up standing servers once, for many elections"}
	cmd.AddCommand(&cobra.Command{
		Use: "init", Short: "Write a commented charter file, " + termsFile, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return createFile(termsFile, termsTemplate, 0o644) },
	}, newCharterSetupCommand(), newAppointCommand(), newCharterExportCommand())
	return cmd
}

func newCharterSetupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setup --address HOST:PORT --backup FILE",
		Short: "As the secretary, invite the groups and make the charter",
		Long: "Makes the secretary's key and backup, and an invitation for each [[group]] in " + termsFile + ". When every card is in, it makes\n" +
			charter.File + ", and it ends once every group's server runs. If it stops, give the same command again.",
		Args: cobra.NoArgs,
	}
	s := founding.Secretary{Confirm: yesFlag(cmd), Warn: warner(cmd)}
	name := cmd.Flags().String("name", "Elections Secretary", "the `name` by which members know the secretary")
	cmd.Flags().StringVar(&s.Address, "address", "", "the `host:port` at which the groups reach this machine")
	cmd.Flags().StringVar(&s.Listen, "listen", "", "the `address` to listen on (default: the port of --address)")
	cli.Require(cmd, "address")
	var backup backupFlags
	backup.add(cmd)
	s.Key = func() (*partykey.Key, error) { return backup.keyWithBackup(cmd, *name) }
	cmd.RunE = func(*cobra.Command, []string) (err error) {
		if err := errors.Join(setup.CheckAddress(s.Address), election.CheckLine("name", *name)); err != nil {
			return cli.WrongCall(err)
		}
		if s.Terms, err = officer.ReadTerms(termsFile); err != nil {
			return err
		}
		s.Out = cmd.ErrOrStderr()
		s.Show = (&liveView{out: s.Out}).show
		c, err := s.Run(cmd.Context())
		if err == nil {
			fmt.Fprintf(s.Out, "\nEvery group's server runs under the charter %s. Publish that fingerprint.\n", c.Fingerprint())
		}
		return err
	}
	return cmd
}

func newAppointCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "appoint OFFICE CARD",
		Short: "As the secretary, let an officer call one office's elections",
		Long: "CARD comes from the officer's 'hustings keys create --role officer'. This writes the file OFFICE" + caller.OfficeSuffix + ", which the\n" +
			"officer puts beside their key folder. The appointment lasts until a group revokes it, or the charter is replaced.",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			card, err := officer.ReadCard(args[1])
			if err != nil {
				return err
			} else if card.Role != election.Officer {
				return fmt.Errorf("%s is the card of a %s, and not of an officer", args[1], card.Role)
			}
			path, err := caller.Appoint(".", args[0], card.Card)
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Give %s to %s, whose key is %s.\n", path, card.Name, election.Hash(card.SigningKey))
			}
			return err
		},
	}
}

func newCharterExportCommand() *cobra.Command {
	var allowInsecure bool
	var id election.Hash
	cmd := &cobra.Command{
		Use:   "export URL DIR",
		Short: "Save a charter with the call and record of each of its finished elections",
		Long:  "URL is any group's. Give the command again to add later elections. 'hustings verify DIR' checks them all.",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			url := strings.TrimRight(args[0], "/")
			c, err := groupapi.Charter(cmd.Context(), url, id, allowInsecure)
			if err != nil {
				return err
			}
			names, err := groupapi.Export(cmd.Context(), url, c, args[1])
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s holds the charter %s. Its finished elections: %d.\n", args[1], c.Fingerprint(), len(names))
			}
			return err
		},
	}
	cmd.Flags().TextVar(&id, "charter", id, "the `identity` of an earlier charter, as the group's /calls gives it, in place of the present one")
	cmd.Flag("charter").DefValue = ""
	cli.InsecureFlag(cmd, &allowInsecure)
	return cmd
}

// verifyArchive is 'hustings verify' for a folder from 'hustings charter export'.
func verifyArchive(cmd *cobra.Command, dir string, options audit.Options, asJSON, stages bool) error {
	if len(options.Mirrors) > 0 || options.Seen != nil || options.Fork != nil {
		return cli.Usagef("mirrors, --seen and --fork are for one election: name its folder, %s", filepath.Join(dir, "NAME", "record"))
	}
	options.Scratch = ""
	report, err := groupapi.VerifyArchive(dir, options, func(dir string, o audit.Options) (*audit.Report, error) { return runChecker(cmd, dir, o) })
	if asJSON {
		return errors.Join(err, cli.PrintJSON(cmd, report))
	}
	out := cmd.OutOrStdout()
	for _, name := range slices.Sorted(maps.Keys(report.Elections)) {
		fmt.Fprintf(out, "== %s\n", name)
		err = errors.Join(err, report.Elections[name].WriteText(out, stages))
	}
	if err == nil {
		fmt.Fprintf(out, "\nThe charter %s allowed each of these calls, and every group accepted it. Ballots in all: %d.\n", report.Fingerprint, report.Ballots)
	}
	return err
}
