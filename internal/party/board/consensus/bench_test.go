package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"hustings/internal/party/board/consensus/core"
)

// BenchmarkCommit proposes a batch of 200-byte entries every 2 ms on a
// follower of five replicas, and reports how long each took to come back.
func BenchmarkCommit(b *testing.B) {
	const gap = 2 * time.Millisecond
	for _, perSecond := range []int{6_000, 40_000, 200_000} {
		b.Run(fmt.Sprint(perSecond), func(b *testing.B) {
			c := newCluster(b, 5, 0)
			c.members[0].commitMany(1)
			c.agree(c.members[0])
			m := c.members[(c.leader().id+1)%5]
			start, waits := time.Now(), make(chan time.Duration, b.N)
			m.set(func() {
				m.onApply = func(batch core.Batch) error {
					waits <- time.Since(start) - time.Duration(binary.BigEndian.Uint64(batch.Data))
					return nil
				}
			})
			term := m.status().Term
			batch := make([]byte, 200*perSecond/int(time.Second/gap))
			b.SetBytes(int64(len(batch)))
			b.ResetTimer()
			for i := range b.N {
				time.Sleep(time.Duration(i)*gap - time.Since(start))
				binary.BigEndian.PutUint64(batch, uint64(time.Since(start)))
				if err := m.running().Propose(batch); err != nil {
					b.Fatal(err)
				}
			}
			c.await("every batch", func() bool { return len(waits) == b.N })
			sorted := make([]time.Duration, b.N)
			for i := range sorted {
				sorted[i] = <-waits
			}
			slices.Sort(sorted)
			b.ReportMetric(sorted[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(sorted[b.N*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(m.status().Term-term), "elections")
		})
	}
}

// BenchmarkFailover reports the time from the leader's failure to the next commit.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"kill", "freeze", "stop"} {
		b.Run(fault, func(b *testing.B) {
			c := newCluster(b, 5, 0)
			var waits []time.Duration
			for b.Loop() {
				c.members[0].commitMany(1)
				c.agree(c.members[0])
				old, start := c.leader(), time.Now()
				switch fault {
				case "kill":
					old.kill()
				case "freeze":
					old.set(func() { old.frozen = true })
				case "stop":
					old.cancel()
				}
				c.members[(old.id+2)%5].commitMany(1)
				waits = append(waits, time.Since(start))
				old.kill()
				old.start()
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "worst-ms")
		})
	}
}
