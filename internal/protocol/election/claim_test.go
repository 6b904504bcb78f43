package election_test

import (
	"bytes"
	"flag"
	"testing"

	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// tellChanges has members claim before and after a withdrawal and a correction.
func tellChanges(t *testing.T, version int, suite string) *story {
	s := &story{Poll: electiontest.New(t, electiontest.Config{Version: version, Suite: suite, Members: 4, Mixers: 2})}
	s.Post(&election.Start{})
	s.OpenStarted()
	voters := s.NewVoters(3)
	having := func(voter, changes int) *election.Claim {
		claim, err := s.State.Keys().Class(0).NewClaim(s.Codes(voter), voters[voter].Claim.Blinded, election.ClaimTerms{Changes: changes})
		if err != nil {
			t.Fatal(err)
		}
		return claim
	}
	s.refuse("L32 a change that has not come", election.Changed, having(0, 1))
	s.Post(having(0, 0))
	s.Post(s.Agreed(&election.Withdraw{Candidate: 2})...)
	s.refuse("L2 a claim that was logged before the withdrawal", election.Taken, having(0, 0))
	s.refuse("L2 the same claim with the withdrawal", election.Taken, having(0, 1))
	s.refuse("L32 a withdrawal was not seen", election.Changed, having(1, 0))
	raised := having(1, 0)
	raised.Changes = 1
	s.refuse("L16 a number of changes that was raised", election.Forged, raised)
	s.Post(having(1, 1))
	s.Post(s.Agreed(&election.Correct{Number: 1, Text: "The board of 2031"})...)
	s.refuse("L32 a correction was not seen", election.Changed, having(2, 1))
	s.refuse("L32 one change too many", election.Changed, having(2, 3))
	s.Post(having(2, 2))
	s.note()
	return s
}

func TestClaimVectors(t *testing.T) {
	const name = "v5/claims.json"
	if flag.Lookup("update").Value.String() == "true" {
		s := tellChanges(t, 5, election.Production)
		vectortest.Pin(t, vectorsDir+name, vectors{
			About:    "As v2/log.json. The claims name the withdrawals and corrections before them.",
			Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(), Network: s.addressBook(),
			BadManifests: map[string]edit{}, Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
		})
	}
	checkVectors(t, name)
}

// Issuers have saved digests of these bytes, so those of the older versions must stay as they were.
func TestARequestLeavesOutTermsAndProof(t *testing.T) {
	for version := 1; version <= election.Version; version++ {
		e := electiontest.New(t, electiontest.Config{Version: version}).Election
		claim := election.Claim{Slot: 7, Versions: []byte{1, 2}, Blinded: [48]byte{47: 3}}
		raw := e.Encode(&claim)
		request := e.AppendRequest(nil, raw)
		if !e.Rules().ClaimsNameChanges && !bytes.Equal(request, raw[:len(raw)-schnorr.ProofSize]) {
			t.Errorf("version %d: got %x of %x", version, request, raw)
		}
		claim.ClaimTerms = election.ClaimTerms{Changes: 5, Deadline: e.Closes}
		claim.Proof[0] = 9
		if !bytes.Equal(e.AppendRequest(nil, e.Encode(&claim)), request) {
			t.Errorf("version %d: other terms make another request", version)
		}
		claim.Blinded[47]++
		if bytes.Equal(e.AppendRequest(nil, e.Encode(&claim)), request) {
			t.Errorf("version %d: another credential makes the same request", version)
		}
	}
}
