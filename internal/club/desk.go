package club

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/standing/desk"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/wait"
)

const deskPath = "/desk"

// A Desk is the officer's desk of a club that is a charter of one group. It runs in the group's folder, and at its URL.
type Desk struct {
	*desk.Desk
	ledger *ledger.Ledger
	// FirstLink is a secretary's, if nobody had one.
	FirstLink string
}

// OpenDesk adds the desk to a server's routes.
func OpenDesk(l *ledger.Ledger, config desk.Config, routes *http.ServeMux) (d *Desk, err error) {
	d = &Desk{ledger: l}
	config.Dir, config.URL, config.Consent = l.Dir, l.State().Charter().Groups[0].URL+deskPath, d.consent
	config.KeepPeople = func(ctx context.Context) error { return l.StorePeople(ctx, desk.PeopleFile(l.Dir)) }
	if err := l.RecallPeople(desk.PeopleFile(l.Dir)); err != nil {
		return nil, err
	}
	if d.Desk, err = desk.Open(config); err != nil {
		return nil, err
	}
	routes.Handle(deskPath+"/", http.StripPrefix(deskPath, d.Desk))
	if _, missing := os.Stat(desk.PeopleFile(l.Dir)); errors.Is(missing, fs.ErrNotExist) {
		d.FirstLink, err = desk.Link(l.Dir, config.URL, "Secretary")
	}
	return d, err
}

// CheckPeople fails in an old copy of a club's folder. A change to its desk's people would pass for the latest, and bring revoked links back.
func CheckPeople(ctx context.Context, dir string) error {
	l, err := ledger.Open(ctx, dir)
	if errors.Is(err, ledger.ErrNoGroup) {
		return nil // An appointed officer's desk keeps no journal.
	} else if err != nil {
		return err
	}
	if isOld, err := l.HasOldPeople(desk.PeopleFile(dir)); !isOld {
		return err
	}
	return errors.New("this folder is an old copy: start the club in it, and then give this command again")
}

// consent is the registrar's, whose key the club has anyway.
func (d *Desk) consent(ctx context.Context, called *charter.Called, change officer.Change) error {
	network, err := groupapi.Network(called, d.ledger.State().Cases[called.Name].Acceptances)
	if err != nil {
		return err
	}
	registrar, err := identity.New(called.Election, network, ledger.RoleKey(d.ledger.Key, election.Registrar), election.Registrar)
	if err != nil {
		return err
	}
	return change.Agree(ctx, registrar)
}

// Run also copies to the journal, within a second, any change that a command makes to the desk's people.
func (d *Desk) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return d.Desk.Run(ctx) })
	tasks.Go(func() error {
		for warned := false; ctx.Err() == nil; wait.Sleep(ctx, time.Second) {
			err := d.KeepPeople(ctx)
			if err != nil && !warned && ctx.Err() == nil {
				d.Log.Warn("the journal lacks the last change of the desk's people", "error", err)
			}
			warned = err != nil
		}
		return nil
	})
	return tasks.Wait()
}
