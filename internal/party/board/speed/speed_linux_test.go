package speed

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

var (
	rate    = flag.Int("rate", 6000, "entries a second in BenchmarkEntries")
	seconds = flag.Int("seconds", 10, "how long BenchmarkEntries submits entries")
	fault   = flag.String("fault", "", "what befalls the fifth replica after a second of BenchmarkEntries: kill or pause")
	entries = flag.Int("entries", 200_000, "the length of the log in BenchmarkCatchUp")
)

func (c *board) vote(voters int) {
	for marks := range slices.Chunk(slices.Repeat([]count.Marks{{{1, 2}, {1}, {count.For}}}, voters), 1<<16) {
		c.Vote(marks...)
	}
}

// BenchmarkEntries submits claims and ballots that were made beforehand, at a fixed rate, through the client that issuers and intake nodes use.
// Each replica is the home of one client. A wait runs from when an entry is due until its receipt has been checked.
func BenchmarkEntries(b *testing.B) {
	voters := *rate * *seconds / 2
	c := newBoard(b, voters)
	setUp := len(c.Entries)
	c.vote(voters)
	c.startFrom(slices.Repeat([]int{setUp}, len(c.Replicas))...)
	var clients []*boardapi.Client
	for home := range c.Replicas {
		clients = append(clients, c.client().Board)
		clients[home].Home = home
	}
	time.Sleep(2 * time.Second) // By now the mixers are no longer needed.

	mixer := election.Party{Role: election.Mixer}
	replicaBefore, mixerBefore := c.stat(replica(0)).CPUTime(), c.stat(mixer).CPUTime()
	signal, faulty := map[string]os.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[*fault]
	b.ResetTimer()
	waits := c.offer(c.Entries[setUp:], clients, func(i int) {
		if faulty && i/2 == *rate/2 {
			c.check(c.running[replica(4)].Process.Signal(signal))
		}
	})
	b.StopTimer()
	slices.Sort(waits)
	b.ReportMetric(float64(len(waits))/b.Elapsed().Seconds(), "entries/s")
	b.ReportMetric((c.stat(replica(0)).CPUTime()-replicaBefore)/b.Elapsed().Seconds(), "cores/replica")
	b.ReportMetric((c.stat(mixer).CPUTime()-mixerBefore)/b.Elapsed().Seconds(), "cores/mixer")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "longest-ms")
}

// offer submits each claim when it is due, however many still wait, and its ballot once it has a receipt.
// It returns the waits, and calls before with each claim's index.
func (c *board) offer(entries [][]byte, clients []*boardapi.Client, before func(int)) []time.Duration {
	deadline := time.Now().Add(time.Duration(*seconds)*time.Second + time.Minute)
	waits, errs := make([]time.Duration, len(entries)), make([]error, len(entries))
	var submitting sync.WaitGroup
	began := time.Now()
	for i := 0; i < len(entries); i += 2 {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		before(i)
		submitting.Go(func() {
			// Each voter has a context of their own, as a request does. Thousands would contend for the lock of a shared one.
			ctx, cancel := context.WithDeadline(context.WithoutCancel(c.b.Context()), deadline)
			defer cancel()
			for _, at := range []int{i, i + 1} {
				errs[at] = submit(ctx, clients[i/2%len(clients)], entries[at])
				waits[at] = time.Since(due)
				due = time.Now()
			}
		})
	}
	submitting.Wait()
	c.check(cmp.Or(errs...))
	return waits
}

// submit tries again while the client has too many entries waiting, as a voter's device would.
func submit(ctx context.Context, client *boardapi.Client, raw []byte) error {
	for try := 0; ; try++ {
		_, err := client.Submit(ctx, raw)
		if !errors.As(err, new(*remote.Problem)) || hedge.Pause(ctx, try) != nil {
			return err
		}
	}
}

// BenchmarkCatchUp first times an upgrade in which each replica's log has another length, and then a wiped replica's return and its check of the proofs.
func BenchmarkCatchUp(b *testing.B) {
	c := newBoard(b, *entries/2)
	c.vote(*entries / 2)
	size := len(c.Entries)
	upgrade := c.startFrom(size-40, size-30, size-20, size, size)
	c.kill(replica(4))
	c.check(os.RemoveAll(c.path(replica(4), "data")))
	b.ResetTimer()
	c.start(replica(4))
	c.await(4, func(s *boardapi.Status) bool { return s.Joined && s.Signed == int64(size) })
	b.StopTimer()
	joined := time.Now()
	c.await(4, func(s *boardapi.Status) bool { return s.Unchecked == 0 })
	b.ReportMetric(time.Since(joined).Seconds(), "check-s")
	log, err := os.Stat(c.path(replica(4), "data/log"))
	c.check(err)
	b.ReportMetric(upgrade.Seconds(), "upgrade-s")
	b.ReportMetric(b.Elapsed().Seconds(), "catch-up-s")
	b.ReportMetric(c.stat(replica(4)).CPUTime(), "cpu-s")
	b.ReportMetric(float64(c.stat(replica(4)).ResidentMemory())/1e6, "memory-MB")
	b.ReportMetric(float64(log.Size())/1e6, "log-MB")
}
