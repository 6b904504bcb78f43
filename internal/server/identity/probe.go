package identity

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
)

// renewEvery is how long a connection may carry the questions about a node's condition. A handshake costs as much as ten of those.
const renewEvery, restingRenewEvery = 2 * time.Second, 30 * time.Second

// A probe is the connection on which one node is asked for its condition. It is replaced again and again, since
// members come on new connections. An expired certificate, a firewall or a balancer can fail those, and spare an old one.
type probe struct {
	mu sync.Mutex
	// transport leads to url. It is nil until a renewal has succeeded.
	transport *http.Transport
	url       string
	// failure is the outcome of the last renewal, which ended at renewed.
	failure  error
	renewed  time.Time
	renewing bool
}

// AskCondition returns a node's condition, as it is at the node's public URL.
func (id *Identity) AskCondition(ctx context.Context, of election.Party) (c Condition, err error) {
	life := renewEvery
	if id.Rest.Resting() {
		life = restingRenewEvery
	}
	held, _ := id.probes.LoadOrStore(of, new(probe))
	p := held.(*probe)
	peer := id.PublicPeer(of)
	transport := peer.Client.Transport.(*http.Transport)

	p.mu.Lock()
	// A round leaves the trial of new connections to its meeting.
	if id.meeting == nil && !p.renewing && (p.failure != nil || time.Since(p.renewed) >= life) {
		p.renewing = true
		go id.renew(context.WithoutCancel(ctx), p, of, peer.URL, transport.Clone())
	}
	if p.url == peer.URL && p.transport != nil {
		transport = p.transport
	}
	p.mu.Unlock()

	answer, err := id.askNode(ctx, of, transport, ConditionPath)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		if life == restingRenewEvery {
			p.renewed = time.Time{}
		}
		return c, err
	}
	if err := json.Unmarshal(answer, &c); err != nil {
		return c, err
	}
	if p.failure != nil && !c.Overloaded { // An overloaded node takes some new connections, and turns others away.
		return c, fmt.Errorf("it takes no new connection: %w", p.failure)
	}
	return c, nil
}

// renew replaces a probe's connection, if the node answers on a new one.
func (id *Identity) renew(ctx context.Context, p *probe, of election.Party, url string, next *http.Transport) {
	ctx, cancel := context.WithTimeout(ctx, hedge.RoundTime)
	defer cancel()
	next.HTTP2 = nil // It needs no pings, since it is soon replaced if a question fails.
	_, err := id.askNode(ctx, of, next, ConditionPath)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failure = err
	p.renewed = time.Now()
	p.renewing = false
	unused := next
	if err == nil {
		unused = p.transport
		p.transport = next
		p.url = url
	}
	if unused != nil {
		time.AfterFunc(hedge.RoundTime, unused.CloseIdleConnections) // A question may still be under way on it.
	}
}
