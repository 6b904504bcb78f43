package election_test

import (
	"slices"
	"strings"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// federation has three boxes. Slot i is in class i mod 3.
func federation(suite string) electiontest.Config {
	return electiontest.Config{
		Version: 2, Suite: suite, Members: 57, Mixers: 2,
		Classes: []election.ClassSpec{
			{ID: "north", Title: "North", Weight: 1}, {ID: "south", Title: "South", Weight: 1},
			{ID: "societies", Title: "Societies", Weight: 250, OpenVotes: true},
		},
		ContestClasses: map[string][]string{"audit": {"north"}},
		Edit: func(m *election.Manifest) {
			m.TimeZone = "Europe/London"
			m.Contests[2].Majority = "2/3"
			m.Contests[2].Quorum = "10%"
			m.Translations = map[string]map[string]string{"es": {"Candidate 3": "Tercera"}}
		},
	}
}

// tellFederation is an election in which every rule that version 2 adds is broken once.
func tellFederation(t *testing.T, suite string) *story {
	s := &story{Poll: electiontest.New(t, federation(suite))}
	s.Post(&election.Start{})
	s.generateClassKeys(t)
	s.approveOneRoll()
	voters := s.NewVoters(69)
	s.voteByClass(t, voters)
	s.amendRoll(voters)
	s.changePaper()

	// The north has a claim to spare, and the societies have none.
	s.Post(voters[3].Claim, s.ballot(voters[5]))
	s.Post(&election.LastCall{Deadline: s.Closes})
	s.refuse("L24 end at another deadline", election.OutOfOrder, &election.End{Deadline: s.Closes + 1})
	later := s.Closes + 60
	s.Post(&election.End{Deadline: s.Closes}, &election.Extend{Deadline: later}, voters[6].Claim)
	s.refuse("L2 last call at the old deadline", election.Taken, &election.LastCall{Deadline: s.Closes})
	s.refuse("L3 close after an extension", election.TooEarly, &election.Close{Deadline: s.Closes})
	s.Post(&election.LastCall{Deadline: later})
	s.refuse("L24 close at the old deadline", election.OutOfOrder, &election.Close{Deadline: s.Closes})
	s.refuse("L3 removal after the last call", election.TooLate, &election.Removal{Slot: 13})
	s.refuse("L3 amend after the last call", election.TooLate, s.State.Proposal().Amend())
	s.Post(&election.Withdraw{Contest: 1, Candidate: 1}, &election.Close{Deadline: later})
	s.refuse("L3 extension after the close", election.TooLate, &election.Extend{Deadline: later + 60})
	s.refuse("L3 withdrawal after the close", election.TooLate, &election.Withdraw{Candidate: 1})
	s.refuse("L3 correction after the close", election.TooLate, &election.Correct{Number: 4, Text: "Late"})
	s.refuse("C8 result over an excess ballot", election.OutOfOrder, &election.Result{})
	s.note()
	return s
}

func (s *story) ballot(v electiontest.Voter) *election.Ballot {
	return s.NewBallot(v, s.PackFor(s.Classes[v.Claim.Class], count.Marks{{2, 1}, {3}, {count.For}}), group.RandomScalar())
}

func (s *story) generateClassKeys(t *testing.T) {
	deal, err := s.NewDeal(0, 1, [32]byte{1})
	if err != nil {
		t.Fatal(err)
	}
	s.refuse("L1 no such class", election.Malformed, &election.Deal{Class: 3, Deal: deal.Deal})
	s.refuse("L5 one class's deal for another", election.Forged, &election.Deal{Class: 2, Deal: deal.Deal})
	s.refuse("E1 hold without custodians", election.OutOfOrder, &election.EscrowConfirm{Holder: election.Party{Role: election.Mixer}})
	s.PostIssuerKeys()
	for _, mixer := range s.AllMixers() {
		s.Post(s.NewMixerKey(mixer, s.MixerSecrets(mixer)), s.NewBackup(mixer, s.MixerSecrets(mixer)))
	}
}

// listWith lists slots as every registrar, each of whom gives the first slot its own one of classes.
func (s *story) listWith(first, n int, classes ...byte) {
	for registrar, class := range classes {
		roll := s.NewRoll(registrar, first, n)
		rows := s.Read(roll.Keys)
		rows[group.ElementSize] = class
		roll.Keys = s.Write(s.RollRowSize(), rows)
		s.Post(roll)
	}
}

func (s *story) approveOneRoll() {
	s.PostRoll()
	s.refuse("C7 a box of 19 members", election.OutOfOrder, s.State.Proposal().Approve())
	s.listWith(57, 8, 0, 1)
	earlier := s.State.Proposal().Approve()
	s.Post(s.NewRoll(0, 65, 1), s.NewRoll(1, 65, 1), &election.Strike{Slot: 64})
	s.refuse("O1 another roll of the same size", election.OutOfOrder, earlier)
	miscounted := s.State.Proposal().Approve()
	miscounted.Members++
	s.refuse("O1 another number of members", election.OutOfOrder, miscounted)
	s.refuse("L3 removal before the approval", election.TooEarly, &election.Removal{Slot: 9})
	s.Post(s.State.Proposal().Approve())
	s.refuse("L3 strike after the approval", election.TooLate, &election.Strike{Slot: 9})
	s.Post(&election.Open{})
}

// privateKeys are the keys that issuers and a fork could show one voter of the first class.
func (s *story) privateKeys(t *testing.T) *election.ClassKeys {
	var entries [][]byte
	for _, n := range s.State.Notices(0) {
		if x, ok := n.Entry.(*election.Confirm); ok && x.Class == 1 {
			entries = append(entries, s.Sign(&election.Confirm{Issuer: x.Issuer, Joint: x.Joint, Shares: x.Shares}))
		} else if n.Entry.Kind() == election.KindMixerKey {
			entries = append(entries, s.Sign(n.Entry))
		}
	}
	keys, err := s.ClassKeysFrom(entries, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	return keys.Class(0)
}

func (s *story) voteByClass(t *testing.T, voters []electiontest.Voter) {
	north, south, society := voters[0], voters[1], voters[2]
	keys, private := s.State.Keys(), s.privateKeys(t)
	claimUnder := func(keys *election.ClassKeys, slot int) *election.Claim {
		claim, err := keys.NewClaim(s.Codes(slot), voters[slot].Claim.Blinded, election.ClaimTerms{})
		if err != nil {
			t.Fatal(err)
		}
		return claim
	}
	s.refuse("C5 claim in a heavier class", election.Forged, claimUnder(keys.Class(2), 1))
	s.refuse("L16 claim under a private issuers' key", election.Forged, claimUnder(private, 0))
	s.refuse("L14 disputed slot", election.NotOnRoll, voters[57].Claim)
	s.Post(north.Claim, south.Claim, society.Claim)

	promoted := south
	promoted.Claim = society.Claim
	s.refuse("L20 credential of another class", election.Forged, s.ballot(promoted))
	// Both of the north's boxes are one element wide, so one ciphertext fits either.
	r := group.RandomScalar()
	row := s.NewBallot(south, s.PackFor(s.Classes[1], make(count.Marks, 3)), r).Ciphertext
	sealed := func(keys *election.ClassKeys, second []byte) *election.Ballot {
		return keys.NewBallot(north.Credential, &north.Secret, north.Signature, slices.Concat(row, second), r, r)
	}
	s.refuse("L19 ballot under a private issuers' key", election.Forged, sealed(private, row))
	s.refuse("L19 second ciphertext copied", election.Forged, sealed(keys.Class(0), s.ballot(society).Ciphertext))
	s.refuse("L18 identity in the second ciphertext", election.Forged, sealed(keys.Class(0), slices.Concat(row[:32], make([]byte, 32))))
	widened := s.Sign(s.ballot(north))
	widened[1] = 1
	s.refuseRaw("L1 a box that the class lacks", election.Malformed, widened)
	s.Post(sealed(keys.Class(0), row), s.ballot(south), s.ballot(society))
}

func (s *story) amendRoll(voters []electiontest.Voter) {
	s.refuse("O2 removal of a claimed slot", election.TooLate, &election.Removal{Slot: 0})
	s.refuse("O2 removal past the roll", election.NotOnRoll, &election.Removal{Slot: 66})
	s.Post(&election.Removal{Slot: 9}, s.NewRoll(0, 66, 2))
	s.refuse("L2 one registrar's removal twice", election.Taken, &election.Removal{Slot: 9})
	s.refuse("O3 adds for one registrar", election.OutOfOrder, &election.Amend{Added: 2, Roll: s.State.Proposal().Roll})
	s.refuse("O3 strikes for one registrar", election.OutOfOrder, &election.Amend{Struck: 1, Roll: s.State.Proposal().Roll})
	s.Post(&election.Removal{Registrar: 1, Slot: 9}, s.NewRoll(1, 66, 2), &election.Removal{Slot: 10}, &election.Removal{Registrar: 1, Slot: 10})
	s.refuse("L14 added without the officer", election.NotOnRoll, voters[66].Claim)
	stale := s.State.Proposal().Amend()
	s.Post(voters[10].Claim, s.ballot(voters[10]))
	s.refuse("O4 strikes a member who has since claimed", election.OutOfOrder, stale)
	s.listWith(68, 1, 3, 3)
	s.refuse("O4 another roll's hash", election.OutOfOrder, &election.Amend{Added: 2, Struck: 1, Roll: stale.Roll})
	s.Post(s.State.Proposal().Amend())
	s.refuse("L14 struck by amendment", election.NotOnRoll, voters[9].Claim)
	s.refuse("L14 added in a class that does not exist", election.NotOnRoll, voters[68].Claim)
	s.Post(voters[66].Claim, s.ballot(voters[66]), &election.Removal{Slot: 12})
}

func (s *story) changePaper() {
	s.refuse("O5 withdrawal of candidate 0", election.Malformed, &election.Withdraw{})
	s.refuse("O5 withdrawal from a motion", election.Malformed, &election.Withdraw{Contest: 2, Candidate: 1})
	s.Post(&election.Withdraw{Candidate: 4})
	s.refuse("L2 withdrawn twice", election.Taken, &election.Withdraw{Candidate: 4})

	name := func(number, candidate int, language, text string) *election.Correct {
		return &election.Correct{Number: number, Place: election.Place{Candidate: candidate}, Language: language, Text: text}
	}
	s.refuse("O6 a fifth candidate", election.Malformed, name(1, 5, "", "New"))
	s.refuse("O6 the election has no text", election.Malformed, &election.Correct{Number: 1, Place: election.Place{Contest: election.WholeElection, Long: true}})
	s.refuse("O7 skips a number", election.OutOfOrder, name(2, 1, "", "Ann"))
	s.refuse("O9 empty name", election.Malformed, name(1, 1, "", " "))
	s.refuse("O9 name that is not UTF-8", election.Malformed, name(1, 1, "", "Ann\xff"))
	s.refuse("O9 no such language", election.Malformed, name(1, 1, "fr", "Anne"))
	s.refuse("O10 another's name", election.OutOfOrder, name(1, 1, "", "candidate-2"))
	s.refuse("O10 another's translated name", election.OutOfOrder, name(1, 1, "es", "Tercera"))
	s.Post(name(1, 1, "", "Ann"), name(2, 1, "es", "Ana"), &election.Correct{Number: 3, Place: election.Place{Contest: 2, Long: true}, Text: "That we\nmerge."})
	s.refuse("O10 swap by way of a third name", election.OutOfOrder, name(4, 2, "", "Candidate 1"))
	s.refuse("O10 another's corrected name", election.OutOfOrder, name(4, 2, "", "ANA"))
}

// badFederations are edits that break one of version 2's rules and keep the manifest's encoding.
var badFederations = map[string]edit{
	"M1 later version":         {Old: `"version": 2`, New: `"version": 999`},
	"M1 classes in version 1":  {Old: `"version": 2`, New: `"version": 1`},
	"M1 no time zone":          {Old: " \"time_zone\": \"Europe/London\",\n", New: ""},
	"M1 abbreviated zone":      {Old: "Europe/London", New: "BST"},
	"M1 majority for seats":    {Old: `   "seats": 2,`, New: "   \"majority\": \"2/3\",\n   \"seats\": 2,"},
	"M6 majority under half":   {Old: `"2/3"`, New: `"49.99%"`},
	"M6 majority above all":    {Old: `"2/3"`, New: `"3/2"`},
	"M7 quorum of none":        {Old: `"10%"`, New: `"0"`},
	"C1 one id twice":          {Old: `"id": "south"`, New: `"id": "north"`},
	"C1 weight of zero":        {Old: `"weight": 250`, New: `"weight": 0`},
	"C1 weight too large":      {Old: `"weight": 250`, New: `"weight": 1000001`},
	"C2 unknown class":         {Old: "    \"north\"\n", New: "    \"west\"\n"},
	"C2 classes out of order":  {Old: "    \"north\"\n", New: "    \"south\",\n    \"north\"\n"},
	"M5 empty list of classes": {Old: "[\n    \"north\"\n   ]", New: "[]"},
}

func TestAFederationsLogEndsInTheRightState(t *testing.T) {
	s := tellFederation(t, election.TestSmall)
	for _, size := range []int{1, 5, len(s.steps)} {
		state := replay(t, s.Election, s.Rolls(), s.steps, func() int { return size })
		want := election.Summary{
			Phase: election.Mixing, Size: int64(len(s.Entries)), Members: 65, Struck: 4, Disputed: 2, Added: 2, Removed: 1,
			Claims: 7, Ballots: 6, Excess: 1, Changes: 5, Deadline: s.Closes + 60,
		}
		turnout := []count.Turnout{{Members: 21, Claims: 4, Ballots: 2}, {Members: 22, Claims: 2, Ballots: 2}, {Members: 22, Claims: 1, Ballots: 2}}
		if got := state.Summary(); got != want || !slices.Equal(state.Facts().Turnout, turnout) {
			t.Errorf("got %+v and %+v", got, state.Facts())
		}
		if got := state.Amended(); !slices.Equal(got, []election.Amended{{Added: 1, Struck: 1}, {Added: 1}, {}}) {
			t.Errorf("amended: %v", got)
		}
	}
}

func TestAResumedPollCountsAsTheWholeLogDoes(t *testing.T) {
	s := tellFederation(t, election.TestSmall)
	closed, _ := s.State.ClosedPoll()
	resumed, err := election.Resume(s.Election, closed)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := s.Count(resumed.Facts(), s.NewTallies(), count.Seed{}), s.Count(s.State.Facts(), s.NewTallies(), count.Seed{}); got.Digest() != want.Digest() || len(got.Contests[0].Withdrawn) != 1 {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestCorrectionsShowInTheirLanguages(t *testing.T) {
	s := tellFederation(t, election.TestSmall)
	var entries []election.Entry
	for _, n := range s.State.Notices(0) {
		entries = append(entries, n.Entry)
	}
	for language, want := range map[string]string{"": "Ann,Candidate 2,Candidate 3", "es": "Ana,Candidate 2,Tercera"} {
		w := s.Wording(entries, language)
		if got := strings.Join(w.Contests[0].OptionNames()[:3], ","); got != want || w.Contests[2].Text != "That we\nmerge." || w.Corrections[0].Was != "Candidate 1" {
			t.Errorf("%q: got %s and %+v", language, got, w.Corrections)
		}
	}
	if s.Contests[0].Candidates[0].Name != "Candidate 1" {
		t.Error("a correction changed the manifest")
	}
}
