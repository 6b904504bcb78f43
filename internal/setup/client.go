package setup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	askEvery    = time.Second
	askTimeout  = 2 * time.Minute
	maxNameSize = 4 << 10
)

// ErrImpostor says that the server does not hold the officer's key.
var ErrImpostor = errors.New("the server at the invitation's address is not the one that made the invitation")

// Client is a party's side. Each call waits for as long as the server is away, or is not ready.
type Client struct {
	// Waiting, if not nil, is told once why a call has to wait.
	Waiting func(error)

	invitation Invitation
	transport  *http.Transport
}

// NewClient returns a client that proves key.
func NewClient(v Invitation, key *partykey.Key) (*Client, error) {
	certificate, err := identity.KeyCertificate(key, "")
	config := identity.PinnedTLS(certificate, func(server *tls.ConnectionState) error {
		if pinOf(identity.ProvedKey(server)) != v.Pin {
			return ErrImpostor
		}
		return nil
	})
	return &Client{invitation: v, transport: &http.Transport{
		DialContext: remote.NewDialer().DialContext, TLSClientConfig: config, TLSHandshakeTimeout: 10 * time.Second, IdleConnTimeout: 10 * askEvery,
	}}, err
}

// RoundTrip adds the invitation's secret and this machine's time to a request.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+spelling.EncodeToString(c.invitation.Secret[:]))
	node.StampClock(r.Header)
	return c.transport.RoundTrip(r)
}

func (c *Client) call(ctx context.Context, path string, body []byte, limit int64, timeout time.Duration) (data []byte, err error) {
	err = c.persist(ctx, func() (err error) {
		data, err = c.callOnce(ctx, path, body, limit, timeout)
		return err
	})
	return data, err
}

// persist repeats a request for as long as the server is away, or is not ready.
func (c *Client) persist(ctx context.Context, request func() error) error {
	told := map[bool]bool{}
	for {
		err := request()
		problem, answered := errors.AsType[*remote.Problem](err)
		switch {
		case errors.Is(err, ErrImpostor):
			return ErrImpostor
		case err == nil || answered && problem.Code != remote.Busy && problem.Code != remote.NotFound:
			return err
		case !answered:
			err = fmt.Errorf("the officer's set-up server does not answer (%w)", err)
		}
		if !told[answered] && c.Waiting != nil && ctx.Err() == nil {
			told[answered] = true
			c.Waiting(err)
		}
		if !wait.Sleep(ctx, askEvery) {
			return context.Cause(ctx)
		}
	}
}

func (c *Client) callOnce(ctx context.Context, path string, body []byte, limit int64, timeout time.Duration) ([]byte, error) {
	return remote.Call(ctx, c.http(), c.url(path), body, limit, timeout)
}

func (c *Client) http() *http.Client {
	return &http.Client{Transport: c, CheckRedirect: remote.NoRedirect}
}

func (c *Client) url(path string) string { return "https://" + c.invitation.Address + path }

// Name returns the name under which the party was invited. Any key may ask.
func (c *Client) Name(ctx context.Context) (string, error) {
	name, err := c.call(ctx, "/name", nil, maxNameSize, askTimeout)
	if err != nil {
		return "", err
	}
	return string(name), election.CheckLine("the invitation's name", string(name))
}

// ConstituencyColumns returns those that the manifest is to have. Any key may ask, and it does not wait for a server that is away.
func (c *Client) ConstituencyColumns(ctx context.Context) ([]string, error) {
	const patience = 10 * time.Second
	lines, err := c.callOnce(ctx, "/constituency-columns", nil, maxNameSize, patience)
	if err != nil || len(lines) == 0 {
		return nil, err
	}
	return strings.Split(string(lines), "\n"), nil
}

// HandIn gives the server the party's card. Until there is a manifest, a later card from the same key replaces it.
// Once the party has confirmed the manifest, a later card counts only if the officer makes another.
func (c *Client) HandIn(ctx context.Context, card officer.Card) error {
	_, err := c.call(ctx, "/card", card.Bytes(), 0, askTimeout)
	return err
}

// Manifest waits for the manifest's bytes.
func (c *Client) Manifest(ctx context.Context) ([]byte, error) {
	return c.call(ctx, "/manifest", nil, election.MaxManifestSize, askTimeout)
}

// Election waits for the manifest and the address book, and checks that they hold the party's card.
// Nothing may be done under them before people have compared the fingerprint.
func (c *Client) Election(ctx context.Context, card officer.Card) (*election.Election, *addressbook.Network, error) {
	manifest, err := c.Manifest(ctx)
	if err != nil {
		return nil, nil, err
	}
	book, err := c.call(ctx, "/network", nil, addressbook.MaxNetworkSize, askTimeout)
	if err != nil {
		return nil, nil, err
	}
	e, err := election.Load(manifest, false)
	if err != nil {
		return nil, nil, err
	}
	network, err := addressbook.ParseNetwork(book)
	if err != nil {
		return nil, nil, err
	}
	self, found := e.Find(card.SigningKey)
	switch named, _ := e.Card(self); {
	case !e.Rules().SignedAddresses:
		err = errors.New("the manifest is of version 1, in which addresses are not signed")
	case pinOf(e.Officer.SigningKey) != c.invitation.Pin:
		err = errors.New("the manifest names another officer than the invitation does")
	case !found || self.Role != card.Role || named != card.Card:
		err = errors.New("the manifest does not hold this party's card")
	case network.Nodes[self] != card.Address && network.Nodes[self].Moved == 0:
		err = errors.New("the address book does not hold this party's addresses")
	default:
		err = network.Verify(e)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: do not take part, and tell the officer and the other groups", err)
	}
	return e, network, nil
}

// Confirmed tells the server that the party's operator has compared an election's fingerprint.
func (c *Client) Confirmed(ctx context.Context, id election.Hash) error {
	_, err := c.call(ctx, "/confirmed/"+id.String(), []byte{}, 0, askTimeout)
	return err
}

// Document waits for one of a charter's documents.
func (c *Client) Document(ctx context.Context, name string, limit int64) ([]byte, error) {
	return c.call(ctx, "/document/"+name, nil, limit, askTimeout)
}
