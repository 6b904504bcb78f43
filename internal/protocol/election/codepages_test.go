package election_test

import (
	"testing"
	"testing/cryptotest"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// Members sign in for the society's code, and can ask the scrutineer for the other again. Each case changes that.
func TestCodePages(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	base := electiontest.New(t, electiontest.Config{Version: 5, Suite: election.Production, Registrars: 2, Replicas: 3, Edit: func(m *election.Manifest) {
		m.Registrars[0].Name = "Society"
		m.Registrars[1].Name = "Scrutineer"
		m.Intakes[0].Name = "Outsider"
		m.CodePages = []election.CodePage{
			{Registrar: 0, Address: "https://codes.society.example", Portal: "https://login.society.example/", PortalOwner: "Society"},
			{Registrar: 1, Address: "https://scrutineer.example/codes"},
		}
		m.Reminders = []int64{m.Opens + 1, m.Closes - 1}
	}}).Bytes
	const alone, order, host, both = "portal alone", "in their order", "could tie ballots", "both claim and cast"
	pinManifests(t, "v5/code-pages.json", base, map[string]manifestCase{
		"a portal and a form":        {"", "", func(*election.Manifest) {}},
		"a supplier's portal":        {"", "", func(m *election.Manifest) { m.CodePages[0].PortalOwner = "Supplier" }},
		"the mailer owns the portal": {"M12", alone, func(m *election.Manifest) { m.CodePages[0].PortalOwner = "Scrutineer" }},
		"one group is both registrars": {"M12", alone, func(m *election.Manifest) {
			m.Registrars[1].Name = "Society"
			m.CodePages[0].PortalOwner = "Supplier"
		}},
		"the only registrar has a portal": {"M12", alone, func(m *election.Manifest) {
			m.Registrars = m.Registrars[:1]
			m.CodePages = m.CodePages[:1]
		}},
		"both registrars have portals": {"M12", alone, func(m *election.Manifest) {
			m.CodePages[1].Portal = "https://login.supplier.example"
			m.CodePages[1].PortalOwner = "Supplier"
		}},
		"a portal without an owner":          {"M11", "portal_owner", func(m *election.Manifest) { m.CodePages[0].PortalOwner = "" }},
		"an owner without a portal":          {"M11", "plain URL", func(m *election.Manifest) { m.CodePages[0].Portal = "" }},
		"a registrar twice":                  {"M11", order, func(m *election.Manifest) { m.CodePages[1].Registrar = 0 }},
		"no such registrar":                  {"M11", order, func(m *election.Manifest) { m.CodePages[1].Registrar = 2 }},
		"an address twice":                   {"M11", "two registrars", func(m *election.Manifest) { m.CodePages[1].Address = m.CodePages[0].Address }},
		"a page at an intake node":           {"M11", host, func(m *election.Manifest) { m.CodePages[1].Address = m.IntakeAddresses[0] + "/codes" }},
		"a portal at an intake node":         {"M11", host, func(m *election.Manifest) { m.CodePages[0].Portal = m.IntakeAddresses[0] }},
		"a script as an address":             {"M1", "plain URL", func(m *election.Manifest) { m.CodePages[1].Address = "javascript:alert(1)" }},
		"the portal's owner takes ballots":   {"M9", both, func(m *election.Manifest) { m.CodePages[0].PortalOwner = "Outsider" }},
		"a portal's registrar takes ballots": {"M9", both, func(m *election.Manifest) { m.Registrars[0].Name = "Outsider" }},
		"a form's registrar takes ballots":   {"M9", both, func(m *election.Manifest) { m.Registrars[1].Name = "Outsider" }},
		"a reminder at the opening":          {"M13", "reminder 1", func(m *election.Manifest) { m.Reminders[0] = m.Opens }},
		"a reminder at the close":            {"M13", "reminder 2", func(m *election.Manifest) { m.Reminders[1] = m.Closes }},
		"a reminder twice":                   {"M13", "reminder 2", func(m *election.Manifest) { m.Reminders[1] = m.Reminders[0] }},
	})
}
