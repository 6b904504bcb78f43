package checklist

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

const (
	probeEvery = 5 * time.Second
	// A clock is read only from an answer that came within slowestClock, so the reading is right to half of that.
	slowestClock = time.Second
	maxHeaders   = 16 << 10
)

// Probe is the outcome of asking one node for its health.
type Probe struct {
	// Running says that a node answered, whether or not it is healthy.
	Running bool
	// Answer, Problem and Expires are about a public URL only.
	Answer  Answer
	Problem string
	Expires time.Time
	// Offset is how far the node's clock is ahead of this machine's.
	Offset   time.Duration
	HasClock bool
}

// A Prober keeps the latest probe of each node. The zero value is ready.
type Prober struct {
	mu     sync.Mutex
	latest map[election.Party]Probe
}

// Latest returns the probes so far.
func (p *Prober) Latest() map[election.Party]Probe {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.latest)
}

// Run probes each public URL that its party has signed, and each mixer under its pinned key,
// until ctx ends. It does so at its own pace, so that no reader of the list can cause a request.
func (p *Prober) Run(ctx context.Context, id *node.Identity) error {
	var probing sync.WaitGroup
	repeat := func(party election.Party, probe func() Probe) {
		probing.Go(func() {
			for again := true; again; again = wait.Sleep(ctx, probeEvery) {
				p.note(party, probe())
			}
		})
	}
	public := freshClient(nil)
	for party, address := range id.Network.Nodes {
		switch card, known := id.Election.Card(party); {
		case !known:
		case party.Role == election.Mixer:
			pinned := freshClient(func(ctx context.Context, _, _ string) (net.Conn, error) { return id.Dial(ctx, party) })
			repeat(party, func() Probe {
				private := ask(ctx, pinned, "https://"+address.Peer)
				return Probe{Running: private.Running, Offset: private.Offset, HasClock: private.HasClock} // Its address is not for the public.
			})
		case address.Public != "" && address.SignedBy(party.Role, card.SigningKey):
			repeat(party, func() Probe { return ask(ctx, public, address.Public) })
		}
	}
	probing.Wait()
	return nil
}

func (p *Prober) note(party election.Party, probe Probe) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest == nil {
		p.latest = map[election.Party]Probe{}
	}
	p.latest[party] = probe
}

// freshClient connects afresh each time, so that it sees the certificate that a new voter would. It follows no redirect.
func freshClient(dialTLS func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport:     &http.Transport{DialTLSContext: dialTLS, DisableKeepAlives: true, MaxResponseHeaderBytes: maxHeaders},
	}
}

func ask(ctx context.Context, client *http.Client, url string) Probe {
	ctx, cancel := context.WithTimeout(ctx, probeEvery)
	defer cancel()
	failed := func(answer Answer, err error) Probe {
		return Probe{Answer: answer, Problem: fmt.Sprintf("%.200s", record.Printable(err.Error()))}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	if err != nil {
		return failed(Silent, err)
	}
	asked := time.Now()
	response, err := client.Do(request)
	if refused, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return failed(BadCertificate, refused.Err)
	} else if err != nil {
		return failed(Silent, errors.Unwrap(err))
	}
	defer response.Body.Close()
	took := time.Since(asked)
	clock, stamped := node.ReadClock(response.Header)
	if !stamped && response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
		return failed(Silent, fmt.Errorf("something other than the node answers, with status %d", response.StatusCode))
	}
	probe := Probe{Running: true, Answer: PlainText, Offset: clock.Sub(asked.Add(took / 2)), HasClock: stamped && took < slowestClock}
	if response.TLS != nil {
		probe.Answer, probe.Expires = GoodCertificate, response.TLS.PeerCertificates[0].NotAfter
	}
	return probe
}
