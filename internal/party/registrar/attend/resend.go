package attend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/util/wait"
)

// maxBacklog is the most requests that wait for a look-up, and the most members who wait for the mail server.
const maxBacklog = 100_000

// serveForm never waits for a look-up or a mail. If it did, the room that the page has left would show who is a member.
func (a *attendant) serveForm(ctx context.Context, backlog chan<- string) {
	offer := func(stage registrar.Stage) codepage.Offer { return codepage.Offer{Closed: stage.Closed} }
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
		for ids := range slices.Chunk(asked.Mails, registrar.MaxResent) {
			a.mailAgain(ctx, ids)
		}
	}
}

// lookUp waits for a request, and takes some more if they are there, so that their mails share connections.
func (a *attendant) lookUp(ctx context.Context, backlog <-chan string) (all registrar.Asked) {
	for range min(max(1, len(backlog)), registrar.MaxResent) {
		select {
		case typed := <-backlog:
			asked, err := a.Book.AskAgain(typed, time.Now())
			if err != nil {
				a.warn("a request for a lost code failed", err)
			}
			all.Mails = append(all.Mails, asked.Mails...)
			all.Copies += asked.Copies
		case <-ctx.Done():
			return registrar.Asked{}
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

// mailAgain keeps trying while the mail server or the board is down. A mail that is put off is left for its member to ask for again.
func (a *attendant) mailAgain(ctx context.Context, ids []string) {
	const job = "codes that were asked for again have not gone"
	if a.Mail == nil {
		a.warn(job, errors.New("give --smtp and --from"))
		return
	}
	for pause := lookEvery; ctx.Err() == nil; pause = min(2*pause, 5*time.Minute) {
		tally, err := a.Book.Resend(ctx, a.Mail, ids, a.Letter)
		if tally.Total > 0 {
			a.Say("Codes that were asked for again: %d. Mailed: %d.", tally.Total, tally.Sent)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		a.warn(job, err)
		wait.Sleep(ctx, pause)
	}
}
