package election_test

import (
	"fmt"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// constituencies gives a manifest n classes with two contests each.
func constituencies(m *election.Manifest, n int) {
	model := m.Contests[1]
	m.Contests = nil
	for i := range n {
		id := fmt.Sprint("c", i)
		m.ClassList = append(m.ClassList, election.ClassSpec{ID: id, Title: id, Weight: 1, OpenVotes: true})
		for _, body := range []string{"-synod", "-council"} {
			c := model
			c.ID, c.Classes = id+body, []string{id}
			m.Contests = append(m.Contests, c)
		}
	}
}

func TestTheLargestElectionHasCodesAndEntriesForItsLastClass(t *testing.T) {
	m := electiontest.New(t, electiontest.Config{}).Manifest
	constituencies(&m, election.MaxClasses)
	made, err := election.New(m)
	if err != nil {
		t.Fatal(err)
	}
	e, err := election.Load(made.Bytes, true)
	if err != nil {
		t.Fatal(err)
	}
	for _, class := range []int{0, 255, 256, 4095, 4096, election.MaxClasses - 1} {
		code := election.Code{Slot: 7, Class: class, Secret: [election.CodeSecretSize]byte{0xff, 0xff, 0xff}}
		if got, err := e.ParseCode(e.FormatCode(code)); err != nil || got.Class != class || got.Secret[1]&7 != 7 {
			t.Errorf("the code of class %d reads as %+v, %v", class, got, err)
		}
		if row := e.RollRows([]election.Code{code}); election.ReadClass(row[32:]) != class {
			t.Errorf("the row of class %d is %x", class, row)
		}
	}
	if _, err := e.ParseCode(e.FormatCode(election.Code{Class: election.MaxClasses})); err == nil {
		t.Error("a code of a class that does not exist is taken")
	}
	for _, contest := range []int{255, count.MaxContests - 1, election.WholeElection} {
		raw := append(e.Encode(&election.Correct{Number: 1, Place: election.Place{Contest: contest}, Text: "T"}), make([]byte, 64)...)
		if got, err := e.Parse(raw); err != nil || got.(*election.Correct).Contest != contest {
			t.Errorf("the correction in contest %d reads as %+v, %v", contest, got, err)
		}
	}
}

func TestAManifestPastALimitIsRefused(t *testing.T) {
	base := electiontest.New(t, electiontest.Config{}).Manifest
	for want, edit := range map[string]func(*election.Manifest){
		"5001 classes, and the limit is 5000": func(m *election.Manifest) { constituencies(m, 5001) },
		"10002 contests, and the limit":       func(m *election.Manifest) { constituencies(m, 5001) },
		"102 contests, and the limit is 100":  func(m *election.Manifest) { constituencies(m, 51); m.Version = 6 },
		"256 with paper ballots":              func(m *election.Manifest) { constituencies(m, 257); m.ReturnAddress = "Here" },
		"each member would vote in more than 100": func(m *election.Manifest) {
			constituencies(m, 51)
			m.ClassList = nil
			for i := range m.Contests {
				m.Contests[i].Classes = nil
			}
		},
	} {
		m := base
		edit(&m)
		if _, err := election.New(m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %.200v, want %q", err, want)
		}
	}
}
