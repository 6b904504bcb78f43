package election_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func FuzzNames(f *testing.F) {
	for _, text := range []string{"mixer:7", "officer", "roll", "voting", strings.Repeat("0f", 32)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		spells := func(value fmt.Stringer, err error) {
			if err == nil && value.String() != text {
				t.Fatalf("%q is a second spelling of %q", text, value)
			}
		}
		spells(election.ParseHash(text))
		spells(election.ParseParty(text))
		spells(election.ParseKind(text))
		var phase election.Phase
		err := phase.UnmarshalText([]byte(text))
		spells(phase, err)
	})
}

// FuzzSignedEntry lets a party sign anything, at any point of an election. Its
// signature takes the entry past the check at which most of FuzzEntry's stop.
func FuzzSignedEntry(f *testing.F) {
	p := electiontest.New(f, electiontest.Config{Suite: election.TestSmall, Members: 2, Custodians: 1})
	p.Open()
	p.Post(p.Agreed(&election.Withdraw{Candidate: 1})...)
	p.Post(p.Agreed(&election.Correct{Number: 1, Place: election.Place{Candidate: 2}, Text: "Bo"})...)
	p.Vote(count.Marks{{1}, {1}, {count.For}})
	p.Post(&election.Removal{Slot: 1}, &election.Removal{Registrar: 1, Slot: 1})
	p.Post(p.State.Proposal().Amend())
	p.Close()
	p.Finish()
	for i, raw := range p.Entries {
		if election.Kind(raw[0]).Author() != "" {
			f.Add(uint8(i), raw[:len(raw)-ed25519.SignatureSize])
		}
	}
	// A checked entry holds its verdict, so each input can replay the log cheaply.
	var log []election.Checked
	whole := election.NewState(p.Election)
	for i := range p.Entries {
		log = append(log, whole.Check(p.Entries[i:i+1])...)
		applyChecked(f, p.Chunks, whole, log[i])
	}
	f.Fuzz(func(t *testing.T, at uint8, body []byte) {
		entry, err := p.Parse(slices.Concat(body, make([]byte, ed25519.SignatureSize)))
		if err != nil {
			return
		}
		author, ok := p.Author(entry)
		if !ok {
			return
		}
		state := election.NewState(p.Election)
		for _, c := range log[:min(int(at), len(log))] {
			applyChecked(t, p.Chunks, state, c)
		}
		raw := p.Election.Sign(entry, p.Key(author.Role, author.Index).Signing())
		size := state.Summary().Size
		outcome := state.Apply(state.Check([][]byte{raw})[0])
		if grown := state.Summary().Size - size; !bytes.HasPrefix(raw, body) || grown > 1 || outcome.Refusal != nil && grown != 0 {
			t.Fatalf("%x grew the log by %d, with the refusal %v", raw, grown, outcome.Refusal)
		}
	})
}

func applyChecked(t testing.TB, chunks chunk.Source, state *election.State, c election.Checked) {
	if refusal := state.Apply(c).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	if roll, ok := c.Entry.(*election.Roll); ok {
		rows, err := chunktest.ReadAll(t.Context(), chunks, roll.Keys)
		if err != nil {
			t.Fatal(err)
		}
		state.LoadRoll(rows)
	}
}

func TestAManifestsListsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	for _, item := range []string{`{},`, `0,`, `"\"]",`} {
		_, err := election.Load([]byte(`{"contests":[`+strings.Repeat(item, 1<<20)+`{}]}`), true)
		if err == nil || !strings.Contains(err.Error(), "it lists more than") {
			t.Errorf("a list of %s: %v", item, err)
		}
	}
	// Commas in text are no items, and the largest ballot is within the limit.
	p := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) {
		m.Contests = nil
		for i := range election.MaxBallotContests {
			c := election.Contest{ID: fmt.Sprint("c", i), Rule: count.Approval, Title: "T", Seats: 1}
			for j := range count.MaxCandidates {
				c.Candidates = append(c.Candidates, election.Candidate{Name: fmt.Sprint(`"[,,,`, j), Statement: "S"})
			}
			m.Contests = append(m.Contests, c)
		}
	}})
	if _, err := election.Load(p.Bytes, true); err != nil {
		t.Error(err)
	}
}
