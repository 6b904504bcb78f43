package main

import (
	"context"
	"errors"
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
	"hustings/internal/util/journal"
)

func newClubCommand() *cobra.Command {
	cmd := holdingClub(club.Run, &cobra.Command{
		Use:   "club ELECTION.toml MEMBERS.csv --public URL --backup FOLDER",
		Short: "Hold a real election on this one machine",
		Long: "Make the keys, run every node, give each member a code by mail or letter, hold the poll, and\n" +
			"write the verified result. If it stops, the same command goes on where it was. With --journal\n" +
			"on other storage, it does so on any machine that has the backup.\n\n" + club.Trust,
		Example: `  hustings club election.toml members.csv --public https://vote.club.example --acme \
    --backup /media/stick --smtp smtps://me@mail.club.example --from vote@club.example`,
	})
	cmd.AddCommand(newClubDeskCommand(), newClubResumeCommand(), holdingClub(club.Rerun, &cobra.Command{
		Use:   "rerun ELECTION.toml MEMBERS.csv --public URL --backup FOLDER",
		Short: "Call off an election that has lost ballots, and hold it again",
		Long: "Set aside an election that cannot go on, or is over, and hold a new one from the same files.\n" +
			"Every member gets a new code. If it stops, go on with the usual command.",
	}))
	return cmd
}

// holdingClub gives cmd a club's arguments and flags.
func holdingClub(hold func(context.Context, club.Config) error, cmd *cobra.Command) *cobra.Command {
	var (
		config club.Config
		mail   mailFlags
	)
	cmd.Args = cobra.ExactArgs(2)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		config.ElectionFile = args[0]
		config.MembersFile = args[1]
		config.Public = strings.TrimRight(config.Public, "/")
		if err := officer.CheckPublic(config.Public); err != nil {
			return cli.WrongCall(err)
		}
		if config.Mail, err = mail.openIfGiven(cmd); err != nil {
			return err
		}
		config.Reading.Ask = columnAsker(cmd)
		config.Page = pageHash(cmd)
		config.Say = func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
		config.Declare = func(r *audit.Report) error { return writeResults(cmd, filepath.Join(config.Dir, "results"), r) }
		err = hold(cmd.Context(), config)
		if errors.As(err, new(club.Halt)) {
			return cli.Final(err)
		}
		return err
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Public, "public", "", "the `URL` at which members reach this machine")
	flags.StringVar(&config.Backup, "backup", "", "a `folder` on other storage for a copy of the keys")
	flags.StringVar(&config.Dir, "dir", "club", "the election's `folder`")
	flags.StringVar(&config.Journal, "journal", "", journal.PlaceUsage)
	cli.AsItStandsFlag(cmd, &config.AsItStands)
	config.Confirm = yesFlag(cmd)
	cli.FrontFlags(cmd, &config.Front)
	listFlags(cmd, &config.Reading)
	skipFlag(cmd, &config.Reading)
	config.Decide = numberFlags(cmd, "strike", "replace", "readmit", "claimed", "undo")
	mail.add(cmd)
	letterFlags(cmd, &config.Letter)
	cli.Require(cmd, "public", "backup")
	return cmd
}

func newClubResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "End the pause of a club that release 6 restored from a copy",
		Long: "Release 6 paused a club that went on from a copy, so that you could repeat what it had forgotten: changes\n" +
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
