package attend

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/codepage"
)

const (
	// maxSignIns is the most sign-ins that are checked with the portal at once, and maxQueued the most that wait for that.
	maxSignIns, maxQueued = 512, 20_000
	// queueTime is how long one may wait. It is short, so that the portal is asked only about members who will still be there for its answer.
	queueTime = 2 * time.Second
	// hangTime is how long a member may wait for the portal, or for the registrar's folder, before that counts as a failure.
	hangTime = 5 * time.Second
	// troubleTime is how long one member's failure counts, unless another succeeds. It is long enough for the night watch to tell of it.
	troubleTime = time.Minute
)

// The troubles of sign-in, as the public reads them.
const (
	portalFails = "the portal does not answer the registrar, or refuses its id and secret"
	portalHangs = "the portal keeps members waiting"
	tokensFail  = "the portal's last token could not be accepted"
	bookFails   = "the registrar cannot read or write its folder"
	bookHangs   = "the registrar's folder does not answer"
	crowded     = "more members are signing in than the portal can serve"
)

type signIns struct {
	*attendant
	turns    *semaphore.Weighted
	troubles troubles
}

// serveSignIns goes on after the result, since a member's browser shows their receipt only to all of their codes.
func (a *attendant) serveSignIns(ctx context.Context) {
	s := &signIns{attendant: a, turns: semaphore.NewWeighted(maxSignIns)}
	offer := func() (codepage.Offer, bool) {
		return codepage.Offer{AuthURL: a.Portal.config.Endpoint.AuthURL, ClientID: a.Portal.config.ClientID, Trouble: s.troubles.String()}, false
	}
	var checks errgroup.Group
	checks.SetLimit(maxQueued)
	retrying, stop := context.WithCancel(ctx)
	checks.Go(func() error {
		s.troubles.retry(retrying)
		return nil
	})
	a.collect(ctx, offer, func(request codepage.Request) {
		checks.Go(func() error {
			answer := codepage.Answer{Ticket: request.SignIn.Ticket}
			answer.Link, answer.Refusal = s.check(ctx, request.SignIn)
			err := a.Page.Answer(ctx, answer)
			if err != nil && ctx.Err() == nil {
				a.warn("the code page did not take an answer", err)
			}
			return nil
		})
	})
	stop()
	_ = checks.Wait() // Each has reported its own failure.
	if a.Book.Stage().Over {
		a.closePage(ctx)
	}
}

// closePage has the page say that voting has closed, and not that its registrar is away.
func (a *attendant) closePage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), codepage.AnswerTime)
	defer cancel()
	if _, err := a.Page.Collect(ctx, codepage.Offer{Closed: true}); err != nil {
		a.warn("the code page was not told that sign-in has ended", err)
	}
}

// check returns the link of the member who has signed in. It takes nothing on the page's word.
func (s *signIns) check(ctx context.Context, in codepage.SignIn) (string, codepage.Refusal) {
	began := time.Now().Add(-in.Age)
	if !s.awaitTurn(ctx) {
		return "", codepage.Busy
	}
	defer s.turns.Release(1)
	done := s.troubles.noteIfSlow(portalHangs, hangTime)
	subject, err := s.identify(ctx, in, began)
	done()
	if err != nil {
		s.warn("a sign-in was not proved", err)
		return "", codepage.Unproved
	}
	link, err := s.link(subject, in)
	switch {
	case errors.Is(err, registrar.ErrOtherSpelling):
		s.warn("someone signed in whose account is nearly on the roll", err)
		return "", codepage.Unlisted
	case errors.Is(err, registrar.ErrNoMember):
		s.warn("someone signed in who is not on the roll", errors.New("if no member can sign in, check that the portal's subjects are the list's ids"))
		return "", codepage.Unlisted
	case err != nil:
		s.warn("a member who signed in got no code", err)
		return "", codepage.Unready
	}
	return link, ""
}

func (s *signIns) awaitTurn(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, queueTime)
	defer cancel()
	err := s.turns.Acquire(ctx, 1)
	if err != nil {
		s.warn("members are asked to sign in later", errors.New(crowded))
		last := time.Now()
		s.troubles.note(crowded, true, func(context.Context) bool { return time.Since(last) < retryEvery })
	}
	return err == nil
}

func (s *signIns) identify(ctx context.Context, in codepage.SignIn, began time.Time) (subject string, err error) {
	raw, err := s.Portal.redeem(ctx, in)
	if errors.Is(err, errUnproved) {
		return "", err
	}
	// Only a member can show that the portal makes good tokens again. None may come, so a trouble also ends with time.
	asked := time.Now()
	isRecent := func(context.Context) bool { return time.Since(asked) < troubleTime }
	s.troubles.note(portalFails, err != nil, func(ctx context.Context) bool {
		_, err := s.Portal.redeem(ctx, codepage.SignIn{Grant: "none", Verifier: in.Nonce()})
		return isTrouble(err) || isRecent(ctx)
	})
	if err != nil {
		return "", err
	}
	subject, err = s.Portal.subjectOf(ctx, raw, in, began)
	s.troubles.note(tokensFail, isTrouble(err), isRecent)
	return subject, err
}

func (s *signIns) link(subject string, in codepage.SignIn) (string, error) {
	done := s.troubles.noteIfSlow(bookHangs, hangTime)
	link, err := s.Book.SignIn(subject, in.Language, in.From)
	done()
	// A success ends nothing, since a member who has signed in before needs no write.
	if isTrouble(err) {
		s.troubles.note(bookFails, true, func(context.Context) bool {
			_, err := s.Book.SignIn(subject, "", "")
			return isTrouble(err)
		})
	}
	return link, err
}

// isTrouble reports whether an error would meet other members too.
func isTrouble(err error) bool {
	return err != nil && !errors.Is(err, errUnproved) && !errors.Is(err, registrar.ErrNoMember) && !errors.Is(err, registrar.ErrNotReady)
}
