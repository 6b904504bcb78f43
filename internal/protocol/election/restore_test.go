package election_test

import (
	"flag"
	"testing"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func newClub(t *testing.T, version int, suite string) *electiontest.Poll {
	return electiontest.New(t, electiontest.Config{Version: version, Suite: suite, Members: 4, Registrars: 1, Replicas: 1, Issuers: 1, Intakes: 1, Mixers: 1})
}

// tellRestore has a club go on from a copy in which one member has voted and one has claimed. A third holds a credential whose claim it lacks.
func tellRestore(t *testing.T, suite string) *story {
	s := &story{Poll: newClub(t, 6, suite)}
	s.Post(&election.Start{})
	early, _ := s.NewRestore([32]byte{}, election.Salt{1})
	s.refuse("L3 a restore before the approval", election.TooEarly, early)
	s.OpenStarted()
	voters := s.NewVoters(3)
	voted, reserved, forgotten := voters[0], voters[1], voters[2]
	ballot := func(v electiontest.Voter) *election.Ballot {
		return s.NewBallot(v, s.Pack(make(count.Marks, len(s.Contests))), group.RandomScalar())
	}
	s.Post(voted.Claim, ballot(voted), reserved.Claim)

	s.refuse("L33 a key that is no point", election.Forged, &election.Restore{Salt: election.Salt{1}, Keys: make([]blindsig.Key, 1)})
	s.Restore(election.Salt{1})
	s.refuse("L2 the same salt again", election.Taken, early)
	s.refuse("L20 a credential whose claim was lost", election.Forged, ballot(forgotten))
	s.refuse("L20 a reserved credential under the old key", election.Forged, ballot(reserved))
	s.refuse("L16 a lost claim that is sent again unchanged", election.Forged, forgotten.Claim)
	s.refuse("L2 a second ballot under the new key", election.Taken, ballot(s.Renew(voted)))
	s.refuse("L2 a second claim under the new key", election.Taken, s.Renew(reserved).Claim)
	s.Post(ballot(s.Renew(reserved)))
	forgotten = s.Renew(forgotten)
	s.Post(forgotten.Claim)
	s.Restore(election.Salt{2})
	s.refuse("L20 a credential from between two restores", election.Forged, ballot(forgotten))
	s.Post(ballot(s.Renew(forgotten)))
	s.tellRisks()
	s.note()
	return s
}

func (s *story) tellRisks() {
	risk := func(role election.Role, at int64) *election.Risk {
		return &election.Risk{Party: election.Party{Role: role}, Cause: election.RiskCopy, At: s.Opens + at, Entries: 9}
	}
	unknown, late := s.Sign(risk(election.Board, 0)), s.Sign(risk(election.Board, 0))
	unknown[2] = 6
	late[3] = 0xff
	s.refuseRaw("L1 an unknown cause", election.Malformed, unknown)
	s.refuseRaw("L1 a time past the year 9999", election.Malformed, late)
	s.refuseRaw("L4 a replica's risk that the issuer signed", election.Forged, s.Election.Sign(risk(election.Board, 0), s.Key(election.Issuer, 0).Signing()))
	for at := range int64(64) {
		s.Post(risk(election.Board, at))
	}
	s.refuse("L2 the same risk again", election.Taken, risk(election.Board, 0))
	s.refuse("L34 one risk too many", election.TooLarge, risk(election.Board, 64))
	s.Post(risk(election.Issuer, 0))
	otherCause := risk(election.Board, 64)
	otherCause.Cause = election.RiskStated
	s.Post(otherCause)
}

func TestNoCredentialOutlivesItsClaim(t *testing.T) { tellRestore(t, election.TestSmall) }

func TestRestoreVectors(t *testing.T) {
	const name = "v6/restore.json"
	if flag.Lookup("update").Value.String() == "true" {
		s := tellRestore(t, election.Production)
		vectortest.Pin(t, vectorsDir+name, vectors{
			About:    "As v2/log.json, for a club that goes on from a copy twice, and whose nodes log risks.",
			Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
			BadManifests: map[string]edit{}, Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
		})
	}
	checkVectors(t, name)
}

func FuzzRestoreEntry(f *testing.F) { fuzzEntry(f, "v6/restore.json") }

func TestOnlyANewClubCanChangeItsKey(t *testing.T) {
	for name, p := range map[string]*electiontest.Poll{
		"a federation":        electiontest.New(t, electiontest.Config{}),
		"a club of version 5": newClub(t, 5, election.TestSmall),
	} {
		restore, _ := p.NewRestore([32]byte{}, election.Salt{1})
		if _, err := p.Parse(p.Sign(restore)); err == nil {
			t.Errorf("%s has a restore entry", name)
		}
	}
}
