package officer

import (
	"fmt"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/core"
)

// Each layout is refused until its examples are renamed, and then has the coalitions that its guide describes.
func TestLayouts(t *testing.T) {
	const five, all = `"First", "Second", "Third", "Fourth" and "Fifth"`, `"Society", "Scrutineer" and "Outsider"`
	wanted := map[string][]string{"three": {
		`who do not, it takes "Society" and "Scrutineer" together.`,
		`does not finish, it takes any 2 of ` + all + ".",
		`the voting page, it takes any one of "Society" and "Scrutineer".`,
		`leaves proof, it takes any 2 of ` + all + ".",
		`in a busy poll, it takes ` + all + " together.",
		`until they return, it takes any one of ` + all + ".",
		`seeing it, it takes any one of ` + all + ".",
	}, "federation": {
		`does not finish, it takes any 3 of ` + five + ".",
		`leaves proof, it takes any 3 of "First", "Second", "Third", "Fourth", "Fifth", "Sixth" and "Seventh".`,
		`"Seventh" together; or any 5 of "First", `, `with any 2 of "First Trust", "Second Trust" and "Third Trust".`,
		`until they return, it takes any 3 of ` + five + `; or any 2 of ` + five + `, with any one of "Sixth" and "Seventh"; or "Sixth" and "Seventh" together.`,
		`seeing it, it takes any 3 of "First", `,
	}}
	for _, layout := range Layouts[1:] {
		text := string(layout.Template(today))
		if _, err := withParties(t, text); !strings.Contains(fmt.Sprint(err), `"Your Scrutineer" is the template's example`) {
			t.Errorf("%s: %v", layout.Name, err)
		}
		m, err := withParties(t, strings.NewReplacer("Your ", "", " Branch", "", ` Custodian"`, ` Trust"`).Replace(text))
		if err != nil {
			t.Fatal(err)
		}
		t.Log(Collusion(&m))
		for _, want := range wanted[layout.Name] {
			if !strings.Contains(strings.Join(strings.Fields(Collusion(&m)), " "), want) {
				t.Errorf("%s lacks: %s", layout.Name, want)
			}
		}
	}
}

// What the preview says of forks and halts equals a search through the quorums that the board itself accepts.
func TestCoalitionsFitTheBoard(t *testing.T) {
	for _, size := range [][3]int{{1, 1, 1}, {2, 2, 2}, {3, 2, 1}, {3, 2, 3}, {3, 3, 3}, {3, 2, 4}, {5, 3, 7}, {5, 4, 7}, {7, 4, 7}} {
		for _, name := range []string{"", election.PlainQuorum} {
			m := &election.Manifest{Version: election.Version, Replicas: make([]election.Card, size[0]), ReceiptQuorum: size[1], Mixers: make([]election.Card, size[2])}
			m.BoardQuorum = name
			l := limitsOf(m, []organisation{{holds: holdings{replicas: size[0], mixers: size[2], claimTakers: 1, intakes: 1, pageHosts: 1}}})
			q := core.Quorum{Quorum: record.NewQuorum(size[0], size[1], size[2]), Strict: name == ""}
			var sets, quorums []core.Tally
			for i := range (size[0] + 1) * (size[2] + 1) {
				set := core.Tally{Replicas: i % (size[0] + 1), Mixers: i / (size[0] + 1)}
				sets = append(sets, set)
				if q.Enough(core.First, set) {
					quorums = append(quorums, set)
				}
			}
			for _, bad := range sets {
				forks := 2*bad.Replicas > size[0]
				for _, a := range quorums {
					for _, b := range quorums {
						forks = forks || a.Replicas+b.Replicas-size[0] <= bad.Replicas && a.Mixers+b.Mixers-size[2] <= bad.Mixers
					}
				}
				halts := !q.Enough(core.First, core.Tally{Replicas: size[0] - bad.Replicas, Mixers: size[2] - bad.Mixers})
				h := holdings{replicas: bad.Replicas, mixers: bad.Mixers}
				if l.forks(h) != forks || l.halts(h) != halts {
					t.Errorf("%v %q: %+v can fork: %v, and halt: %v", size, name, bad, forks, halts)
				}
			}
		}
	}
}

// A portal's owner can stand in for its registrar online, but cannot sign for papers. A chair has none of these powers.
func TestPortalsAndPaperWidenCoalitions(t *testing.T) {
	m, err := withParties(t, strings.ReplaceAll(string(Layouts[1].Template(today)), `"Your `, `"`)+`chair_decides = true
[paper]
return_address = "1 Quay"
[[sign_in]]
registrar = "Society"
address = "https://codes.example"
portal = "https://portal.example"
portal_owner = "Cloud"
[[group]]
name = "Chair"
roles = ["chair"]`)
	got := strings.Join(strings.Fields(Collusion(&m)), " ")
	for _, want := range []string{
		`who do not, it takes any one of "Society" and "Cloud", with "Scrutineer".`,
		`who do not vote, it takes "Society" and "Scrutineer" together.`,
		`without a winner, by not signing for the paper ballots, it takes any one of "Society" and "Scrutineer".`,
	} {
		if err != nil || !strings.Contains(got, want) || strings.Contains(got, "Chair") {
			t.Errorf("%v: there is no %s in: %s", err, want, got)
		}
	}
}
