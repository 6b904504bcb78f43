package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/party/board/export"
	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

func newExportCommand() *cobra.Command {
	var allowInsecure bool
	cmd := &cobra.Command{
		Use:   "export URL|DATA DIR",
		Short: "Save the public record as static files",
		Long: "Copy the record from a replica's URL, or from its data folder, into the new folder DIR.\n" +
			"If it is interrupted, run it again: it goes on from what DIR holds.\n" +
			"Any web server can host DIR, and 'hustings verify' checks it with no election running.\n" +
			"If the copy verifies, it also gets an index page with the result and how to check it.",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return exportRecord(cmd, args[0], args[1], allowInsecure)
		},
	}
	cli.InsecureFlag(cmd, &allowInsecure)
	return cmd
}

func exportRecord(cmd *cobra.Command, source, dir string, allowInsecure bool) error {
	var (
		from     export.Source
		manifest []byte
		err      error
	)
	if url := strings.TrimRight(source, "/"); strings.Contains(url, "://") {
		from.Servers = record.Servers(http.DefaultClient, url)
		manifest, err = record.Download(cmd.Context(), from.Servers[0], record.ManifestFile, election.MaxManifestSize)
	} else {
		from.Folders = []string{source}
		manifest, err = durable.ReadFile(filepath.Join(source, record.ManifestFile), election.MaxManifestSize)
	}
	if err != nil {
		return cli.WithHint(err, "give the URL of a replica, or a replica's data folder")
	}
	e, err := election.Load(manifest, allowInsecure)
	if err != nil {
		return err
	}
	c, err := export.Write(cmd.Context(), e, from, dir)
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "saved %d entries of election %s in %s\n", c.N, e.Fingerprint(), dir)
	report, err := runChecker(cmd, dir, audit.Options{Election: e.ID.String(), AllowInsecure: allowInsecure})
	if err != nil {
		// The copy of an unfinished or faulty record is worth having too.
		fmt.Fprintf(cmd.ErrOrStderr(), "the copy has no index page, since it has no verified result: %.500s\n", record.Printable(err.Error()))
		return context.Cause(cmd.Context())
	}
	for _, caveat := range report.MixCaveats() {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", caveat)
	}
	report.Closing = askClosing(cmd, source, report)
	return results.WriteIndex(dir, report)
}
