package attend

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/sending"
)

const (
	// maxSignIns is the most sign-ins that are checked with the portal at once, and maxQueued the most that wait for that.
	maxSignIns, maxQueued = 512, 20_000
	// queueTime is how long one may wait. It is short, so that the portal is asked only about members who will still be there for its answer.
	queueTime = 2 * time.Second
	// hangTime is how long a member may wait for the portal, or for the registrar's folder, before that counts as a failure.
	hangTime = 5 * time.Second
)

// The troubles of sign-in, as the public reads them.
const (
	portalFails = "the portal does not answer the registrar, or refuses its id and secret"
	portalHangs = "the portal keeps members waiting"
	tokensFail  = "the portal's tokens for several members could not be accepted"
	bookFails   = "the registrar cannot read or write its folder"
	bookHangs   = "the registrar's folder does not answer"
	crowded     = "more members are signing in than the portal can serve"
)

type signIns struct {
	*attendant
	turns    *semaphore.Weighted
	troubles troubles
	// unanswered holds the sign-ins for which the portal gave no token, and unaccepted the accounts whose tokens were bad.
	unanswered, unaccepted streak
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
	if a.Sender.Stage().Over {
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
	slow := time.AfterFunc(hangTime, func() { s.doubtPortal(ctx, portalHangs, in) })
	subject, err := s.identify(ctx, in, began)
	slow.Stop()
	if err != nil {
		s.warn("a sign-in was not proved", err)
		return "", codepage.Unproved
	}
	link, err := s.link(subject, in)
	switch {
	case errors.Is(err, sending.ErrOtherSpelling):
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
		s.troubles.note(crowded, func(context.Context) bool { return time.Since(last) < retryEvery })
	}
	return err == nil
}

func (s *signIns) identify(ctx context.Context, in codepage.SignIn, began time.Time) (subject string, err error) {
	raw, err := s.Portal.redeem(ctx, in)
	if isTrouble(err) {
		s.doubtPortal(ctx, portalFails, in)
	}
	if err != nil {
		return "", err
	}
	s.unanswered.end()
	s.troubles.end(portalFails)
	subject, err = s.Portal.subjectOf(ctx, raw, in, began)
	if err == nil {
		s.unaccepted.end()
		s.troubles.end(tokensFail)
	} else if isTrouble(err) {
		s.unaccepted.add(claimedSubject(raw))
		s.troubles.check(ctx, tokensFail, func(context.Context) bool { return s.unaccepted.isLong() })
	}
	return subject, err
}

// doubtPortal takes a sign-in that the portal has failed. That is a trouble only if others failed as well, or the registrar's own try does.
func (s *signIns) doubtPortal(ctx context.Context, trouble string, in codepage.SignIn) {
	s.unanswered.add(in.Ticket)
	s.troubles.check(ctx, trouble, func(ctx context.Context) bool {
		if s.unanswered.isLong() {
			return true
		}
		ctx, cancel := context.WithTimeout(ctx, hangTime)
		defer cancel()
		_, err := s.Portal.redeem(ctx, codepage.SignIn{Grant: "none", Verifier: in.Nonce()})
		return isTrouble(err)
	})
}

func (s *signIns) link(subject string, in codepage.SignIn) (string, error) {
	done := s.troubles.noteIfSlow(bookHangs, hangTime)
	link, err := s.Sender.SignIn(subject, in.Language, in.From)
	done()
	// A success ends nothing, since a member who has signed in before needs no write.
	if isTrouble(err) {
		s.troubles.note(bookFails, func(context.Context) bool {
			_, err := s.Sender.SignIn(subject, "", "")
			return isTrouble(err)
		})
	}
	return link, err
}

// isTrouble reports whether an error would meet other members too.
func isTrouble(err error) bool {
	return err != nil && !errors.Is(err, errUnproved) && !errors.Is(err, registrar.ErrNoMember) && !errors.Is(err, sending.ErrNotReady)
}
