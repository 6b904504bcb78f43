package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/party/board"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

func init() { register(newExportCommand) }

func newExportCommand() *cobra.Command {
	var allowInsecure bool
	cmd := &cobra.Command{
		Use:   "export URL|DATA DIR",
		Short: "Save the public record as static files",
		Long: "Copy the record from a replica's URL, or from its data folder, into the new folder DIR.\n" +
			"Any web server can host DIR, and 'hustings verify' checks it with no election running.",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var (
				from     board.Source
				manifest []byte
				err      error
			)
			if url := strings.TrimRight(args[0], "/"); strings.Contains(url, "://") {
				from.Servers = []chunk.Peer{{URL: url, Client: http.DefaultClient}}
				manifest, err = record.Call(cmd.Context(), http.DefaultClient, url+"/"+record.ManifestFile, nil, election.MaxManifestSize, time.Minute)
			} else {
				from.Folders = args[:1]
				manifest, err = durable.ReadFile(filepath.Join(args[0], record.ManifestFile), election.MaxManifestSize)
			}
			if err != nil {
				return withHint(err, "give the URL of a replica, or a replica's data folder")
			}
			e, err := election.Load(manifest, allowInsecure)
			if err != nil {
				return err
			}
			c, err := board.Export(cmd.Context(), e, from, args[1])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "saved %d entries of election %s in %s\n", c.N, e.Fingerprint(), args[1])
			return nil
		},
	}
	insecureFlag(cmd, &allowInsecure)
	return cmd
}
