package node

import (
	"math/rand/v2"
	"testing"
)

// Demand jumps about, on a host that may take half of each thread's time. The threads must soon be enough for it, and later not many more.
func TestThreadsFollowTheLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		f := threadCount{cores: 1 + random.IntN(64)}
		threads, speed := f.cores, []float64{1, 0.5}[random.IntN(2)]
		for range 20 {
			demand := random.Float64() * random.Float64() * float64(f.cores)
			if random.IntN(4) == 0 {
				demand = 0
			}
			shortFor := 0
			for tick := range 4 * steadyTicks {
				supply := speed * float64(threads)
				short := demand > supply
				shortFor++
				if !short || threads == f.cores {
					shortFor = 0
				}
				if shortFor > map[float64]int{1: 1, 0.5: 15}[speed] {
					t.Fatalf("for %d ticks, %d threads of speed %v are too few for %.1f of %d cores", shortFor, threads, speed, demand, f.cores)
				}
				threads, _ = f.next(threads, min(demand, supply), short)
				if speed == 1 && tick > 2*steadyTicks && demand >= idleLoad && float64(threads) > max(spareThreads*demand+1, leastThreads) {
					t.Fatalf("at tick %d, %d threads are too many for %.1f cores", tick, threads, demand)
				}
			}
			if demand == 0 && threads != f.cores {
				t.Fatalf("an idle program has %d threads of %d", threads, f.cores)
			}
		}
	}
}
