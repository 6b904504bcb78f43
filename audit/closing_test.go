package audit_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func latePoll(t *testing.T, suite string) *poll {
	p := openPoll(t, electiontest.Config{Version: 7, Suite: suite, Replicas: 3, Mixers: 2}, 3)
	p.CloseLate(markings[:2]...)
	return p
}

// lacking leaves out the last entry of a kind that comes before the last of another.
func lacking(kind, before election.Kind) func(*poll) files {
	return editLog(func(_ *poll, log [][]byte) [][]byte {
		at := lastOf(log[:lastOf(log, before)], kind)
		return slices.Delete(log, at, at+1)
	})
}

var closingRecords = []recordCase{
	{name: "nothing is changed", build: honest},
	{name: "the postponement is left out", check: "A6", party: "board", build: lacking(election.KindPostpone, election.KindLastCall)},
	{name: "the postponement lacks a report", check: "A6", party: "board", build: lacking(election.KindReport, election.KindPostpone)},
	{name: "the last call lacks a report", check: "A6", party: "board", build: lacking(election.KindReport, election.KindLastCall)},
	{name: "the close does not wait for a ballot", check: "A6", party: "board", build: func(p *poll) files {
		at := lastOf(p.Entries, election.KindBallot)
		return p.FilesOf(slices.Delete(p.Entries, at, at+1))
	}},
}

func TestVersion7Vectors(t *testing.T) {
	checkVectors(t, "v7/checker.json", func() vectors {
		return makeVectors(t, latePoll(t, election.Production), honest, closingRecords)
	})
}

func TestTheReportShowsAllThatLetMembersVoteLate(t *testing.T) {
	t.Parallel()
	p := latePoll(t, election.TestSmall)
	r := verify(t, honest(p))
	wantResult(t, r, p)
	const postponed = "The closing time moved to 15 January 2027, 09:02 UTC for everyone, " +
		"because members could not sign in or open their ballots for about 20s from 15 January 2027, 09:00 UTC."
	want := []audit.Extension{
		{Entry: int64(lastOf(p.Entries, election.KindExtend)), Closes: p.Closes + 60, Cause: "officer"},
		{Entry: int64(lastOf(p.Entries, election.KindPostpone)), Closes: p.Closes + 130, Cause: "entrance", From: p.Closes + 40, Until: p.Closes + 60, Text: postponed},
	}
	if !reflect.DeepEqual(r.Extensions, want) || !slices.Equal(r.StampedClaims, []audit.StampedClaims{{Party: "issuer:2", Group: p.Issuers[1].Name, Claims: 2}}) {
		t.Errorf("the report has %+v and %+v", r.Extensions, r.StampedClaims)
	}
	var text strings.Builder
	if err := r.WriteText(&text, false); err != nil || !strings.Contains(text.String(), postponed) || !strings.Contains(text.String(), "(issuer:2): 2.") {
		t.Errorf("%v:\n%s", err, &text)
	}
}

// A rehearsal's officer, or one in a hurry, ends a poll straight after its stop.
func TestAnEndWarnsOnlyIfItCanHaveCutSomeoneOff(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ stopped, empty, unused, warns bool }{
		"nobody is left":                  {stopped: true, empty: true},
		"a stamp may be unused":           {stopped: true, warns: true},
		"a credential is unused":          {stopped: true, empty: true, unused: true, warns: true},
		"an extension may have been owed": {empty: true, warns: true},
	} {
		p := openPoll(t, electiontest.Config{Version: 7, Suite: election.TestSmall, Replicas: 3, Mixers: 2, Edit: func(m *election.Manifest) { m.ClosesByHand = true }}, 3)
		if c.unused {
			p.Post(p.NewVoters(1)[0].Claim)
		}
		if c.stopped {
			p.Post(&election.Stop{})
		}
		p.Post(&election.End{Deadline: p.State.Summary().Deadline})
		p.LastCall()
		p.Report(election.Report{Empty: c.empty}, 1000*p.Closes, 1000*(p.Closes+p.GraceSeconds+20))
		p.Close()
		changes := verify(t, honest(p)).Changes
		if text := changes[len(changes)-1].Text; strings.Contains(text, "may not have been able to vote") != c.warns || strings.Contains(text, "were out") {
			t.Errorf("%s: %s", name, text)
		}
	}
}

func TestAnEndThatAnExtensionUndidGivesNoWarning(t *testing.T) {
	t.Parallel()
	p := openPoll(t, electiontest.Config{Version: 7, Suite: election.TestSmall, Replicas: 3, Mixers: 2}, 3)
	p.Post(&election.End{Deadline: p.Closes})
	p.LastCall()
	p.Post(&election.Extend{Deadline: p.Closes + 60})
	p.Close()
	if text := verify(t, honest(p)).Changes[0].Text; strings.Contains(text, "may not have been able to vote") {
		t.Error(text)
	}
}
