package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/cmd/cli"
	"hustings/internal/club"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
)

func newClubCommand() *cobra.Command {
	var (
		config club.Config
		mail   mailFlags
	)
	cmd := &cobra.Command{
		Use:   "club ELECTION.toml MEMBERS.csv --public URL --backup FOLDER",
		Short: "Hold a real election on this one machine",
		Long: "Make the keys, run every node, give each member a code by mail or letter, hold the poll, and\n" +
			"write the verified result. If it stops, the same command goes on where it was.\n\n" + club.Trust,
		Example: `  hustings club election.toml members.csv --public https://vote.club.example --acme \
    --backup /media/stick --smtp smtps://me@mail.club.example --from vote@club.example`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			config.ElectionFile = args[0]
			config.MembersFile = args[1]
			config.Public = strings.TrimRight(config.Public, "/")
			if err := officer.CheckPublic(config.Public); err != nil {
				return cli.WrongCall(err)
			}
			if len(mail.URLs) > 0 {
				if config.Mail, err = mail.open(cmd); err != nil {
					return err
				}
			}
			config.Reading.Ask = columnAsker(cmd)
			config.Page = pageHash(cmd)
			config.Say = func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
			config.Declare = func(r *audit.Report) error { return writeResults(cmd, filepath.Join(config.Dir, "results"), r) }
			return club.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Public, "public", "", "the `URL` at which members reach this machine")
	flags.StringVar(&config.Backup, "backup", "", "a `folder` on other storage for a copy of the keys and of the anchor")
	flags.StringVar(&config.Dir, "dir", "club", "the election's `folder`")
	anchorFlag(cmd, &config.Anchor)
	acceptRiskFlag(cmd, &config.AcceptRisk, "go on from a copy of the folder that may not be the latest")
	config.Confirm = yesFlag(cmd)
	cli.FrontFlags(cmd, &config.Front)
	listFlags(cmd, &config.Reading)
	skipFlag(cmd, &config.Reading)
	config.Decide = numberFlags(cmd, "strike", "replace", "readmit", "claimed", "undo")
	mail.add(cmd)
	letterFlags(cmd, &config.Letter)
	cli.Require(cmd, "public", "backup")
	cmd.AddCommand(newClubMoveCommand(), newClubResumeCommand())
	return cmd
}

func anchorFlag(cmd *cobra.Command, place *string) {
	cmd.Flags().StringVar(place, "anchor", "", "the `folder` for the file that shows the election's folder to be the latest (default: in your state folder)")
}

func newClubMoveCommand() *cobra.Command {
	var dir, anchor string
	var confirm func(question string) error
	cmd := &cobra.Command{
		Use:   "move NEW-FOLDER",
		Short: "Copy a stopped club's folder for another machine, and close the old one",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := club.Move(cmd.Context(), dir, anchor, args[0], confirm); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%s no longer starts. Take %s to one machine, and give the club's command there, with --dir naming it.\n"+
				"It holds every key unencrypted. Once it runs, delete the old folder and every other copy.\n", dir, args[0])
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "club", "the election's `folder`")
	anchorFlag(cmd, &anchor)
	confirm = yesFlag(cmd)
	return cmd
}

func newClubResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "End the pause of a club that has gone on from a copy",
		Long: "A club that goes on from a copy is paused, so that you can repeat what the copy has forgotten: changes\n" +
			"to the closing time, the roll and the ballot paper. Then give this inside its folder, while it runs.",
		Example: "  hustings club resume --keys keys/officer",
	}
	confirm := yesFlag(cmd)
	return onBoard(cmd, election.Officer, time.Minute, func(ctx context.Context, p party) error {
		if err := club.Resume(ctx, filepath.Join(p.files.KeyDir, "..", ".."), p.Identity, confirm); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The club goes on.")
		return nil
	})
}
