package meeting_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/party/board/export"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/meetingapi"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

const yes, no = 1, 2

func (r round) castAtIntake(ballot []byte) ([]byte, error) {
	url := r.Election.IntakeAddresses[0] + "/ballot"
	return remote.Call(r.hall.Ctx, http.DefaultClient, url, ballot, record.MaxReceiptSize, remote.ReadTimeout)
}

func wantRefusal(t *testing.T, what string, err error, want election.Reason) {
	t.Helper()
	if err == nil || boardapi.ProblemOf(err).Code != want {
		t.Errorf("%s gave %v, want %s", what, err, want)
	}
}

func (h *hall) export() string {
	h.t.Helper()
	last, err := h.Officer.Board.AwaitEnd(h.Ctx)
	h.Check(err)
	dir := h.t.TempDir()
	_, err = export.Write(h.Ctx, h.Election, export.Source{Servers: h.Officer.Peers(election.Board), Reach: &last.Checkpoint}, dir)
	h.Check(err)
	return dir
}

func TestAMeetingCountsEachRoundUnderOneSetOfCodes(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 2, election.ClassSpec{ID: "full", Title: "Full", Weight: 1}, election.ClassSpec{ID: "associate", Title: "Associate", Weight: 1})
	main := h.prepare(motion("The motion"))
	amendment := h.prepare(motion("An amendment from the floor", "full")).put()

	other, _ := h.notice(2, motion("Another amendment"))
	_, err := h.Officer.Board.Submit(h.Ctx, other)
	wantRefusal(t, "a second wording under one number", err, election.Taken)

	word := amendment.awaitNews(meetingapi.Open)
	derived, err := word.Election(h.Election)
	h.Check(err)
	if _, err := derived.ClassKeysFrom(word.Keys, 0, word.Row); err != nil || derived.ID != amendment.Election.ID {
		t.Fatalf("the news does not give the round and its keys: %v", err)
	}
	first := amendment.vote(h.code(0, 0), yes)
	amendment.vote(h.code(2, 0), yes)
	late, err := amendment.ballot(h.code(4, 0), no)
	h.Check(err)
	// Slot 0 has claimed in the open round, so its new code works from the next, which was prepared before.
	h.Submit(h.Sign(&election.Reissue{Slot: 0, Version: 1, Key: h.CodeKeys([]election.Code{h.code(0, 1)})[0]}))
	amendment.post(&election.Stop{})
	amendment.end()

	main.put()
	_, err = main.castAtIntake(first.Entry)
	wantRefusal(t, "a ballot of another round", err, election.Forged)
	_, err = main.ballot(h.code(0, 0), yes)
	wantRefusal(t, "a replaced code", err, election.OldCode)
	main.vote(h.code(0, 1), no)
	main.vote(h.code(1, 0), no)
	main.vote(h.code(2, 0), yes)
	h.restart(party(election.Mixer, 1))
	h.restart(party(election.Board, 1))
	main.post(&election.Stop{})
	h.prepare(motion("Never put")).post(&election.Void{Reason: "Withdrawn"})
	h.adjourn()

	for i := range h.Replicas { // Each then answers from its stored record.
		_, data := h.Folders(party(election.Board, i))
		for _, err := os.Stat(filepath.Join(data, "live", "2")); err == nil; _, err = os.Stat(filepath.Join(data, "live", "2")) {
			h.Check(hedge.Pause(h.Ctx, 0))
		}
	}
	h.wipe(party(election.Board, 0))
	h.restart(party(election.Intake, 0))
	again, err := hedge.Retry(h.Ctx, func() ([]byte, error) { return amendment.castAtIntake(first.Entry) })
	h.Check(err)
	if receipt, err := amendment.Board.Receipt(again); err != nil || receipt.Index != first.Index {
		t.Errorf("a ballot that was sent again got no receipt: %v", err)
	}
	_, err = amendment.castAtIntake(amendment.Election.Encode(late))
	wantRefusal(t, "a late ballot", err, election.TooLate)

	url, dir := h.Network.Nodes[party(election.Board, 0)].Public, h.export()
	for _, location := range []string{url, dir} {
		report, err := h.verify(location, first.Text())
		h.Check(err)
		var outcomes []string
		for _, r := range report.Rounds {
			if r.Void != nil {
				outcomes = append(outcomes, r.Void.Reason)
			} else {
				votes := r.Result.Contests[0].Stages[0].Votes
				outcomes = append(outcomes, votes[0].String()+" to "+votes[1].String())
			}
		}
		var text bytes.Buffer
		h.Check(report.WriteText(&text, false))
		if !slices.Equal(outcomes, []string{"1.00000 to 2.00000", "2.00000 to 0.00000", "Withdrawn"}) || report.Ballots != 5 || !strings.Contains(text.String(), "VOID") {
			t.Errorf("%s gave %q:\n%s", location, outcomes, &text)
		}
	}
	_, data := h.Folders(party(election.Board, 0))
	_, err = hedge.Retry(h.Ctx, func() (os.FileInfo, error) { return os.Stat(filepath.Join(data, "r", "2", record.CheckpointFile)) })
	h.Check(err) // The replica that was wiped has the round again.
	wiped := boardapi.NewClient(h.Election, h.Officer.Peers(election.Board)[:1])
	_, err = wiped.AwaitEnd(h.Ctx)
	h.Check(err) // It has the meeting's own log too, though the others no longer vote.

	wantFinding := func(what, check string) {
		t.Helper()
		report, err := h.verify(dir)
		if finding, _ := errors.AsType[*audit.Finding](err); finding == nil || finding.Check != check || report.Rounds != nil {
			t.Errorf("%s gave %v, want %s", what, err, check)
		}
	}
	h.Check(os.Rename(filepath.Join(dir, "r", "3"), filepath.Join(dir, "r", "4")))
	wantFinding("a missing round", "V13")
	h.Check(os.CopyFS(filepath.Join(dir, "r", "3"), os.DirFS(filepath.Join(dir, "r", "4"))))
	wantFinding("a round without a notice", "A16")
	h.Check(errors.Join(os.RemoveAll(filepath.Join(dir, "r", "1")), os.Rename(filepath.Join(dir, "r", "4"), filepath.Join(dir, "r", "1"))))
	wantFinding("a void round in the place of another", "V13")
}

func TestAMeetingGoesOnWithoutALostGroup(t *testing.T) {
	t.Parallel()
	h := newHall(t, 5, 4) // With three mixers, the board could not lose both a replica and a mixer.
	blocked := h.prepare(motion("The motion")).put()
	blocked.vote(h.code(0, 0), yes)
	lost := []election.Party{party(election.Board, 1), party(election.Issuer, 1), party(election.Mixer, 1)}
	for _, p := range lost {
		h.StopNode(p)
	}
	blocked.post(&election.Stop{})
	blocked.awaitNews(meetingapi.Closed)
	_, err := blocked.Board.Submit(h.Ctx, blocked.Sign(&election.Void{Reason: "At once"}))
	wantRefusal(t, "a void after the close", err, election.TooLate)
	blocked.post(&election.VoidRequest{Reason: "A mixer is lost"})

	again := h.prepare(motion("The motion"), h.Issuers[1].Name, h.Mixers[1].Name).put()
	again.vote(h.code(0, 0), no)
	again.post(&election.Stop{})
	if again.end() != election.KindResult || blocked.end() != election.KindReplicaVoid {
		t.Fatal("the rounds did not end with a result and a void")
	}
	blocked.awaitNews(meetingapi.Void)

	for _, p := range lost {
		h.start(p)
	}
	whole := h.prepare(motion("With everyone again")).put()
	whole.post(&election.Stop{})
	h.adjourn()
	for i := range h.Replicas { // The record must outlast a restart of them all, before any has been published.
		h.restart(party(election.Board, i))
	}
	report, err := h.verify(h.export())
	h.Check(err)
	void, counted := report.Rounds[0], report.Rounds[1]
	if void.Void == nil || void.Void.SharesMayHaveLeft || void.Result != nil || len(counted.Omitted) != 2 || len(counted.Chain) != 3 || report.Ballots != 1 {
		t.Errorf("the report has %+v and %+v", void, counted)
	}
}

func TestAMeetingIsNotOpenedIfAClassCouldNeverVote(t *testing.T) {
	t.Parallel()
	var classes []election.ClassSpec // Each weight has a box, and these share the members so that each has too few.
	for weight := 1; weight <= members/election.MinBoxMembers+1; weight++ {
		classes = append(classes, election.ClassSpec{ID: fmt.Sprint("class-", weight), Title: fmt.Sprint("Class ", weight), Weight: weight})
	}
	h := newEmptyHall(t, 3, 2, classes...)
	if _, err := officer.Open(h.Ctx, h.Officer, 0); err == nil || !strings.Contains(err.Error(), "cannot vote in secret") {
		t.Errorf("the approval gave %v", err)
	}
}

func TestAClaimEndsWithItsRoundThoughNoIssuerRefusesIt(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, 1)
	e, err := voter.LoadElection(h.Bytes, true)
	h.Check(err)
	entered, err := voter.Enter(voter.Config{Election: e, Network: h.Network.Public()})
	h.Check(err)
	shown, adjourned := make(chan voter.Round, 1), make(chan struct{})
	go func() {
		defer close(adjourned)
		for round := range entered.Follow(h.Ctx, nil, voter.AnyNode) {
			shown <- round
		}
	}()
	r := h.prepare(motion("The motion")).put()
	client := (<-shown).Client
	r.post(&election.Stop{})
	h.adjourn()
	<-adjourned
	for i := range h.Issuers {
		h.StopNode(party(election.Issuer, i))
	}
	claim, err := client.NewClaim(h.Ctx, voter.NewSecret(), []voter.Code{h.code(0, 0)})
	h.Check(err)
	_, err = client.Obtain(h.Ctx, claim, voter.AnyNode)
	wantRefusal(t, "a claim after the end", err, election.TooLate)
}
