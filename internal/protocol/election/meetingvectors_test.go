package election_test

import (
	"bytes"
	"flag"
	"slices"
	"strings"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func motionOf(classes ...string) []election.Contest {
	return []election.Contest{{ID: "dues", Rule: count.Motion, Title: "Raise the dues", Classes: classes}}
}

// openMeeting has too few associates to keep their votes secret in a box of their own.
func openMeeting(t *testing.T, suite string) *story {
	s := &story{Poll: electiontest.New(t, electiontest.Config{
		Suite: suite, Members: 6, Registrars: 1, Replicas: 3, Edit: electiontest.AsMeeting,
		Classes: []election.ClassSpec{{ID: "full", Title: "Full", Weight: 1, OpenVotes: true}, {ID: "associate", Title: "Associate", Weight: 1}},
	})}
	s.Open()
	return s
}

func tellNotices(t *testing.T, suite string) *story {
	s := openMeeting(t, suite)
	s.refuse("V4 more members", election.TooLate, s.NewRoll(0, 6, 1))
	s.refuse("L1 a stop", election.Malformed, &election.Stop{})
	s.refuse("L1 a void", election.Malformed, &election.Void{Reason: "Lost"})
	s.refuse("V7 a countdown before the notice", election.TooEarly, &election.Countdown{Number: 1, Until: s.Opens})

	good, _ := s.NewNotice(motionOf(), "mixer:2", "issuer:1")
	edited := func(old, replacement string) *election.RoundNotice {
		return &election.RoundNotice{Number: 1, Agenda: bytes.Replace(good.Agenda, []byte(old), []byte(replacement), 1), Start: good.Start}
	}
	signed := func(number int, a election.Agenda) *election.RoundNotice {
		notice, _, err := s.Election.NewNotice(number, a, s.Key(election.Officer, 0).Signing())
		if err != nil {
			t.Fatal(err)
		}
		return notice
	}
	for _, bad := range [][3]string{
		{"V2 an agenda with a space", `"contests":`, `"contests": `},
		{"V2 an agenda that names mixers", `"contests":`, `"mixers":[],"contests":`},
		{"V2 an agenda that is no JSON", `{`, ``},
		{"V2 an unknown rule", `"motion"`, `"borda"`},
		{"V3 two mixers omitted", `"issuer:1"`, `"mixer:1"`},
		{"V3 too many issuers omitted", `"mixer:2"`, `"issuer:2"`},
		{"V3 a group omitted twice", `"mixer:2"`, `"issuer:1"`},
		{"V3 an unknown group omitted", `"mixer:2"`, `"nobody"`},
		{"V6 another wording than the start was signed for", "Raise", "Lower"},
	} {
		s.refuse(bad[0], election.Malformed, edited(bad[1], bad[2]))
	}
	s.refuse("V6 another roll", election.OutOfOrder, signed(1, election.Agenda{Rolls: []election.Hash{{1}}, Contests: motionOf()}))
	s.refuse("V6 a box too small for secrecy", election.OutOfOrder, signed(1, election.Agenda{Rolls: s.State.Rolls(), Contests: motionOf("associate")}))
	s.refuse("V5 a number is skipped", election.OutOfOrder, signed(2, election.Agenda{Rolls: s.State.Rolls(), Contests: motionOf()}))
	s.Post(good)
	s.refuse("L2 a second wording for one number", election.Taken, signed(1, election.Agenda{Rolls: s.State.Rolls(), Contests: motionOf()}))
	for range election.MaxLiveRounds - 1 {
		notice, _ := s.NewNotice(motionOf("full"))
		s.Post(notice)
	}
	fifth, _ := s.NewNotice(motionOf())
	s.refuse("V5 a fifth live round", election.TooEarly, fifth)

	s.Post(&election.Countdown{Number: 1, Until: s.Opens}, &election.Filed{Replica: 2, Number: 1, Ending: election.Ending{Size: 9}})
	void := election.Ending{Void: true, Size: 9}
	s.Post(&election.Filed{Number: 1, Ending: void})
	s.refuse("V5 a fifth round while the replicas disagree", election.TooEarly, fifth)
	s.Post(&election.Filed{Replica: 1, Number: 1, Ending: void}, fifth)
	s.refuse("V7 a countdown for a filed round", election.TooLate, &election.Countdown{Number: 1, Until: s.Opens + 1})
	s.refuse("V8 an adjournment with live rounds", election.TooEarly, &election.Adjourn{Rounds: 5})
	for number := 2; number <= 5; number++ {
		s.File(number, void)
	}
	s.refuse("V8 an adjournment that leaves a round out", election.OutOfOrder, &election.Adjourn{Rounds: 4})
	s.Post(&election.Adjourn{Rounds: 5})
	sixth, _ := s.NewNotice(motionOf())
	s.refuse("L3 a notice after the adjournment", election.TooLate, sixth)
	s.note()
	return s
}

// tellRound is a round for one of two classes, which is voided after its close.
func tellRound(t *testing.T, suite string) *story {
	meeting := openMeeting(t, suite)
	_, round := meeting.NewNotice(motionOf("full"), "mixer:1")
	_, reworded := meeting.NewNotice(append(motionOf("full"), election.Contest{ID: "hall", Rule: count.Motion, Title: "Sell the hall"}), "mixer:1")
	reworded.Prepare(meeting.Poll)
	s := &story{Poll: round}
	s.Post(&election.Start{})
	s.PostKeys()
	s.refuse("L1 a backup", election.Malformed, s.NewBackup(0, s.MixerSecrets(0)))
	s.refuse("V4 another roll", election.OutOfOrder, s.NewRoll(0, 0, 5))
	s.PostRoll()
	s.Post(s.State.Proposal().Approve())
	voters := s.NewVoters(3)
	s.refuse("L3 a claim before the opening", election.TooEarly, voters[0].Claim)
	s.Post(&election.Open{})
	s.refuse("L1 a claim from a class without a vote", election.Malformed, voters[1].Claim)
	s.refuse("L16 a claim for another wording", election.Forged, reworded.NewVoters(1)[0].Claim)
	s.refuse("L1 an extension", election.Malformed, &election.Extend{Deadline: s.Closes + 60})
	s.refuse("V10 a void without a reason", election.Malformed, &election.Void{})
	s.refuse("L3 a request before the close", election.TooEarly, &election.VoidRequest{Reason: "Lost"})
	s.PostBallot(voters[0], s.Pack(count.Marks{{count.For}}), group.RandomScalar())
	s.Post(&election.Stop{})
	s.Close()
	s.refuse("L3 the chair's own void after the close", election.TooLate, &election.Void{Reason: "Lost"})
	s.refuse("V11 the replicas' void unasked", election.OutOfOrder, &election.ReplicaVoid{})
	s.refuse("V10 a reason of two lines", election.Malformed, &election.VoidRequest{Reason: "A mixer\nis lost"})
	s.Post(&election.VoidRequest{Reason: "A mixer is lost"}, &election.ReplicaVoid{})
	s.refuse("V9 a result after the void", election.TooLate, &election.Result{})
	return s
}

func TestMeetingVectors(t *testing.T) {
	grace := edit{Old: `"grace_seconds": 0`, New: `"grace_seconds": 1`}
	for name, v := range map[string]struct {
		about string
		tell  func(*testing.T, string) *story
		bad   map[string]edit
	}{
		"v7/meeting.json": {"As v2/log.json, for a meeting.", tellNotices, map[string]edit{
			"V1 a grace period":     grace,
			"V1 a close by hand":    {Old: `"closes_by_hand": false`, New: `"closes_by_hand": true`},
			"V1 a result held back": {Old: ` "receipt_quorum"`, New: " \"held_until\": 1900000000,\n \"receipt_quorum\""},
		}},
		"v7/round.json": {"As v2/log.json, for a round that is voided after its close.", tellRound, map[string]edit{
			"V1 a grace period":   grace,
			"V1 no close by hand": {Old: `"closes_by_hand": true`, New: `"closes_by_hand": false`},
			"V1 the number 1,001": {Old: `"number": 1`, New: `"number": 1001`},
			"V1 a roll too many":  {Old: "\"rolls\": [\n", New: "\"rolls\": [\n   \"" + strings.Repeat("1", 64) + "\",\n"},
		}},
	} {
		if flag.Lookup("update").Value.String() == "true" {
			s := v.tell(t, election.Production)
			code := s.Codes(0)
			key := election.Hash(s.CodeKeys(code)[0])
			vectortest.Pin(t, vectorsDir+name, vectors{
				About: v.about, Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(), BadManifests: v.bad,
				Codes: []codeVector{{Typed: s.FormatCode(code[0]), Key: &key}}, Rolls: s.Rolls(), Steps: s.steps,
			})
		}
		checkVectors(t, name)
	}
}

func FuzzMeetingEntry(f *testing.F) { fuzzEntry(f, "v7/meeting.json") }
func FuzzRoundEntry(f *testing.F)   { fuzzEntry(f, "v7/round.json") }

func TestARoundMayOmitOneMixerAndTheSpareIssuers(t *testing.T) {
	for _, c := range []struct {
		mixers, lostMixers, lostIssuers int
		allowed                         bool
	}{{7, 1, 2, true}, {7, 2, 0, false}, {7, 0, 3, false}, {3, 1, 0, true}, {2, 1, 0, false}} {
		meeting := electiontest.New(t, electiontest.Config{Issuers: 5, Mixers: c.mixers, Edit: electiontest.AsMeeting})
		agenda := election.Agenda{Rolls: meeting.State.Rolls(), Contests: motionOf()}
		for _, card := range slices.Concat(meeting.Mixers[:c.lostMixers], meeting.Issuers[:c.lostIssuers]) {
			agenda.Omitted = append(agenda.Omitted, card.Name)
		}
		round, err := meeting.NewRound(1, agenda)
		if (err == nil) != c.allowed || err == nil && round.IssuerThreshold != meeting.IssuerThreshold {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
