package daemon

import (
	"bytes"
	"cmp"
	_ "embed" // for the page
	"html/template"
	"net/http"
	"slices"
	"sync"
	"time"

	"hustings/internal/party/officer/results"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/addressbook"
)

// This file serves the page on which members find every election that the groups have accepted.

//go:embed calendar.html
var calendarSource string

var calendarPage = template.Must(template.New("").Parse(calendarSource))

type calendar struct {
	// seen has the latest election.Summary of each poll by its name, since an officer can extend or stop it.
	seen sync.Map

	mu sync.Mutex
	// page is made at most once a second, whoever asks.
	page []byte
	made time.Time
	// briefs has each result that this group has checked, by its election's name.
	briefs map[string]*results.Brief
}

// An entry is one election on the page.
type entry struct {
	Title, Office, Reference, When string
	// Vote, Board and Record are links, and empty where they lead nowhere.
	Vote, Board, Record string
	Result              *results.Brief

	order int64
}

func briefOf(l *ledger.Ledger, name string) string { return recordOf(l, name) + ".json" }

func (d *daemon) serveCalendar(w http.ResponseWriter, _ *http.Request) error {
	page, err := d.currentCalendar()
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-cache")
	return node.Reply(w, "text/html; charset=utf-8", page)
}

func (d *daemon) currentCalendar() ([]byte, error) {
	d.calendar.mu.Lock()
	defer d.calendar.mu.Unlock()
	if time.Since(d.calendar.made) < time.Second {
		return d.calendar.page, nil
	}
	if d.calendar.briefs == nil {
		d.calendar.briefs = map[string]*results.Brief{}
	}
	state := d.ledger.State()
	var open, coming, past []entry
	for _, c := range state.Cases {
		switch {
		case c.Acceptances == nil:
		case c.Phase == election.Final || c.Ended != 0 && c.Phase >= election.Approved:
			past = append(past, d.pastEntry(c))
		case c.Phase >= election.Voting:
			open = append(open, d.openEntry(c))
		case c.Phase == election.Approved:
			coming = append(coming, newEntry(c, c.Election.Opens, "Voting opens on "+when(c, c.Election.Opens)+"."))
		}
	}
	for _, entries := range [][]entry{open, coming, past} {
		slices.SortFunc(entries, func(a, b entry) int {
			return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.Reference, b.Reference))
		})
	}
	var page bytes.Buffer
	_, group := d.ledger.Group(state.Charter())
	err := calendarPage.Execute(&page, map[string]any{"Charter": state.Charter(), "Group": group.Name, "Open": open, "Coming": coming, "Past": past})
	if err == nil {
		d.calendar.page, d.calendar.made = page.Bytes(), time.Now()
	}
	return page.Bytes(), err
}

func newEntry(c ledger.Case, order int64, when string) entry {
	return entry{Title: c.Election.Title, Office: c.Office.Title, Reference: c.Election.Fingerprint(), When: when, order: order}
}

func when(c ledger.Case, seconds int64) string {
	return letter.FormatTime(c.Election, seconds, "en")
}

func (d *daemon) openEntry(c ledger.Case) entry {
	seen := election.Summary{Phase: c.Phase, Deadline: c.Election.Closes}
	if latest, found := d.calendar.seen.Load(c.Name); found {
		seen = latest.(election.Summary)
	}
	e := newEntry(c, seen.Deadline, "Voting has ended, and the count follows.")
	e.Board = groupapi.Replicas(c.Called)[0].URL + "/board"
	_, group := d.ledger.Group(c.Charter)
	if group.Has(election.Board) {
		e.Board = group.Public(election.Board, c.Name) + "/board"
	}
	if c.Election.IsMeeting() {
		e.When, e.Vote, e.Board = "The meeting is under way.", votingPage(c, group), ""
	} else if seen.Phase == election.Voting && seen.Deadline != 0 {
		e.When, e.Vote = "Voting closes on "+when(c, seen.Deadline)+".", votingPage(c, group)
	}
	return e
}

// votingPage is a group's own if it is a host, and otherwise the first host's. An issuer whose group takes ballots is none.
func votingPage(c ledger.Case, own charter.Group) string {
	network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{}}
	for index, i := range c.Charter.Holders(election.Issuer) {
		network.Nodes[election.Party{Role: election.Issuer, Index: index}] = addressbook.Address{Public: c.Charter.Groups[i].Public(election.Issuer, c.Name)}
	}
	hosts := site.NewHosts(c.Election, network)
	return hosts.Links(max(slices.Index(hosts.Addresses, own.Public(election.Issuer, c.Name)+"/"), 0), "").Own.URL
}

func (d *daemon) pastEntry(c ledger.Case) entry {
	if c.Phase != election.Final {
		return newEntry(c, -c.Ended, "This election was called off: "+c.Reason)
	}
	e := newEntry(c, -c.Ended, "Counted by "+when(c, c.Ended)+".")
	e.Record, e.Result = d.recordURL(c), d.calendar.briefs[c.Name]
	if e.Result != nil {
		return e
	}
	brief, err := setup.ReadStored[*results.Brief](briefOf(d.ledger, c.Name), "delete it")
	if err != nil {
		d.Log.Warn("the page of elections lacks a result", "error", err)
	}
	e.Result, d.calendar.briefs[c.Name] = brief, brief
	return e
}
