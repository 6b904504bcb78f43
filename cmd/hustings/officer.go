package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
	"hustings/web"
)

func newOfficerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "officer",
		Short: "Make the manifest, and start, open, extend, stop or end the poll",
		Long: "The officer's steps, in order: 'hustings init', then setup and open. By hand, manifest and start\n" +
			"take the place of setup. The poll closes and is counted by itself. 'hustings results' writes the report.",
	}
	cmd.AddCommand(newManifestCommand(), newStartCommand(), newOpenCommand(), newExtendCommand(), newStopCommand(), newEndCommand(), newOfficerPapersCommand())
	cmd.AddCommand(newOfficerPageCommand(), newSetupCommand(), newReinviteCommand(), newWithdrawCommand(election.Officer), newCorrectCommand(election.Officer), newAmendCommand())
	return cmd
}

func newManifestCommand() *cobra.Command {
	var files node.Files
	cmd := &cobra.Command{
		Use:   "manifest [FILE]",
		Short: "Make the manifest and the address book from the election file and the cards",
		Long: "Fix the election: its ballot, times and parties. Afterwards you can only extend the poll, withdraw\n" +
			"candidates, correct texts and amend the roll, all in public.\n" +
			"Every run makes a new election with a new fingerprint, so it never replaces a manifest.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := os.Stat(files.Manifest); err == nil {
				return cli.WithHint(fmt.Errorf("%s exists", files.Manifest), "to begin a new election in its place, delete it; every party must then get the new one")
			}
			draft, cards, err := readDraft(fileArgument(args))
			if err != nil {
				return err
			}
			e, err := makeManifest(cmd, files, draft, cards)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%s\nSend %s and %s to every party. Each must read this fingerprint back to you:\n",
				officer.Trust(&e.Manifest), files.Manifest, files.Network)
			fmt.Fprintln(cmd.OutOrStdout(), e.Fingerprint())
			return nil
		},
	}
	cli.PartyFlags(cmd, &files)
	return cmd
}

// makeManifest fixes a new election, and writes its manifest, address book and images.
func makeManifest(cmd *cobra.Command, files node.Files, draft *officer.Draft, cards []officer.Card) (*election.Election, error) {
	e, network, err := draft.Seal(cards, pageHash(cmd), time.Now())
	if err != nil {
		return nil, err
	}
	key, err := partykey.Load(files.KeyDir)
	if err != nil {
		return nil, err
	}
	if _, err := key.As(e, election.Officer); err != nil {
		return nil, cli.WithHint(err, "put your own card among the others")
	}
	if err := errors.Join(setup.NoteElectionFile(files.Manifest, draft.Path()), draft.SaveImages(files.Manifest), durable.WriteFile(files.Network, network.Bytes(), 0o644)); err != nil {
		return nil, err
	}
	return e, createFile(files.Manifest, e.Bytes, 0o644)
}

// pageHash returns the manifest's name for this program's voting page.
func pageHash(cmd *cobra.Command) election.Hash {
	if _, err := web.VotingPage(); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: members of a new election can vote only from the command line, since", err)
	}
	return web.Hash()
}

func newStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start",
		Short: "Sign the manifest on the board, once every replica is running",
	}
	return onBoard(cmd, election.Officer, time.Minute, func(ctx context.Context, p party) error {
		if err := setup.CheckElectionFile(p.files.Manifest, p.Election); err != nil {
			return err
		}
		if err := officer.Start(ctx, p.Identity); err != nil {
			return err
		}
		if err := officer.PostImages(ctx, p.Identity, p.files.Manifest); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The election has started. Issuers and mixers now post their keys by themselves.\n"+
			"Ask each mixer to show its backup, each custodian to confirm, and each registrar to publish the roll.")
		return nil
	})
}

func newOpenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open",
		Short: "Check that keys, backups and roll are ready, and approve the opening",
		Long: "Approve the opening, or name what is missing. The poll then opens by itself at its opening\n" +
			"time, or at once if that has passed. From then on, a change to the roll takes every registrar and you.\n" +
			"It first waits for the issuers to fetch the roll, which takes minutes for tens of millions of members.",
	}
	members := cmd.Flags().Int("members", 0, "refuse unless the roll has this `number` of members")
	confirm := yesFlag(cmd)
	// What is missing is most often a person's step, so it is named without a long wait.
	return onBoard(cmd, election.Officer, 10*time.Second, func(ctx context.Context, p party) error {
		if err := errors.Join(setup.CheckReuse(setup.Folder), setup.CheckElectionFile(p.files.Manifest, p.Election)); err != nil {
			return err
		}
		status, err := officer.AwaitReady(ctx, p.Identity)
		if err != nil {
			return err
		}
		if status.Phase == election.Setup {
			if err := confirmCertificates(cmd.Context(), p, confirm); err != nil {
				return err
			}
		}
		if unsent := officer.Unsent(p.Election, status); len(unsent) > 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), strings.Join(unsent, "\n"))
			if status.Phase == election.Setup {
				if err := confirm("Members cannot vote until they have their codes. Approve the opening all the same?"); err != nil {
					return err
				}
			}
		}
		if status.Phase == election.Setup {
			officer.AwaitIssuers(cmd.Context(), p.Identity, status) // A long roll takes them longer than --wait.
		}
		// The answer and the issuers may have been long in coming.
		if err := officer.CheckTimeLeft(status, time.Now()); err != nil {
			return err
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		n, err := officer.Open(ctx, p.Identity, *members)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Approved, with %d members on the roll. Voting is from %s.\n", n, officer.FormatTime(p.Election.Opens, time.Local))
		for _, err := range officer.Unhealthy(cmd.Context(), p.Identity) {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", err)
		}
		return nil
	})
}

// confirmCertificates asks whether to go on if a node has no good certificate.
func confirmCertificates(ctx context.Context, p party, confirm func(string) error) error {
	faults := slices.DeleteFunc(officer.Unhealthy(ctx, p.Identity), func(err error) bool { return !officer.IsCertificateFault(err) })
	if len(faults) == 0 {
		return nil
	}
	return confirm(fmt.Sprintf("%v\nMembers cannot use a node until it has a good certificate. Approve the opening all the same?", errors.Join(faults...)))
}
