package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// Folder is where the officer's Server keeps its files.
const Folder = "setup"

// The officer reads the invitations in these files. The first has a line for each group, and the second one for each role.
var (
	GroupsFile      = filepath.Join(Folder, "groups.txt")
	InvitationsFile = filepath.Join(Folder, "invitations.txt")
)

var errDeclined = errors.New("no manifest was made: edit the election file, and give the same command again; the cards are kept")

// Officer takes the officer's steps in the working folder, from the invitations to the start of the election.
type Officer struct {
	// File is the election file. The parties reach Address, and Listen may give another to listen on.
	File, Address, Listen string

	// Key makes the officer's key and its backup if need be.
	Key func() (*partykey.Key, error)
	// ReadDraft also returns the cards that were handed over as files.
	ReadDraft    func(path string) (*officer.Draft, []officer.Card, error)
	MakeManifest func(*officer.Draft, []officer.Card) error
	Confirm      func(question string) error
	Warn         func(error)
	// Show is given the checklist each second, and Out takes the preview.
	Show func(string)
	Out  io.Writer

	server *Server
	groups []officer.Group
	// columns are those that choose constituencies.
	columns []string
	// id is nil until there is a manifest.
	id      *node.Identity
	started bool
}

// Run serves the parties and takes the officer's steps, until ctx ends.
func (o *Officer) Run(ctx context.Context) error {
	_, err := os.Stat(Files.Manifest)
	if errors.Is(err, fs.ErrNotExist) {
		o.groups, err = o.readGroups()
	} else if o.id, err = Files.Load(election.Officer); err == nil {
		o.columns = o.id.Election.ConstituencyColumns
		if _, err = os.Stat(InvitationsFile); err != nil {
			err = fmt.Errorf("%s was not made by this set-up: begin each election in an empty folder", Files.Manifest)
		}
	}
	if err != nil {
		return err
	}
	key, err := partykey.Load(Files.KeyDir)
	if _, begun := os.Stat(InvitationsFile); begun != nil {
		key, err = o.Key()
	}
	if err != nil {
		return err
	}
	if o.server, err = OpenServer(Folder, key, o.id); err != nil {
		return err
	}
	defer o.server.Close()
	o.server.Warn, o.server.ConstituencyColumns = o.Warn, o.columns
	listener, err := net.Listen("tcp", cmp.Or(o.Listen, node.ListenAddress(o.Address)))
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := o.invite(); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return o.server.Serve(ctx, listener) })
	tasks.Go(func() error { return o.conduct(ctx, tasks) })
	return tasks.Wait()
}

// readGroups also finds the mistakes in the election file that no card could mend, before anyone is invited.
func (o *Officer) readGroups() ([]officer.Group, error) {
	draft, byHand, err := o.ReadDraft(o.File)
	if err != nil {
		return nil, err
	}
	if len(draft.Groups) == 0 {
		return nil, fmt.Errorf("%s invites nobody: add a [[group]] with a name and roles for each group that takes part", o.File)
	}
	o.columns = draft.Manifest.ConstituencyColumns
	_, _, err = draft.WithParties(draft.WithInvited(byHand))
	return draft.Groups, errors.Join(draft.CheckExamples(), err)
}

func (o *Officer) invite() error {
	byGroup, err := o.server.Invite(o.groups, o.Address)
	if err != nil {
		return err
	}
	groups := "Send each group its own line, privately. With it, one 'hustings join' takes all of that group's roles.\n"
	parties := "Send each group its own lines, privately. Each line lets one party join, with 'hustings join'.\n"
	for _, name := range slices.Sorted(maps.Keys(byGroup)) {
		groups += fmt.Sprintf("\n%s\n  %s\n", name, byGroup[name])
		parties += fmt.Sprintf("\n%s\n", name)
		for _, v := range byGroup[name] {
			parties += fmt.Sprintf("  %s\n", v)
		}
	}
	return errors.Join(writeChanged(GroupsFile, groups), writeChanged(InvitationsFile, parties))
}

func writeChanged(path, text string) error {
	if old, _ := os.ReadFile(path); string(old) == text { // One that cannot be read is written again.
		return nil
	}
	return durable.WriteFile(path, []byte(text), 0o600)
}

// conduct takes each of the officer's steps when it is due, and shows the checklist.
func (o *Officer) conduct(ctx context.Context, tasks *errgroup.Group) error {
	for surveying := false; ; {
		if o.id != nil && !surveying {
			surveying = true
			tasks.Go(func() error { return o.server.survey.Run(ctx, o.id) })
			tasks.Go(func() error {
				paper.PublishHeld(ctx, o.id, paper.KeyFolder(o.id.Election, Files.KeyDir), o.Warn)
				return nil
			})
		}
		list := o.server.Checklist(ctx)
		note, trouble := "Send each group its line from "+GroupsFile+". One that joins role by role needs its lines from "+InvitationsFile+".", CheckReuse(Folder)
		if o.id != nil {
			note = "Fingerprint " + o.id.Election.Fingerprint() + "\nRead it out to every group, in person or by phone, and publish it."
			trouble = errors.Join(trouble, officer.CheckUnedited(o.File, o.id.Election))
		}
		switch {
		case trouble != nil:
		case o.id == nil:
			trouble = o.fix()
			if errors.Is(trouble, errDeclined) && ctx.Err() == nil {
				return trouble
			} else if o.id != nil {
				continue
			}
		case !o.started && list.Phase <= election.Setup:
			trouble = o.start(ctx)
		}
		if ctx.Err() != nil {
			return nil
		}
		if trouble != nil && !errors.Is(trouble, ErrWaiting) {
			note += fmt.Sprintf("\nSTOPPED BY: %.3000s", record.Printable(trouble.Error()))
		}
		o.Show(list.String() + "\n" + note + "\n")
		wait.Sleep(ctx, time.Second)
	}
}

// fix makes the manifest, if every card is in. The election file counts as it is now.
func (o *Officer) fix() error {
	draft, byHand, err := o.ReadDraft(o.File)
	if err != nil {
		return err
	}
	// The file may be half edited, and no invitation must be withdrawn for that.
	if !reflect.DeepEqual(draft.Groups, o.groups) {
		return fmt.Errorf("the groups in %s have changed: to invite those, stop this command and give it again", o.File)
	}
	invited, err := o.server.Cards()
	if err != nil {
		return err
	}
	cards := slices.Concat(invited, slices.DeleteFunc(byHand, func(c officer.Card) bool { return slices.Contains(invited, c) }))
	e, network, err := draft.Seal(cards, election.Hash{}, time.Now())
	if err != nil {
		return err
	}
	if err := (officer.Preview{Manifest: e.Manifest, Network: network, Zone: draft.Zone}).Write(o.Out); err != nil {
		return err
	}
	if err := o.Confirm("\nEvery card is in. Little can change after this. Make the manifest?"); err != nil {
		return fmt.Errorf("%w: %w", errDeclined, err)
	}
	o.id, err = o.server.Fix(invited, func() (*node.Identity, error) {
		if err := o.MakeManifest(draft, cards); err != nil {
			return nil, err
		}
		return Files.Load(election.Officer)
	})
	return err
}

// start starts the election, if the board is working.
func (o *Officer) start(ctx context.Context) error {
	if status, err := officer.Status(ctx, o.id); err != nil || !status.Joined {
		return ErrWaiting
	} else if status.Phase > election.Setup {
		o.started = true
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := officer.Start(ctx, o.id); err != nil {
		return err
	}
	err := officer.PostImages(ctx, o.id, Files.Manifest)
	o.started = err == nil
	return err
}
