package chunk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
)

// transferTimeout bounds one request. A Swarm turns to another supplier long before.
const transferTimeout = 2 * time.Minute

var errBusy = errors.New("peer is busy")

// Peer is a node, or a plain web server with a copy of the record, that may hold chunks.
type Peer struct {
	// Name is the party, as in "mixer:3", if the peer is known to be one.
	Name string
	// URL is the base below which the peer serves /chunk/HEX.
	URL    string
	Client *http.Client
	// Mixer says that the peer's hints are worth following. See Swarm.Prefetch.
	Mixer bool
}

// do sends one request and gives a successful answer to read.
func (p Peer) do(ctx context.Context, method, path string, body []byte, urgent bool, read func(*http.Response) error) error {
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(p.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if urgent {
		req.Header.Set(priorityHeader, priorityUrgent)
	}
	resp, err := p.Client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return read(resp)
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 512)) // The status says enough without it.
	switch resp.StatusCode {
	case http.StatusNotFound:
		return ErrMissing
	case http.StatusServiceUnavailable:
		return errBusy
	}
	return fmt.Errorf("%w %d to %s %s: %q", errRefused, resp.StatusCode, method, req.URL, bytes.TrimSpace(reason))
}

func (p Peer) get(ctx context.Context, h election.Hash, limit int64, urgent bool) (data []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	err = p.do(ctx, http.MethodGet, "/chunk/"+h.String(), nil, urgent, func(resp *http.Response) (err error) {
		data, err = readChecked(resp.Body, resp.ContentLength, limit, h)
		return err
	})
	return data, err
}

func (p Peer) readFeed(ctx context.Context, at cursor) (got page, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*feedWait)
	defer cancel()
	path := fmt.Sprintf("/chunks?epoch=%d&from=%d", at.epoch, at.from)
	err = p.do(ctx, http.MethodGet, path, nil, false, func(resp *http.Response) error {
		data, err := io.ReadAll(io.LimitReader(resp.Body, maxPageSize+1))
		if err == nil {
			got, err = parsePage(data)
		}
		return err
	})
	return got, err
}

// Upload sends a blob to one peer, for a party that has no listener. The other
// replicas fetch it from there once an entry names it.
func Upload(ctx context.Context, to Peer, src Source, b election.Blob) error {
	r, err := Open(ctx, src, b)
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(urgentWindow)
	for _, h := range append(r.Hashes, b.Index) {
		g.Go(func() error {
			data, err := src.Get(ctx, h)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, transferTimeout)
			defer cancel()
			return to.do(ctx, http.MethodPut, "/chunk/"+h.String(), data, false, func(*http.Response) error { return nil })
		})
	}
	return g.Wait()
}
