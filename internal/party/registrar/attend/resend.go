package attend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/util/wait"
)

// maxBacklog is the most requests that wait for a look-up.
const maxBacklog = 100_000

// serveForm never waits for a look-up or a mail. If it did, the room that the page has left would show who is a member.
func (a *attendant) serveForm(ctx context.Context, backlog chan<- string) {
	offer := func() (codepage.Offer, bool) {
		stage := a.Sender.Stage()
		return codepage.Offer{Closed: stage.Closed, Contact: a.Letter.Contact, Trouble: a.mailTrouble()}, stage.Over
	}
	a.collect(ctx, offer, func(request codepage.Request) {
		select {
		case backlog <- fmt.Sprintf("%.*s", codepage.MaxMember, request.Member):
		default:
			a.warn("requests for lost codes are dropped", errors.New("too many wait for the mail server: raise --rate"))
		}
	})
}

// resend works through the backlog until ctx ends.
func (a *attendant) resend(ctx context.Context, backlog <-chan string) {
	for ctx.Err() == nil {
		asked := a.lookUp(ctx, backlog)
		if asked.Copies > 0 {
			a.writeCopies(ctx, asked.Copies)
		}
		a.mailAgain(ctx, asked.Mails)
	}
}

// lookUp waits for a request, and takes some more if they are there, so that their mails share connections.
func (a *attendant) lookUp(ctx context.Context, backlog <-chan string) (all sending.Asked) {
	for range min(max(1, len(backlog)), sending.MaxResent) {
		select {
		case typed := <-backlog:
			asked, err := a.Sender.AskAgain(typed, time.Now())
			if err != nil {
				a.warn("a request for a lost code failed", err)
			}
			all.Mails = append(all.Mails, asked.Mails...)
			all.Copies += asked.Copies
		case <-ctx.Done():
			return sending.Asked{}
		}
	}
	return all
}

func (a *attendant) writeCopies(ctx context.Context, n int) {
	if a.WriteLetters == nil {
		a.Say("Members who have asked for their letter again: %d. The next 'hustings roll letters' or 'hustings roll export' has them.", n)
	} else if err := a.WriteLetters(ctx); err != nil {
		a.warn("a letter that was asked for again is not written yet", err)
	}
}

const notResent = "codes that were asked for again have not gone"

// mailAgain tries some members' mails once, and leaves those that do not go to retryMails.
func (a *attendant) mailAgain(ctx context.Context, ids []string) {
	if a.Mail == nil && len(ids) > 0 {
		a.warn(notResent, errors.New("give --smtp and --from"))
		return
	}
	for part := range slices.Chunk(ids, sending.MaxResent) {
		tally, err := a.Sender.Resend(ctx, a.Mail, part, a.Letter)
		if tally.Total > 0 {
			a.Say("Codes that were asked for again: %d. Mailed: %d.", tally.Total, tally.Sent)
		}
		if err != nil && ctx.Err() == nil {
			a.warn(notResent, err)
		}
		if err == nil && tally.Sent == tally.Total {
			continue
		}
		for _, id := range part {
			a.unmailed.Store(id, nil)
		}
	}
}

// retryMails keeps trying the mails that have not gone, also in an earlier run, until ctx ends. No new request waits for it.
func (a *attendant) retryMails(ctx context.Context) {
	const longestPause = 5 * time.Minute
	ids, err := a.Sender.AllAwaitingMail()
	if err != nil {
		a.warn(notResent, fmt.Errorf("run 'hustings roll send' for any from before this start: %w", err))
	}
	for pause := lookEvery; ctx.Err() == nil; ids = a.takeUnmailed() {
		a.mailAgain(ctx, ids)
		pause = min(2*pause, longestPause)
		if len(ids) == 0 {
			pause = lookEvery
		}
		wait.Sleep(ctx, pause)
	}
}

func (a *attendant) takeUnmailed() (ids []string) {
	for id := range a.unmailed.Range {
		a.unmailed.Delete(id)
		ids = append(ids, id.(string))
	}
	return ids
}
