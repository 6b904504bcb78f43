package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/party/board/export"
	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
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
		from.Servers = remote.Servers(remote.Mirrored, url)
		manifest, err = remote.Download(cmd.Context(), from.Servers[0], record.ManifestFile, election.MaxManifestSize)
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
	lock, err := durable.LockBare(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	fresh, err := copyRecord(cmd, e, from, dir)
	if err != nil {
		return err
	}
	options := audit.Options{Election: e.ID.String(), AllowInsecure: allowInsecure}
	report, err := runChecker(cmd, dir, options)
	if err != nil && from.Servers != nil && report.Verdict == audit.Unfinished {
		// The replica may lag, or the copy may be an early one. The checker asks the other replicas too.
		options.Seen, err = copiedCheckpoint(dir)
		if err != nil {
			return err
		}
		if report, err = runChecker(cmd, source, options); err == nil {
			askNodes(cmd, source, report)
			return copyVerified(cmd, report, dir, true)
		}
	}
	if err != nil && !fresh {
		return cli.WithHint(fmt.Errorf("%s holds an earlier copy, which has no verified result: %w", dir, err), "give a new folder")
	} else if err != nil {
		// The copy of an unfinished or faulty record is worth having too.
		fmt.Fprintf(cmd.ErrOrStderr(), "the copy has no index page, since it has no verified result: %.500s\n", record.Printable(err.Error()))
		return context.Cause(cmd.Context())
	}
	// The page of an earlier run may hold times and risks that the nodes have since forgotten.
	if _, err := os.Stat(filepath.Join(dir, record.IndexFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	askNodes(cmd, source, report)
	return writeIndex(cmd, dir, report)
}

// copiedCheckpoint returns the checkpoint of the whole copy in a folder, if there is one. A record that is to replace the copy must extend it.
func copiedCheckpoint(dir string) ([][]byte, error) {
	copied, err := durable.ReadFile(filepath.Join(dir, record.CheckpointFile), record.MaxCheckpointSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return [][]byte{copied}, err
}

// exportVerified saves the very record of a report, from any server that the check used. It fails unless the copy verifies.
func exportVerified(cmd *cobra.Command, verified *audit.Report, dir string, extends bool) error {
	lock, err := durable.LockBare(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return copyVerified(cmd, verified, dir, extends)
}

// copyVerified is exportVerified for a locked folder. extends says that the record is known to extend the copy there.
func copyVerified(cmd *cobra.Command, verified *audit.Report, dir string, extends bool) error {
	e, err := election.New(*verified.Manifest)
	if err != nil {
		return err
	}
	checkpoint, err := record.OpenCheckpoint(e, []byte(verified.Checkpoint))
	if err != nil {
		return err
	}
	guard := remote.Guard{Listed: verified.Servers, Approved: verified.Servers[:min(1, len(verified.Servers))]} // The user named the first.
	from := export.Source{Servers: remote.Servers(guard.Mirrored(), verified.Servers...), Reach: &checkpoint, Extends: extends}
	if _, err := copyRecord(cmd, e, from, dir); err != nil {
		return err
	}
	report, err := runChecker(cmd, dir, audit.Options{Election: e.ID.String(), AllowInsecure: verified.Insecure, Seen: [][]byte{checkpoint.Note}})
	if err != nil {
		return fmt.Errorf("the copy in %s does not verify: %w", dir, err)
	}
	report.Closing = verified.Closing
	report.VotedThenLeft = verified.VotedThenLeft
	report.AddRisks(verified.Risks)
	return writeIndex(cmd, dir, report)
}

// copyRecord reports false if an earlier run had made the whole copy.
func copyRecord(cmd *cobra.Command, e *election.Election, from export.Source, dir string) (fresh bool, err error) {
	c, err := export.Write(cmd.Context(), e, from, dir)
	if errors.Is(err, export.ErrCopied) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "saved %d entries of election %s in %s\n", c.N, e.Fingerprint(), dir)
	return true, nil
}

func writeIndex(cmd *cobra.Command, dir string, report *audit.Report) error {
	for _, caveat := range report.MixCaveats() {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", caveat)
	}
	return results.WriteIndex(dir, report)
}
