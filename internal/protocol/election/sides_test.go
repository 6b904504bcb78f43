package election_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/cryptotest"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// Three groups each run a replica, an issuer and a mixer, and the third alone takes ballots. Each case changes that.
func TestSides(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	base := electiontest.New(t, electiontest.Config{Version: 5, Suite: election.Production, Registrars: 1, Replicas: 3, Edit: func(m *election.Manifest) {
		for i, name := range []string{"North", "South", "Outsider"} {
			m.Replicas[i].Name = name
			m.Issuers[i].Name = name
			m.Mixers[i].Name = name
		}
		m.Intakes[0].Name = "Outsider"
		m.Sides = election.Sides{BallotsOnly: []string{"Outsider"}, ClaimCarriers: []string{"Cloud A"}, BallotCarriers: []string{"Cloud B"}}
	}}).Bytes
	const both = "both claim and cast"
	pinManifests(t, "v5/sides.json", base, map[string]manifestCase{
		"three groups": {"", "", func(*election.Manifest) {}},
		"a club": {"", "", func(m *election.Manifest) {
			m.Replicas = m.Replicas[2:]
			m.Issuers = m.Issuers[2:]
			m.Mixers = m.Mixers[2:]
			m.ReceiptQuorum = 1
			m.IssuerThreshold = 1
			m.BallotsOnly = nil
		}},
		"an issuer's group takes ballots": {"M9", both, func(m *election.Manifest) {
			m.BallotsOnly = nil
			m.Replicas[2].Name = "West"
		}},
		"a replica's group takes ballots": {"M9", both, func(m *election.Manifest) {
			m.BallotsOnly = nil
			m.Issuers[2].Name = "West"
		}},
		"one carrier for both sides":           {"M9", both, func(m *election.Manifest) { m.BallotCarriers = m.ClaimCarriers }},
		"an intake node's group hosts a page":  {"M9", both, func(m *election.Manifest) { m.ClaimCarriers = []string{"Outsider"} }},
		"an issuer's group carries ballots":    {"M9", both, func(m *election.Manifest) { m.BallotCarriers = []string{"North"} }},
		"a name twice":                         {"M9", "all different", func(m *election.Manifest) { m.ClaimCarriers = []string{"A", "A"} }},
		"ballots only, without an intake node": {"M9", "runs no intake node", func(m *election.Manifest) { m.BallotsOnly = []string{"Outsider", "North"} }},
		"nobody takes claims": {"M9", "no issuer takes claims", func(m *election.Manifest) {
			m.Issuers[0].Name = "Outsider"
			m.Issuers[1].Name = "Outsider"
		}},
	})
}

// A manifestCase is an edit that fails a check, with some words in its error. A good one has neither.
type manifestCase struct {
	check, want string
	edit        func(m *election.Manifest)
}

// pinManifests loads a manifest under each of some edits, and pins them all as a file of vectors.
func pinManifests(t *testing.T, file string, base []byte, cases map[string]manifestCase) {
	vectors := map[string]map[string]string{"good": {}, "bad": {}}
	for name, c := range cases {
		var m election.Manifest
		if err := json.Unmarshal(base, &m); err != nil {
			t.Fatal(err)
		}
		c.edit(&m)
		text, err := json.MarshalIndent(m, "", " ")
		if err != nil {
			t.Fatal(err)
		}
		text = append(text, '\n')
		if _, err := election.Load(text, false); (err == nil) != (c.check == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
		if c.check == "" {
			vectors["good"][name] = string(text)
		} else {
			vectors["bad"][c.check+" "+name] = string(text)
		}
	}
	vectortest.Pin(t, vectorsDir+file, vectors)
}
