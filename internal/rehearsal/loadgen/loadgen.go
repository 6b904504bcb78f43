// Package loadgen generates voters, who use the real client.
//
// The load is open-loop: each voter starts at their moment whether or not
// earlier ones are done, and a wait is measured from that moment, so a slow
// generator makes the figures worse and never better. The package only records
// what was sent and answered. Package history judges it.
package loadgen

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/site"
	"hustings/internal/util/wait"
	"hustings/voter"
)

const (
	// maxAtOnce bounds the voters under way, as in an outage. Past it voters start late, and the
	// lateness counts in their waits.
	maxAtOnce = 100_000
	// A generator stops if a voter is later than maxLate for any other reason.
	maxLate = 10 * time.Second
	// Voters are made ready in blocks of blockTime, so that their claims are blinded in batches.
	blockTime = 50 * time.Millisecond

	maxBallast, workerBallast = 256 << 20, 64 << 20
)

// ErrBehind ends a generator whose own limits would pass for the cluster's.
var ErrBehind = errors.New("this generator cannot keep up, so add machines with the part voters, or lower the rate")

// Generator runs voters in this process.
type Generator struct {
	Election *election.Election
	Workload *workload.Workload
	// ClientOf gives the client of the class at an index.
	ClientOf func(class int) (*voter.Client, error)
	// Registrars gives each member their codes.
	Registrars []registrar.Codes
	History    *history.Writer[history.Voter]
	// NewDevices is the share of voters who start at the link in their letter, which leads to one of Hosts.
	// Replicas and Issuers are URLs, and Verifier checks what the replicas say.
	NewDevices        float64
	Hosts             site.Hosts
	Replicas, Issuers []string
	Verifier          *record.Verifier
	// PageElsewhere leaves out the request for the page itself.
	PageElsewhere bool
	// TLS is nil if the servers speak plain text.
	TLS   *tls.Config
	Names Names

	// recent is an honest ballot of each class, for a cheat to copy.
	recent [election.MaxClasses]atomic.Pointer[voter.Ballot]
	// checked holds the unpacked body of each answer that has passed a device's check.
	checked sync.Map
	// endOfClaims is the number, from 1 among those about the poll, of the entry that no claim can follow, once any device has checked it.
	endOfClaims atomic.Int64
	stop        context.CancelCauseFunc
	trace       *trace
}

// Share is one machine's share of a workload's voters.
type Share struct {
	Workload *workload.Workload
	// Shard, from 0, picks one of Shards equal shares.
	Shard, Shards int
}

// A Block holds the voters who arrive within one blockTime.
type Block struct {
	// Start is that of the first segment.
	Start    time.Time
	Arrivals []workload.Arrival
	// Excused says that voters have lately had to wait for others to finish.
	Excused bool
}

// blocks yields each block a blockTime before its first voter is due, and ends with the last segment.
func (s Share) blocks(ctx context.Context, start time.Time) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		var arrivals []workload.Arrival
		release := func() bool {
			due := start.Add(arrivals[0].At - blockTime)
			return wait.Sleep(ctx, time.Until(due)) && yield(Block{Start: start, Arrivals: arrivals})
		}
		for a := range s.Workload.Schedule() {
			if a.Number%s.Shards != s.Shard {
				continue
			}
			if len(arrivals) > 0 && (a.At >= arrivals[0].At+blockTime || len(arrivals) == maxAtOnce) {
				if !release() {
					return
				}
				arrivals = nil
			}
			arrivals = append(arrivals, a)
		}
		if len(arrivals) == 0 || release() {
			wait.Sleep(ctx, time.Until(start.Add(s.Workload.Duration())))
		}
	}
}

// Run starts each voter of a share at their moment after start, and returns when all are
// done. If ctx ends, or the generator stops with ErrBehind, those under way are recorded as unanswered.
func (c *Generator) Run(ctx context.Context, share Share, start time.Time) error {
	ctx, c.stop = context.WithCancelCause(ctx)
	defer c.stop(nil)
	return c.run(ctx, maxBallast, share.blocks(ctx, start))
}

func (c *Generator) run(ctx context.Context, ballast int, blocks iter.Seq[Block]) error {
	// Voters allocate much and keep little, and each collection scans every voter's stack.
	// This unused block enlarges the heap, so that collections come less often.
	defer runtime.KeepAlive(make([]byte, min(c.Workload.Voters()<<12, ballast)))
	var visits sync.WaitGroup
	places := semaphore.NewWeighted(maxAtOnce)
	var held time.Time // when a voter last had to wait for a place
	for block := range blocks {
		for _, a := range block.Arrivals {
			if !places.TryAcquire(1) {
				if places.Acquire(ctx, 1) != nil {
					break
				}
				held = time.Now()
			}
			moment := block.Start.Add(a.At)
			excused := block.Excused || time.Since(held) < maxLate
			visits.Go(func() {
				defer places.Release(1)
				if late := time.Since(moment); late > maxLate && !excused {
					c.stop(fmt.Errorf("%w: voter %d started %.0f s late", ErrBehind, a.Number, late.Seconds()))
				}
				c.History.Add(c.visit(ctx, a, moment))
			})
		}
	}
	visits.Wait()
	return context.Cause(ctx)
}

// NewHTTPClient returns what carries the requests of the voters who have no device of their own.
// With fresh set, each request makes a TLS connection of its own. Otherwise
// all share a few HTTP/2 connections, which costs the least.
func NewHTTPClient(fresh *tls.Config, names Names) *http.Client {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, host string) (net.Conn, error) {
			return names.dial(ctx, &net.Dialer{Timeout: 5 * time.Second}, host)
		},
		DisableCompression: true,
	}
	if fresh != nil {
		transport.TLSClientConfig = fresh
		transport.DisableKeepAlives = true
		transport.TLSHandshakeTimeout = 10 * time.Second
		return &http.Client{Transport: transport}
	}
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetUnencryptedHTTP2(true)
	transport.Protocols.SetHTTP2(true)
	transport.MaxConnsPerHost = 256
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second}
	return &http.Client{Transport: transport}
}
