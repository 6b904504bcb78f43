package election_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

var pileOf = electiontest.Pile

// sealedPoll is open, with a hold, paper ballots and a chair. Slot 0 has voted, slot 1 has only claimed, and slot 7 is struck.
func sealedPoll(t *testing.T, version int, suite string) *story {
	s := &story{Poll: electiontest.New(t, electiontest.Config{
		Version: version, Suite: suite, Members: 10, Mixers: 1, Issuers: 1, Replicas: 1, Chairs: 1,
		Classes: []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}},
		Contests: []count.Contest{
			{ID: "board", Rule: count.ScottishSTV, Seats: 1, Candidates: 3}, {ID: "audit", Rule: count.Approval, Seats: 2, Candidates: 3},
			{ID: "merger", Rule: count.Motion}, {ID: "fees", Rule: count.Motion},
		},
		Edit: func(m *election.Manifest) {
			electiontest.TakePaper(m)
			m.HeldUntil = m.Closes + 1
		},
	})}
	s.Open()
	s.Post(&election.Removal{Slot: 7}, &election.Removal{Registrar: 1, Slot: 7})
	s.Post(s.State.Proposal().Amend())
	s.Vote(count.Marks{{1}, {1}, {count.LeftToChair}, {}})
	s.Post(s.NewVoters(1)[0].Claim)
	return s
}

func tellSeal(t *testing.T, version int, suite string) *story {
	s := sealedPoll(t, version, suite)
	s.refuse("L3 a mark during the poll", election.TooEarly, &election.Marks{Number: 1, Slots: []int{2}})
	s.refuse("L3 unseal during the poll", election.TooEarly, &election.Unseal{})
	s.refuse("U9 a direction in no motion", election.Malformed, &election.Direction{Option: count.For})
	s.refuse("U9 a direction to the chair", election.Malformed, &election.Direction{Contest: 2, Option: count.LeftToChair})
	s.refuseRaw("L4 a direction by the officer", election.Forged, s.Election.Sign(&election.Direction{Contest: 2, Option: count.For}, s.Key(election.Officer, 0).Signing()))
	s.Post(&election.Direction{Contest: 2, Option: count.For})
	s.refuse("L2 a second direction", election.Taken, &election.Direction{Contest: 2, Option: count.Against})
	s.Close()
	s.tellMarks()
	s.tellPapers()
	shares := election.Blob{Rows: 1, RowSize: 32}
	s.refuse("U1 a digest of shares under the seal", election.TooEarly, &election.SharesDigest{})
	s.refuse("U1 a decryption under the seal", election.TooEarly, &election.Decryption{Number: 1, Shares: shares})
	s.refuse("U1 a result under the seal", election.TooEarly, &election.Result{})
	s.Post(&election.Unseal{})
	s.refuse("U10 a direction after the unsealing", election.TooLate, &election.Direction{Contest: 3, Option: count.For})
	s.Post(&election.SharesDigest{}, &election.Decryption{Number: 1, Shares: shares}, &election.Result{})
	s.note()
	return s
}

// tellMarks leaves slots 2 and 4 marked. Only one registrar lists slot 6.
func (s *story) tellMarks() {
	marks := func(class int, slots ...int) *election.Marks {
		return &election.Marks{Number: 1, Class: class, Slots: slots}
	}
	s.refuse("U3 marks skip a number", election.OutOfOrder, &election.Marks{Number: 2, Slots: []int{2}})
	s.refuse("U4 no slot", election.Malformed, marks(0))
	s.refuse("U4 a slot twice in one entry", election.Malformed, marks(0, 2, 2))
	s.refuse("U5 a member who voted online", election.TooLate, marks(0, 0, 2))
	s.refuse("U5 a member who only claimed", election.TooLate, marks(1, 1))
	s.refuse("U5 a struck slot", election.NotOnRoll, marks(1, 7))
	s.refuse("U5 a slot past the roll", election.NotOnRoll, marks(0, 10))
	s.refuse("U5 another class", election.Forged, marks(1, 2))
	s.Mark(2, 4)
	s.refuse("U4 a slot again", election.OutOfOrder, &election.Marks{Number: 2, Slots: []int{4, 6}})
	none := &election.Papers{}
	s.Attest(none)
	s.Post(&election.Marks{Number: 2, Slots: []int{6}})
	s.refuse("U6 papers that were attested before the last marks", election.OutOfOrder, none)
}

func (s *story) tellPapers() {
	refuse := func(name string, reason election.Reason, piles ...election.Pile) {
		papers := &election.Papers{Piles: piles}
		s.Attest(papers)
		s.refuse(name, reason, papers)
	}
	refuse("U7 an empty pile", election.Malformed, pileOf(0, 0, 1))
	refuse("U7 no such contest", election.Malformed, pileOf(4, 1, 1))
	refuse("U7 no such candidate", election.Malformed, pileOf(0, 1, 4))
	refuse("U7 a candidate twice", election.Malformed, pileOf(0, 1, 1, 1))
	refuse("U7 spoiled and marked", election.Malformed, pileOf(0, 1, 0, 1))
	refuse("U7 too many crosses", election.Malformed, pileOf(1, 1, 1, 2, 3))
	refuse("U7 crosses out of order", election.Malformed, pileOf(1, 1, 2, 1))
	refuse("U7 piles out of order", election.Malformed, pileOf(0, 1, 1, 2), pileOf(0, 1, 1))
	refuse("U7 a pile twice", election.Malformed, pileOf(0, 1, 1), pileOf(0, 1, 1))
	refuse("U8 three papers for two marks", election.TooLarge, pileOf(0, 1), pileOf(0, 2, 1))

	last := &election.Papers{Piles: []election.Pile{pileOf(0, 1, 2, 1), pileOf(1, 1, 1, 2), pileOf(2, 2, count.LeftToChair)}}
	first := &election.Papers{Next: s.PapersHash(last), Piles: []election.Pile{pileOf(0, 1, count.SpoiledMark)}}
	s.refuse("U3 an attestation skips a number", election.OutOfOrder, &election.Attest{Number: 99})
	s.Post(&election.Attest{Number: 12, Papers: s.PapersHash(first)})
	s.refuse("U6 papers that one registrar has not attested", election.OutOfOrder, first)
	s.refuse("U2 unseal before any papers", election.TooEarly, &election.Unseal{})
	s.Attest(first)
	s.Post(first)
	s.refuse("U2 unseal before the last papers", election.TooEarly, &election.Unseal{})
	s.refuse("U6 other papers than those that were named", election.OutOfOrder, &election.Papers{})
	s.refuse("U3 a mark after papers", election.TooLate, &election.Marks{Registrar: 1, Number: 2, Slots: []int{6}})
	s.refuse("U3 an attestation after papers", election.TooLate, &election.Attest{Number: 14})
	s.Post(last)
	s.refuse("U6 papers after the last", election.OutOfOrder, &election.Papers{Next: election.Hash{1}})
}

func TestSealVectors(t *testing.T) {
	const name = "v5/unsealing.json"
	if flag.Lookup("update").Value.String() == "true" {
		s := tellSeal(t, 5, election.Production)
		vectortest.Pin(t, vectorsDir+name, vectors{
			About:    "As v2/log.json, for an election with a held result, paper ballots and a chair.",
			Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
			BadManifests: map[string]edit{
				"M1 as version 4":              {Old: `"version": 5`, New: `"version": 4`},
				"M24 held until the close":     {Old: `"held_until": 1800003601`, New: `"held_until": 1800003600`},
				"M25 the chair in an election": {Old: "   ]\n  },", New: "   ],\n   \"chair_decides\": true\n  },"},
			},
			Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
		})
	}
	checkVectors(t, name)
}

func FuzzSealEntry(f *testing.F) { fuzzEntry(f, "v5/unsealing.json") }

// An election that asks for no seal has none of its entries, and waits for none.
func TestNoSealUnasked(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	p.Open()
	p.Close()
	for _, entry := range []election.Entry{&election.Unseal{}, &election.Marks{Number: 1, Slots: []int{1}}, &election.Attest{Number: 1}, &election.Papers{}} {
		if _, err := p.Parse(p.Sign(entry)); err == nil {
			t.Errorf("it has a %s entry", entry.Kind())
		}
	}
	p.Finish()
}

// A mixer that restarts after the close has no roll, and saved its note at any time before the unsealing.
func TestResumeUnderTheSeal(t *testing.T) {
	s := tellSeal(t, election.Version, election.TestSmall)
	poll, _ := s.State.ClosedPoll()
	resumed, err := election.Resume(s.Election, poll)
	if err != nil || !resumed.Summary().Sealed || resumed.Summary().OnPaper != 0 {
		t.Fatalf("it resumes as %+v: %v", resumed.Summary(), err)
	}
	for _, c := range resumed.Check(s.Entries[poll.Summary.Size:]) {
		if refusal := resumed.Apply(c).Refusal; refusal != nil {
			t.Fatal(refusal)
		}
	}
	if got, want := resumed.Summary(), s.State.Summary(); got != want || got.OnPaper != 2 || got.Claims != 2 {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// A mixer that was down at the close saves its note only after the chair has directed at the meeting. The log then gives it that direction again.
func TestResumeAfterALateDirection(t *testing.T) {
	s := sealedPoll(t, election.Version, election.TestSmall)
	s.Post(&election.Direction{Contest: 3, Option: count.Against})
	s.Close()
	s.Post(&election.Direction{Contest: 2, Option: count.For})
	poll, _ := s.State.ClosedPoll()
	resumed, err := election.Resume(s.Election, poll)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range resumed.Check(s.Entries[poll.Summary.Size:]) {
		refusal := resumed.Apply(c).Refusal
		if refusal != nil {
			t.Fatal(refusal)
		}
	}
	if got := resumed.Facts().Directions; got[2] != count.For || got[3] != count.Against {
		t.Errorf("the directions are %v", got)
	}
}

// Papers that need several entries are held to the order and to the marks across all of them.
func TestManyPapers(t *testing.T) {
	const members = 3000
	p := electiontest.New(t, electiontest.Config{
		Members: members, Edit: electiontest.TakePaper, Contests: []count.Contest{{ID: "board", Rule: count.Meek, Seats: 2, Candidates: 20}},
	})
	p.Open()
	p.Close()
	random := rand.New(rand.NewPCG(1, 2))
	var slots []int
	var piles []election.Pile
	for slot := range members {
		slots = append(slots, slot)
		piles = append(piles, pileOf(0, 1, slices.DeleteFunc(random.Perm(21), func(option int) bool { return option == 0 })...))
	}
	slices.SortFunc(piles, election.ComparePiles)
	admits := func(marks int, piles []election.Pile) bool {
		trail := p.NewPaperTrail([]election.Entry{&election.Marks{Slots: slots[:marks]}, &election.Marks{Registrar: 1, Slots: slots[:marks]}})
		return trail.Admits(p.NewPapers(piles)) == nil
	}
	swapped, cut := slices.Clone(piles), len(p.NewPapers(piles)[0].Piles)
	slices.Reverse(swapped[cut-1 : cut+1])
	if !admits(members, piles) || admits(members-1, piles) || admits(members, swapped) {
		t.Error("the trial admits wrong papers, or refuses right ones")
	}
	p.Mark(slots...)
	p.PostPapers(piles...)
	p.Post(&election.Unseal{})
	if got := p.Expected().Contests[0].Valid; got != members {
		t.Errorf("%d papers are counted", got)
	}
}
