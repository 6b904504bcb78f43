package mixer

import (
	"os"
	"strings"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

func TestASealedSeedOpensForOneStatement(t *testing.T) {
	type statement struct {
		election election.Election
		jointKey [2]group.Element
		parts    [2]shuffle.Part
		election.Attempt
	}
	context := func(s statement) []byte {
		stack := &election.Stack{Partition: shuffle.NewPartition(s.parts[:])}
		return seedContext(&verifier.Mix{Election: &s.election, Keys: &election.Keys{Ballot: s.jointKey[:]}, Stack: stack}, s.Attempt)
	}
	sealer, err := openSealer(t.TempDir(), election.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	first := statement{election: *electiontest.New(t, electiontest.Config{}).Election}
	first.election.Boxes = append(first.election.Boxes, first.election.Boxes[0])
	first.Sealed = sealer.seal([]byte("seed"), context(first))
	if seed, _ := sealer.open(first.Sealed, context(first)); string(seed) != "seed" {
		t.Fatalf("its own statement opened %q", seed)
	}
	for name, change := range map[string]func(*statement){
		"election":  func(s *statement) { s.election.ID[0]++ },
		"joint key": func(s *statement) { s.jointKey[1][0]++ },
		"mixer":     func(s *statement) { s.Mixer++ },
		"number":    func(s *statement) { s.Number++ },
		"box":       func(s *statement) { s.Box++ },
		"partition": func(s *statement) { s.parts[0].Count++ },
		"position":  func(s *statement) { s.Position++ },
		"input":     func(s *statement) { s.Input[0]++ },
		"row count": func(s *statement) { s.Rows++ },
	} {
		other := first
		change(&other)
		if _, ok := sealer.open(first.Sealed, context(other)); ok {
			t.Errorf("the seed opened for another %s", name)
		}
	}
}

// A proof against a list that whoever writes to the data folder has chosen could show where a row went.
func TestAStoredOutputIsBelievedOnlyForItsOwnAttempt(t *testing.T) {
	sealer, err := openSealer(t.TempDir(), election.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	b, output := &stack{mixer: &mixer{node: &node.Node{DataDir: t.TempDir()}, sealer: sealer}}, election.Hash{1}
	own, other := &election.Attempt{Number: 1, Sealed: []byte{1}}, &election.Attempt{Number: 1, Sealed: []byte{2}}
	b.rememberOutput(own, output)
	if b.recallOutput(own) != output || b.recallOutput(other) != (election.Hash{}) {
		t.Error("the step does not belong to its own seed alone")
	}
	b.steps(stepsName(own)).Put(outputStep, output[:])
	if b.recallOutput(own) != (election.Hash{}) {
		t.Error("a step that is not sealed was believed")
	}
}

func TestLaterSealingKeyIsNotCalledDamaged(t *testing.T) {
	keys := t.TempDir()
	if err := os.WriteFile(sealingPath(keys, election.Hash{}), []byte(`{"version": 2}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := openSealer(keys, election.Hash{}); err == nil || !strings.Contains(err.Error(), "has version 2") {
		t.Errorf("got %v", err)
	}
}
