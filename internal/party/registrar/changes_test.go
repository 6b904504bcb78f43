package registrar_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

func TestChangesDuringThePollTakeEveryRegistrarAndTheOfficer(t *testing.T) {
	p, ctx := newPoll(t, numbered(0, 3)), t.Context()
	o := p.first
	o.send(everyone)
	p.second.send(everyone)
	p.Open()
	wantStates := func(want ...registrar.State) {
		t.Helper()
		o.reopen()
		var got []registrar.State
		for _, s := range o.listed(anyState) {
			got = append(got, s.State)
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}

	// A code that was reissued before the strike never goes out.
	must(o.Reissue(ctx, []string{"m0"}))
	p.add(numbered(3, 4))
	must(o.Strike(ctx, []string{"m0", "m1", "m2"}))
	must(p.second.Strike(ctx, []string{"m0", "m1"}))
	wantTally(t, o.send(sending.Selection{Again: true}), 0, 0)
	wantTally(t, must(o.Remind(ctx, o.server(), 1, letter.Options{})), 0, 0)
	must(o.Reissue(ctx, []string{"m2"}))
	wantTally(t, o.send(everyone), 0, 0)
	wantStates(registrar.Striking, registrar.Striking, registrar.Striking, registrar.Unpublished)

	check(p.claimAs("m1"))
	p.Amend()
	wantStates(registrar.Struck, registrar.Claimed, registrar.Striking, registrar.Waiting)
	wantTally(t, o.send(everyone), 1, 0)
	wantTally(t, p.second.send(everyone), 1, 0)
	check(p.claimAs("m3"))
}

func TestAMemberStruckDuringAMailingGetsNoCode(t *testing.T) {
	p := newPoll(t, numbered(10, 30))
	o := p.first
	o.Progress = func(tally sending.Tally) {
		if tally.Sent == 1 {
			must(o.another().Strike(t.Context(), []string{"m29"}))
		}
	}
	wantTally(t, o.send(everyone), 19, 0)
}

func TestTheBoardLearnsHowManyCodesHaveGoneOut(t *testing.T) {
	o := newPoll(t, numbered(0, 3)+"post,P,\n").first
	o.Warn = func(err error) { t.Error(err) }
	o.send(everyone)
	_, _, err := o.Letters(t.Context(), t.TempDir(), everyone, letter.Options{})
	check(err)
	must(o.Status(t.Context()))
	var got [][2]int
	for _, receipt := range must(o.id.Board.Entries(t.Context(), 0, 4, election.KindDelivery)) {
		if d := must(o.id.Election.Parse(receipt.Entry)).(*election.Delivery); d.Registrar == 0 {
			got = append(got, [2]int{d.Sent, d.Unsent})
		}
	}
	if !slices.Equal(got, [][2]int{{0, 4}, {3, 1}, {4, 0}}) {
		t.Errorf("sent and unsent: %v", got)
	}
}

// One registrar mistypes an id. The other never agrees, so the member stays on the roll.
func TestAMemberWhomOnlyOneRegistrarWouldStrikeCanStillGetACode(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	p.second.send(everyone)
	p.Open()
	must(p.first.Strike(t.Context(), []string{"m0"}))
	if _, err := p.first.Send(t.Context(), p.first.server(), sending.Selection{Members: []string{"m0"}}, letter.Options{}); err != nil {
		t.Fatal(err)
	}
	check(p.claimAs("m0"))
}

func TestMailHasThePresentTitleAndClosingTime(t *testing.T) {
	p := newPoll(t, numbered(10, 30)+"post,P,\n")
	o, officer := p.first, p.Cluster().Identity(election.Party{Role: election.Officer})
	const title = "The right title"
	deadline := p.Closes + 86400
	o.Progress = func(tally sending.Tally) {
		if tally.Sent == 1 {
			must(officer.Board.Post(t.Context(), officer.Sign(&election.Correct{Number: 1, Place: election.Place{Contest: election.WholeElection}, Text: title})))
			p.Open()
			receipt := must(officer.Board.Post(t.Context(), officer.Sign(&election.Extend{Deadline: deadline})))
			for must(o.Status(t.Context())); !o.HasRead(receipt.Index); {
				must(o.Status(t.Context()))
			}
		}
	}
	wantTally(t, o.send(everyone), 20, 0)
	o.reopen()
	files, _, err := o.Letters(t.Context(), t.TempDir(), everyone, letter.Options{})
	check(err)
	wantText(t, read(files[0]), title)
	for _, m := range o.smtp.Messages() {
		if m.To == "m29@example.org" {
			wantText(t, m.Body, title, letter.FormatTime(p.Election, deadline, "en"))
		}
	}
}

// mailAcrossAStop has the officer stop the poll after a mailing's first mail, and then calls stopped with the stop's index.
func mailAcrossAStop(t *testing.T, stopped func(o *office, index int64)) (sending.Tally, error) {
	p := &poll{t: t, Poll: votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) { m.ClosesByHand = true })}
	p.first, p.second = newOffice(t, p.Registrar(0)), newOffice(t, p.Registrar(1))
	p.add(numbered(10, 30))
	p.Open()
	o, officer := p.first, p.Cluster().Identity(election.Party{Role: election.Officer})
	o.Progress = func(tally sending.Tally) {
		if tally.Sent == 1 {
			stopped(o, must(officer.Board.Post(t.Context(), officer.Sign(&election.Stop{}))).Index)
		}
	}
	return o.Send(t.Context(), o.server(), everyone, letter.Options{})
}

func TestAMailingThatTheStopEndsSaysSo(t *testing.T) {
	t.Parallel()
	tally, err := mailAcrossAStop(t, func(o *office, index int64) {
		for must(o.Status(t.Context())); !o.HasRead(index); {
			must(o.Status(t.Context()))
		}
	})
	if err == nil || tally.Sent == 0 || tally.Sent == tally.Total {
		t.Errorf("got %v, %v", tally, err)
	}
}

// The mail server is slow to take the second mail. Nothing else reads the board meanwhile, and a minute would be too long.
func TestARunningMailingHearsOfTheStopByItself(t *testing.T) {
	t.Parallel()
	tally, err := mailAcrossAStop(t, func(o *office, index int64) {
		for began := time.Now(); !o.HasRead(index) && time.Since(began) < 45*time.Second; {
			time.Sleep(20 * time.Millisecond)
		}
	})
	// Each connection has a mail under way, and one more is ready.
	if !errors.Is(err, registrar.ErrTooLate) || tally.Sent > mailer.DefaultConnections+1 {
		t.Errorf("%d mails went out after the stop: %v", tally.Sent-1, err)
	}
}

// With its intake nodes down, the poll is held open after the stop.
func TestNoMailNamesAClosingTimeOnceTheOfficerHasStoppedThePoll(t *testing.T) {
	t.Parallel()
	p := &poll{t: t, Poll: votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) { m.ClosesByHand = true })}
	p.first, p.second = newOffice(t, p.Registrar(0)), newOffice(t, p.Registrar(1))
	p.add(numbered(0, 2))
	p.first.send(everyone)
	p.Open()
	for i := range p.Intakes {
		p.Stop(election.Intake, i)
	}
	for p.Cluster().Officer.Board.CanCast(t.Context()) == nil {
		time.Sleep(50 * time.Millisecond)
	}
	p.Cluster().Submit(p.Cluster().Sign(&election.Stop{}))
	if tally, err := p.first.Remind(t.Context(), p.first.server(), 1, letter.Options{}); err == nil || tally.Sent > 0 {
		t.Errorf("got %v, %v", tally, err)
	}
	if tell := must(p.first.History(t.Context(), "m0")).Tell; strings.Contains(tell, "Voting closes on") {
		t.Error(tell)
	}
	if replaced, err := p.first.Reissue(t.Context(), []string{"m0"}); err == nil || replaced > 0 {
		t.Errorf("%d codes were replaced by ones that cannot be sent: %v", replaced, err)
	}
}
