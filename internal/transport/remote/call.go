// Package remote asks other machines for things: it makes the requests of every client, names the
// problems in their answers, and reads a log from several servers at once.
package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"hustings/internal/protocol/record"
	"hustings/internal/util/wait"
)

// ReadTimeout bounds a request for something that a server has at hand.
const ReadTimeout = 15 * time.Second

// Call makes one request, a POST if body is not nil, and returns an answer of
// at most limit bytes. A server's own refusal comes as a *Problem, whose
// message is one short line.
func Call(ctx context.Context, client *http.Client, url string, body []byte, limit int64, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, client, url, body, limit, func(answer io.Reader) io.Reader { return answer })
}

// Download returns a file from a server, however long that takes while bytes keep
// coming. Any failure matches ErrUnavailable.
func Download(ctx context.Context, server Peer, path string, limit int64) ([]byte, error) {
	return download(ctx, server, path, limit, nil)
}

// download is Download that tells moved, if it is set, of each part of the answer.
func download(ctx context.Context, server Peer, path string, limit int64, moved func(bytes int)) ([]byte, error) {
	// The time for the most bytes allowed, at a crawl, bounds a server that only drips.
	const slowest = 1 << 10
	ctx, cancel := context.WithTimeout(ctx, 8*ReadTimeout+time.Duration(limit/slowest)*time.Second)
	defer cancel()
	ctx, watch := wait.WhileMoving(ctx, ReadTimeout)
	defer watch.Stop()
	url := server.URL + "/" + path
	data, err := call(ctx, server.Client, url, nil, limit, func(answer io.Reader) io.Reader { return watch.Reader(answer, moved) })
	if errors.Is(watch.Explain(err), wait.ErrStalled) {
		err = fmt.Errorf("%s did not answer in time: %w", url, context.DeadlineExceeded)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", record.ErrUnavailable, err)
	}
	return data, nil
}

func call(ctx context.Context, client *http.Client, url string, body []byte, limit int64, through func(io.Reader) io.Reader) ([]byte, error) {
	request, err := NewRequest(ctx, url, body)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%s did not answer in time: %w", url, context.DeadlineExceeded)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readAnswer(response, url, limit, through)
}

// Refusal reads the error from an answer whose status is not OK.
func Refusal(response *http.Response) error {
	_, err := readAnswer(response, response.Request.URL.String(), 0, func(answer io.Reader) io.Reader { return answer })
	return err
}

func readAnswer(response *http.Response, url string, limit int64, through func(io.Reader) io.Reader) ([]byte, error) {
	if response.StatusCode != http.StatusOK {
		limit = 2 * record.MaxReceiptSize
	}
	// Allocating the stated length at once saves growing the buffer. The server may lie
	// about that length, so it is capped.
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), limit, 2<<20)+bytes.MinRead))
	body, err := Decoded(response.Header, through(response.Body))
	if err == nil {
		_, err = buffer.ReadFrom(io.LimitReader(body, limit+1))
	}
	data := buffer.Bytes()
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", url, err)
	case int64(len(data)) > limit:
		return nil, fmt.Errorf("%s: the answer is longer than %d bytes", url, limit)
	case response.StatusCode == http.StatusOK:
		return data, nil
	}
	if p := new(Problem); json.Unmarshal(data, p) == nil && p.Code != "" {
		p.Message = fmt.Sprintf("%.500s", strings.Join(strings.Fields(record.Printable(cmp.Or(p.Message, string(p.Code)))), " "))
		return nil, p
	}
	return nil, fmt.Errorf("%s: %w", url, StatusError(response.StatusCode))
}

// StatusError is the HTTP status of a failure that came with no Problem, as a proxy's does.
type StatusError int

func (s StatusError) Error() string { return fmt.Sprint("status ", int(s)) }

// NewRequest returns a GET, or a POST if body is not nil.
func NewRequest(ctx context.Context, url string, body []byte) (*http.Request, error) {
	if body == nil {
		return http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err == nil {
		// Every POST here can safely be repeated. This empty header tells the transport
		// so, and is not sent. The transport then retries if an idle connection turns
		// out to be dead.
		request.Header["Idempotency-Key"] = nil
	}
	return request, err
}

// CallJSON decodes a server's answer to a GET into v.
func CallJSON(ctx context.Context, server Peer, path string, limit int64, timeout time.Duration, v any) error {
	data, err := Call(ctx, server.Client, server.URL+path, nil, limit, timeout)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}

// NoRedirect is the CheckRedirect of every client that calls a party. A party that could redirect
// could aim its callers' requests at their own networks.
func NoRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Direct is the client for a party's public URL, where the caller needs no transport of its own.
var Direct = &http.Client{CheckRedirect: NoRedirect, Transport: NewTransport()}

// MirrorRedirect is the CheckRedirect of a reader whose server may be a replica or any web server that holds a record. Those
// often redirect, but need never lead to plain HTTP elsewhere, where no certificate would keep the request out of the reader's own network.
func MirrorRedirect(next *http.Request, earlier []*http.Request) error {
	const most = 10
	if len(earlier) >= most || next.URL.Scheme != "https" && (next.URL.Host != earlier[0].URL.Host || earlier[0].URL.Scheme == "https") {
		return http.ErrUseLastResponse
	}
	return nil
}

// Mirrored is the client for such a server, where the caller needs no transport of its own.
var Mirrored = &http.Client{CheckRedirect: MirrorRedirect, Transport: Polite(NewTransport())}

// Servers returns the servers at the URLs that are not empty, under one client.
func Servers(client *http.Client, urls ...string) (servers []Peer) {
	for _, url := range urls {
		if url != "" {
			servers = append(servers, Peer{URL: strings.TrimRight(url, "/"), Client: client})
		}
	}
	return servers
}
