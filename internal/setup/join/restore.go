package join

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"hustings/internal/party/custodian"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/server/site"
	"hustings/internal/setup"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
)

// Restore rebuilds a machine's folders from the keys in its backups and the public URL of one replica, and takes the
// steps that are left, as Run does. A seat's Address may give its node new addresses. It can be repeated.
func (c *Config) Restore(ctx context.Context, url string, backups map[string]partykey.Ring) (err error) {
	seats, err := c.begin()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release(seats)) }()
	r, err := c.fetch(ctx, strings.TrimRight(url, "/"), backups)
	if err != nil {
		return err
	}
	if c.Front != nil {
		if err := c.restoreFront(ctx, r); err != nil {
			return err
		}
	}
	for _, j := range seats {
		if err := j.rebuild(ctx, r); err != nil {
			return err
		}
	}
	return c.conduct(ctx, seats, (*joining).takeOver)
}

// recovered is an election as one replica gave it, with the backups' keys in it.
type recovered struct {
	url      string
	election *election.Election
	network  *addressbook.Network
	keys     []recoveredKey
}

type recoveredKey struct {
	*partykey.Key
	role   election.Role
	backup string
}

// RestoreManifest stores the manifest alone in the working folder, which is all that a code page needs.
func (c *Config) RestoreManifest(ctx context.Context, url string) error {
	e, err := fetchManifest(ctx, strings.TrimRight(url, "/"))
	if err != nil {
		return err
	}
	if err := e.CheckIdentity(c.Fingerprint); err != nil {
		return err
	}
	_, err = durable.WriteOnce(setup.Files.Manifest, e.Bytes, 0o644)
	if errors.Is(err, durable.ErrDiffers) {
		return fmt.Errorf("the %s in this folder is not that of %s: restore into an empty folder", setup.Files.Manifest, url)
	}
	return err
}

func fetchManifest(ctx context.Context, url string) (*election.Election, error) {
	manifest, err := remote.Call(ctx, remote.Direct, url+"/"+record.ManifestFile, nil, election.MaxManifestSize, time.Minute)
	if err != nil {
		return nil, fmt.Errorf("%w\nGive the public URL of a replica that is running", err)
	}
	return election.Load(manifest, false)
}

// fetch gets the manifest and the address book.
func (c *Config) fetch(ctx context.Context, url string, backups map[string]partykey.Ring) (*recovered, error) {
	e, err := fetchManifest(ctx, url)
	if err != nil {
		return nil, err
	}
	r := &recovered{url: url, election: e}
	for path, ring := range backups {
		for _, key := range ring {
			self, _ := e.Find(key.Card().SigningKey)
			if _, err := key.As(e, self.Role); err != nil {
				return nil, fmt.Errorf("%s holds the election %q: %w", url, e.Title, err)
			}
			if slices.ContainsFunc(r.keys, func(k recoveredKey) bool { return k.role == self.Role }) {
				return nil, fmt.Errorf("two of the backups hold a key for the role %s: give one", self.Role)
			}
			r.keys = append(r.keys, recoveredKey{key, self.Role, path})
		}
	}
	// A replica could make up another election around this party's public card.
	if err := e.CheckIdentity(c.Fingerprint); err != nil {
		return nil, err
	}
	r.network, err = identity.FetchAddresses(ctx, e, r.keys[0].Key, url)
	return r, err
}

// rebuild stores the seat's key, and those of the election's files that its role needs.
func (j *joining) rebuild(ctx context.Context, r *recovered) error {
	j.Role = cmp.Or(j.Role, r.keys[0].role)
	at := slices.IndexFunc(r.keys, func(k recoveredKey) bool { return k.role == j.Role })
	if at < 0 {
		return fmt.Errorf("the backup holds no key for the role %s", j.Role)
	}
	j.restored = r.keys[at].Key
	j.takesOver = true
	if j.holdsAnother(r.election) {
		return fmt.Errorf("the %s in this folder is not that of %s: restore into an empty folder", j.files().Manifest, r.url)
	}
	if err := j.restored.SaveOnce(j.files().KeyDir); err != nil {
		return err
	}
	switch j.Role {
	case election.Registrar:
		j.Backup = r.keys[at].backup // Its journal's locator is beside that one.
	case election.Officer:
		if err := fetchImages(ctx, r.election, remote.Servers(remote.Direct, r.url)[0]); err != nil {
			j.Warn(fmt.Errorf("not every image was restored from %s: %w", r.url, err))
		}
	}
	return j.store(r.election, r.network)
}

// takeOver is a restored seat's part.
func (j *joining) takeOver(ctx context.Context, id *node.Identity, stages *stages) error {
	switch {
	case node.IsOnline(j.Role):
		return j.runNode(ctx, id, stages)
	case j.Address != (addressbook.Address{}):
		return fmt.Errorf("the role %s runs no node: leave out --public and --peer", j.Role)
	case j.Role == election.Registrar:
		return j.restoreRoll(ctx, id)
	case j.Role == election.Chair:
		j.Say("%s", chairsStep)
		return nil
	case j.Role == election.Custodian:
		return j.once(ctx, id, custodian.Confirm)
	}
	j.Say("The officer's commands work here again. If parties have yet to join or to publish the roll, run 'hustings officer setup' too.\n" +
		"This machine does not know whether an invitation was used twice. Before you approve the opening, have every party confirm the fingerprint by phone.")
	return setup.RestoreOfficer(id)
}

// restoreFront writes the front's folder. It does not store the party's key.
func (c *Config) restoreFront(ctx context.Context, r *recovered) (err error) {
	progress, err := OpenProgress(FrontFolder)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, progress.Close()) }()
	progress.Steps = Steps{Election: r.election.ID, Options: c.Front.Options, Done: true}
	var others []string
	for _, key := range r.keys {
		if key.role != election.Issuer && key.role != election.Intake {
			continue
		}
		id, err := identity.New(r.election, r.network, key.Key, key.role)
		if err != nil {
			return err
		}
		answered, err := id.SwapRosters(ctx)
		if err != nil || answered == 0 {
			return cmp.Or(err, errors.New("no replica answers at its peer address, so the group's fronts are not known"))
		}
		roster := id.Roster(id.Self)
		at := slices.Index(roster.Names(), c.Front.Name)
		if at >= 0 {
			c.Say("This is the front %s of %s.", c.Front.Name, id.Self)
			return errors.Join(id.RestoreFront(roster.Fronts[at], setup.FilesIn(FrontFolder)), progress.Save())
		}
		others = append(others, roster.Names()...)
	}
	return fmt.Errorf("the replicas know the fronts %q for this backup, and none named %q: add one with 'hustings front add'", others, c.Front.Name)
}

// fetchImages gives the officer the logo and photographs.
func fetchImages(ctx context.Context, e *election.Election, replica remote.Peer) error {
	for _, hash := range e.Images() {
		data, err := site.FetchPicture(ctx, e, replica, hash)
		if err == nil {
			err = officer.SaveImage(setup.Files.Manifest, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
