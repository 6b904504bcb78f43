package join

import (
	"errors"
	"io"
	"os"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
)

// joined returns the seat of a role that has taken every step under some manifest, and has no key.
func joined(t *testing.T, role election.Role) Seat {
	progress, err := OpenProgress(FolderOf(role))
	if err != nil {
		t.Fatal(err)
	}
	progress.Steps = Steps{Role: role, Election: election.Hash{1}, Done: true}
	if err := errors.Join(progress.Save(), progress.Close()); err != nil {
		t.Fatal(err)
	}
	return Seat{Role: role, Dir: FolderOf(role)}
}

func TestASecondManifestHasItsOwnSteps(t *testing.T) {
	t.Chdir(t.TempDir())
	seats, err := (&Config{Seats: []Seat{joined(t, election.Custodian)}}).begin()
	if err != nil {
		t.Fatal(err)
	}
	second := clustertest.New(t, electiontest.Config{})
	if err := errors.Join(seats[0].store(second.Election, second.Network), release(seats)); err != nil || seats[0].progress.Done {
		t.Errorf("got %v, and the steps %+v", err, seats[0].progress.Steps)
	}
}

func TestAGroupLeavesAnotherPartysElectionInItsFolderAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	const others = "the manifest of last year's officer"
	if err := errors.Join(partykey.Generate("Officer").Save(setup.Files.KeyDir), os.WriteFile(setup.Files.Manifest, []byte(others), 0o600)); err != nil {
		t.Fatal(err)
	}
	seats, err := (&Config{Seats: []Seat{joined(t, election.Custodian)}}).begin()
	if err != nil {
		t.Fatal(err)
	}
	own := clustertest.New(t, electiontest.Config{})
	if err := errors.Join(seats[0].store(own.Election, own.Network), release(seats)); err != nil {
		t.Fatal(err)
	}
	if kept, err := os.ReadFile(setup.Files.Manifest); string(kept) != others {
		t.Errorf("the manifest is now %.40q, %v", kept, err)
	}
}

func TestAGroupGoesOnWithoutAMixerThatIsErased(t *testing.T) {
	t.Chdir(t.TempDir())
	var warned error
	c := &Config{Seats: []Seat{joined(t, election.Mixer)}, Comparison: setup.Comparison{Messages: io.Discard}, Warn: func(err error) { warned = err }}
	if err := c.Run(t.Context()); err != nil || warned == nil {
		t.Errorf("got %v, and the warning %v", err, warned)
	}
}
