// Package parallel runs the steps of a loop at the same time.
package parallel

import (
	"sync"
	"sync/atomic"
)

// Ranges cuts [0, n) into ranges of at most size and calls f on each, in rising
// order, from up to Cores goroutines. After a failure it starts no more
// ranges, and returns the error of the lowest range that failed.
//
// A loop takes on helpers only while the program is not crowded. Loops lie within loops, and each would
// otherwise multiply the goroutines behind which a request has to wait for a core.
func Ranges(n, size int, f func(lo, hi int) error) error {
	count := (n + size - 1) / size
	l := loop{count: count, failedAt: count, step: func(i int) error { return f(i*size, min((i+1)*size, n)) }}
	l.vacancies.Store(int64(min(count, Cores()) - 1))
	l.work()
	l.helpers.Wait()
	return l.failure
}

// A loop is one call of Ranges.
type loop struct {
	count int
	step  func(i int) error
	// next is the first step that nobody has taken, and vacancies how many more helpers the loop may have.
	next, vacancies atomic.Int64
	helpers         sync.WaitGroup

	mu       sync.Mutex
	failedAt int
	failure  error
}

func (l *loop) work() {
	for {
		i := int(l.next.Add(1) - 1)
		if i >= l.count {
			return
		}
		if i+1 < l.count {
			l.recruit()
		}
		if err := l.step(i); err != nil {
			l.fail(i, err)
		}
	}
}

// recruit starts one helper if there is room. That one recruits the next.
func (l *loop) recruit() {
	if l.vacancies.Load() <= 0 || Busy() >= crowding*Cores() {
		return
	}
	left := l.vacancies.Add(-1)
	if left >= 0 {
		l.helpers.Go(l.work)
	}
}

func (l *loop) fail(i int, err error) {
	l.next.Store(int64(l.count))
	l.mu.Lock()
	defer l.mu.Unlock()
	if i < l.failedAt {
		l.failedAt = i
		l.failure = err
	}
}

// Map calls f on every item at once, each in a goroutine of its own, as suits requests
// to a few servers. It waits for them all, and returns their outcomes in the items' order.
func Map[In, Out any](items []In, f func(In) (Out, error)) ([]Out, []error) {
	values, errs := make([]Out, len(items)), make([]error, len(items))
	var wg sync.WaitGroup
	for i, item := range items {
		wg.Go(func() { values[i], errs[i] = f(item) })
	}
	wg.Wait()
	return values, errs
}

// Do is Ranges for work that cannot fail.
func Do(n, size int, f func(lo, hi int)) {
	_ = Ranges(n, size, func(lo, hi int) error {
		f(lo, hi)
		return nil
	})
}

// Share returns the size of range that spreads n items over the cores, as a multiple of unit. It suits work that costs less in bulk.
func Share(n, unit int) int { return (max(n-1, 0)/(Cores()*unit) + 1) * unit }
