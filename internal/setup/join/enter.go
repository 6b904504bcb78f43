package join

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// shortPatience is for a call to the set-up server that a party can do without.
const shortPatience = 10 * time.Second

// confirmed reports whether the seat's folder holds a manifest whose fingerprint its operator has given.
func (j *joining) confirmed(ctx context.Context) (bool, error) {
	e, err := j.files().Election()
	switch {
	case err != nil || e.ID != j.progress.Election:
		return false, nil
	case !j.progress.Left && j.progress.Invitation != j.Invitation.Hash() && !j.invitedTo(ctx, e):
		return false, fmt.Errorf("this folder has joined %q with another invitation: each party, in each election, needs a folder of its own", e.Title)
	case j.Fingerprint != "" && e.CheckIdentity(j.Fingerprint) != nil:
		return false, fmt.Errorf("this folder has joined the election %s, which is not the one named", e.Fingerprint())
	}
	return true, nil
}

// invitedTo reports whether a further invitation is this party's in an election, as after it or the officer was restored.
func (j *joining) invitedTo(ctx context.Context, e *election.Election) bool {
	key, err := partykey.Load(j.files().KeyDir)
	if err != nil || j.progress.Role != j.Role || j.connect(key) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, shortPatience)
	defer cancel()
	manifest, err := j.client.Manifest(ctx)
	return err == nil && bytes.Equal(manifest, e.Bytes)
}

// enter takes the seats from their invitations to a manifest whose fingerprint their operator has confirmed.
func (c *Config) enter(ctx context.Context, seats []*joining) error {
	for _, j := range seats {
		if err := j.checkPorts(); err != nil {
			return err
		}
	}
	if err := c.makeKeys(ctx, seats); err != nil {
		return err
	}
	// Each card goes in even if one is refused, so that the officer learns of every invitation that a thief has used.
	var refusals []error
	for _, j := range seats {
		card := j.card()
		c.Say("This is the %s of %s. Its key begins %.16s.", card.Role, card.Name, election.Hash(card.SigningKey))
		refusals = append(refusals, j.client.HandIn(ctx, card))
	}
	if err := errors.Join(refusals...); err != nil {
		return err
	}
	c.Say("The officer has your card for each role.")
	e, network, err := fetchElection(ctx, seats)
	if err != nil {
		return err
	}
	if err := c.show(e, network); err != nil {
		return err
	}
	if err := c.compare(ctx, e, seats); err != nil {
		return err
	}
	for _, j := range seats {
		j.progress.Invitation = j.Invitation.Hash()
		if err := j.store(e, network); err != nil {
			return err
		}
	}
	c.tellConfirmed(ctx, e, seats)
	return nil
}

// makeKeys connects each seat under its key, as the backup restores that.
func (c *Config) makeKeys(ctx context.Context, seats []*joining) error {
	first := seats[0]
	// A restored officer knows a party only by its key. Config.Key reports one that cannot be read.
	key, err := partykey.Load(first.files().KeyDir)
	if err != nil {
		key = partykey.Generate("")
	}
	if err := first.connect(key); err != nil {
		return err
	}
	name, err := first.client.Name(ctx)
	if err != nil {
		return err
	}
	for _, j := range seats {
		j.restored, err = c.Key(name, j.Role)
		if err != nil {
			return err
		}
		if err := j.connect(j.restored); err != nil {
			return err
		}
	}
	return nil
}

func (j *joining) card() officer.Card { return officer.NewCard(j.restored, j.Role, j.Address) }

// fetchElection waits for the one manifest that holds every seat's card.
func fetchElection(ctx context.Context, seats []*joining) (e *election.Election, network *addressbook.Network, err error) {
	for _, j := range seats {
		own, book, err := j.client.Election(ctx, j.card())
		if err != nil {
			return nil, nil, err
		}
		if e != nil && (own.ID != e.ID || !bytes.Equal(book.Bytes(), network.Bytes())) {
			return nil, nil, errors.New("the officer's server gave your roles different elections: give the command again, and if that recurs, tell the other groups")
		}
		if j.holdsAnother(own) {
			return nil, nil, fmt.Errorf("the %s in this folder is not the officer's present one. If it is another election's, join in an empty folder. "+
				"If the officer has replaced it, move it and the data or roll folder beside it elsewhere", j.files().Manifest)
		}
		e = own
		network = book
	}
	return e, network, nil
}

func (j *joining) holdsAnother(e *election.Election) bool {
	old, err := os.ReadFile(j.files().Manifest)
	return !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, e.Bytes)
}

// show prints what an operator must check before the fingerprint, and leaves the rest in a file.
func (c *Config) show(e *election.Election, network *addressbook.Network) error {
	preview := officer.Preview{Manifest: e.Manifest, Network: network, Zone: time.Local}
	path := filepath.Join(Folder, "preview.txt")
	if err := errors.Join(durable.MkdirAll(Folder, 0o700), durable.WriteStream(path, 0o600, preview.Write)); err != nil {
		return err
	}
	preview.Brief = true
	if err := preview.Write(c.Out); err != nil {
		return err
	}
	_, err := fmt.Fprintf(c.Out, "\n%s also has the candidates' statements, any constituencies' contests, and each party's key and addresses.\n", path)
	return err
}

// compare returns nil once the operator has checked the names, and has given the election's fingerprint.
func (c *Config) compare(ctx context.Context, e *election.Election, seats []*joining) error {
	fmt.Fprintf(c.Out, "\n== Names\nSomeone whom you know must answer for each of these lines when the fingerprint is read out.\n%s\n", strings.Join(officer.GroupsOf(&e.Manifest), "\n"))
	var own []election.Party
	for _, j := range seats {
		self, _ := e.Find(j.restored.Card().SigningKey)
		own = append(own, self)
	}
	return c.Compare(ctx, e, officer.Namesakes(&e.Manifest, own...))
}

// store keeps an election whose fingerprint is confirmed.
func (j *joining) store(e *election.Election, network *addressbook.Network) error {
	places := []node.Files{j.files()}
	// With a copy, 'hustings status' works in a group's folder too. If a party has its key there, those files are its own.
	if _, err := partykey.Load(setup.Files.KeyDir); errors.Is(err, fs.ErrNotExist) {
		places = append(places, setup.Files)
	}
	for _, files := range places {
		if err := errors.Join(durable.WriteFile(files.Network, network.Bytes(), 0o644), durable.WriteFile(files.Manifest, e.Bytes, 0o644)); err != nil {
			return err
		}
	}
	if j.progress.Election != e.ID {
		j.progress.Steps = Steps{Left: j.progress.Left, Invitation: j.progress.Invitation}
	}
	j.progress.Role = j.Role
	j.progress.Election = e.ID
	return j.progress.Save()
}

// tellConfirmed puts on the officer's checklist the seats that will not run here for long enough to do so themselves.
func (c *Config) tellConfirmed(ctx context.Context, e *election.Election, seats []*joining) {
	ctx, cancel := context.WithTimeout(ctx, shortPatience)
	defer cancel()
	for _, j := range seats {
		if !j.Elsewhere && c.Install == nil {
			continue
		}
		if err := j.client.Confirmed(ctx, e.ID); err != nil {
			c.Warn(fmt.Errorf("the officer has not heard that your %s has confirmed the fingerprint: %w", j.Role, err))
		}
	}
}
