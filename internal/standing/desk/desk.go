// Package desk is the web page at which officers write, call and conduct a charter's elections. It runs in the secretary's
// folder or an officer's, and signs with that folder's key.
//
//  1. Nothing but the page's own code is served without a session, and each request checks that its person's link still stands.
//  2. A person reaches only the drafts and calls of their offices, and a draft reads no file outside its own folder.
//  3. What is called is the saved text that the officer last saw. The call is on disk before any group hears of it.
//  4. Each call goes on by itself, whether or not a page is open, and after a restart from wherever it was.
//  5. The desk shows a result only from a record that it has checked itself.
package desk

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/signin"
	"hustings/internal/setup"
	"hustings/internal/setup/officerpage"
	"hustings/internal/standing/caller"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// The desk's own folder, and what it holds.
const (
	deskFolder                  = "desk"
	peopleFile, sessionsFile    = "people.json", "sessions.json"
	draftsFolder, notesFolder   = "drafts", "calls"
	resultsFolder, recordFolder = "results", "records"
)

// Config is how a desk is started.
type Config struct {
	// Dir is a folder that caller.LoadAll reads, and URL is where people reach the desk.
	Dir, URL string
	// Page is the hash of this release's voting page.
	Page election.Hash
	Log  *slog.Logger
	// Consent, if not nil, gives every registrar's consent to a withdrawal. It is for a machine that has their keys anyway.
	Consent func(context.Context, *charter.Called, officer.Change) error
	// KeepPeople, if not nil, stores the PeopleFile elsewhere before a change to it is confirmed.
	KeepPeople func(context.Context) error
}

// A Desk serves its page below any path. It takes calls no further unless Run is running.
type Desk struct {
	Config
	http.Handler
	charter  *charter.Charter
	officers map[string]*caller.Officer
	sessions signin.Sessions[string]
	// reading and checking bound the drafts that are read at once, and the records that are checked.
	reading, checking *semaphore.Weighted
	// wanted asks Run to look for calls that it does not tend yet.
	wanted wait.Signal

	// drafting is held while a draft is made, deleted or called, so that no two calls get one number.
	drafting sync.Mutex
	// editors has an *officerpage.Editor by a draft's id, and calls a *call by its key.
	editors, calls sync.Map
}

// Open reads a desk's folder.
func Open(c Config) (*Desk, error) {
	officers, err := caller.LoadAll(c.Dir)
	if err != nil {
		return nil, err
	}
	d := &Desk{
		Config: c, charter: officers[0].Charter, officers: map[string]*caller.Officer{},
		reading: semaphore.NewWeighted(4), checking: semaphore.NewWeighted(2), wanted: wait.NewSignal(),
	}
	for _, o := range officers {
		o.Taken = func(name string) bool { return d.find(name) != nil }
		d.officers[o.Office] = o
	}
	for _, folder := range []string{draftsFolder, notesFolder} {
		if err := durable.MkdirAll(d.path(folder), 0o700); err != nil {
			return nil, err
		}
	}
	d.sessions.Cookie = fmt.Sprintf("hustings-officer-%x", d.charter.ID[:4])
	d.sessions.Store = func(live map[string]signin.Session[string]) error {
		return setup.WriteStored(d.path(sessionsFile), live, 0o600)
	}
	if d.sessions.Live, err = setup.ReadStored[map[string]signin.Session[string]](d.path(sessionsFile), "delete it"); err != nil {
		return nil, err
	}
	d.Handler = signin.Guard(officerpage.Policy, d.routes())
	return d, d.recall()
}

// Charter returns the one under which the desk calls.
func (d *Desk) Charter() *charter.Charter { return d.charter }

func (d *Desk) path(names ...string) string {
	return filepath.Join(append([]string{d.Dir, deskFolder}, names...)...)
}

// Run takes every call through its life, until ctx ends.
func (d *Desk) Run(ctx context.Context) error {
	lock, err := durable.Lock(d.path())
	if err != nil {
		return err
	}
	defer lock.Close()
	var tending sync.WaitGroup
	defer tending.Wait()
	tending.Go(func() {
		for ctx.Err() == nil {
			if err := d.adopt(ctx); err != nil && ctx.Err() == nil {
				d.Log.Warn("cannot learn of calls that were made elsewhere", "error", err)
			}
			wait.Sleep(ctx, adoptEvery)
		}
	})
	for tended := map[*call]bool{}; ; {
		for _, c := range d.all() {
			if !tended[c] {
				tended[c] = true
				tending.Go(func() { c.tend(ctx) })
				tending.Go(func() { c.conduct(ctx) })
			}
		}
		if !wait.For(ctx, d.wanted) {
			return nil
		}
	}
}

const adoptEvery = 5 * time.Second
