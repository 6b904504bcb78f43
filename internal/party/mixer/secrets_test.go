package mixer

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/testkit/electiontest"
)

func TestASeedServesOneStatement(t *testing.T) {
	type statement struct {
		sealer
		election election.Election
		jointKey [2]group.Element
		parts    [2]shuffle.Part
		election.Attempt
	}
	derive := func(s statement) seed {
		stack := &election.Stack{Partition: shuffle.NewPartition(s.parts[:])}
		derived, err := s.seed(&verifier.Mix{Election: &s.election, Keys: &election.Keys{Ballot: s.jointKey[:]}, Stack: stack}, s.Attempt)
		if err != nil {
			t.Fatal(err)
		}
		return derived
	}
	keys := t.TempDir()
	reopen := func() sealer {
		opened, err := openSealer(keys, election.Hash{})
		if err != nil {
			t.Fatal(err)
		}
		return opened
	}
	first := statement{sealer: reopen(), election: *electiontest.New(t, electiontest.Config{}).Election}
	first.election.Boxes = append(first.election.Boxes, first.election.Boxes[0])
	own := derive(first)
	first.sealer, first.Sealed = reopen(), own.name()
	if derive(first) != own {
		t.Fatal("a restart gave another seed")
	}
	for name, change := range map[string]func(*statement){
		"sealing key": func(s *statement) { s.key[0]++ },
		"election":    func(s *statement) { s.election.ID[0]++ },
		"joint key":   func(s *statement) { s.jointKey[1][0]++ },
		"mixer":       func(s *statement) { s.Mixer++ },
		"number":      func(s *statement) { s.Number++ },
		"box":         func(s *statement) { s.Box++ },
		"partition":   func(s *statement) { s.parts[0].Count++ },
		"position":    func(s *statement) { s.Position++ },
		"input":       func(s *statement) { s.Input[0]++ },
		"row count":   func(s *statement) { s.Rows++ },
	} {
		other := first
		change(&other)
		if derived := derive(other); derived == own || bytes.Equal(derived.name(), own.name()) {
			t.Errorf("another %s has the same seed or name", name)
		}
	}
}

// A proof against a list that whoever writes to the data folder has chosen could show where a row went.
func TestAStoredOutputIsBelievedOnlyForItsOwnSeed(t *testing.T) {
	stored, output := steps(t.TempDir()), election.Hash{1}
	stored.rememberOutput(seed{1}, output)
	if stored.recallOutput(seed{1}) != output || stored.recallOutput(seed{2}) != (election.Hash{}) {
		t.Error("the step does not belong to its own seed alone")
	}
	for _, bare := range [][]byte{output[:], output[:5]} {
		stored.Put(outputStep, bare)
		if stored.recallOutput(seed{1}) != (election.Hash{}) {
			t.Error("a step without its MAC was believed")
		}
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
