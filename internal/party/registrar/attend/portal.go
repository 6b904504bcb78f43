package attend

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// maxSignIns is the most sign-ins that are checked with the portal at once.
const maxSignIns = 512

// Portal is a registrar's client of an OpenID Connect provider.
type Portal struct {
	config   oauth2.Config
	verifier *oidc.IDTokenVerifier
	client   *http.Client
}

// OpenPortal reads the settings of a page's portal.
func OpenPortal(ctx context.Context, page election.CodePage, clientID, secret string) (*Portal, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns = maxSignIns
	transport.MaxIdleConnsPerHost = maxSignIns
	client := &http.Client{Transport: transport, CheckRedirect: remote.NoRedirect, Timeout: codepage.AnswerTime}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), page.Portal)
	if err != nil {
		return nil, fmt.Errorf("the portal %s gives no OpenID Connect settings that can be used: %w", page.Portal, err)
	}
	endpoint := provider.Endpoint()
	scheme, _, _ := strings.Cut(page.Portal, "/")
	for _, address := range []string{endpoint.AuthURL, endpoint.TokenURL} {
		if !strings.HasPrefix(address, scheme) {
			return nil, fmt.Errorf("the portal %s has the endpoint %.200q, which does not begin with %s", page.Portal, address, scheme)
		}
	}
	return &Portal{
		config:   oauth2.Config{ClientID: clientID, ClientSecret: secret, Endpoint: endpoint, RedirectURL: codepage.ReturnURL(page)},
		verifier: provider.Verifier(&oidc.Config{ClientID: clientID}),
		client:   client,
	}, nil
}

// subjectOf asks the portal who has signed in. It takes nothing on the page's word, and reads no claim that a user could edit, such as an email address.
func (p *Portal) subjectOf(ctx context.Context, s codepage.SignIn) (string, error) {
	tokens, err := p.config.Exchange(oidc.ClientContext(ctx, p.client), s.Grant, oauth2.VerifierOption(s.Verifier))
	if refusal, refused := errors.AsType[*oauth2.RetrieveError](err); refused {
		// The rest of the answer may quote the request.
		return "", fmt.Errorf("the portal answers %d %.80q: if no member can sign in, check the client's id and secret", refusal.Response.StatusCode, refusal.ErrorCode)
	} else if err != nil {
		return "", err
	}
	raw, found := tokens.Extra("id_token").(string)
	if !found {
		return "", errors.New("the portal gave no ID token")
	}
	token, err := p.verifier.Verify(ctx, raw)
	if err != nil {
		return "", err
	}
	if token.Nonce != s.Nonce() {
		return "", errors.New("the portal's token is for another sign-in")
	}
	return token.Subject, nil
}

// serveSignIns goes on after the close, so that members can finish their vote, and see how it stands.
func (a *attendant) serveSignIns(ctx context.Context) {
	offer := func(stage registrar.Stage) codepage.Offer {
		return codepage.Offer{Closed: stage.Over, AuthURL: a.Portal.config.Endpoint.AuthURL, ClientID: a.Portal.config.ClientID}
	}
	var checks errgroup.Group
	checks.SetLimit(maxSignIns)
	a.collect(ctx, offer, func(request codepage.Request) {
		checks.Go(func() error {
			err := a.Page.Answer(ctx, a.signIn(ctx, request.SignIn))
			if err != nil && ctx.Err() == nil {
				a.warn("the code page did not take an answer", err)
			}
			return nil
		})
	})
	_ = checks.Wait() // Each has reported its own failure.
}

func (a *attendant) signIn(ctx context.Context, s codepage.SignIn) codepage.Answer {
	answer := codepage.Answer{Ticket: s.Ticket}
	subject, err := a.Portal.subjectOf(ctx, s)
	if err != nil {
		a.warn("a sign-in was not proved", err)
		answer.Refusal = codepage.Unproved
		return answer
	}
	answer.Link, err = a.Book.SignIn(subject, s.Language, s.From)
	switch {
	case errors.Is(err, registrar.ErrNoMember):
		a.warn("someone signed in who is not on the roll", errors.New("if no member can sign in, check that the portal's subjects are the list's ids"))
		answer.Refusal = codepage.Unlisted
	case err != nil:
		a.warn("a member who signed in got no code", err)
		answer.Refusal = codepage.Unready
	}
	return answer
}
