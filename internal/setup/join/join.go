// Package join takes one party, or all those of a group, from the invitation to the last step before the poll.
//
//  1. The key and its backup exist before the card leaves.
//  2. No manifest is stored, and nothing is signed under one, until a person has given its fingerprint.
//  3. Every step can be repeated, so a party that is stopped anywhere goes on when it is run again.
//  4. Each role has its own key and folder, so the commands for one party serve for a group's roles too.
package join

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// Config is what an operator gives.
type Config struct {
	Seats []Seat
	// Front, if set, is one that Restore brings back beside them.
	Front *Front
	// Install, if set, hands the nodes to a service manager once they are set up. Otherwise they run until the end.
	Install func(context.Context) error
	// Backup is the path of the key's backup.
	Backup string
	// Journal, if set, is the place of a registrar's journal. Without it, a new journal is local, and a restored one is where it last was.
	Journal string
	// Restore needs the Fingerprint of Comparison.
	setup.Comparison
	// AsItStands goes on with an open poll that this release takes no votes for.
	AsItStands bool

	// Key makes the keys and their backup if need be, and returns a role's key as the backup restores it. Only Run needs it.
	Key func(name string, role election.Role) (*partykey.Key, error)
	// Import imports a registrar's member list, if one was given, with the slot file and the approval that the options give.
	// Slots is the slot file that the operator has named, if any.
	Import func(context.Context, *registrar.Book, importing.ImportOptions) error
	Slots  importing.SlotFile
	Warn   func(error)
}

// joining is one seat in one run.
type joining struct {
	*Config
	Seat
	progress *Progress
	client   *setup.Client
	// restored is the key as its backup gave it, if this run has read the backup.
	restored *partykey.Key
	// takesOver says that the run restores the seat on a new machine.
	takesOver bool
}

// begin locks the seats' folders. So that a group's registrar can come back with a later list, it then passes over nodes that are running.
func (c *Config) begin() (seats []*joining, err error) {
	var refusals []error
	for _, seat := range c.Seats {
		p, err := OpenProgress(seat.Dir)
		switch {
		case errors.Is(err, durable.ErrLocked) && node.IsOnline(seat.Role):
			refusals = append(refusals, err)
		case err != nil:
			return nil, errors.Join(err, release(seats))
		case p.Service != "":
			refusals = append(refusals, fmt.Errorf("this node is now a service, in %s: if it is not running, run 'sudo hustings service' here again", p.Service), p.Close())
		default:
			seats = append(seats, &joining{Config: c, Seat: seat, progress: p})
		}
	}
	if seats == nil && c.Install == nil {
		return nil, errors.Join(refusals...)
	}
	return seats, nil
}

func release(seats []*joining) (err error) {
	for _, j := range seats {
		err = errors.Join(err, j.progress.Close())
	}
	return err
}

// Run takes the steps that are left. Any nodes then run until ctx ends, unless they are to be installed.
func (c *Config) Run(ctx context.Context) (err error) {
	seats, err := c.begin()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release(seats)) }()
	kept, err := c.withoutGone(seats)
	if err != nil {
		return err
	}
	entered := true
	for _, j := range kept {
		confirmed, err := j.confirmed(ctx)
		if err != nil {
			return err
		}
		// A restored machine has nothing of a role that is on another.
		_, err = os.Stat(j.files().KeyDir)
		entered = entered && (confirmed || j.Elsewhere && errors.Is(err, fs.ErrNotExist))
	}
	if !entered {
		if len(seats) < len(c.Seats) {
			return errors.New("some of this group's nodes still run, or are services, under an earlier manifest: stop them, and join from an empty folder after 'hustings keys restore'")
		}
		if err := c.enter(ctx, seats); err != nil {
			return err
		}
	}
	var here []*joining
	for _, j := range kept {
		if !j.Elsewhere && !j.progress.Left {
			here = append(here, j)
		} else if j.progress.Role != "" {
			if err := j.leave(); err != nil {
				return err
			}
		}
	}
	return c.conduct(ctx, here, (*joining).takePart)
}

// withoutGone leaves out the seats that can no longer run here, so that the group's others can.
func (c *Config) withoutGone(seats []*joining) (kept []*joining, err error) {
	for _, j := range seats {
		switch moved, err := j.files().IsSuperseded(); {
		case err != nil:
			return nil, err
		case moved && len(c.Seats) > 1 && !j.Elsewhere:
			c.Warn(fmt.Errorf("your %s is left out, since it %w", j.Role, identity.ErrSuperseded))
		case (Joined{j.progress.Steps, j.Dir}).IsErased():
			c.Warn(errors.New("your mixer is left out, since its key is gone: unless you have erased it after the result, use 'hustings restore'"))
		default:
			kept = append(kept, j)
			continue
		}
		if err := j.progress.Close(); err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// leave destroys this machine's copy of a key that the backup will take to another.
func (j *joining) leave() error {
	moved, err := j.files().IsSuperseded()
	if err != nil {
		return err
	}
	if j.progress.Options != nil && !j.progress.Left && !moved {
		return fmt.Errorf("your %s has run on this machine already: to move it, use 'hustings restore' with --roles and --host on the other", j.Role)
	}
	j.progress.Left = true
	if err := j.progress.Save(); err != nil {
		return err
	}
	e, errElection := j.files().Election()
	network, errNetwork := addressbook.ReadNetwork(j.files().Network)
	if err := errors.Join(errElection, errNetwork, durable.Shred(filepath.Join(j.files().KeyDir, partykey.KeyFile))); err != nil {
		return err
	}
	j.Say("Your %s's key is in the backup, and not on this machine. Unless you have done so, take the backup to the %[1]s's machine, and run there:\n"+
		"  hustings restore %s --fingerprint %s --backup %s --roles %[1]s --service", j.Role, network.URLs(e, election.Board)[0], e.Fingerprint(), j.Backup)
	return nil
}

func (j *joining) connect(key *partykey.Key) (err error) {
	if j.client, err = setup.NewClient(j.Invitation, key); err == nil {
		j.client.Waiting = func(why error) { j.Say("Waiting, since %v.", why) }
	}
	return err
}
