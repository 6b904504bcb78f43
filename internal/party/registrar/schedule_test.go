package registrar_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar/attend"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// Two reminders are overdue when the registrar starts, and a third is still to come.
func TestReminderSchedule(t *testing.T) {
	t.Parallel()
	p := editedPoll(t, numbered(0, 3), func(m *election.Manifest) {
		m.Opens -= 100
		m.Reminders = []int64{m.Opens + 10, m.Opens + 20, m.Closes - 10}
	})
	o := p.first
	o.send(sending.Selection{})
	p.second.send(sending.Selection{})
	check(p.claimAs("m0"))
	expectRounds := func(rounds map[int64]int) {
		t.Helper()
		check(o.Check(t.Context()))
		for at, want := range rounds {
			if got := o.DueRound(time.Unix(at, 0)); got != want {
				t.Errorf("%d s after the opening time, round %d is due, want %d", at-p.Opens, got, want)
			}
		}
	}
	expectRounds(map[int64]int{p.Opens + 10: 0})
	p.Open()
	expectRounds(map[int64]int{p.Opens + 9: 0, p.Opens + 10: 1, p.Closes - 11: 2, p.Closes - 1: 3, p.Closes: 0})
	// The second run is a restart.
	for _, want := range []string{"Reminder 2. Mails sent: 2 of 2.", "Reminder 2. Mails sent: 0 of 0."} {
		var said wait.Value[string]
		stop := o.attend(attend.Config{Mail: o.server(), Say: func(format string, args ...any) { said.Set(fmt.Sprintf(format, args...)) }})
		got, _ := said.Until(p.Cluster().Ctx, func(line string) bool { return line != "" })
		stop()
		if !strings.HasPrefix(got, want) || len(o.smtp.Messages()) != 3+2 {
			t.Errorf("got %q and %d mails in all, want %q", got, len(o.smtp.Messages()), want)
		}
	}
	p.Close()
	expectRounds(map[int64]int{p.Closes - 1: 0})
}

// The officer stops the poll when a round has reached one member, and would take hours for the rest.
func TestReminderStopsAtTheClose(t *testing.T) {
	t.Parallel()
	p := editedPoll(t, numbered(0, 3), func(m *election.Manifest) { m.Reminders = []int64{m.Opens + 1} })
	o := p.first
	o.send(sending.Selection{})
	p.Open()
	var said wait.Value[string]
	o.Progress = func(sending.Tally) { said.Set("begun") }
	slow := must(mailer.New(mailer.Config{URLs: []string{o.smtp.URL}, From: "vote@example.org", Rate: 1e-4}))
	o.attend(attend.Config{Mail: slow, Say: func(format string, args ...any) { said.Set(fmt.Sprintf(format, args...)) }})
	said.Until(p.Cluster().Ctx, func(line string) bool { return line == "begun" })
	p.Close()
	got, _ := said.Until(p.Cluster().Ctx, func(line string) bool { return line != "begun" })
	if !strings.HasPrefix(got, "Reminder 1. Mails sent: 1 of 3.") {
		t.Errorf("got %q", got)
	}
}

func TestScheduledRemindersAreCountedApart(t *testing.T) {
	t.Parallel()
	o := editedPoll(t, numbered(0, 1), func(m *election.Manifest) { m.Reminders = []int64{m.Closes - 20, m.Closes - 10} }).first
	o.send(everyone)
	wantTally(t, must(o.Remind(t.Context(), o.server(), 1, letter.Options{})), 1, 0)
	wantTally(t, must(o.RemindAsScheduled(t.Context(), o.server(), 1, letter.Options{})), 1, 0)
	wantTally(t, must(o.RemindAsScheduled(t.Context(), o.server(), 2, letter.Options{})), 1, 0)
	wantTally(t, must(o.Remind(t.Context(), o.server(), 2, letter.Options{})), 1, 0)
}

// Sixty full mailboxes come before the one that works. A run takes some thirty new failures for a limit, and stops.
func TestAReminderGetsPastFullMailboxes(t *testing.T) {
	o := newPoll(t, numbered(10, 70)+"z,Zoe,z@example.org\n").first
	o.send(everyone)
	o.smtp = smtptest.Start(t, smtptest.Options{ScreenRecipient: func(to string) error {
		if to != "z@example.org" {
			return errMailboxFull
		}
		return nil
	}})
	for range 4 {
		if _, err := o.Remind(t.Context(), o.server(), 1, letter.Options{}); !errors.Is(err, mailer.ErrStalled) {
			check(err)
		}
	}
	if len(o.smtp.Messages()) != 1 {
		t.Error("the working mailbox got no reminder")
	}
}
