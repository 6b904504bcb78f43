package codepage

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/remote"
	"hustings/internal/util/batch"
)

const (
	// callPath takes the registrar's calls. The body of each is a signature, and then the call as JSON.
	callPath = "/registrar"
	// maxAnswers fit in a call of maxCall bytes, and maxCollected requests in a reply of maxReply.
	maxAnswers, maxCall, maxReply = 100, 128 << 10, 16 << 20
	// maxCallAge limits the use of a call that has leaked, and allows for wrong clocks.
	maxCallAge = 5 * time.Minute
)

// A call collects requests if it has an offer, and otherwise only gives answers.
type call struct {
	Time    time.Time `json:"time"`
	Offer   *Offer    `json:"offer,omitempty"`
	Answers []Answer  `json:"answers,omitempty"`
}

func signedMessage(e *election.Election, text []byte) []byte {
	return slices.Concat([]byte("hustings/v5/code-page\x00"), e.ID[:], text)
}

func (p *Page) openCall(body []byte) (c call, err error) {
	key := p.e.Registrars[p.spec.Registrar].SigningKey
	split := min(len(body), ed25519.SignatureSize)
	if !ed25519.Verify(key[:], signedMessage(p.e, body[split:]), body[:split]) {
		return c, errors.New("this page is that of another registrar or election")
	}
	if err := json.Unmarshal(body[split:], &c); err != nil {
		return c, err
	}
	if time.Since(c.Time).Abs() > maxCallAge {
		return c, fmt.Errorf("the clocks of the page and the registrar differ by more than %v", maxCallAge)
	}
	return c, nil
}

func (p *Page) serveRegistrar(w http.ResponseWriter, r *http.Request) {
	requests, err := p.takeCall(w, r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	w.Header().Set("Content-Type", node.JSONType)
	_ = json.NewEncoder(w).Encode(requests) // If the registrar has gone, these members must ask again, as they are told to.
}

func (p *Page) takeCall(w http.ResponseWriter, r *http.Request) (requests []Request, err error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxCall))
	if err != nil {
		return nil, err
	}
	c, err := p.openCall(body)
	if err != nil {
		return nil, err
	}
	for _, a := range c.Answers {
		err = errors.Join(err, p.Answer(r.Context(), a))
	}
	if c.Offer != nil && err == nil {
		overload.Favour(r.Context(), election.Party{Role: election.Registrar, Index: p.spec.Registrar})
		overload.Exempt(r.Context(), func() { requests, err = p.Collect(r.Context(), *c.Offer) })
	}
	return requests, err
}

// A Link is a registrar's client of its page.
type Link struct {
	id      *node.Identity
	address string
	client  *http.Client
	answers *batch.Queue[Answer, error]
}

// NewLink returns the link of a registrar that has a page.
func NewLink(id *node.Identity) *Link {
	const workers, patience = 8, 15 * time.Second
	transport := remote.NewTransport()
	transport.MaxIdleConnsPerHost = workers + 1
	l := &Link{id: id, address: id.Election.CodePageOf(id.Self.Index).Address}
	l.client = &http.Client{Transport: transport, CheckRedirect: remote.NoRedirect, Timeout: patience}
	l.answers = batch.New(batch.Options{Size: maxAnswers, Workers: workers, Pace: 10 * time.Millisecond}, func(answers []Answer) []error {
		_, err := l.call(context.Background(), call{Answers: answers})
		return slices.Repeat([]error{err}, len(answers))
	})
	return l
}

// Collect is that of a Source.
func (l *Link) Collect(ctx context.Context, offer Offer) ([]Request, error) {
	return l.call(ctx, call{Offer: &offer})
}

// Answer is that of a Source.
func (l *Link) Answer(ctx context.Context, a Answer) error {
	failure, err := l.answers.Do(ctx, a)
	return errors.Join(failure, err)
}

func (l *Link) call(ctx context.Context, c call) (requests []Request, err error) {
	c.Time = time.Now()
	text, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	signature := ed25519.Sign(l.id.Key.Signing(), signedMessage(l.id.Election, text))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.address+callPath, bytes.NewReader(append(signature, text...)))
	if err != nil {
		return nil, err
	}
	response, err := l.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReply))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %d: %.200q", l.address, response.StatusCode, bytes.TrimSpace(reply))
	}
	// An array drops whatever a page sends beyond its length.
	var collected [maxCollected]Request
	err = json.Unmarshal(reply, &collected)
	return slices.DeleteFunc(collected[:], func(r Request) bool { return r == Request{} }), err
}
