package election_test

import (
	"testing"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// tellMemberLimit has a registrar list more slots than the manifest allows, before and after a roll that fills it exactly.
func tellMemberLimit(t *testing.T, version int, suite string) *story {
	const members = 10
	s := &story{Poll: electiontest.New(t, electiontest.Config{
		Version: version, Suite: suite, Members: members, Mixers: 1, Contests: []count.Contest{{ID: "merger", Rule: count.Motion}},
		Edit: func(m *election.Manifest) { m.MemberLimit = members },
	})}
	rows := func(n int) election.Blob { return election.Blob{Rows: n, RowSize: s.RollRowSize()} }
	s.Post(&election.Start{})
	s.refuse("L11 one slot too many before the approval", election.TooLarge, &election.Roll{Keys: rows(members + 1)})
	s.OpenStarted()
	s.refuse("L11 one slot too many in the poll", election.TooLarge, &election.Roll{First: members, Keys: rows(1)})
	s.note()
	return s
}

func TestMemberLimit(t *testing.T) { tellMemberLimit(t, election.Version, election.TestSmall) }

func writeMemberLimit(t *testing.T) {
	s := tellMemberLimit(t, 5, election.Production)
	vectortest.Pin(t, vectorsDir+"v5/member-limit.json", vectors{
		About:    "As v2/log.json, for a manifest that limits its roll.",
		Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
		BadManifests: map[string]edit{
			"M1 as version 4":      {Old: `"version": 5`, New: `"version": 4`},
			"M1 a negative limit":  {Old: `"max_members": 10`, New: `"max_members": -1`},
			"M1 too large a limit": {Old: `"max_members": 10`, New: `"max_members": 1000000001`},
		},
		Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
	})
}
