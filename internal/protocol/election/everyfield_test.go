package election_test

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"testing/cryptotest"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// TestAVectorHasEveryFieldOfAManifest lets other readers, the voting page first, test that they order the fields as this package does.
func TestAVectorHasEveryFieldOfAManifest(t *testing.T) {
	pinEveryField(t, 2)
	pinEveryField(t, 3)
	pinEveryField(t, 4)
	pinEveryField(t, 5)
	pinEveryField(t, 6)
	manifest := pinEveryField(t, 7) + `"meeting": "round":` // Those two rule other fields out, and the meeting's vector has them.
	for _, part := range []any{election.Manifest{}, election.Sides{}, election.CodePage{}, election.ClassSpec{}, election.Contest{}, election.Candidate{}} {
		for field := range reflect.TypeOf(part).Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); !field.Anonymous && !strings.Contains(manifest, fmt.Sprintf("%q:", name)) {
				t.Errorf("the vector lacks the field %s", name)
			}
		}
	}
}

func pinEveryField(t *testing.T, version int) string {
	cryptotest.SetGlobalRandom(t, 1)
	chairs := 0
	if election.RulesOf(version).Seals {
		chairs = 1
	}
	e := electiontest.New(t, electiontest.Config{
		Version: version, Chairs: chairs,
		Suite: election.Production, Custodians: 3,
		Classes: []election.ClassSpec{{ID: "a", Title: "A", Weight: 2, OpenVotes: true}, {ID: "b", Title: "B", Weight: 1}},
		Edit: func(m *election.Manifest) {
			m.Introduction = "Have <your> say & \"more\".\n"
			m.Logo = election.Hash{1}
			m.TimeZone = "Europe/London"
			m.Translations = map[string]map[string]string{"es": {m.Title: "Elección"}}
			m.Mail = map[string]map[string]string{"cy": {"greeting": "Annwyl {name},"}}
			if m.Rules().Sides {
				m.Sides = election.Sides{BallotsOnly: []string{m.Intakes[0].Name}, ClaimCarriers: []string{"A"}, BallotCarriers: []string{"B"}}
			}
			if m.Rules().CodePages {
				m.CodePages = []election.CodePage{{Address: "https://codes.example.org", Portal: "https://login.example.org/", PortalOwner: "A"}}
				m.Reminders = []int64{m.Opens + 1}
			}
			if m.Rules().BoardQuorum {
				m.BoardQuorum = election.PlainQuorum
			}
			if m.Rules().MaxDelay {
				m.MaxDelaySeconds = 1800
			}
			if m.Rules().TimeLimits {
				m.PapersBySeconds, m.EndBySeconds = 21*86400, 7*86400
			}
			if m.Rules().MemberLimit {
				m.MemberLimit = 5000
			}
			if version >= 3 {
				m.PageAddresses = []string{"https://vote.example.org/", "https://example.net:8443/~Harbour/2030.1/"}
			}
			m.Contests = []election.Contest{
				{ID: "chair", Rule: count.Approval, Title: "Chair", Text: "Choose one.", Classes: []string{"a"}, Seats: 1, Shuffle: true,
					Candidates: []election.Candidate{{Name: "Alder", Statement: "Tall.", Photo: election.Hash{2}}, {Name: "Birch"}}},
				{ID: "rules", Rule: count.Motion, Title: "Rules", Text: "That we meet.", Classes: []string{"b"}, Majority: "2/3", Quorum: "10%"},
			}
			if m.Rules().Constituencies {
				m.ConstituencyColumns = []string{"Parish", "Guild"}
				m.ClassList[0].ListedAs, m.ClassList[1].ListedAs = [][]string{{"Ash", ""}, {"Oak", ""}}, [][]string{{"Yew", "Bakers"}}
				m.Contests[0].Constituency = "Ash and Oak"
			}
			if m.Rules().Seals {
				electiontest.TakePaper(m)
				m.HeldUntil = m.Closes + 86400
				m.Contests[1].ChairDecides = true
			}
			if m.Rules().ContestRules {
				m.Contests[1].Recommended = []int{count.For}
				m.Contests = append(m.Contests,
					election.Contest{ID: "board", Rule: count.Meek, Title: "Board", Seats: 2, LeastMarks: 2, MostMarks: 2,
						Candidates: []election.Candidate{{Name: "Alder", Tags: []string{"Young", "Staff"}}, {Name: "Cedar"}, {Name: "Elm", Tags: []string{"Staff"}}},
						Limits:     []count.Limit{{Tag: "Young", Least: 1}, {Tag: "Staff", Least: 1, Most: 1}}, WithoutWinnersOf: []string{"chair"}, Recommended: []int{3, 1}},
					election.Contest{ID: "clerk", Rule: count.ERS97, Title: "Clerk", Seats: 1, Reopen: true, DeclareTies: true, Candidates: []election.Candidate{{Name: "Fir"}}},
					election.Contest{ID: "fee", Rule: count.Approval, Title: "Fee", Seats: 1, Question: true, Candidates: []election.Candidate{{Name: "£10"}, {Name: "£30"}}},
				)
			}
		},
	}).Election
	vector := map[string]any{"about": "A good manifest that uses every optional field, and its identity.", "manifest": string(e.Bytes), "election": e.ID.String()}
	if version == 3 {
		first := e.PageAddresses[0]
		bad := []string{
			"", "https://vote.example.org", "https://Vote.example.org/", "ftp://vote.example.org/", "https://a.org@b.org/", "https://a.org:0/", "https://a.org/../",
			"https://a.org//", "https://a.org/?x/", "https://a.org/#x/", "https://é.org/", `https://a.org/\n`, "https://a.org/" + strings.Repeat("a", 186) + "/", e.PageAddresses[1],
		}
		for _, address := range bad {
			if _, err := election.Load([]byte(strings.Replace(string(e.Bytes), first, address, 1)), false); err == nil {
				t.Errorf("the page's address %q is accepted", address)
			}
		}
		if _, err := election.Load([]byte(strings.Replace(string(e.Bytes), `"version": 3`, `"version": 2`, 1)), false); err == nil {
			t.Error("version 2 may name the page's addresses")
		}
		vector["bad_first_addresses"] = bad
		vector["about"] = vector["about"].(string) + " It fails M1 with any bad address in place of the text of its first page address, or as version 2."
	}
	if e.Rules().Constituencies {
		vector["bad_constituencies"] = badConstituencies(t, e)
		vector["about"] = vector["about"].(string) + " Each of the bad manifests fails M26."
	}
	vectortest.Pin(t, fmt.Sprintf("%sv%d/every-field.json", vectorsDir, version), vector)
	return string(e.Bytes)
}

// badConstituencies returns manifests that differ from a good one by the first match of a pattern.
func badConstituencies(t *testing.T, e *election.Election) map[string]string {
	bad := map[string]string{}
	for _, pattern := range []string{
		`"constituency_columns": \[[^]]*\],\s*`, `,\s*"Guild"`, `,\s*"listed_as": \[\s*\[\s*"Yew"[^}]*\]`, `,\s*"Bakers"`, `Yew`, `"classes": \[\s*"a"\s*\],\s*`,
	} {
		at, replacement := regexp.MustCompile(pattern).FindIndex(e.Bytes), ""
		if pattern == "Yew" {
			replacement = " "
		}
		manifest := string(e.Bytes[:at[0]]) + replacement + string(e.Bytes[at[1]:])
		if _, err := election.Load([]byte(manifest), false); err == nil || !strings.Contains(err.Error(), "listed_as") && !strings.Contains(err.Error(), "constituency") {
			t.Errorf("without %s: got %v", pattern, err)
		}
		bad[fmt.Sprint("M26 case ", len(bad)+1)] = manifest
	}
	return bad
}
