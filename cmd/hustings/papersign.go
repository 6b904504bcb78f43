package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/club"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/zone"
)

// This file holds the commands that sign for the papers.

const standIns = "the club, or your own 'roll serve', 'roll desk' or 'officer setup',"

const papersPublished = "The papers are on the record. The count follows by itself."

const paperFilesHelp = "Each of PAPERS is a CSV file, or CONTEST=FILE for a BLT file, or CONTEST/CLASS=FILE if the contest's votes have different weights.\n" +
	"If the result is held, this waits for that time, and then tries until it is done. A later command with other papers ends it.\n" +
	"If it is killed, " + standIns + " signs in its place. Ctrl-C takes the papers back.\n"

func newPaperAttestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attest PAPERS...",
		Short: "Sign for the papers of the marked envelopes",
		Long: paperFilesHelp + "Each envelope must have been opened or set aside, and each paper that was keyed at the desk must be in the files.\n" +
			"The last registrar to attest also publishes them, or else the officer in an election of version 5 or 6.\n" +
			"Until they are published, running this again replaces what you signed for.",
	}
	dir, s := rollFolderFlag(cmd), newSigning(cmd)
	return asParty(cmd, election.Registrar, func(p party) error {
		const question = "Once every registrar has attested them, they can be published at once, and then never changed.\n" +
			"Do you attest that these are all the papers of the marked envelopes, as members marked them?"
		s.open = func(id *node.Identity) error { return s.openBook(*dir, p.files.KeyDir, id) }
		err := s.run(question, p)
		switch {
		case err != nil:
		case s.published:
			fmt.Fprintln(cmd.ErrOrStderr(), "Attested, as by every registrar.", papersPublished)
		case p.Election.Has(election.KindRegistrarPapers):
			fmt.Fprintln(cmd.ErrOrStderr(), "Attested. The papers go on the record when the last registrar attests the same files.")
		default:
			fmt.Fprintln(cmd.ErrOrStderr(), "Attested. Once every registrar has, the officer runs 'hustings officer papers' on the same files.")
		}
		return err
	})
}

func newOfficerPapersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "papers PAPERS...",
		Short:   "Publish the paper ballots that every registrar has attested",
		Long:    paperFilesHelp + "From version 7 on, the last registrar to attest does this too. In a club, it attests the papers first.",
		Example: "  hustings officer papers papers.csv\n  hustings officer papers board=board.blt motions.csv",
	}
	s := newSigning(cmd)
	return asParty(cmd, election.Officer, func(p party) error {
		const question = "The papers become public, and no paper can be added or changed afterwards. Publish them?"
		s.open = func(id *node.Identity) error { return s.openAsOfficer(p.files.KeyDir, id) }
		err := s.run(question, p)
		if err == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), papersPublished)
		}
		return err
	})
}

// A signing is a command that attests papers if it has a book, and publishes them once every registrar has.
type signing struct {
	cmd     *cobra.Command
	missing *[]string
	confirm func(question string) error

	// open sets the book, the officer and their notes, for the network that the party's files last gave.
	open    func(*node.Identity) error
	party   party
	network []byte
	book    *registrar.Book
	officer *node.Identity
	// notes are the book, if there is one. In a club it speaks for the officer too.
	notes paper.Notes

	// connecting guards notes, which a vigil reads while a try may load them again.
	connecting sync.Mutex
	batch      *paper.Batch
	// published says that a registrar has found the papers attested by all, and seen to their publishing.
	published bool
}

func newSigning(cmd *cobra.Command) *signing {
	// --none lets the count go on without papers, and is off so that forgotten files drop no votes. Turn it on if no envelope is to be opened. See journal/paper/paper-ballots.md.
	none := cmd.Flags().Bool("none", false, "say that there are no papers at all")
	missing := cmd.Flags().StringArray("missing", nil, "the `number` of marked envelopes that were found to hold no paper, or CLASS=NUMBER for each class")
	waitFlag(cmd, rollWait)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *none != (len(args) == 0) {
			return errors.New("give the files that hold the papers, or else --none")
		}
		return nil
	}
	return &signing{cmd: cmd, missing: missing, confirm: yesFlag(cmd)}
}

func (s *signing) openBook(dir, keyDir string, id *node.Identity) (err error) {
	s.book, err = openBook(s.cmd, dir, keyDir, id)
	s.notes = s.book
	return err
}

func (s *signing) openAsOfficer(keyDir string, id *node.Identity) error {
	s.officer = id
	s.notes = paper.KeyFolder(id.Election, keyDir)
	clubsRegistrar, err := club.Party(election.Registrar, id, keyDir)
	if err != nil || clubsRegistrar == nil {
		return err
	}
	return s.openBook(filepath.Join(keyDir, "..", "..", "roll"), filepath.Join(keyDir, "..", string(election.Registrar)), clubsRegistrar)
}

func (s *signing) close() (err error) {
	if s.book != nil {
		err = s.book.Close()
	}
	s.book = nil
	s.notes = nil
	s.network = nil
	return err
}

// connect loads the signer, and again whenever the address book has changed. A club's replica has a new port after each restart.
func (s *signing) connect() error {
	s.connecting.Lock()
	defer s.connecting.Unlock()
	return s.load()
}

func (s *signing) load() error {
	network, err := addressbook.ReadNetwork(s.party.files.Network)
	if err != nil || bytes.Equal(network.Bytes(), s.network) {
		return err
	}
	id, err := s.party.files.Load(s.party.Self.Role)
	if err != nil {
		return err
	}
	if err := s.close(); err != nil {
		return err
	}
	if err := s.open(id); err != nil {
		s.notes = nil
		return err
	}
	s.network = network.Bytes()
	return nil
}

// run reads all the papers, shows how they compare with the marks, and then signs for them.
func (s *signing) run(question string, p party) (err error) {
	defer func() {
		s.connecting.Lock()
		defer s.connecting.Unlock()
		err = errors.Join(err, s.close())
	}()
	s.party = p
	e := p.Election
	if err := s.readPapers(e); err != nil {
		return err
	}
	papers, err := s.reconcile(s.cmd.Context())
	if err != nil {
		return err
	}
	fmt.Fprint(s.cmd.ErrOrStderr(), papers.Account)
	if err := s.confirm(question); err != nil {
		return err
	}
	if err := papers.Intend(s.notes); err != nil {
		return err
	}
	if e.HeldUntil == 0 {
		return s.sign(s.cmd.Context())
	}
	return s.keepVigil(papers)
}

func (s *signing) keepVigil(papers *paper.Return) (err error) {
	e := s.party.Election
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	defer func() {
		signal.Stop(interrupts) // This waits for a signal that is being delivered.
		if len(interrupts) > 0 {
			err = errors.Join(err, s.withNotes(papers.TakeBack))
		}
	}()
	if time.Now().Unix() < e.HeldUntil {
		fmt.Fprintf(s.cmd.ErrOrStderr(), "The result is held, so nothing is signed before %s. Leave this running. If it is killed, %s signs in its place. After Ctrl-C, give it again.\n",
			officer.FormatTime(e.HeldUntil, zone.Location(e.TimeZone)), standIns)
	}
	return paper.Vigil{
		Due:      time.Unix(e.HeldUntil, 0),
		Intended: func() error { return s.withNotes(papers.CheckIntended) },
		Check: func(ctx context.Context) error {
			_, err := s.reconcile(ctx)
			return err
		},
		Sign: s.sign,
		Tell: func(obstacle error) {
			fmt.Fprintf(s.cmd.ErrOrStderr(), "Waiting, and trying again, since %s\n", record.Printable(obstacle.Error()))
		},
	}.Keep(s.cmd.Context())
}

// withNotes loads the signer again if the last try has failed to.
func (s *signing) withNotes(use func(paper.Notes) error) error {
	s.connecting.Lock()
	defer s.connecting.Unlock()
	if s.notes == nil {
		if err := s.load(); err != nil {
			return err
		}
	}
	return use(s.notes)
}

func (s *signing) readPapers(e *election.Election) error {
	s.batch = paper.NewBatch(e)
	for _, typed := range *s.missing {
		if err := s.batch.AddMissing(typed); err != nil {
			return cli.Usagef("--missing %.40s: %v", typed, err)
		}
	}
	for _, arg := range s.cmd.Flags().Args() {
		if err := addPapers(s.batch, e, arg); err != nil {
			return fmt.Errorf("%s: %w", arg, err)
		}
	}
	if s.batch.Ignored != nil {
		fmt.Fprintf(s.cmd.ErrOrStderr(), "Columns ignored: %.40q.\n", s.batch.Ignored)
	}
	return nil
}

func addPapers(batch *paper.Batch, e *election.Election, arg string) error {
	place, path, isBLT := strings.Cut(arg, "=")
	if !isBLT && strings.HasSuffix(strings.ToLower(arg), ".blt") {
		return errors.New("name the contest of a BLT file, as CONTEST=FILE")
	}
	if !isBLT {
		path = arg
	}
	data, err := record.ReadFile(path, paper.MaxFileSize)
	if err != nil {
		return err
	}
	if !isBLT {
		return batch.AddCSV(data)
	}
	id, class, _ := strings.Cut(place, "/")
	contest, err := officer.ContestIndex(e.Contests, id)
	if err != nil {
		return err
	}
	return batch.AddBLT(contest, class, data)
}

func (s *signing) reconcile(ctx context.Context) (*paper.Return, error) {
	if err := s.connect(); err != nil {
		return nil, err
	}
	ctx, cancel := waitWithin(ctx, s.cmd)
	defer cancel()
	if s.book != nil {
		return postal.New(s.book).Reconcile(ctx, s.batch)
	}
	return paper.NewReturn(ctx, s.officer, s.batch, nil)
}

// sign reconciles the papers again, since anything may have changed while the signer thought, or waited.
func (s *signing) sign(ctx context.Context) (err error) {
	if err := s.connect(); err != nil {
		return err
	}
	ctx, cancel := waitWithin(ctx, s.cmd)
	defer cancel()
	if s.officer == nil {
		s.published, err = postal.New(s.book).Sign(ctx, s.batch)
		return err
	}
	if s.book != nil {
		if err := postal.New(s.book).Attest(ctx, s.batch); err != nil {
			return err
		}
	}
	return paper.Publish(ctx, s.officer, s.batch)
}
