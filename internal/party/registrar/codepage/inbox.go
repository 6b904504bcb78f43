package codepage

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWaiting is the most requests that wait for the registrar, and maxCollected the most that it takes at once.
	maxWaiting, maxCollected = 10_000, 500
	// collectTime is how long Collect waits for a request, and so how late the page may hear of a trouble.
	collectTime = time.Second
	// A registrar that has not collected for absenceTime counts as gone. The replicas must see that before the last call.
	absenceTime = 12 * time.Second
)

// An Offer is what the registrar tells its page each time that it collects.
type Offer struct {
	// Closed says that it is too late for codes.
	Closed bool `json:"closed,omitempty"`
	// AuthURL is the portal's authorization endpoint, and ClientID the registrar's name there.
	AuthURL  string `json:"auth_url,omitempty"`
	ClientID string `json:"client_id,omitempty"`
	// Contact is the line that tells members where to turn for help.
	Contact string `json:"contact,omitempty"`
	// Trouble says why the registrar is failing members. Anyone may read it.
	Trouble string `json:"trouble,omitempty"`
}

// A Request is for a lost code, or the end of a sign-in. Anyone can make one.
type Request struct {
	// Member is an id or an email address, as it was typed.
	Member string `json:"member,omitempty"`
	SignIn SignIn `json:"sign_in,omitzero"`
}

// A Source is a page as its registrar sees it: the Page itself, or a Link to it.
type Source interface {
	// Collect returns the requests that have come, after a short wait if there are none.
	Collect(context.Context, Offer) ([]Request, error)
	// Answer ends a sign-in.
	Answer(context.Context, Answer) error
}

// An inbox holds requests, in memory only, until the registrar collects them.
type inbox struct {
	requests chan Request
	last     atomic.Pointer[visit]
	// awaited maps the ticket of each sign-in to the channel for its Answer.
	awaited sync.Map
}

// A visit is a call of Collect.
type visit struct {
	Offer
	at time.Time
}

func newInbox() *inbox {
	in := &inbox{requests: make(chan Request, maxWaiting)}
	in.last.Store(new(visit))
	return in
}

func (in *inbox) offer() Offer { return in.last.Load().Offer }

// Close tells members from now on that voting has closed.
func (in *inbox) Close() { in.last.Store(&visit{Offer: Offer{Closed: true}}) }

// isDeserted reports whether members need the page, and its registrar has gone.
func (in *inbox) isDeserted() bool {
	last := in.last.Load()
	return !last.Closed && time.Since(last.at) > absenceTime
}

// Health says why members get no code.
func (in *inbox) Health() error {
	if in.isDeserted() {
		return errors.New("the registrar does not collect this page's requests: it must run 'hustings roll serve'")
	}
	if trouble := in.offer().Trouble; trouble != "" {
		return errors.New(trouble)
	}
	return nil
}

func (in *inbox) add(r Request) bool {
	select {
	case in.requests <- r:
		return true
	default:
		return false
	}
}

// Collect is that of a Source.
func (in *inbox) Collect(ctx context.Context, offer Offer) (requests []Request, err error) {
	in.last.Store(&visit{offer, time.Now()})
	select {
	case first := <-in.requests:
		requests = in.handOver(requests, first)
	case <-time.After(collectTime):
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for len(requests) < maxCollected {
		select {
		case next := <-in.requests:
			requests = in.handOver(requests, next)
		default:
			return requests, nil
		}
	}
	return requests, nil
}

// handOver adds a request to those that are collected, unless it is a sign-in whose browser has given up.
func (in *inbox) handOver(requests []Request, r Request) []Request {
	if r.SignIn.Ticket == "" {
		return append(requests, r)
	}
	if _, isAwaited := in.awaited.Load(r.SignIn.Ticket); !isAwaited {
		return requests
	}
	r.SignIn.Age = time.Since(r.SignIn.began)
	return append(requests, r)
}

// Answer is that of a Source. An answer for which nobody waits any more is dropped.
func (in *inbox) Answer(_ context.Context, a Answer) error {
	if waiter, found := in.awaited.LoadAndDelete(a.Ticket); found {
		waiter.(chan Answer) <- a
	}
	return nil
}
