package site

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/andybalholm/brotli"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// State is what a stranger finds at one of the page's addresses.
type State string

// The states.
const (
	Good State = "good"
	// Incomplete is the right page without some of its files, which devices then get from the replicas.
	Incomplete State = "incomplete"
	Silent     State = "silent"
	// Changed is another page than the manifest names.
	Changed State = "changed"
)

// Finding is the outcome of Check.
type Finding struct {
	Address string `json:"address"`
	State   State  `json:"state"`
	Problem string `json:"problem,omitempty"`
}

// Check fetches the page at an address as a member's browser would, and compares it with
// the manifest. That catches a host which changes the page for everyone, and not one which
// picks its victims. It also checks the manifest and the address book there, and, if withKeys
// is set, one class's keys. client should keep no connection and follow no redirect.
func Check(ctx context.Context, client *http.Client, e *election.Election, network *record.Network, address string, withKeys bool) Finding {
	found := func(state State, err error) Finding {
		return Finding{address, state, fmt.Sprintf("%.300s", record.Printable(err.Error()))}
	}
	browser := *client
	browser.Transport = asBrowser{client.Transport}
	m := mirror{e, chunk.Peer{URL: strings.TrimSuffix(address, "/"), Client: &browser}}
	if _, err := m.byHash(ctx, "", e.Page); errors.Is(err, errChanged) {
		return found(Changed, fmt.Errorf("the page: %w", err))
	} else if err != nil {
		return found(Silent, err)
	}
	if _, err := m.byHash(ctx, FilePath(e.ID), e.ID); err != nil {
		return found(Incomplete, fmt.Errorf("the manifest: %w", err))
	}
	if served, err := m.network(ctx); err != nil {
		return found(Incomplete, err)
	} else if !bytes.Equal(served.Public().Bytes(), network.Public().Bytes()) {
		return found(Incomplete, errors.New("its address book is not the same as this replica's"))
	}
	if withKeys {
		if _, err := m.Keys(ctx, 0); err != nil {
			return found(Incomplete, fmt.Errorf("the keys: %w", err))
		}
	}
	return Finding{Address: address, State: Good}
}

// asBrowser asks for what a browser asks for, since a host keeps a file for each encoding,
// and a content network may add its own scripts to pages for browsers only.
type asBrowser struct{ next http.RoundTripper }

func (b asBrowser) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("Accept", "text/html,*/*;q=0.8")
	req.Header.Set("Accept-Encoding", "gzip, br")
	req.Header.Set("User-Agent", "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0")
	response, err := b.next.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	// A browser would go on to another page, and after a redirect it takes the letter's codes along.
	if response.Header.Get("Refresh") != "" || response.StatusCode/100 == 3 && response.Header.Get("Location") != "" {
		return nil, errors.Join(fmt.Errorf("%w: the host sends browsers elsewhere", errChanged), response.Body.Close())
	}
	var plain io.Reader
	switch response.Header.Get("Content-Encoding") {
	case "br":
		plain = brotli.NewReader(response.Body)
	case "gzip":
		if plain, err = gzip.NewReader(response.Body); err != nil {
			return nil, errors.Join(err, response.Body.Close())
		}
	default:
		return response, nil
	}
	response.ContentLength, response.Body = -1, struct {
		io.Reader
		io.Closer
	}{plain, response.Body}
	return response, nil
}
