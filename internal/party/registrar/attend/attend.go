// Package attend does what a registrar owes members while no person is there: it answers the requests from its code page,
// sends the scheduled reminders, and attests the papers of a held result. It listens on no port, and only connects to the board, the page, the portal and the mail server.
//
// It keeps nothing but what the book records, so it can be stopped and started at any time. Only a request that it has not yet looked up is then lost.
package attend

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/record"
	"hustings/internal/util/wait"
)

// lookEvery is how often the clock and the poll's stage are looked at, and the wait for a server that does not answer.
const lookEvery = time.Second

// Config is what a registrar attends with.
type Config struct {
	Sender *sending.Sender
	// Page is nil if the registrar has none. With a Portal, it is one for signing in.
	Page   codepage.Source
	Portal *Portal
	// Mail is nil for a registrar that mails nothing.
	Mail   *mailer.Server
	Letter letter.Options
	// Say tells the operator of progress, a line at a time, from any goroutine.
	Say func(format string, args ...any)
	// WriteLetters, if not nil, is called when a member has asked for their letter again.
	WriteLetters func(context.Context) error
}

type attendant struct {
	Config
	// warnings maps each job to the *rate.Sometimes of its warnings, since strangers can cause any number.
	warnings sync.Map
	// unmailed has as its keys the ids of the members whose lost code did not go at the first try.
	unmailed    sync.Map
	cannotLogIn atomic.Bool
}

// Run attends until ctx ends or, without a portal, until the election has its result. It fails only at its start: any later failure is reported, and tried again.
func Run(ctx context.Context, config Config) error {
	a := &attendant{Config: config}
	err := a.prepare(ctx)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	var jobs sync.WaitGroup
	defer jobs.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	jobs.Go(func() { a.Sender.Follow(ctx) })
	jobs.Go(func() { postal.New(a.Sender.Book).AttestHeld(ctx) })
	if a.Mail != nil {
		jobs.Go(func() { a.remind(ctx) })
		jobs.Go(func() { a.watchLogins(ctx) })
	}
	switch {
	case a.Page == nil:
		await(ctx, func() bool { return a.Sender.Stage().Over })
	case a.Portal != nil:
		jobs.Go(func() { a.Sender.ReportSignIn(ctx) })
		a.serveSignIns(ctx)
	default:
		backlog := make(chan string, maxBacklog)
		jobs.Go(func() { a.resend(ctx, backlog) })
		jobs.Go(func() { a.retryMails(ctx) })
		a.serveForm(ctx, backlog)
	}
	return nil
}

func await(ctx context.Context, done func() bool) {
	for !done() && ctx.Err() == nil {
		wait.Sleep(ctx, lookEvery)
	}
}

// prepare waits for the board, which may start after this does.
func (a *attendant) prepare(ctx context.Context) error {
	for {
		err := a.readBook(ctx)
		if !errors.Is(err, registrar.ErrNoBoard) || ctx.Err() != nil {
			return err
		}
		a.warn("waiting for the board", err)
		wait.Sleep(ctx, lookEvery)
	}
}

func (a *attendant) readBook(ctx context.Context) error {
	err := a.Sender.Check(ctx)
	if err != nil || a.Page == nil || a.Portal != nil {
		return err
	}
	return a.Sender.Index(ctx, func() { a.Say("Indexing the members' addresses. This is done once, and takes minutes for millions.") })
}

func (a *attendant) warn(job string, err error) {
	pace, _ := a.warnings.LoadOrStore(job, &rate.Sometimes{Interval: time.Minute})
	pace.(*rate.Sometimes).Do(func() { a.Say("warning: %s: %s", job, record.Printable(err.Error())) })
}

// collect gives each of the page's requests to take, until the page has had the last offer.
func (a *attendant) collect(ctx context.Context, next func() (offer codepage.Offer, isLast bool), take func(codepage.Request)) {
	for isLast := false; !isLast; {
		var offer codepage.Offer
		offer, isLast = next()
		requests, err := a.Page.Collect(ctx, offer)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			a.warn("members cannot use the code page", fmt.Errorf("check that 'hustings code-page' runs there: %w", err))
			wait.Sleep(ctx, lookEvery)
		}
		for _, request := range requests {
			take(request)
		}
	}
}
