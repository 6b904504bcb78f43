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

func (t *troubles) note(text string, isThere bool, lasts probe) {
	if isThere {
		t.probes.Store(text, &lasts)
	} else {
		t.probes.Delete(text)
	}
}

// noteIfSlow notes a trouble unless done is called within some time. The trouble then lasts until it is.
func (t *troubles) noteIfSlow(text string, patience time.Duration) (done func()) {
	var isDone atomic.Bool
	timer := time.AfterFunc(patience, func() {
		t.note(text, true, func(context.Context) bool { return !isDone.Load() })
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
