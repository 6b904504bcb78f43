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
