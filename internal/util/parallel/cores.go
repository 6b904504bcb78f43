package parallel

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// crowding is how many busy goroutines for each core make a program crowded. It is above one so that
// a new loop gets helpers at once, even if long steps hold every core.
const crowding = 2

// cores is what GOMAXPROCS was before this package changed it, or zero.
var cores atomic.Int64

// Cores returns the number of cores that the program may use. Use it in place of GOMAXPROCS.
func Cores() int {
	if n := cores.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// Busy counts the goroutines that have or want a core, with the caller.
func Busy() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// StayResponsive lets the program answer the network at once while loops fill its cores.
//
// When all of Go's threads are busy, it looks at the network only every 10 ms, and puts what it finds at the
// back of the queue. So this allows more threads than loops can fill. One of them then always waits on the
// network, and the kernel gives it a core when it wakes.
func StayResponsive() {
	n := pinCores()
	setting.Lock()
	defer setting.Unlock()
	setting.raised = true
	runtime.GOMAXPROCS((crowding+1)*n + 2)
}

// SetThreads sets GOMAXPROCS, and leaves Cores as it is. Once StayResponsive has been called, it does nothing and reports false.
func SetThreads(n int) bool {
	pinCores()
	setting.Lock()
	defer setting.Unlock()
	if !setting.raised {
		runtime.GOMAXPROCS(n) // It stops the world only for a change.
	}
	return !setting.raised
}

// setting guards each change of GOMAXPROCS.
var setting struct {
	sync.Mutex
	raised bool
}

// pinCores must come before the first such change.
var pinCores = sync.OnceValue(func() int {
	cores.Store(int64(runtime.GOMAXPROCS(0)))
	return Cores()
})
