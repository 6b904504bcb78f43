package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

const (
	setupFolder = "setup"
	reuseHint   = "ask that party by phone how its key begins. Then stop the set-up server, and run 'hustings officer reinvite PARTY', with --keep if the key is theirs"
)

var (
	// usualFiles are a party's files, where the other commands look for them.
	usualFiles      = node.Files{Manifest: "manifest.json", Network: "network.json", KeyDir: "keys"}
	invitationsFile = filepath.Join(setupFolder, "invitations.txt")
)

// officerSetup is one run of 'hustings officer setup'.
type officerSetup struct {
	cmd                   *cobra.Command
	file                  string
	name, address, listen string
	backup                backupFlags
	confirm               func(string) error

	server *setup.Server
	// id is nil until there is a manifest.
	id      *node.Identity
	started bool
}

func newSetupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setup [FILE] --address HOST:PORT --backup FILE",
		Short: "Invite the groups, gather their cards, make the manifest and start the election",
		Long: "Makes the officer's key and backup, and an invitation for each role of each [[group]] in the election\n" +
			"file. It then serves the parties, and shows a live checklist until an interrupt. When every card is\n" +
			"in it makes the manifest, and when the replicas are running it starts the election.\n" +
			"If it stops, give the same command again.",
		Args: cobra.MaximumNArgs(1),
	}
	s := &officerSetup{cmd: cmd, confirm: yesFlag(cmd)}
	cmd.Flags().StringVar(&s.name, "name", "Returning Officer", "the `name` by which members know the officer")
	cmd.Flags().StringVar(&s.address, "address", "", "the `host:port` at which the parties reach this machine")
	cmd.Flags().StringVar(&s.listen, "listen", "", "the `address` to listen on (default: the port of --address)")
	s.backup.add(cmd)
	require(cmd, "address")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := errors.Join(setup.CheckAddress(s.address), election.CheckLine("name", s.name)); err != nil {
			return usageError{err}
		}
		s.file = fileArgument(args)
		return s.run()
	}
	return cmd
}

func (s *officerSetup) run() error {
	var draft *officer.Draft
	_, err := os.Stat(usualFiles.Manifest)
	if errors.Is(err, fs.ErrNotExist) {
		draft, err = s.firstDraft()
	} else if s.id, err = usualFiles.Load(election.Officer); err == nil {
		if _, err = os.Stat(invitationsFile); err != nil {
			err = withHint(fmt.Errorf("%s was not made by this set-up", usualFiles.Manifest), "begin each election in an empty folder")
		}
	}
	if err != nil {
		return err
	}
	key, err := partykey.Load(usualFiles.KeyDir)
	if _, begun := os.Stat(invitationsFile); begun != nil {
		key, err = s.backup.keyWithBackup(s.cmd, usualFiles.KeyDir, s.name)
	}
	if err != nil {
		return err
	}
	if s.server, err = setup.OpenServer(setupFolder, key, s.id); err != nil {
		return err
	}
	defer s.server.Close()
	s.server.Warn = warner(s.cmd)
	listener, err := net.Listen("tcp", cmp.Or(s.listen, node.ListenAddress(s.address)))
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := s.invite(cmp.Or(draft, new(officer.Draft))); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(s.cmd.Context())
	tasks.Go(func() error { return s.server.Serve(ctx, listener) })
	tasks.Go(func() error { return s.conduct(ctx) })
	return tasks.Wait()
}

// firstDraft finds the mistakes in the election file that no card could mend, before anyone is invited.
func (s *officerSetup) firstDraft() (*officer.Draft, error) {
	draft, _, err := readDraft(s.file)
	if err != nil {
		return nil, err
	}
	if len(draft.Groups) == 0 {
		return nil, withHint(fmt.Errorf("%s invites nobody", s.file), "add a [[group]] with a name and roles for each group that takes part")
	}
	return draft, draft.CheckExamples()
}

func (s *officerSetup) invite(draft *officer.Draft) error {
	text, err := s.server.Invite(draft.Groups, s.address)
	if err != nil {
		return err
	}
	text = "Send each group its own lines, privately. Each line lets one party join, with 'hustings join'.\n" + text
	if old, _ := os.ReadFile(invitationsFile); string(old) == text { // One that cannot be read is written again.
		return nil
	}
	return durable.WriteFile(invitationsFile, []byte(text), 0o600)
}

// conduct takes each of the officer's steps when it is due, and shows the checklist.
func (s *officerSetup) conduct(ctx context.Context) error {
	for view := (liveView{out: s.cmd.ErrOrStderr()}); ; {
		list := s.server.Checklist(ctx)
		note, trouble := "Send each group its invitations, which are in "+invitationsFile+".", setup.CheckReuse(setupFolder)
		if s.id != nil {
			note = "Fingerprint " + s.id.Election.Fingerprint() + "\nRead it out to every group, in person or by phone, and publish it."
		}
		switch {
		case trouble != nil:
			trouble = fmt.Errorf("%w\nTo settle that, %s", trouble, reuseHint)
		case s.id == nil:
			if trouble = s.fix(); errors.Is(trouble, errNotConfirmed) {
				return withHint(trouble, "edit the election file, and give the same command again; the cards are kept")
			} else if s.id != nil {
				continue
			}
		case !s.started && list.Phase <= election.Setup:
			trouble = s.start(ctx)
		}
		if ctx.Err() != nil {
			return nil
		}
		if trouble != nil && !errors.Is(trouble, setup.ErrWaiting) {
			note += fmt.Sprintf("\nSTOPPED BY: %.3000s", record.Printable(trouble.Error()))
		}
		view.show(list.String() + "\n" + note + "\n")
		wait.Sleep(ctx, checklistEvery)
	}
}

// fix makes the manifest, if every card is in. The election file counts as it is now.
func (s *officerSetup) fix() error {
	draft, byHand, err := readDraft(s.file)
	if err == nil && len(draft.Groups) == 0 {
		err = fmt.Errorf("%s has no [[group]]", s.file) // It may be half saved, and no card must be dropped for that.
	}
	if err != nil {
		return err
	}
	if err := s.invite(draft); err != nil {
		return err
	}
	invited, err := s.server.Cards()
	if err != nil {
		return err
	}
	cards := slices.Concat(invited, slices.DeleteFunc(byHand, func(c officer.Card) bool { return slices.Contains(invited, c) }))
	e, network, err := draft.Seal(cards, election.Hash{}, time.Now())
	if err != nil {
		return err
	}
	if err := (officer.Preview{Manifest: e.Manifest, Network: network, Zone: draft.Zone}).Write(s.cmd.ErrOrStderr()); err != nil {
		return err
	}
	if err := s.confirm("\nEvery card is in. Little can change after this. Make the manifest?"); err != nil {
		return err
	}
	s.id, err = s.server.Fix(invited, func() (*node.Identity, error) {
		if _, err := makeManifest(s.cmd, usualFiles, draft, cards); err != nil {
			return nil, err
		}
		return usualFiles.Load(election.Officer)
	})
	return err
}

// start starts the election, if the board is working.
func (s *officerSetup) start(ctx context.Context) error {
	if status, err := officer.Status(ctx, s.id); err != nil || !status.Joined {
		return setup.ErrWaiting
	} else if status.Phase > election.Setup {
		s.started = true
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := officer.Start(ctx, s.id); err != nil {
		return err
	}
	err := officer.PostImages(ctx, s.id, usualFiles.Manifest)
	s.started = err == nil
	return err
}

func newReinviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reinvite PARTY",
		Short: "Replace a party's invitation, as when it was stolen or the party's key is lost",
		Long: "Voids the invitation and the card of a party, such as board:2. The set-up server must be stopped,\n" +
			"and writes the new invitation when it starts again.",
		Args: cobra.ExactArgs(1),
	}
	keep := cmd.Flags().Bool("keep", false, "keep the card instead, since the party has confirmed by phone that the key on it is theirs")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		party, err := election.ParseParty(args[0])
		if err != nil {
			return usageError{err}
		}
		if _, err := os.Stat(usualFiles.Manifest); err == nil && !*keep {
			return withHint(errors.New("the manifest has been made with that party's card"),
				"delete "+usualFiles.Manifest+" first; every party must then do so too, empty its data or roll folder, and join again")
		}
		if err := setup.Reinvite(setupFolder, party, *keep); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Run 'hustings officer setup' again. The invitations will be in %s.\n", invitationsFile)
		return nil
	}
	return cmd
}
