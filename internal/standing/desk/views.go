package desk

import (
	"archive/zip"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/standing/groupapi"
)

// An overview is a person's first page.
type overview struct {
	Title       string `json:"title"`
	Fingerprint string `json:"fingerprint"`
	// Public is the members' page of all elections.
	Public    string           `json:"public"`
	Name      string           `json:"name"`
	Secretary bool             `json:"secretary"`
	Offices   []charter.Office `json:"offices"`
	Drafts    []draftLine      `json:"drafts"`
	Calls     []callLine       `json:"calls"`
}

type draftLine struct {
	ID     string `json:"id"`
	Office string `json:"office"`
	Title  string `json:"title"`
}

type callLine struct {
	Name   string `json:"name"`
	Office string `json:"office"`
	Title  string `json:"title"`
	Draft  string `json:"draft,omitempty"`
	// Stage is "refused", or else in turn "called", "setup", "approved", "voting", "closing", "mixing", "final" and "declared".
	Stage string `json:"stage"`
	Zone  string `json:"zone"`
	Opens int64  `json:"opens"`
	// Closes is 0 after a stop, and after the result.
	Closes  int64 `json:"closes"`
	Members int   `json:"members"`
	Ballots int   `json:"ballots"`
	Meeting bool  `json:"meeting,omitempty"`
	// Stuck says that the poll is open, and that members cannot vote.
	Stuck bool `json:"stuck,omitempty"`
}

// freshFor is how old a turnout may be while somebody looks at it.
const freshFor = 5 * time.Second

func (d *Desk) overview(_ context.Context, p person, _ struct{}) (overview, error) {
	o := overview{
		Title: d.charter.Title, Fingerprint: d.charter.Fingerprint(), Public: d.charter.Groups[d.charter.Holders(election.Board)[0]].URL + "/",
		Name: p.Name, Secretary: p.Secretary, Drafts: []draftLine{}, Calls: []callLine{},
		Offices: slices.DeleteFunc(slices.Clone(d.charter.Offices), func(o charter.Office) bool { return d.officers[o.ID] == nil || !p.holds(o.ID) }),
	}
	for _, c := range d.all() {
		if p.holds(c.Office.ID) {
			o.Calls = append(o.Calls, c.line())
			if time.Since(time.Unix(c.asked.Load(), 0)) > freshFor {
				c.changed.Raise() // The next overview has its news.
			}
		}
	}
	drafts, err := d.uncalled(p)
	for _, dr := range drafts {
		// A draft that cannot be read has no title here, and its own page says why.
		text, _ := os.ReadFile(dr.file())
		settings, _ := officer.Settings(string(text))
		title, _ := settings["title"].(string)
		o.Drafts = append(o.Drafts, draftLine{dr.id, dr.officer.Office, fmt.Sprintf("%.200s", title)})
	}
	return o, err
}

func (c *call) line() callLine {
	e, n, status := c.Election, c.read(), c.status.Load()
	l := callLine{Name: c.key(), Office: c.Office.ID, Title: e.Title, Draft: n.Draft, Stage: "called", Zone: e.TimeZone, Opens: e.Opens, Closes: e.Closes, Meeting: e.IsMeeting()}
	if n.Approved {
		l.Stage = election.Approved.String()
	}
	switch {
	case n.Refusal != "":
		l.Stage = "refused"
	case n.Result != nil:
		l.Stage, l.Closes, l.Members, l.Ballots = "declared", 0, n.Result.Members, n.Result.Ballots
	case status != nil && status.Joined && status.Phase > election.Unstarted:
		l.Stage, l.Closes, l.Members, l.Ballots = status.Phase.String(), status.Deadline, status.Members, status.Ballots
		l.Stuck = status.Phase.Polling() && status.Deadline != 0 && !status.CanVote
	}
	return l
}

// A state is all that an election's page shows.
type state struct {
	callLine
	Fingerprint string `json:"fingerprint"`
	// Record is the public record's URL, and Board that of the live page.
	Record string `json:"record"`
	Board  string `json:"board"`
	// MembersPage is a meeting's.
	MembersPage string `json:"members_page,omitempty"`
	// Own says that the desk can change the election.
	Own          bool `json:"own"`
	ClosesByHand bool `json:"closes_by_hand"`
	HeldOpen     bool `json:"held_open"`
	Candidates   bool `json:"candidates"`
	// Waiting says what must happen next.
	Waiting  string         `json:"waiting"`
	Warnings []string       `json:"warnings,omitempty"`
	Mailings []mailing      `json:"mailings,omitempty"`
	Turnout  []turnout      `json:"turnout,omitempty"`
	Awaited  []withdrawal   `json:"awaited,omitempty"`
	History  []event        `json:"history,omitempty"`
	Refusal  string         `json:"refusal,omitempty"`
	Result   *results.Brief `json:"result,omitempty"`
}

type mailing struct {
	Registrar string `json:"registrar"`
	Sent      int    `json:"sent"`
	Unsent    int    `json:"unsent"`
}

type turnout struct {
	Class string `json:"class"`
	count.Turnout
}

func (c *call) state(ctx context.Context, _ person, _ struct{}) (state, error) {
	e, record := c.Election, groupapi.Replicas(c.Called)[0].URL
	s := state{
		Fingerprint: e.Fingerprint(), Record: record + "/", Board: record + "/board", Own: c.isOwn(), ClosesByHand: e.ClosesByHand,
		Candidates: slices.ContainsFunc(e.Contests, func(c election.Contest) bool { return len(c.Candidates) > 0 }),
	}
	if id := c.party.Load(); id != nil && e.IsMeeting() {
		s.MembersPage = site.NewHosts(e, id.Network).Links(0, "").Own.URL
	}
	if n := c.read(); n.Refusal == "" && n.Result == nil {
		if status, err := c.ask(ctx); err == nil && status.Joined {
			s.Waiting, s.HeldOpen, s.Warnings = status.Waiting, status.HeldOpen, election.ThinWarnings(status.ThinBoxes)
			for i, sent := range status.Codes[:min(len(status.Codes), len(e.Registrars))] {
				s.Mailings = append(s.Mailings, mailing{e.Registrars[i].Name, sent.Sent, sent.Unsent})
			}
			for i, figures := range status.Classes[:min(len(status.Classes), len(e.Classes))] {
				s.Turnout = append(s.Turnout, turnout{cmp.Or(e.Classes[i].Title, "All members"), figures})
			}
		}
	}
	n := c.read()
	s.callLine, s.Waiting = c.line(), cmp.Or(c.waiting.Load(), s.Waiting)
	s.Awaited, s.History, s.Refusal, s.Result = n.Awaited, n.History, n.Refusal, n.Result
	return s, nil
}

// attach begins the download of a file of the result. It reports false if there is none yet.
func (c *call) attach(w http.ResponseWriter, name string) bool {
	if c.read().Result == nil || c.Election.IsMeeting() {
		http.Error(w, "this election has no checked result yet", http.StatusNotFound)
		return false
	}
	w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", c.Name+"-"+name))
	return true
}

func (c *call) serveDeclaration(w http.ResponseWriter, r *http.Request, _ person) {
	if c.attach(w, "declaration.html") {
		http.ServeFile(w, r, c.desk.path(resultsFolder, c.Name, results.ReportFile))
	}
}

func (c *call) serveResults(w http.ResponseWriter, _ *http.Request, _ person) {
	if !c.attach(w, "results.zip") {
		return
	}
	w.Header().Set("Content-Type", "application/zip")
	archive := zip.NewWriter(w)
	if err := cmp.Or(archive.AddFS(os.DirFS(c.desk.path(resultsFolder, c.Name))), archive.Close()); err != nil {
		c.desk.Log.Warn("a download of the results has failed", "call", c.Name, "error", err)
		panic(http.ErrAbortHandler) // A part must not pass for the whole.
	}
}
