package board

import (
	"context"
	"errors"
	"flag"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/remote"
)

var (
	voterRate   = flag.Int("rate", 3000, "voters a second in BenchmarkVoters")
	readerCount = flag.Int("readers", 0, "readers who download the log meanwhile")
)

// BenchmarkVoters measures the board's share of a voter's wait, on production
// groups: the claim through three issuers' clients, then the ballot. Give the
// number of voters as in -benchtime 20000x.
func BenchmarkVoters(b *testing.B) {
	c := openPoll(b, electiontest.Config{Suite: election.Production, Members: b.N}, Options{})
	first := len(c.Entries)
	c.Vote(slices.Repeat([]count.Marks{{{1}, {2}, {count.For}}}, b.N)...)
	var issuers []*node.Identity
	for i := range c.Issuers {
		issuers = append(issuers, must(identity.New(c.Election, c.client.Network, c.Key(election.Issuer, i), election.Issuer)))
	}
	ctx, waits, errs := c.context(), make([]time.Duration, b.N), make([]error, b.N)
	reading, stopReading := context.WithCancel(ctx)
	var voters, readers sync.WaitGroup
	defer readers.Wait()
	defer stopReading()
	for i := range *readerCount {
		readers.Go(func() { c.download(reading, i%len(c.replicas)) })
	}
	b.ResetTimer()
	began := time.Now()
	for i := range b.N {
		arrival := began.Add(time.Duration(i) * time.Second / time.Duration(*voterRate))
		time.Sleep(time.Until(arrival))
		voters.Go(func() {
			claimed := make(chan error)
			for _, issuer := range issuers {
				go func() {
					_, err := issuer.Board.Submit(ctx, c.Entries[first+2*i])
					claimed <- err
				}()
			}
			for range issuers {
				errs[i] = errors.Join(errs[i], <-claimed)
			}
			_, err := c.client.Board.Submit(ctx, c.Entries[first+2*i+1])
			waits[i], errs[i] = time.Since(arrival), errors.Join(errs[i], err)
		})
	}
	voters.Wait()
	b.StopTimer()
	c.check(errors.Join(errs...))
	slices.Sort(waits)
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
}

// download reads the log from one replica, again and again.
func (c *cluster) download(ctx context.Context, replica int) {
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	for n := int64(0); ctx.Err() == nil; n++ {
		path := record.TilePath(tlog.Tile{H: record.TileHeight, L: -1, N: n, W: record.TileWidth})
		if _, err := remote.Call(ctx, client, c.at(replica).url+"/"+path, nil, 1<<20, patience); err != nil {
			n = -1
		}
	}
}
