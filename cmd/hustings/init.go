package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/cmd/hustings/prompt"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
)

// fileArgument returns the file that a command was given, or else election.toml.
func fileArgument(args []string) string { return append(args, "election.toml")[0] }

func newInitCommand() *cobra.Command {
	var offer strings.Builder
	for _, layout := range officer.Layouts {
		fmt.Fprintf(&offer, "  %-12s%s\n", layout.Name, layout.Summary)
	}
	cmd := &cobra.Command{
		Use:   "init [FILE]",
		Short: "Write a commented election file, election.toml",
		Long:  "Write a commented election file, with the groups of one of these layouts:\n" + offer.String() + "Without a layout, you add the groups yourself.",
		Args:  cobra.MaximumNArgs(1),
	}
	name := cmd.Flags().String("layout", "", "who holds the election: `club, three or federation`")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *name == "" && atTerminal(cmd) && !cmd.Flags().Changed("yes") {
			fmt.Fprintf(cmd.ErrOrStderr(), "Who will hold the election?\n%sType one of those words, or nothing to add the groups yourself: ", &offer)
			*name, err = prompt.Lines(cmd.InOrStdin())(cmd.Context())
			if err != nil {
				return err
			}
		} else if *name == "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "This file leaves the groups to you. With --layout, it has those of one of these:\n%s", &offer)
		}
		text := officer.Template(time.Now())
		if *name != "" {
			at := slices.IndexFunc(officer.Layouts, func(l officer.Layout) bool { return strings.EqualFold(l.Name, *name) })
			if at < 0 {
				return cli.Usagef("there is no layout %.40q: choose club, three or federation", *name)
			}
			text = officer.Layouts[at].Template(time.Now())
		}
		path := fileArgument(args)
		if err := createFile(path, text, 0o644); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Edit %s in your browser with 'hustings officer page', or in a plain-text editor. 'hustings preview' checks it.\n", path)
		return nil
	}
	return cmd
}

func newPreviewCommand() *cobra.Command {
	var (
		files    node.Files
		language string
	)
	cmd := &cobra.Command{
		Use:   "preview [FILE]",
		Short: "Show the ballot, the times and the parties of an election file or a manifest",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			files.Manifest = fileArgument(args)
			if filepath.Ext(files.Manifest) == ".json" || filepath.Base(files.Manifest) == record.ManifestFile {
				e, err := files.Election()
				if err != nil {
					return err
				}
				return officer.Preview{Manifest: e.Manifest, Zone: time.Local, Language: language}.Write(cmd.OutOrStdout())
			}
			draft, cards, err := readDraft(files.Manifest)
			if err != nil {
				return err
			}
			m, network, incomplete := draft.WithParties(draft.WithInvited(cards))
			if err := (officer.Preview{Manifest: m, Network: network, Zone: draft.Zone, Language: language, Members: draft.Members()}).Write(cmd.OutOrStdout()); err != nil {
				return err
			}
			if err := draft.CheckExamples(); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "\nStill to edit:\n%v\n", err)
			}
			if e, err := (node.Files{Manifest: filepath.Join(filepath.Dir(files.Manifest), setup.Files.Manifest)}).Election(); err == nil {
				if err := officer.CheckUnedited(files.Manifest, e); err != nil {
					fmt.Fprintln(cmd.ErrOrStderr(), "\nwarning:", err)
				}
			}
			if incomplete != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "\nStill to do before the manifest can be made (but not for 'hustings club'):\n%v\n", incomplete)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&language, "language", "", "show the ballot in the translation with this `tag`")
	cli.InsecureFlag(cmd, &files.AllowInsecure)
	return cmd
}

func readDraft(path string) (*officer.Draft, []officer.Card, error) {
	draft, err := officer.ReadDraft(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = cli.WithHint(err, "'hustings init' writes an election file")
	}
	if err != nil {
		return nil, nil, err
	}
	cards, err := draft.Cards()
	return draft, cards, err
}

func newFingerprintCommand() *cobra.Command {
	var files node.Files
	cmd := &cobra.Command{
		Use:   "fingerprint",
		Short: "Print the manifest's fingerprint, which every party compares",
		Long: "Print the fingerprint of the manifest, and check that it names the key in the key folder.\n" +
			"If every party finds its own key and reads out the same fingerprint, nobody has been left\n" +
			"out or replaced. Compare in person or by phone, not by the channel that brought the manifest.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			e, err := files.Election()
			if err != nil {
				return err
			}
			key, err := partykey.Load(files.KeyDir)
			// A key folder without its key must fail: its owner would take silence for a match.
			_, noFolder := os.Lstat(files.KeyDir)
			switch {
			case errors.Is(noFolder, fs.ErrNotExist) && !cmd.Flags().Changed("keys"):
				fmt.Fprintf(cmd.ErrOrStderr(), "%s. There is no key folder here, so no party's key was looked for.\n", e.Title)
			case errors.Is(err, fs.ErrNotExist):
				return cli.WithHint(err, "if the key was erased or lost, 'hustings keys restore' brings it back from a backup")
			case err != nil:
				return err
			default:
				self, _ := e.Find(key.Card().SigningKey)
				if _, err := key.As(e, self.Role); err != nil {
					return cli.WithHint(err, "do not take part under this manifest: tell the officer and the other parties")
				}
				card, _ := e.Card(self)
				fmt.Fprintf(cmd.ErrOrStderr(), "%s. Your key is %s, %s.\n", e.Title, self, card.Name)
				for _, other := range officer.Namesakes(&e.Manifest, self) {
					fmt.Fprintf(cmd.ErrOrStderr(), "This card also bears your name: %s. If your group has no such key, do not take part.\n", other)
				}
			}
			fmt.Fprintln(cmd.OutOrStdout(), e.Fingerprint())
			return nil
		},
	}
	cli.PartyFlags(cmd, &files)
	cobra.CheckErr(cmd.Flags().MarkHidden("network"))
	return cmd
}
