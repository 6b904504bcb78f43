package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
)

func newSetupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setup [FILE] --address HOST:PORT --backup FILE",
		Short: "Invite the groups, gather their cards, make the manifest and start the election",
		Long: "Makes the officer's key and backup, and an invitation for each [[group]] in the election\n" +
			"file. It then serves the parties, and shows a live checklist until an interrupt. When every card is\n" +
			"in it makes the manifest, and when the replicas are running it starts the election.\n" +
			"If it stops, give the same command again.",
		Args: cobra.MaximumNArgs(1),
	}
	o := setup.Officer{ReadDraft: readDraft, Confirm: yesFlag(cmd), Warn: warner(cmd)}
	name := cmd.Flags().String("name", "Returning Officer", "the `name` by which members know the officer")
	cmd.Flags().StringVar(&o.Address, "address", "", "the `host:port` at which the parties reach this machine")
	cmd.Flags().StringVar(&o.Listen, "listen", "", "the `address` to listen on (default: the port of --address)")
	cli.Require(cmd, "address")
	var backup backupFlags
	backup.add(cmd)
	o.Key = func() (*partykey.Key, error) { return backup.keyWithBackup(cmd, *name) }
	o.MakeManifest = func(draft *officer.Draft, cards []officer.Card) error {
		_, err := makeManifest(cmd, setup.Files, draft, cards)
		return err
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := errors.Join(setup.CheckAddress(o.Address), election.CheckLine("name", *name)); err != nil {
			return cli.WrongCall(err)
		}
		o.File, o.Out = fileArgument(args), cmd.ErrOrStderr()
		o.Show = (&liveView{out: o.Out}).show
		return o.Run(cmd.Context())
	}
	return cmd
}

func newReinviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reinvite PARTY...",
		Short: "Replace a party's invitation, as when it was stolen or the party's key is lost",
		Long: "Voids the invitation and the card of a party, such as board:2. The set-up server must be stopped,\n" +
			"and writes the new invitation when it starts again. If a group's line was stolen, name all its parties.",
		Args: cobra.MinimumNArgs(1),
	}
	// --keep saves a party from joining again, and is off since the card may be a thief's. Turn it on once a phone call has confirmed the key. See journal/operating/joining.md.
	keep := cmd.Flags().Bool("keep", false, "keep the card instead, since the party has confirmed by phone that the key on it is theirs")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var parties []election.Party
		for _, arg := range args {
			party, err := election.ParseParty(arg)
			if err != nil {
				return cli.WrongCall(err)
			}
			parties = append(parties, party)
		}
		if _, err := os.Stat(setup.Files.Manifest); err == nil && !*keep {
			return cli.WithHint(errors.New("the manifest has been made with that party's card"),
				"delete "+setup.Files.Manifest+" first; every party must then do so too, empty its data or roll folder, and join again")
		}
		for _, party := range parties {
			if err := setup.Reinvite(setup.Folder, party, *keep); err != nil {
				return err
			}
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Run 'hustings officer setup' again. The invitations will be in %s and %s.\n", setup.GroupsFile, setup.InvitationsFile)
		return nil
	}
	return cmd
}
