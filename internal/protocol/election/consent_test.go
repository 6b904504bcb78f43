package election_test

import (
	"encoding/binary"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// tellVersion3 is a poll in which the officer tries to change the paper without the registrars,
// and a voter gives wrong roots.
func tellVersion3(t *testing.T, suite string) *story {
	s := &story{Poll: electiontest.New(t, electiontest.Config{Version: 3, Suite: suite, Members: 3, Mixers: 1})}
	var corrections []election.Entry
	rename := func(candidate int, name string) *election.Correct {
		return &election.Correct{Number: len(corrections) + 1, Place: election.Place{Candidate: candidate}, Text: name}
	}
	correct := func(x *election.Correct) {
		s.Post(x)
		corrections = append(corrections, x)
	}
	agree := func(change election.Entry, registrars ...int) {
		for _, i := range registrars {
			s.Post(&election.Consent{Registrar: i, Change: s.ChangeHash(change, corrections)})
		}
	}
	s.Open()
	correct(rename(1, "Ann"))
	s.Post(&election.Withdraw{Contest: 1, Candidate: 3})
	s.breakRoots()

	withdraw := &election.Withdraw{Candidate: 4}
	s.refuse("O11 withdrawal by the officer alone", election.OutOfOrder, withdraw)
	agree(withdraw, 1)
	s.refuse("L2 consent given twice", election.Taken, &election.Consent{Registrar: 1, Change: s.ChangeHash(withdraw, nil)})
	s.refuse("O11 withdrawal with one registrar of two", election.OutOfOrder, withdraw)
	agree(withdraw, 0)
	s.refuse("O11 withdrawal of another candidate", election.OutOfOrder, &election.Withdraw{Candidate: 3})
	s.Post(withdraw)

	agree(rename(2, "Bo"), 0, 1)
	agree(rename(3, "Cy"), 0, 1)
	s.refuse("O11 correction to another text", election.OutOfOrder, rename(2, "Bob"))
	correct(rename(3, "Cy"))
	correct(rename(2, "Bo"))
	agree(rename(2, "Bob"), 0, 1)
	correct(rename(2, "Bob"))
	s.refuse("O11 an old consent used again", election.OutOfOrder, rename(2, "Bo"))

	s.Post(&election.LastCall{Deadline: s.Closes})
	s.refuse("O11 names swapped with an invisible character", election.OutOfOrder, rename(2, "Ann\u200b"))
	s.Post(&election.Close{Deadline: s.Closes})
	s.refuse("L3 consent after the close", election.TooLate, &election.Consent{})
	return s
}

func TestChangeAfterABallotNeedsEveryRegistrar(t *testing.T) {
	s := tellVersion3(t, election.Production)
	state, rolls := election.NewState(s.Election), s.Rolls()
	for _, step := range s.steps {
		checked := state.Check([][]byte{step.Entry})[0]
		if got := state.Apply(checked).Refusal; (got == nil) != (step.Refusal == "") || got != nil && got.Reason != step.Refusal {
			t.Errorf("%s: got the refusal %v, want %q", step.Name, got, step.Refusal)
		}
		if roll, ok := checked.Entry.(*election.Roll); ok {
			state.LoadRoll(rolls[roll.Keys.Index.String()])
		}
	}
}

func TestRegistrarCannotFillTheLogWithConsents(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	p.Post(&election.Start{})
	signature := make([]byte, 64)
	for i := 0; i <= election.MaxConsents; i++ {
		var x election.Consent
		binary.BigEndian.PutUint32(x.Change[:], uint32(i))
		refusal := p.State.Apply(p.Vouch(append(p.Encode(&x), signature...))).Refusal
		if (refusal != nil) != (i == election.MaxConsents) {
			t.Fatalf("consent %d: %v", i+1, refusal)
		}
	}
}
