package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// notes is what the desk stores of a call.
type notes struct {
	Call charter.Call `json:"call"`
	// Draft is empty for a call that was made elsewhere.
	Draft    string  `json:"draft,omitempty"`
	Approved bool    `json:"approved,omitempty"`
	History  []event `json:"history,omitempty"`
	// Awaited holds the withdrawals that wait for the registrars' consent.
	Awaited []withdrawal `json:"awaited,omitempty"`
	// Either of these ends the call.
	Refusal string         `json:"refusal,omitempty"`
	Result  *results.Brief `json:"result,omitempty"`
	// Displaced says that the call was refused, and that another has since been accepted under its name.
	Displaced bool `json:"displaced,omitempty"`
}

// An event is something that a person did at the desk.
type event struct {
	Time int64  `json:"time"`
	Who  string `json:"who"`
	What string `json:"what"`
}

type call struct {
	*charter.Called
	desk *Desk
	// officer is this call's own copy.
	officer caller.Officer
	// changed wakes tend after a person's change.
	changed wait.Signal
	// status is the replicas' latest word, and waiting says what the desk itself is doing or waiting for.
	status  atomic.Pointer[boardapi.Status]
	waiting wait.Value[string]
	// asked is when tend last began a step, in seconds since 1970.
	asked atomic.Int64
	party atomic.Pointer[node.Identity]
	// chairPages is set once the desk follows a meeting.
	chairPages atomic.Pointer[http.Handler]

	mu    sync.Mutex // held while notes are written
	notes wait.Value[notes]
}

func (d *Desk) newCall(called *charter.Called, n notes) *call {
	c := &call{Called: called, desk: d, officer: *d.officers[called.Office.ID], changed: wait.NewSignal()}
	c.officer.Waiting = c.waiting.Set
	c.notes.Set(n)
	return c
}

// key is what the desk's pages and files know a call by.
func (c *call) key() string {
	if c.read().Displaced {
		return fmt.Sprintf("%s-refused-%x", c.Name, c.ID[:4])
	}
	return c.Name
}

// add hands a stored call to Run.
func (d *Desk) add(c *call) {
	d.calls.Store(c.key(), c)
	d.wanted.Raise()
}

func (d *Desk) find(name string) *call {
	found, _ := d.calls.Load(name)
	c, _ := found.(*call)
	return c
}

// all returns the calls, the latest first.
func (d *Desk) all() (calls []*call) {
	for _, c := range d.calls.Range {
		calls = append(calls, c.(*call))
	}
	slices.SortFunc(calls, func(a, b *call) int {
		return cmp.Or(cmp.Compare(b.Call.Time, a.Call.Time), cmp.Compare(b.Name, a.Name))
	})
	return calls
}

// recall reads the calls of an earlier run.
func (d *Desk) recall() error {
	files, err := os.ReadDir(d.path(notesFolder))
	for _, file := range files {
		path := d.path(notesFolder, file.Name())
		if durable.IsTemp(path) {
			continue
		}
		n, err := setup.ReadStored[notes](path, "delete it, and the desk fetches the call from the groups")
		if err != nil {
			return err
		}
		called, err := d.charter.Open(n.Call)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if d.officers[called.Office.ID] != nil {
			d.add(d.newCall(called, n))
		}
	}
	return err
}

func (c *call) read() notes { return c.notes.Load() }

// note stores a change, which must not write into the notes' slices.
func (c *call) note(change func(*notes)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.read()
	change(&n)
	err := setup.WriteStored(c.desk.path(notesFolder, c.key()+".json"), n, 0o600)
	if err == nil {
		c.notes.Set(n)
	}
	return err
}

func (c *call) record(p person, what string) error {
	c.desk.Log.Info(what, "call", c.Name, "person", p.Name)
	return c.note(func(n *notes) { n.History = append(slices.Clip(n.History), event{time.Now().Unix(), p.Name, what}) })
}

// isOwn reports whether the desk's key is the election's officer's.
func (c *call) isOwn() bool { return c.Election.Officer == c.officer.Key.Card() }

// identity returns the desk as the election's officer. Any one group can give the addresses, since a poll is extended when others are down.
func (c *call) identity(ctx context.Context) (*node.Identity, error) {
	if id := c.party.Load(); id != nil {
		return id, nil
	} else if !c.isOwn() {
		return nil, fmt.Errorf("%s called this election with a key of their own, and only they can change it", c.Election.Officer.Name)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make(chan error, len(c.Charter.Groups))
	for _, g := range c.Charter.Groups {
		go func() { failures <- c.fetchIdentity(ctx, g.URL) }()
	}
	var err error
	for range c.Charter.Groups {
		if err = <-failures; err == nil {
			return c.party.Load(), nil
		}
	}
	return nil, errors.Join(errors.New("no group says yet that all have accepted the call"), err)
}

func (c *call) fetchIdentity(ctx context.Context, url string) error {
	_, accepted, err := groupapi.Fetch(ctx, url, c.Charter, c.Name)
	if err != nil {
		return err
	}
	network, err := groupapi.Network(c.Called, accepted.Acceptances)
	if err != nil {
		return err
	}
	id, err := identity.New(c.Election, network, c.officer.Key, election.Officer)
	c.party.CompareAndSwap(nil, id)
	return err
}
