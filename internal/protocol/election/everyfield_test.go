package election_test

import (
	"fmt"
	"reflect"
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
	cryptotest.SetGlobalRandom(t, 1)
	e := electiontest.New(t, electiontest.Config{
		Version: 2,
		Suite:   election.Production, Custodians: 3,
		Classes: []election.ClassSpec{{ID: "a", Title: "A", Weight: 2, OpenVotes: true}, {ID: "b", Title: "B", Weight: 1}},
		Edit: func(m *election.Manifest) {
			m.Introduction, m.Logo, m.TimeZone = "Have <your> say & \"more\".\n", election.Hash{1}, "Europe/London"
			m.Translations = map[string]map[string]string{"es": {m.Title: "Elección"}}
			m.Mail = map[string]map[string]string{"cy": {"greeting": "Annwyl {name},"}}
			m.Contests = []election.Contest{
				{ID: "chair", Rule: count.Approval, Title: "Chair", Text: "Choose one.", Classes: []string{"a"}, Seats: 1, Shuffle: true,
					Candidates: []election.Candidate{{Name: "Alder", Statement: "Tall.", Photo: election.Hash{2}}, {Name: "Birch"}}},
				{ID: "rules", Rule: count.Motion, Title: "Rules", Text: "That we meet.", Classes: []string{"b"}, Majority: "2/3", Quorum: "10%"},
			}
		},
	}).Election
	for _, part := range []any{election.Manifest{}, election.ClassSpec{}, election.Contest{}, election.Candidate{}} {
		for field := range reflect.TypeOf(part).Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); !strings.Contains(string(e.Bytes), fmt.Sprintf("%q:", name)) {
				t.Errorf("the vector lacks the field %s", name)
			}
		}
	}
	vectortest.Pin(t, vectorsDir+"v2/every-field.json", map[string]string{
		"about": "A good manifest that uses every optional field, and its identity.", "manifest": string(e.Bytes), "election": e.ID.String(),
	})
}
