package attend

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/util/wait"
)

// retryEvery is how often a trouble is looked at again, so that it ends even if no member comes.
const retryEvery = 5 * time.Second

// A probe reports whether a trouble lasts.
type probe func(context.Context) bool

// troubles holds what is failing members now. The zero value has none.
type troubles struct {
	// probes maps each trouble's text to its latest *probe.
	probes sync.Map
}

func (t *troubles) note(text string, lasts probe) { t.probes.Store(text, &lasts) }

func (t *troubles) end(text string) { t.probes.Delete(text) }

// check notes a trouble if its probe finds it now.
func (t *troubles) check(ctx context.Context, text string, isThere probe) {
	if isThere(ctx) {
		t.note(text, isThere)
	}
}

// noteIfSlow notes a trouble unless done is called within some time. The trouble then lasts until it is.
func (t *troubles) noteIfSlow(text string, patience time.Duration) (done func()) {
	var isDone atomic.Bool
	timer := time.AfterFunc(patience, func() {
		t.note(text, func(context.Context) bool { return !isDone.Load() })
	})
	return func() {
		isDone.Store(true)
		timer.Stop()
	}
}

// retry ends each trouble once its probe passes, until ctx ends.
func (t *troubles) retry(ctx context.Context) {
	for wait.Sleep(ctx, retryEvery) {
		for text, lasts := range t.probes.Range {
			if !(*lasts.(*probe))(ctx) {
				t.probes.CompareAndDelete(text, lasts)
			}
		}
	}
}

// String is empty if there is no trouble.
func (t *troubles) String() string {
	var texts []string
	for text := range t.probes.Range {
		texts = append(texts, text.(string))
	}
	slices.Sort(texts)
	return strings.Join(texts, "; ")
}

const (
	// longStreak failures in a row are taken for the portal's fault. Fewer may be members' own, as when one signs in twice within seconds.
	longStreak = 3
	// streakTime is how long a streak counts after its last failure. Only a member can show that it is over, and none may come.
	// It is long enough for the night watch to tell of it.
	streakTime = time.Minute
)

// A streak counts who has failed since the last success. The zero value is empty. It is safe for concurrent use.
type streak struct {
	mu     sync.Mutex
	failed []string
	last   time.Time
}

func (s *streak) add(who string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.failed) < longStreak && !slices.Contains(s.failed, who) {
		s.failed = append(s.failed, who)
	}
	s.last = time.Now()
}

func (s *streak) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = nil
}

func (s *streak) isLong() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.failed) == longStreak && time.Since(s.last) < streakTime
}
