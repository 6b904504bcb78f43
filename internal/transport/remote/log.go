package remote

import (
	"context"
	"errors"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/durable"
)

// ElectionQuery is the query parameter with which a reader names the election whose
// tile it wants. Without it no cache may keep a tile, since a later election at the
// same address has other tiles at the same paths.
const ElectionQuery = "election"

// defaultFetchers is the number of bundles that are read and hashed at once.
const defaultFetchers = 8

// Log reads the log from replicas and mirrors. When one of those fails or lies, it asks
// another. One goroutine at a time may use it.
type Log struct {
	*record.Log
	// Unless the log is Patient, Retries is how many more times every server is asked after a failed download.
	Retries int
	// OnBehind, if set, hears each time that a patient Log tries again because most servers
	// have only a shorter log than it has seen. They have then lost entries, or forked. Fewer may merely lag.
	OnBehind func(error)

	copies []record.Getter
	// followers holds what is behind each copy.
	followers []*follower
	// Requests for a checkpoint have a pool of their own. They may wait for the log to
	// grow, so their duration says nothing about a server's speed.
	pool, polls *hedge.Pool
	workload    workload
	first       func() int
	fetchers    int
}

// NewLog returns the log that one or more servers hold.
func NewLog(e *election.Election, servers []Peer) *Log { return newLog(record.NewVerifier(e), servers) }

func newLog(v *record.Verifier, servers []Peer) *Log {
	first := rand.IntN(len(servers))
	l := &Log{
		pool:     hedge.NewPool(len(servers), 500*time.Millisecond, 3*time.Second),
		polls:    hedge.NewPool(len(servers), 200*time.Millisecond, 200*time.Millisecond),
		workload: workload{tries: make([]int, len(servers))},
		first:    func() int { return first },
		fetchers: defaultFetchers,
	}
	for _, server := range servers {
		f := &follower{e: v.Election(), server: server}
		l.followers = append(l.followers, f)
		l.copies = append(l.copies, f.get)
	}
	l.Log = record.ReadCopies(v, l)
	return l
}

// Reuse makes a new Log take each tile that a folder holds from there, and check it as
// if it had come from a server.
func (l *Log) Reuse(dir string) {
	for i, get := range l.copies {
		l.copies[i] = func(ctx context.Context, path string, limit int64) ([]byte, error) {
			if strings.HasPrefix(path, "tile/") {
				if data, err := durable.ReadFile(filepath.Join(dir, filepath.FromSlash(path)), limit); !errors.Is(err, fs.ErrNotExist) {
					return data, err
				}
			}
			return get(ctx, path, limit)
		}
	}
}

// RetryDownload calls try again, at most retries times, while it fails with record.ErrUnavailable.
func RetryDownload[T any](ctx context.Context, retries int, try func() (T, error)) (T, error) {
	for retry := 0; ; retry++ {
		value, err := try()
		if retry == retries || !errors.Is(err, record.ErrUnavailable) || hedge.Pause(ctx, retry) != nil {
			return value, err
		}
	}
}

// Fetchers implements record.Copies.
func (l *Log) Fetchers() int { return l.fetchers }

// Ask implements record.Copies.
func (l *Log) Ask(ctx context.Context, q record.Question, try func(record.Getter) (any, error)) (any, error) {
	pool := l.pool
	if q.Checkpoint {
		pool = l.polls
	}
	once := func() (any, error) {
		var behind atomic.Uint64 // a bit for each copy
		value, err := race(ctx, l, pool, (l.first()+q.Turn)%len(l.copies), func(i int) (any, error) {
			value, err := fromCopy(l, i, try)
			if errors.Is(err, record.ErrBehind) {
				behind.Or(1 << i)
			}
			return value, err
		})
		if q.Patient && l.OnBehind != nil && errors.Is(err, record.ErrBehind) && bits.OnesCount64(behind.Load()) >= election.Majority(len(l.copies)) {
			l.OnBehind(err)
		}
		return value, err
	}
	switch {
	case q.Single:
		return once()
	case q.Patient:
		return hedge.Retry(ctx, once)
	}
	return RetryDownload(ctx, l.Retries, once)
}
