package audit_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

func motion(title string, classes ...string) []election.Contest {
	return []election.Contest{{ID: "dues", Rule: count.Motion, Title: title, Classes: classes}}
}

// meetingVectors has a round that is void after one ballot, and then a round for one class, without one mixer and one issuer.
// The second is counted, and gives the vectors their seed and result.
func meetingVectors(t *testing.T) vectors {
	m := electiontest.New(t, electiontest.Config{
		Suite: election.Production, Members: 4, Registrars: 1, Replicas: 3, Edit: electiontest.AsMeeting,
		Classes: []election.ClassSpec{{ID: "full", Title: "Full", Weight: 1, OpenVotes: true}, {ID: "associate", Title: "Associate", Weight: 1, OpenVotes: true}},
	})
	m.Open()
	code := m.Codes(3)
	code[0].Version++
	m.Post(&election.Reissue{Slot: 3, Version: 1, Key: m.CodeKeys(code)[0]})

	notice, void := m.NewNotice(motion("Raise the dues"))
	_, reworded := m.NewNotice(motion("Lower the dues"))
	m.Post(notice)
	void.Prepare(m)
	forked := void.Branch(t)
	reworded.Prepare(m)
	var open files
	for _, round := range []*poll{forked, reworded, void} {
		round.Put()
		round.Vote(count.Marks{{count.For}})
		open = round.Files()
		round.Post(&election.Void{Reason: "A mixer is lost"})
	}

	notice, counted := m.NewNotice(motion("Raise the dues", "full"), "mixer:2", "issuer:1")
	m.Post(notice)
	counted.Prepare(m)
	counted.Put()
	counted.Vote(count.Marks{{count.Against}})
	counted.Post(&election.Stop{})
	counted.Close()
	counted.Finish()
	m.File(2, counted.Ending())

	// filedAs adjourns a meeting whose first round has some ending, and some record.
	filedAs := func(ending election.Ending, first files) func(*poll) files {
		return func(m *poll) files {
			m.File(1, ending)
			m.Post(&election.Adjourn{Rounds: 2})
			return m.Files().WithRound(1, first).WithRound(2, counted.Files())
		}
	}
	good := filedAs(void.Ending(), void.Files())
	asCounted := void.Ending()
	asCounted.Void = false
	return makeVectorsOf(t, m, counted, good, []recordCase{
		{name: "a meeting with a void round and a counted one", build: good},
		{name: "the meeting is not adjourned", check: "V12", party: "board", build: func(m *poll) files {
			f := good(m)
			maps.DeleteFunc(f, func(name string, _ []byte) bool { return !strings.HasPrefix(name, "r/") })
			maps.Copy(f, m.FilesOf(slices.Clone(m.Entries[:len(m.Entries)-1])))
			return f
		}},
		{name: "a round is missing", check: "V13", party: "publisher", build: filedAs(void.Ending(), nil)},
		{name: "a round has another wording", check: "V13", party: "publisher", build: filedAs(reworded.Ending(), reworded.Files())},
		{name: "a round's log is cut short", check: "V14", party: "publisher", build: filedAs(void.Ending(), open)},
		{name: "a round has another log", check: "V14", party: "board", build: filedAs(forked.Ending(), void.Files())},
		{name: "a meeting whose void round has another ballot", build: filedAs(forked.Ending(), forked.Files())},
		{name: "a void round is filed as counted", check: "V14", party: "board", build: filedAs(asCounted, void.Files())},
		{name: "a round has no notice", check: "A16", party: "publisher", build: func(m *poll) files {
			return good(m).WithRound(3, files{record.ManifestFile: reworded.Bytes})
		}},
	})
}

func TestMeetingVectors(t *testing.T) {
	checkVectors(t, "v7/meeting-record.json", func() vectors { return meetingVectors(t) })
}
