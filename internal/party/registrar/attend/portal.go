package attend

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"hustings/internal/party/registrar/codepage"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

const (
	// maxSincePassword allows for the portal's own screens between the password and its answer.
	maxSincePassword = 10 * time.Minute
	// rounding allows for a token's times being whole seconds.
	rounding = 2 * time.Second
)

// Portal is a registrar's client of an OpenID Connect provider.
type Portal struct {
	config oauth2.Config
	// byKey checks tokens under the portal's public keys, and bySecret those under the client's secret.
	byKey, bySecret *oidc.IDTokenVerifier
	client          *http.Client
	// styles are the ways of sending the secret, and changes counts how often one has failed.
	styles  []oauth2.AuthStyle
	changes atomic.Int64
}

// OpenPortal reads the settings of a page's portal.
func OpenPortal(ctx context.Context, page election.CodePage, clientID, secret string) (*Portal, error) {
	transport := remote.NewTransport()
	transport.IdleConnTimeout = 2 * time.Second // A grant can be sent only once, so each dead connection in the pool would fail a member.
	transport.MaxIdleConnsPerHost = maxSignIns
	client := &http.Client{Transport: transport, CheckRedirect: remote.NoRedirect, Timeout: codepage.AnswerTime}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), page.Portal)
	if err != nil {
		return nil, fmt.Errorf("the portal %s gives no OpenID Connect settings that can be used: %w", page.Portal, err)
	}
	var settings struct {
		Keys    string   `json:"jwks_uri"`
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	if err := provider.Claims(&settings); err != nil {
		return nil, fmt.Errorf("the portal %s: %w", page.Portal, err)
	}
	endpoint, styles := provider.Endpoint(), authStyles(settings.Methods)
	if styles == nil {
		return nil, fmt.Errorf("the portal %s takes no client's secret, but only %.80q", page.Portal, settings.Methods)
	}
	scheme, _, _ := strings.Cut(page.Portal, "/")
	for _, address := range []string{endpoint.AuthURL, endpoint.TokenURL, settings.Keys} {
		if !strings.HasPrefix(address, scheme) {
			return nil, fmt.Errorf("the portal %s has the endpoint %.200q, which does not begin with %s", page.Portal, address, scheme)
		}
	}
	return &Portal{
		config:   oauth2.Config{ClientID: clientID, ClientSecret: secret, Endpoint: endpoint, RedirectURL: codepage.ReturnURL(page)},
		byKey:    provider.Verifier(&oidc.Config{ClientID: clientID}),
		bySecret: secretKey(secret).verifier(page.Portal, clientID),
		client:   client,
		styles:   styles,
	}, nil
}

// authStyles returns the ways in which a portal that lists some methods may take the client's secret.
func authStyles(methods []string) (styles []oauth2.AuthStyle) {
	if len(methods) == 0 || slices.Contains(methods, "client_secret_basic") {
		styles = append(styles, oauth2.AuthStyleInHeader)
	}
	if len(methods) == 0 || slices.Contains(methods, "client_secret_post") {
		styles = append(styles, oauth2.AuthStyleInParams)
	}
	return styles
}

// exchange changes the way of sending the secret whenever the portal does not know the client. A wrong try may spend the
// grant, so the next member starts with the new way even if this one fails.
func (p *Portal) exchange(ctx context.Context, s codepage.SignIn) (tokens *oauth2.Token, err error) {
	config := p.config
	for range p.styles {
		changes := p.changes.Load()
		config.Endpoint.AuthStyle = p.styles[changes%int64(len(p.styles))]
		tokens, err = config.Exchange(oidc.ClientContext(ctx, p.client), s.Grant, oauth2.VerifierOption(s.Verifier))
		refusal, refused := errors.AsType[*oauth2.RetrieveError](err)
		if !refused || refusal.Response.StatusCode != http.StatusUnauthorized && !strings.HasSuffix(refusal.ErrorCode, "_client") {
			break
		}
		p.changes.CompareAndSwap(changes, changes+1)
	}
	return tokens, err
}

// errUnproved is the fault of one sign-in, which any stranger can cause, and not of the portal.
var errUnproved = errors.New("the portal does not vouch for it")

// redeem exchanges a sign-in's grant for an ID token, which is not checked yet.
func (p *Portal) redeem(ctx context.Context, s codepage.SignIn) (string, error) {
	tokens, err := p.exchange(ctx, s)
	refusal, refused := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case refused && (refusal.ErrorCode == "invalid_grant" || refusal.ErrorCode == "invalid_request"):
		return "", fmt.Errorf("%w, and answers %s", errUnproved, refusal.ErrorCode)
	case refused: // The rest of the answer may quote the request.
		return "", fmt.Errorf("the portal answers %d %.80q: if no member can sign in, check the client's id and secret", refusal.Response.StatusCode, refusal.ErrorCode)
	case err != nil:
		return "", err
	}
	raw, _ := tokens.Extra("id_token").(string) // A missing one fails its check.
	return raw, nil
}

// subjectOf checks an ID token as OpenID Connect Core 3.1.3.7 says, and returns who has given their password since the sign-in began.
// It reads no claim that a user could edit, such as an email address.
func (p *Portal) subjectOf(ctx context.Context, raw string, in codepage.SignIn, began time.Time) (string, error) {
	verifier := p.byKey
	if _, err := parseMACed(raw); err == nil {
		verifier = p.bySecret
	}
	token, err := verifier.Verify(ctx, raw)
	if err != nil {
		return "", err
	}
	var claims struct {
		AuthTime float64 `json:"auth_time"`
		Party    string  `json:"azp"`
	}
	if err := token.Claims(&claims); err != nil {
		return "", err
	}
	// Both times are by the portal's clock, which therefore need not be right.
	sincePassword := token.IssuedAt.Sub(time.Unix(int64(claims.AuthTime), 0))
	isEarlier := sincePassword > time.Since(began)+rounding
	switch {
	case token.Nonce != in.Nonce():
		return "", fmt.Errorf("%w: its token is for another sign-in", errUnproved)
	case claims.Party != p.config.ClientID && (claims.Party != "" || len(token.Audience) > 1):
		return "", errors.New("the token was issued to another client")
	case claims.AuthTime == 0 || token.IssuedAt.IsZero():
		return "", errors.New("the token lacks auth_time or iat, so it may be for whoever last used that browser: the portal must obey max_age")
	case sincePassword > maxSincePassword, isEarlier && in.AgeIsKnown:
		return "", fmt.Errorf("the password was given %v earlier, and not for this sign-in: the portal must obey max_age", sincePassword)
	case isEarlier: // A page that has restarted does not know when a sign-in began.
		return "", fmt.Errorf("%w: the password was given %v earlier, and perhaps not for this sign-in", errUnproved, sincePassword)
	}
	return token.Subject, nil
}

// claimedSubject tells apart the accounts whose tokens were refused, and is no proof of anything. It is random for a token that names none.
func claimedSubject(raw string) string {
	var claims struct {
		Subject string `json:"sub"`
	}
	_, rest, _ := strings.Cut(raw, ".")
	payload, _, _ := strings.Cut(rest, ".")
	text, err := base64.RawURLEncoding.DecodeString(payload)
	if err != nil || json.Unmarshal(text, &claims) != nil || claims.Subject == "" {
		return rand.Text()
	}
	return claims.Subject
}
