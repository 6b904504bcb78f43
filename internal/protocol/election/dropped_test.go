package election_test

import (
	"flag"
	"testing"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// listLateSlots opens a poll of four members, whose first registrar lists three more.
func listLateSlots(t *testing.T, version int, suite string) *story {
	classes := []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}}
	s := &story{Poll: electiontest.New(t, electiontest.Config{Version: version, Suite: suite, Members: 4, Classes: classes})}
	s.Post(&election.Start{})
	s.OpenStarted()
	s.Post(s.NewRoll(0, 4, 3))
	return s
}

// tellDropped drops slot 4 and the disputed slot 7. Only one registrar has removed slot 5 when it joins.
func tellDropped(t *testing.T, suite string) *story {
	s := listLateSlots(t, 6, suite)
	voters := s.NewVoters(7)
	s.Post(&election.Removal{Slot: 4}, &election.Removal{Slot: 5})
	s.refuse("O2 a slot that only another has listed", election.NotOnRoll, &election.Removal{Registrar: 1, Slot: 4})
	s.refuse("O2 a slot past the list", election.NotOnRoll, &election.Removal{Slot: 7})
	s.Post(s.NewRoll(1, 4, 3), &election.Removal{Registrar: 1, Slot: 4})
	s.listWith(7, 1, 0, 1)
	s.Post(&election.Removal{Slot: 7}, &election.Removal{Registrar: 1, Slot: 7})
	roll := s.State.Proposal().Roll
	s.refuse("O4 adds a dropped slot", election.OutOfOrder, &election.Amend{Added: 3, Roll: roll})
	s.refuse("O4 adds and strikes a dropped slot", election.OutOfOrder, &election.Amend{Added: 3, Struck: 1, Roll: roll})
	s.Post(&election.Amend{Added: 2, Roll: roll}, voters[6].Claim)
	s.refuse("L14 a dropped slot", election.NotOnRoll, voters[4].Claim)

	s.Post(s.NewRoll(0, 8, 1), s.NewRoll(1, 8, 1), &election.Removal{Slot: 8}, &election.Removal{Registrar: 1, Slot: 8})
	s.refuse("O3 only a dropped slot is new", election.OutOfOrder, s.State.Proposal().Amend())
	s.Post(&election.Removal{Registrar: 1, Slot: 5})
	s.Post(&election.Amend{Struck: 1, Roll: s.State.Proposal().Roll})
	s.note()
	return s
}

func TestADroppedSlotJoinsAsStruck(t *testing.T) {
	got := tellDropped(t, election.TestSmall).State.Summary()
	if got.Members != 5 || got.Struck != 4 || got.Disputed != 1 || got.Added != 2 || got.Removed != 1 {
		t.Errorf("the summary is %+v", got)
	}
}

func TestVersion5DropsNoSlot(t *testing.T) {
	listLateSlots(t, 5, election.TestSmall).refuse("O2 a slot that has not joined", election.NotOnRoll, &election.Removal{Slot: 4})
}

func TestDroppedVectors(t *testing.T) {
	const name = "v6/dropped.json"
	if flag.Lookup("update").Value.String() == "true" {
		s := tellDropped(t, election.Production)
		vectortest.Pin(t, vectorsDir+name, vectors{
			About:    "As v2/log.json, for registrars who remove slots that have yet to join the roll.",
			Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
			BadManifests: map[string]edit{}, Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
		})
	}
	checkVectors(t, name)
}
