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
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/wait"
	"hustings/voter"
)

// maxAtOnce bounds the generator's memory. Past it voters start late, and the
// lateness counts in their waits.
const maxAtOnce = 100_000

const maxBallast = 256 << 20

// Generator is one machine's share of a workload's voters.
type Generator struct {
	Election *election.Election
	Workload *workload.Workload
	// Shard, from 0, picks one of Shards equal shares.
	Shard, Shards int
	// Clients has a client for each class.
	Clients []*voter.Client
	// Registrars gives each member their codes.
	Registrars []registrar.Codes
	History    *history.Writer[history.Voter]
	// NewDevices is the share of voters who first load the page from Replicas, which are
	// URLs, and check its data with Verifier.
	NewDevices float64
	Replicas   []string
	Verifier   *record.Verifier

	// recent is an honest ballot of each class, for a cheat to copy.
	recent [election.MaxClasses]atomic.Pointer[voter.Ballot]
}

// Run starts each voter at their moment after start, and returns when all are
// done. If ctx ends, those under way are recorded as unanswered.
func (c *Generator) Run(ctx context.Context, start time.Time) error {
	// Voters allocate much and keep little, and each collection scans every voter's stack.
	// This unused block enlarges the heap, so that collections come less often.
	defer runtime.KeepAlive(make([]byte, min(c.Workload.Voters()<<12, maxBallast)))
	var visits sync.WaitGroup
	defer visits.Wait()
	places := make(chan struct{}, maxAtOnce)
	for a := range c.Workload.Schedule() {
		if a.Number%c.Shards != c.Shard {
			continue
		}
		moment := start.Add(a.At)
		if early := time.Until(moment); early > 0 {
			if !wait.Sleep(ctx, early) {
				return context.Cause(ctx)
			}
		}
		select {
		case places <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		visits.Go(func() {
			c.History.Add(c.visit(ctx, a, moment))
			<-places
		})
	}
	wait.Sleep(ctx, time.Until(start.Add(c.Workload.Duration())))
	return context.Cause(ctx)
}

// NewHTTPClient returns what carries the voters' requests. With fresh set, each
// request makes a TLS connection of its own, as a real voter's does. Otherwise
// all share a few HTTP/2 connections, which costs the least.
func NewHTTPClient(fresh *tls.Config) *http.Client {
	transport := &http.Transport{
		DialContext:        (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		DisableCompression: true,
	}
	if fresh != nil {
		transport.TLSClientConfig, transport.DisableKeepAlives = fresh, true
		transport.TLSHandshakeTimeout = 10 * time.Second
		return &http.Client{Transport: transport}
	}
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetUnencryptedHTTP2(true)
	transport.MaxConnsPerHost = 256
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second}
	return &http.Client{Transport: transport}
}
