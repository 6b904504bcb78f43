package desk

import (
	"net/http"
	"os"
	"testing"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
)

func (b *bench) call(cookie *http.Cookie, title string) *call {
	path, file := b.write(cookie, "north", title, "")
	return b.find(ask[string](b, cookie, path+"/call", file.Version))
}

// list has every group accept a call, and say that its poll is open. Its replicas give a phase of their own.
func (b *bench) list(c *charter.Called, phase election.Phase) {
	accepted := groupapi.Accepted{Call: c.Call}
	for i, g := range c.Charter.Groups {
		d := charter.Decision{Call: c.ID, Group: i, Verdict: charter.Accepted, Addresses: map[election.Role]string{}}
		for j, role := range g.Roles {
			if public := g.Public(role, c.Name); public != "" {
				d.Addresses[role] = addressbook.Address{Public: public}.Signed(role, b.keys[g.Cards[j]].Signing()).Signature
			}
		}
		accepted.Acceptances = append(accepted.Acceptances, d.Signed(b.keys[g.Cards[0]].Signing()))
	}
	status := &boardapi.Status{Replica: election.Party{Role: election.Board}, Joined: true}
	status.Phase = phase
	b.served.Store("/board/"+c.Name+"/status", status)
	b.served.Store("/calls/"+c.Name, accepted)
	b.served.Store("/calls", groupapi.Listing{Calls: []groupapi.Summary{{
		Charter: c.Charter.ID, Office: c.Office.ID, Serial: c.Call.Serial, Fingerprint: c.Election.Fingerprint(), Verdict: charter.Accepted, Phase: election.Voting,
	}}})
	must(0, b.adopt(b.t.Context()))
}

// shows checks each title's stage in the overview, and on its own page, after a restart.
func (b *bench) shows(cookie *http.Cookie, stages map[string]string) {
	b.t.Helper()
	b.Desk = must(Open(b.Config))
	lines := ask[overview](b, cookie, "/overview", nil).Calls
	for _, line := range lines {
		if own := ask[state](b, cookie, "/calls/"+line.Name+"/state", nil); own.Title != line.Title || own.Stage != stages[line.Title] {
			b.t.Errorf("%s leads to %s, which is %s", line.Title, own.Title, own.Stage)
		}
	}
	if len(lines) != len(stages) {
		b.t.Errorf("the overview has %+v", lines)
	}
}

func TestARefusedCallHidesNoElection(t *testing.T) {
	b := newBench(t)
	root := b.secretary()
	refused := func(title string) *call {
		c := b.call(root, title)
		must(0, c.note(func(n *notes) { n.Refusal = "A group refuses" }))
		return c
	}
	beaten := refused("Beaten")
	elsewhere, m := beaten.officer, beaten.Election.Manifest
	m.Title = "Called elsewhere"
	b.list(must(elsewhere.Try(m, time.Now())), election.Voting)
	b.shows(root, map[string]string{"Beaten": "refused", "Called elsewhere": "voting"})

	unheard := refused("Unheard")
	b.list(unheard.Called, election.Approved)
	b.shows(root, map[string]string{"Beaten": "refused", "Called elsewhere": "voting", "Unheard": "refused"})
	b.list(unheard.Called, election.Voting)
	b.shows(root, map[string]string{"Beaten": "refused", "Called elsewhere": "voting", "Unheard": "voting"})
}

func TestADraftCanBeCalledAfterTheDeskStoppedBeforeNotingItsCall(t *testing.T) {
	b := newBench(t)
	root := b.secretary()
	path, file := b.write(root, "north", "First", "")
	must(0, os.Remove(b.path(notesFolder, ask[string](b, root, path+"/call", file.Version)+".json")))
	b.Desk = must(Open(b.Config))
	b.call(root, "Second")
	ask[string](b, root, path+"/call", file.Version)
	b.shows(root, map[string]string{"First": "called", "Second": "called"})
}
