package main

// A visitor is a member on a new device, who starts at the link in their letter. This file makes the requests
// of the voting page, on the schedule of web/client/nodes.ts. The stamp, the claim and the cast are the Go client's.

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"hustings/voter"
)

// In seconds: a request's time, and the first wait before another node or link is tried too.
const silence, nodeWait, linkWait = 12, 1.0, 3.0

// rounds spaces a page's rounds of requests, by half to all of the time that it has waited, from 1 to 60 s.
type rounds struct{ waited, next float64 }

// left returns the seconds until the next round may begin.
func (r *rounds) left() float64 { return r.next - now() }

// begin does nothing while a round lasts, since the questions of one wait share its rounds.
func (r *rounds) begin() {
	if r.left() > 0 {
		return
	}
	gap := min(max(r.waited, 1), 60) * (1 + rand.Float64()) / 2
	r.waited, r.next = r.waited+gap, now()+gap
}

// A page has a visitor's connections, and the order in which it asks the fronts.
type page struct {
	client *http.Client
	sync.Mutex
	issuers []string
	// roundTrip is how many seconds start took, and usualClaim how many a claim takes, by its front's word.
	roundTrip, usualClaim float64
}

type reply struct {
	host string
	body []byte
	ok   bool
	took float64
	turn
}

func (p *page) get(ctx context.Context, host, path string) reply {
	ctx, cancel := context.WithTimeout(ctx, silence*time.Second)
	defer cancel()
	asked := now()
	req := must(http.NewRequestWithContext(ctx, http.MethodGet, host+path, nil))
	if !strings.HasPrefix(path, "/entries") && !strings.HasPrefix(path, "/ready") { // The judge reads no other answers.
		req.Header.Set("Accept-Encoding", "br")
	}
	r, err := p.client.Do(req)
	if err != nil {
		return reply{host: host}
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	return reply{host: host, body: body, ok: err == nil && r.StatusCode == http.StatusOK, took: now() - asked}
}

// follow tries a letter's links in turn, and returns the first host that gives the page. An error makes a person no quicker.
func (p *page) follow(ctx context.Context, links []string) (home string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loaded := make(chan string, 1)
	for try := 0; ; try++ {
		go func() {
			if r := p.get(ctx, links[try%len(links)], "/"); r.ok {
				select {
				case loaded <- r.host:
				default:
				}
			}
		}()
		select {
		case home = <-loaded:
			return home
		case <-ctx.Done():
			return ""
		case <-after(linkWait * float64(int(1)<<min(try, 2))):
		}
	}
}

// gather asks some nodes in their order until need have answered, and returns nothing if too many fail.
// While a first request hangs, it asks those that failed again in rounds. A node that fails goes last in the order.
func (p *page) gather(ctx context.Context, round *rounds, order *[]string, need int, path string) []reply {
	return p.gatherBy(ctx, round, order, need, len(all), nodeWait, func(ctx context.Context, host string) reply { return p.get(ctx, host, path) })
}

// gatherBy is gather for any question, with any first wait before another node is asked. Slowness brings no more than most requests at once.
func (p *page) gatherBy(ctx context.Context, round *rounds, order *[]string, need, most int, firstWait float64, ask func(context.Context, string) reply) (answers []reply) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.Lock()
	waiting := slices.Clone(*order)
	p.Unlock()
	var failed []string
	hoped := slices.Clone(waiting) // Their first try has not ended.
	replies, asking, slow, patience := make(chan reply, len(waiting)), 0, 0, firstWait
	askNext := func() {
		host := waiting[0]
		waiting = waiting[1:]
		asking++
		go func() { replies <- ask(ctx, host) }()
	}
	for round.begin(); len(answers) < need; {
		for slow = min(slow, asking); ctx.Err() == nil && len(waiting) > 0 && len(answers)+asking-slow < need; {
			askNext()
		}
		if asking == 0 || ctx.Err() != nil {
			return nil
		}
		wait := patience
		if len(waiting) == 0 {
			wait = max(nodeWait, round.left())
		}
		select {
		case r := <-replies:
			asking, hoped = asking-1, except(hoped, r.host)
			if r.ok {
				answers = append(answers, r)
			} else {
				failed = append(failed, r.host)
				if ctx.Err() == nil {
					p.Lock()
					*order = append(except(*order, r.host), r.host)
					p.Unlock()
				}
			}
		case <-after(wait):
			if len(waiting) > 0 && asking >= most {
				continue
			}
			if len(waiting) > 0 {
				askNext()
				patience = 2 * max(patience, nodeWait)
			} else if len(hoped) == 0 {
				return nil
			} else {
				slow = asking
				patience = firstWait
				if failed != nil {
					round.begin()
					waiting = failed
					failed = nil
				}
			}
		}
	}
	return answers
}

// persist repeats an attempt in rounds, until it succeeds or ctx ends.
func persist(ctx context.Context, attempt func(*rounds) bool) {
	for round := new(rounds); ctx.Err() == nil; {
		round.begin()
		if attempt(round) {
			return
		}
		select {
		case <-after(round.left()):
		case <-ctx.Done():
		}
	}
}

const newsPath = pollPath + "&known=1&election="

func hasKind(listing []byte, kind byte) bool {
	var receipts []string
	return json.Unmarshal(listing, &receipts) == nil && slices.ContainsFunc(receipts, func(receipt string) bool {
		entry, _ := entryOf(receipt)
		return len(entry) > 0 && entry[0] == kind
	})
}

// inRandomOrder shuffles a copy of a list.
func inRandomOrder(hosts []string) []string {
	hosts = slices.Clone(hosts)
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// links returns the hosts in a member's letter.
func (l *load) links(slot int) []string {
	n := len(l.issuers)
	others := except(l.issuers, l.issuers[slot%n])
	return []string{l.issuers[slot%n], others[slot/n%(n-1)], others[(slot/n+1)%(n-1)]}
}

// visit loads the page over new connections, and then votes. It never gives up.
func (l *load) visit(codes []voter.Code, t0 float64) {
	ctx, leave := context.WithCancel(l.ctx)
	defer leave()
	p := &page{client: l.newBrowser(ctx), issuers: inRandomOrder(l.issuers)}
	note := "page no-answer"
	if home := p.follow(ctx, l.links(codes[0].Slot)); home != "" {
		p.prefer(home)
		device := l.crowd[0][codes[0].Class].Device(p.client)
		var stamp *voter.Stamp
		done := func() {}
		issuer := p.loadAtFront(ctx, l.e.ID.String(), codes[0].Slot, func(front string) bool {
			stamp, done = l.stamp(device, codes, slices.Index(l.issuers, front))
			return stamp != nil
		})
		defer done()
		if ctx.Err() == nil { // An index of -1 is voter.AnyNode.
			device.HedgeClaimsAfter(time.Duration(p.claimWait() * float64(time.Second)))
			note = l.claimAndCast(device, codes, stamp, "visitor", slices.Index(l.issuers, issuer), voter.AnyNode)
		}
	}
	record(event{K: "voter", Who: "visitor", T0: t0, N: codes[0].Slot, Note: note})
}

// newBrowser returns a client with one connection to each host, which lasts until ctx ends.
func (l *load) newBrowser(ctx context.Context) *http.Client {
	dialer := &net.Dialer{Timeout: silence * time.Second, KeepAlive: -1, LocalAddr: l.from, Control: func(_, _ string, raw syscall.RawConn) error {
		const bindNoPort = 24 // IP_BIND_ADDRESS_NO_PORT
		return raw.Control(func(fd uintptr) {
			must(0, syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindNoPort, 1))
			must(0, syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}))
		})
	}}
	return &http.Client{Transport: tap{Transport: &http.Transport{
		ForceAttemptHTTP2: true, MaxConnsPerHost: 1, TLSHandshakeTimeout: silence * time.Second,
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, address)
			if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
				l.noFiles.Add(1)
			} else if err == nil {
				closing := context.AfterFunc(ctx, func() { conn.Close() })
				return visitorConn{conn, closing}, nil
			}
			return nil, err
		},
	}}}
}

// A visitorConn is closed at the latest when its visitor leaves.
type visitorConn struct {
	net.Conn
	forget func() bool
}

func (c visitorConn) Close() error { c.forget(); return c.Conn.Close() }
