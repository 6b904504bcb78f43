package catchup

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"hustings/internal/util/wait"
)

const (
	// One peer is asked for firstPerPeer ranges at once. That grows while the reader waits, and a range takes
	// less than roomy, so that the link seems to have room. mostPerPeer fills 1 Gbit/s between distant sites.
	firstPerPeer, mostPerPeer = 4, 32
	roomy                     = 100 * time.Millisecond
	// A fetch runs ahead of its reader by at most so many ranges, and begins no more once it holds so many bytes.
	maxAhead      = 256
	maxAheadBytes = 64 << 20
	// firstGuess stands for the usual time of a range until one has come, and slack is added to twice that time before another peer is asked too.
	firstGuess = 250 * time.Millisecond
	slack      = 50 * time.Millisecond
	// After a failure a peer rests, twice as long each time.
	minRest = 10 * time.Millisecond
	maxRest = time.Second
)

// Peers are the replicas from which a log can be fetched.
type Peers struct {
	Replicas []int
	// Get returns a replica's answer for a range of a tree, of at most MaxAnswer bytes. It needs no time limit of its own.
	Get    func(ctx context.Context, replica int, tree tlog.Tree, index int64) ([]byte, error)
	Logger *slog.Logger
}

// A part is a range that has been asked for.
type part struct {
	index   int64
	ctx     context.Context // ends once the range has come
	cancel  context.CancelFunc
	asked   []int // the peers whose answers are awaited
	askedAt time.Time
	Range
	bytes int
}

type fetch struct {
	Peers
	tree   tlog.Tree
	end    int64 // the index after the last range that is wanted
	warned rate.Sometimes

	mu        sync.Mutex
	changed   wait.Broadcast
	parts     []*part // in order, from the next that the reader needs
	next      int64
	bytes     int
	usual     time.Duration
	widenedAt time.Time
}

// Fetch gives add the entries of a tree from an index on, in order, each checked against the root. It has no deadline:
// it asks a second peer for a range that is slow, keeps whichever answer comes first, and ends only with ctx or an error of add.
func (p Peers) Fetch(ctx context.Context, tree tlog.Tree, from int64, add func(entries [][]byte) error) error {
	if from >= tree.N {
		return nil
	}
	skip := from % rangeSize
	return p.fetch(ctx, tree, from/rangeSize, rangesIn(tree.N), func(ranges []Range) error {
		var entries [][]byte
		for _, r := range ranges {
			entries = append(entries, r.Entries[skip:]...)
			skip = 0
		}
		return add(entries)
	})
}

// Extends reports whether a tree begins with a shorter one. It fetches one range at most.
func (p Peers) Extends(ctx context.Context, tree, short tlog.Tree) (extends bool, err error) {
	if short.N == 0 || short.N >= tree.N {
		return short.N == 0 || short == tree, nil
	}
	end := rangesIn(short.N)
	err = p.fetch(ctx, tree, end-1, end, func(last []Range) error {
		extends = last[0].rootUpTo(short.N, tree.N) == short.Hash
		return nil
	})
	return extends, err
}

// fetch gives add the ranges from first up to end, in order.
func (p Peers) fetch(ctx context.Context, tree tlog.Tree, first, end int64, add func([]Range) error) error {
	f := &fetch{Peers: p, tree: tree, next: first, end: end, usual: firstGuess, warned: rate.Sometimes{Interval: 10 * time.Second}}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	perPeer := 0
	widen := func() {
		perPeer++
		for _, replica := range p.Replicas {
			workers.Go(func() { f.work(ctx, replica) })
		}
	}
	for range firstPerPeer {
		widen()
	}
	for first < end {
		ranges, changed := f.take()
		if len(ranges) == 0 {
			if perPeer < mostPerPeer && f.mayWiden() {
				widen()
			}
			if !wait.For(ctx, changed) {
				return ctx.Err()
			}
			continue
		}
		err := add(ranges)
		if err != nil {
			return err
		}
		first += int64(len(ranges))
	}
	return nil
}

// mayWiden reports whether the link has room for more requests. It says so once in the time of a range, so that each step shows its effect.
func (f *fetch) mayWiden() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.usual >= roomy || time.Since(f.widenedAt) < f.usual {
		return false
	}
	f.widenedAt = time.Now()
	return true
}

// take returns the ranges that have come in order.
func (f *fetch) take() (ranges []Range, changed <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.parts) > 0 && f.parts[0].Entries != nil {
		ranges = append(ranges, f.parts[0].Range)
		f.bytes -= f.parts[0].bytes
		f.parts = slices.Delete(f.parts, 0, 1)
	}
	if len(ranges) > 0 {
		f.changed.Raise()
	}
	return ranges, f.changed.Next()
}

func (f *fetch) work(ctx context.Context, replica int) {
	for rest := minRest; ctx.Err() == nil; {
		p, changed := f.choose(ctx, replica)
		if p == nil {
			select {
			case <-changed:
			case <-time.After(slack):
			case <-ctx.Done():
			}
			continue
		}
		err := f.get(p, replica)
		if err == nil {
			rest = minRest
			continue
		}
		if rest == maxRest {
			f.warned.Do(func() {
				f.Logger.Warn("a replica does not give the log that this one lacks", "replica", replica+1, "error", err)
			})
		}
		wait.Sleep(ctx, rest)
		rest = min(2*rest, maxRest)
	}
}

// choose returns a range to ask a peer for: one whose requests have all failed, else a new one, else one that is slow.
func (f *fetch) choose(ctx context.Context, replica int) (*part, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.parts, func(p *part) bool { return p.Entries == nil && len(p.asked) == 0 })
	if i < 0 && f.next < f.end && len(f.parts) < maxAhead && f.bytes < maxAheadBytes {
		p := &part{index: f.next}
		p.ctx, p.cancel = context.WithCancel(ctx)
		i = len(f.parts)
		f.parts = append(f.parts, p)
		f.next++
	}
	if i < 0 {
		i = slices.IndexFunc(f.parts, func(p *part) bool {
			return p.Entries == nil && !slices.Contains(p.asked, replica) && time.Since(p.askedAt) > 2*f.usual+slack
		})
	}
	if i < 0 {
		return nil, f.changed.Next()
	}
	p := f.parts[i]
	p.asked = append(p.asked, replica)
	p.askedAt = time.Now()
	return p, nil
}

// get asks a peer for a range. It is no failure if another peer is quicker.
func (f *fetch) get(p *part, replica int) error {
	began := time.Now()
	answer, err := f.Get(p.ctx, replica, f.tree, p.index)
	var proved Range
	if err == nil {
		proved, err = Open(f.tree, p.index, answer)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	p.asked = slices.DeleteFunc(p.asked, func(asked int) bool { return asked == replica })
	if p.Entries != nil {
		return nil
	}
	if err != nil || p == f.parts[0] {
		f.changed.Raise()
	}
	if err == nil {
		p.Range = proved
		p.bytes = len(answer)
		p.cancel()
		f.bytes += p.bytes
		f.usual = (3*f.usual + time.Since(began)) / 4
	}
	return err
}
