package charter

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
)

func example() (Terms, *partykey.Key) {
	secretary := partykey.Generate("Secretary")
	t := Terms{
		Version: Version, Suite: election.Production, Title: "A & B", Secretary: secretary.Card(), ReceiptQuorum: 1, IssuerThreshold: 1, MaxElections: 1,
		Offices: []Office{{ID: "north", Title: "North", Column: "branch", Values: []string{"North"}, MaxMembers: 10, CallsAYear: 1}},
		Groups: []Group{
			{Name: "A", URL: "https://a.example", Peer: "a.example:7443", Roles: []election.Role{election.Registrar, election.Board, election.Issuer, election.Mixer}},
			{Name: "B", URL: "https://b.example", BallotURL: "https://cast.example", Peer: "b.example:7443", Roles: []election.Role{election.Intake, election.Mixer}},
		},
	}
	for i, g := range t.Groups {
		for range g.Roles {
			t.Groups[i].Cards = append(t.Groups[i].Cards, partykey.Generate(g.Name).Card())
		}
	}
	return t, secretary
}

func TestBadTermsAreRefused(t *testing.T) {
	for words, edit := range map[string]func(*Terms){
		"is given twice":          func(t *Terms) { t.Offices = append(t.Offices, t.Offices[0]) },
		"its id must be":          func(t *Terms) { t.Offices[0].ID = "../north" },
		"both a column":           func(t *Terms) { t.Offices[0].Column = "" },
		"must begin with https":   func(t *Terms) { t.Groups[0].URL = "http://a.example" },
		"have no path":            func(t *Terms) { t.Groups[0].URL += "/vote" },
		"needs a peer":            func(t *Terms) { t.Groups[1].Peer = "b.example" },
		"its roles must be":       func(t *Terms) { t.Groups[1].Roles[1] = election.Custodian },
		"a card with its name":    func(t *Terms) { t.Groups[1].Cards[0].Name = "A" },
		"tie ballots to members":  func(t *Terms) { t.Groups[1].BallotURL = "https://a.example:8444" },
		"version 2 is not known":  func(t *Terms) { t.Version++ },
		"max_elections must be":   func(t *Terms) { t.MaxElections = 0 },
		"must have from 1 to 500": func(t *Terms) { t.Offices = nil },
	} {
		terms, _ := example()
		edit(&terms)
		if _, err := New(terms); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("want %q, got %v", words, err)
		}
	}
}

func FuzzLoad(f *testing.F) {
	terms, _ := example()
	c, err := New(terms)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(c.Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		if loaded, err := Load(data, true); err == nil && !bytes.Equal(loaded.Bytes, data) || err != nil && bytes.Equal(data, c.Bytes) {
			t.Errorf("a charter has no encoding, or two: %v", err)
		}
	})
}

func FuzzOpen(f *testing.F) {
	terms, secretary := example()
	c, err := New(terms)
	if err != nil {
		f.Fatal(err)
	}
	e, err := election.New(c.Sample())
	if err != nil {
		f.Fatal(err)
	}
	signed := Call{Version: Version, Charter: c.ID, Office: "north", Serial: 1, Appointment: c.Appoint("north", secretary.Card(), secretary.Signing()), Manifest: e.Bytes}.Signed(secretary.Signing())
	want, err := c.Open(signed)
	if err != nil {
		f.Fatal(err)
	}
	seed, _ := json.Marshal(signed)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var call Call
		if json.Unmarshal(data, &call) != nil {
			return
		}
		if called, err := c.Open(call); err == nil && called.ID != want.ID || err != nil && RuleOf(err) == "" {
			t.Errorf("a call that nobody signed is taken, or a refusal names no rule: %v", err)
		}
	})
}
