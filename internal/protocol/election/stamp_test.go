package election_test

import (
	"bytes"
	"flag"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// closingStory is a poll whose sign-in fails just before its closing time, and which the officer later reopens and stops.
type closingStory struct {
	story
	voters []electiontest.Voter
}

var (
	healthy  = election.Report{Open: true, Works: true}
	noSignIn = election.Report{Works: true}
)

func tellClosing(t *testing.T, suite string) *story {
	s := &closingStory{}
	s.Poll = electiontest.New(t, electiontest.Config{Version: 7, Suite: suite, Members: 8, Replicas: 3, Mixers: 1, Edit: func(m *election.Manifest) {
		m.ClosesByHand, m.GraceSeconds = true, 10
		m.Intakes[0].Name = m.Issuers[2].Name
		m.BallotsOnly = []string{m.Issuers[2].Name}
	}})
	s.Post(&election.Start{})
	s.refuse("L3 a report before the opening", election.TooEarly, &election.Report{At: 1, Works: true})
	s.OpenStarted()
	s.voters = s.NewVoters(8)
	s.tellBadReports()
	s.tellRewording()
	s.tellPostponement()
	s.tellStamps()
	s.tellReopening()
	s.note()
	return &s.story
}

func (s *closingStory) ballot(i int) *election.Ballot {
	return s.NewBallot(s.voters[i], s.Pack(make(count.Marks, len(s.Contests))), group.RandomScalar())
}

// claim is voter i's, with their own stamp from the second issuer.
func (s *closingStory) claim(i int, second int64) *election.Claim {
	return s.Stamped(s.voters[i], s.Stamp(i, 1, second))
}

// at gives the millisecond at some seconds after the manifest's closing time.
func (s *closingStory) at(seconds int64) int64 { return 1000 * (s.Closes + seconds) }

func (s *closingStory) tellBadReports() {
	report := &election.Report{At: s.at(-200), Works: true}
	unknown, late := s.Sign(report), s.Sign(report)
	unknown[8] |= 16
	late[2] = 0xff
	s.refuseRaw("L1 an unknown fact", election.Malformed, unknown)
	s.refuseRaw("L1 a time past the year 9999", election.Malformed, late)
	s.refuseRaw("L4 another replica's report", election.Forged, s.Election.Sign(report, s.Key(election.Board, 1).Signing()))
	s.Post(report)
	s.refuse("L2 a second report of one moment", election.Taken, &election.Report{At: report.At, Open: true})
	s.Post(&election.Report{Replica: 2, At: s.at(9000), Open: true, Works: true, Empty: true})
	s.refuse("W6 a last call on one replica's word", election.TooEarly, &election.LastCall{Deadline: s.Closes})
}

func (s *closingStory) tellRewording() {
	motion := election.Place{Contest: 2, Long: true}
	s.Post(s.Agreed(&election.Correct{Number: 1, Place: motion, Text: "That we merge."})...)
	s.Post(s.claim(0, s.Closes)) // A stamp is allowed before the last call.
	s.refuse("O14 a motion's text with the first ballot on its way", election.TooLate, &election.Correct{Number: 2, Place: motion, Text: "That we do not merge."})
	s.Post(s.ballot(0))
	s.refuse("O14 a motion's text after a ballot", election.TooLate, &election.Correct{Number: 2, Place: motion, Text: "That we do not merge."})
	s.refuse("O14 a motion's title after a ballot", election.TooLate, &election.Correct{Number: 2, Place: election.Place{Contest: 2}, Text: "No merger"})
	s.Post(s.Agreed(&election.Correct{Number: 2, Place: election.Place{Candidate: 1}, Text: "Ann"})...)
}

func (s *closingStory) tellPostponement() {
	withdrawal := s.Agreed(&election.Withdraw{Candidate: 2})
	s.Post(withdrawal[:2]...)
	s.Report(healthy, s.at(-80), s.at(-50))
	s.Report(noSignIn, s.at(-45), s.at(-45))
	s.Report(healthy, s.at(-40), s.at(11))
	due := election.Postpone{Deadline: s.Closes + 30, Cause: election.CauseEntrance, From: s.Closes - 50, Until: s.Closes - 40}
	s.refuse("O13 a withdrawal after the closing time", election.TooLate, withdrawal[2])
	s.refuse("W5 a postponement before the cutoff", election.TooEarly, &due)
	s.Report(healthy, s.at(12), s.at(12))
	longer, blamed := due, due
	longer.Deadline++
	blamed.Cause = election.CauseOutage
	unknown := s.Sign(&due)
	unknown[7] = 2
	s.refuse("W6 a last call after a break", election.TooEarly, &election.LastCall{Deadline: s.Closes})
	s.refuse("W5 a postponement that is a second too long", election.TooEarly, &longer)
	s.refuse("W5 a postponement with another cause", election.TooEarly, &blamed)
	s.refuseRaw("L1 an unknown cause", election.Malformed, unknown)
	s.Post(&due, withdrawal[2])
	s.Report(healthy, s.at(17), s.at(42)-1)
	s.refuse("W6 a last call a millisecond early", election.TooEarly, &election.LastCall{Deadline: due.Deadline})
	s.Report(healthy, s.at(42), s.at(42))
	s.refuse("L24 a last call for the old closing time", election.OutOfOrder, &election.LastCall{Deadline: s.Closes})
	s.Post(&election.LastCall{Deadline: due.Deadline})
}

func (s *closingStory) tellStamps() {
	cutoff, v := s.Closes+42, s.voters[1]
	s.refuse("W1 a claim without a stamp", election.TooLate, s.Stamped(v, nil))
	s.refuse("W1 a stamp from the cutoff", election.TooLate, s.claim(1, cutoff))
	backdated := s.Stamp(1, 1, cutoff)
	backdated.Time--
	s.refuse("W2 a stamp that its holder backdated", election.Forged, s.Stamped(v, backdated))
	s.refuse("W2 another member's stamp", election.Forged, s.Stamped(v, s.Stamp(2, 1, cutoff-1)))
	stranger := election.Arrival{Slot: 1, Proof: s.Stamp(2, 1, 0).Proof}
	s.refuse("W3 a stamp that was got without the codes", election.Forged, s.Stamped(v, s.NewStamp(stranger, 1, cutoff-1, s.Key(election.Issuer, 1).Signing())))
	s.refuse("L1 a stamp from a group that takes ballots", election.Malformed, s.Stamped(v, s.Stamp(1, 2, cutoff-1)))
	revived := s.Stamped(v, nil)
	revived.Stamp = s.Stamp(1, 1, cutoff-1)
	s.refuse("L16 a refused claim to which another has added a stamp", election.Forged, revived)
	whole := s.Sign(s.claim(1, cutoff-1))
	s.refuseRaw("L1 a stamp that is cut short", election.Malformed, whole[:len(whole)-1])
	s.Post(s.claim(1, cutoff-1))
	s.refuse("L2 the same claim with another stamp", election.Taken, s.claim(1, cutoff-2))
	s.refuse("O13 a consent after the last call", election.TooLate, &election.Consent{})

	closing := &election.Close{Deadline: s.Closes + 30}
	s.Report(election.Report{Works: true, Empty: true}, s.at(44), s.at(44))
	s.refuse("W7 a close while a claim lacks its ballot", election.TooEarly, closing)
	s.Report(noSignIn, s.at(49), s.at(114)-1)
	s.refuse("W7 a close a millisecond early", election.TooEarly, closing)
	s.Report(noSignIn, s.at(114), s.at(114))
	s.Post(s.claim(2, s.Closes))
	s.refuse("W7 a close that a claim has overtaken", election.TooEarly, closing)
}

func (s *closingStory) tellReopening() {
	refused := s.claim(3, s.Closes+100)
	s.refuse("W1 a latecomer", election.TooLate, refused)
	s.Post(&election.Extend{Deadline: s.Closes + 600})
	s.refuse("L31 the latecomer's claim after an extension", election.OutOfOrder, refused)
	s.Post(&election.Stop{})
	s.refuse("O13 a correction after a stop", election.TooLate, &election.Correct{Number: 3, Text: "Board"})
	s.Post(&election.LastCall{})
	s.refuse("L31 the same after the next last call", election.OutOfOrder, refused)
	s.Post(s.Stamped(s.voters[3], s.Stamp(3, 0, s.Closes+600)), s.ballot(1), s.ballot(2), s.ballot(3))
	s.refuse("W7 a close on the word of tests from before the stop", election.TooEarly, &election.Close{})
	s.Report(election.Report{Empty: true}, s.at(200), s.at(200))
	s.Post(&election.Close{})
	s.refuse("L3 a stamped claim after the close", election.TooLate, s.claim(4, s.Closes))
}

func TestOnlyATimelyStampOutlastsTheLastCall(t *testing.T) {
	s := tellClosing(t, election.TestSmall)
	state := replay(t, s.Election, s.Rolls(), s.steps, func() int { return 5 })
	if got := state.StampedClaims(); !slices.Equal(got, []int{1, 2, 0}) {
		t.Errorf("the claims after a last call are %v", got)
	}
	everyByteCounts(t, s)
}

// tellMeeting has a grace period of 0.
func tellMeeting(t *testing.T, suite string) *story {
	s := &closingStory{}
	s.Poll = electiontest.New(t, electiontest.Config{Version: 7, Suite: suite, Members: 3, Replicas: 1, Mixers: 1, Edit: func(m *election.Manifest) {
		m.ClosesByHand, m.GraceSeconds = true, 0
	}})
	s.Open()
	s.voters = s.NewVoters(3)
	s.refuse("L1 a report", election.Malformed, &election.Report{At: 1, Works: true})
	s.refuse("L1 a postponement", election.Malformed, &election.Postpone{Deadline: s.Closes + 70})
	s.refuse("L1 a stamp", election.Malformed, s.claim(0, s.Closes))
	s.Post(s.voters[0].Claim, s.voters[1].Claim, &election.Stop{})
	s.Post(s.State.Due().Entry, s.ballot(0))
	s.refuse("L3 a claim after the last call", election.TooLate, s.voters[2].Claim)
	s.Post(s.State.Due().Entry)
	s.refuse("L3 a ballot after the close", election.TooLate, s.ballot(1))
	return &s.story
}

func TestClosingVectors(t *testing.T) {
	for name, v := range map[string]struct {
		about string
		tell  func(*testing.T, string) *story
	}{
		"v7/closing.json":  {"As v2/log.json, for a poll that is postponed, takes stamped claims, and is then reopened and stopped.", tellClosing},
		"v7/no-grace.json": {"As v2/log.json, for a poll whose grace period is 0.", tellMeeting},
	} {
		if flag.Lookup("update").Value.String() == "true" {
			s := v.tell(t, election.Production)
			vectortest.Pin(t, vectorsDir+name, vectors{
				About: v.about, Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
				BadManifests: map[string]edit{"M1 a grace period of over a day": {Old: `"grace_seconds": `, New: `"grace_seconds": 90000`}},
				Codes:        []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
			})
		}
		checkVectors(t, name)
	}
}

func TestAGraceOfNoneStopsAtOnce(t *testing.T) {
	s := tellMeeting(t, election.TestSmall)
	if phase := replay(t, s.Election, s.Rolls(), s.steps, func() int { return 1 }).Summary().Phase; phase != election.Mixing {
		t.Errorf("the poll is in the phase %s", phase)
	}
}

func TestOneReplicaCannotFillTheLog(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	p.Open()
	flood := func() (logged int) {
		for {
			report := &election.Report{Replica: 4, At: p.State.Summary().Size, Works: true}
			if p.State.Peek(report).Refusal != nil || logged > 2000 {
				return logged
			}
			p.Post(report)
			logged++
		}
	}
	alone := flood()
	p.Report(healthy, 1000*p.Opens, 1000*p.Opens+10_000) // The majority's time reaches the flooder's, and then takes three more steps.
	if later := flood(); alone != 1000 || later != 8 {
		t.Errorf("a replica logged %d reports alone, and then %d", alone, later)
	}
}

func FuzzClosingEntry(f *testing.F) { fuzzEntry(f, "v7/closing.json") }

func FuzzStamp(f *testing.F) {
	v, e := readVectors(f, "v7/closing.json")
	for _, s := range v.Steps {
		if entry, _ := e.Parse(s.Entry); entry != nil && entry.Kind() == election.KindClaim && entry.(*election.Claim).Stamp != nil {
			claim := entry.(*election.Claim)
			f.Add(election.Arrival{Slot: claim.Slot, Proof: claim.Stamp.Proof}.Bytes(), claim.Stamp.Bytes())
		}
	}
	f.Fuzz(func(t *testing.T, asked, answer []byte) {
		arrival, err := election.ParseArrival(asked)
		if err != nil {
			return
		}
		stamp, err := e.ParseStamp(answer, arrival)
		if !bytes.Equal(arrival.Bytes(), asked) || err == nil && (!bytes.Equal(stamp.Bytes(), answer) || stamp.Proof != arrival.Proof) {
			t.Fatalf("%x is taken as the answer to %x", answer, asked)
		}
	})
}

func TestADeviceTakesOnlyTheGenuineAnswerToItsArrival(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	arrival, err := p.NewArrival(p.Codes(3))
	if err != nil {
		t.Fatal(err)
	}
	good := p.Stamp(3, 1, p.Closes).Bytes()
	if _, err := p.ParseStamp(good, arrival); err != nil {
		t.Fatal(err)
	}
	for i := range good {
		changed := slices.Clone(good)
		changed[i] ^= 1
		if _, err := p.ParseStamp(changed, arrival); err == nil {
			t.Errorf("byte %d can be changed", i)
		}
	}
	other := p.NewStamp(election.Arrival{Slot: 3}, 1, p.Closes, p.Key(election.Issuer, 1).Signing())
	if _, err := p.ParseStamp(other.Bytes(), arrival); err == nil {
		t.Error("a stamp on another proof is taken")
	}
}
