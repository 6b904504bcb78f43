// Package journaltest gives tests journals, and stores that fail.
package journaltest

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"hustings/internal/util/journal"
)

// Place returns an empty folder. Renaming it makes an outage.
func Place(t testing.TB) journal.Place { return journal.Place{Folder: t.TempDir()} }

// New returns a journal that has no segments yet.
func New(t testing.TB) *journal.Journal {
	t.Helper()
	j, err := journal.Create(t.Context(), Place(t), "test")
	if err != nil {
		t.Fatal(err)
	}
	return j
}

// A Fault is what happens to one request.
type Fault int

// The faults.
const (
	None      Fault = iota
	Drop            // The request fails, and has no effect.
	LoseReply       // It has its effect, and seems to fail.
	Late            // It seems to fail, and has its effect at the next call of Deliver.
	Hold            // It waits for the next call of Deliver, and then goes through.
)

// An Op is a request to a store.
type Op struct {
	// Method is "Create", "Get", "List" or "Delete".
	Method, Name string
}

// Faults decides what happens to requests. The zero value lets all through.
type Faults struct {
	mu     sync.Mutex
	choose func(Op) Fault
	cut    bool
	delay  time.Duration
	late   []func()
}

// Set makes choose decide each request's fate, one call at a time. With nil, none fails.
func (f *Faults) Set(choose func(Op) Fault) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.choose = choose
}

// Cut drops every request, or stops doing so.
func (f *Faults) Cut(cut bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cut = cut
}

// Delay makes each request take longer.
func (f *Faults) Delay(d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.delay = d
}

// Deliver lets the late and the held requests arrive.
func (f *Faults) Deliver() {
	f.mu.Lock()
	late := f.late
	f.late = nil
	f.mu.Unlock()
	for _, request := range late {
		request()
	}
}

var errInjected = errors.New("the test made the request fail")

// run makes a request meet its fate, and reports whether the caller gets the answer.
func (f *Faults) run(op Op, request func()) (answered bool) {
	f.mu.Lock()
	fault, delay := None, f.delay
	if f.cut {
		fault = Drop
	} else if f.choose != nil {
		fault = f.choose(op)
	}
	delivered := make(chan struct{})
	switch fault {
	case Late:
		f.late = append(f.late, request)
	case Hold:
		f.late = append(f.late, func() { close(delivered) })
	}
	f.mu.Unlock()
	if fault == Hold {
		<-delivered
		fault = None
	}
	time.Sleep(delay)
	if fault == None || fault == LoseReply {
		request()
	}
	return fault == None
}

// Faulty is a store whose requests can fail.
type Faulty struct {
	Faults
	store journal.Store
}

// NewFaulty returns the same journal behind a faulty store. It gives up on a request after 50 ms.
func NewFaulty(j *journal.Journal) (*journal.Journal, *Faulty) {
	f := &Faulty{}
	return j.Through(func(store journal.Store) journal.Store {
		f.store = store
		return f
	}, 50*time.Millisecond), f
}

func call[T any](f *Faulty, op Op, request func() (T, error)) (none T, _ error) {
	var answer T
	var err error
	if !f.run(op, func() { answer, err = request() }) {
		return none, errInjected
	}
	return answer, err
}

// Create is that of journal.Store.
func (f *Faulty) Create(ctx context.Context, name string, object []byte) error {
	_, err := call(f, Op{"Create", name}, func() (any, error) { return nil, f.store.Create(context.WithoutCancel(ctx), name, object) })
	return err
}

// Get is that of journal.Store.
func (f *Faulty) Get(ctx context.Context, name string) ([]byte, error) {
	return call(f, Op{"Get", name}, func() ([]byte, error) { return f.store.Get(ctx, name) })
}

// List is that of journal.Store.
func (f *Faulty) List(ctx context.Context, prefix string) ([]string, error) {
	return call(f, Op{"List", prefix}, func() ([]string, error) { return f.store.List(ctx, prefix) })
}

// Delete is that of journal.Store.
func (f *Faulty) Delete(ctx context.Context, name string) error {
	_, err := call(f, Op{"Delete", name}, func() (any, error) { return nil, f.store.Delete(context.WithoutCancel(ctx), name) })
	return err
}
