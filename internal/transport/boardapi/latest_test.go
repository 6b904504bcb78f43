package boardapi_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
)

func FuzzLatest(f *testing.F) {
	p := electiontest.New(f, electiontest.Config{Replicas: 3})
	good := boardapi.Latest{Challenge: []byte("a challenge")}
	for replica := range 2 {
		good.Words = append(good.Words, boardapi.NewWord(p.Election, replica, p.Key(election.Board, replica).Signing(), good.Challenge, uint32(3+replica)))
	}
	seed, err := json.Marshal(good)
	if err := errors.Join(err, good.Check(p.Election)); err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(bytes.Replace(seed, []byte(`"entries":4`), []byte(`"entries":3`), 1))
	f.Add(bytes.Replace(seed, []byte(`"replica":0`), []byte(`"replica":-1`), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		var latest boardapi.Latest
		accepted := json.Unmarshal(data, &latest) == nil && latest.Check(p.Election) == nil
		if accepted && (latest.Entries() != good.Entries() || !bytes.Equal(latest.Challenge, good.Challenge)) {
			t.Errorf("accepted %s", data)
		}
	})
}

func TestAWordTellsAClassHowManyEntriesAreItsOwn(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{
		Classes:        []election.ClassSpec{{ID: "north", Title: "N", Weight: 1}, {ID: "south", Title: "S", Weight: 1}},
		ContestClasses: map[string][]string{"audit": {"north"}},
	})
	// The opening, two changes to the north's contest, one to a shared contest, and one to the title.
	word := boardapi.NewWord(p.Election, 0, p.Key(election.Board, 0).Signing(), nil, 5, 0, 1, 0, 1, 0, 0, 255, 255)
	latest := boardapi.Latest{Words: []boardapi.Word{word}}
	if got := [3]int{latest.EntriesFor(p.Classes[0]), latest.EntriesFor(p.Classes[1]), latest.EntriesFor(p.Everyone())}; got != [3]int{5, 3, 2} {
		t.Errorf("the counts are %v", got)
	}
	word.Changed[5] = 1
	if word.Answers(p.Election, nil) {
		t.Error("a node can pass a class's change off as another's")
	}
}
