package journal

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/testkit/planttest"
	"hustings/internal/util/journal/bucket"
)

var seeds = flag.Uint64("seeds", 100, "the number of random histories")

// A memory is a store on a fake clock. Its requests take random times, and some are dropped, lose their reply, or arrive after they have failed.
type memory struct {
	seed    uint64
	late    *sync.WaitGroup
	mu      sync.Mutex
	objects map[string][]byte
}

var errFault = errors.New("an injected fault")

// do draws a request's fate from its time and name, so that the order in which goroutines start does not change the history.
func (m *memory) do(ctx context.Context, name string, request func() error) error {
	hash := fnv.New64()
	if !strings.Contains(name, bulkWord) {
		hash.Write([]byte(name))
	}
	r := rand.New(rand.NewPCG(m.seed+hash.Sum64(), uint64(time.Now().UnixNano())))
	locked := func() error {
		m.mu.Lock()
		defer m.mu.Unlock()
		return request()
	}
	time.Sleep(time.Duration(r.ExpFloat64() * float64(10*time.Millisecond)))
	defer time.Sleep(time.Duration(r.ExpFloat64() * float64(10*time.Millisecond)))
	switch fate := r.IntN(30); {
	case fate == 0:
		return errFault
	case fate == 1:
		return errors.New(fmt.Sprint("the reply was lost: ", locked()))
	case fate == 2 && ctx.Err() == nil:
		delay := time.Duration(r.ExpFloat64() * float64(time.Second))
		m.late.Go(func() {
			time.Sleep(delay)
			_ = locked() // Nobody waits for the answer.
		})
		return errFault
	}
	return locked()
}

func (m *memory) Create(ctx context.Context, name string, object []byte) error {
	return m.do(ctx, name, func() error {
		if _, taken := m.objects[name]; taken {
			return fs.ErrExist
		}
		m.objects[name] = object
		return nil
	})
}

func (m *memory) Get(ctx context.Context, name string) ([]byte, error) {
	answer := make(chan []byte, 1)
	err := m.do(ctx, name, func() error {
		object, ok := m.objects[name]
		if !ok {
			return fs.ErrNotExist
		}
		answer <- object
		return nil
	})
	if err != nil {
		return nil, err
	}
	return <-answer, nil
}

func (m *memory) List(ctx context.Context, prefix string) ([]string, error) {
	answer := make(chan []string, 1)
	err := m.do(ctx, prefix, func() error {
		answer <- slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		return nil
	})
	if err != nil {
		return nil, err
	}
	return <-answer, nil
}

func (m *memory) Delete(ctx context.Context, name string) error {
	return m.do(ctx, name, func() error {
		delete(m.objects, name)
		return nil
	})
}

// A cache is a writer's folder.
type cache struct {
	locator Locator
	at      Position
	facts   []string
}

func (c *cache) catchUp(ctx context.Context, j *Journal) (err error) {
	c.at, err = j.Read(ctx, c.at, func(s Segment) error {
		return j.ReadBulk(ctx, s.Bulk, func(r io.Reader) error {
			bulk, err := io.ReadAll(r)
			if err == nil {
				c.facts = append(slices.Clip(c.facts), string(s.Data)+string(bulk))
			}
			return err
		})
	})
	return err
}

// run is one life of a writer, which lasts until it fails or is killed.
func (c *cache) run(ctx context.Context, r *rand.Rand) error {
	j, err := Open(ctx, c.locator)
	if err != nil {
		return err
	}
	c.locator = j.Locator()
	if _, err := j.Check(ctx, c.at); err != nil {
		return err
	}
	for err = ErrFenced; err == nil || errors.Is(err, ErrFenced); {
		if err != nil || r.IntN(2) == 0 {
			pause(r)
			if err := c.catchUp(ctx, j); err != nil {
				return err
			}
		}
		pause(r)
		err = c.confirm(ctx, j, fmt.Sprint(r.Uint64()), r.IntN(20) == 0)
	}
	return err
}

// pause is now and then long enough for a whole move.
func pause(r *rand.Rand) {
	time.Sleep(time.Duration(r.IntN([]int{100, 100, 100, 3000}[r.IntN(4)])) * time.Millisecond)
}

func (c *cache) confirm(ctx context.Context, j *Journal, fact string, inBulk bool) (err error) {
	data, bulk := []byte(fact), Bulk{}
	if inBulk {
		data = nil
		bulk, err = j.WriteBulk(ctx, func(w io.Writer) error {
			_, err := io.WriteString(w, fact)
			return err
		})
	}
	if err == nil {
		c.at, err = j.Append(ctx, c.at, data, bulk)
	}
	if err == nil {
		c.facts = append(slices.Clip(c.facts), fact)
	}
	return err
}

// Three writers are killed, rolled back and wiped, while two operators move the journal among three places and are killed too.
// All that any writer ever confirmed or read must be a beginning of the journal as it ends, and nobody may be told of a loss.
func TestRandomHistoriesLoseNothing(t *testing.T) {
	defer func() { storeAt = Place.store }()
	for seed := range *seeds {
		synctest.Test(t, func(t *testing.T) { randomHistory(t, seed) })
	}
}

func randomHistory(t *testing.T, seed uint64) {
	var late, actors sync.WaitGroup
	defer func() {
		if t.Failed() {
			t.Logf("the seed was %d", seed)
		}
		time.Sleep(time.Minute) // The requests of the killed end.
		late.Wait()
	}()
	var places []Place
	stores := map[Place]Store{}
	for i := range 3 {
		places = append(places, Place{Bucket: bucket.Address{Name: fmt.Sprint("place", i)}})
		stores[places[i]] = &memory{seed: seed, late: &late, objects: map[string][]byte{}}
	}
	storeAt = func(p Place, _ string) Store { return stores[p] }
	first, err := Create(t.Context(), places[0], "random")
	if err != nil {
		t.Fatal(err)
	}
	// live runs one life of an actor, and kills it after a random time.
	live := func(r *rand.Rand, mean time.Duration, life func(context.Context) error) {
		ctx, kill := context.WithTimeout(t.Context(), time.Duration(r.ExpFloat64()*float64(mean)))
		defer kill()
		err := life(ctx)
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrMoved) && !errors.Is(err, ErrMissing) {
			t.Error(err)
		}
	}
	end, copies := time.Now().Add(30*time.Second), make([][]cache, 3)
	for i := range copies {
		actors.Go(func() {
			r, c := rand.New(rand.NewPCG(seed, uint64(i))), cache{locator: first.Locator()}
			for copies[i] = []cache{c}; time.Now().Before(end); {
				live(r, 6*time.Second, func(ctx context.Context) error { return c.run(ctx, r) })
				copies[i] = append(copies[i], c)
				if r.IntN(4) == 0 {
					c = copies[i][r.IntN(len(copies[i]))]
				}
			}
		})
	}
	for i := range 2 {
		actors.Go(func() {
			for r := rand.New(rand.NewPCG(seed, uint64(10+i))); time.Now().Before(end); {
				time.Sleep(time.Duration(r.ExpFloat64() * float64(3*time.Second)))
				live(r, 2*time.Second, func(ctx context.Context) error {
					_, err := Move(ctx, first.Locator(), places[r.IntN(len(places))])
					return err
				})
			}
		})
	}
	actors.Wait()

	last := cache{}
	last.locator, err = Move(t.Context(), first.Locator(), places[0])
	if err == nil {
		err = last.catchUp(t.Context(), attach(last.locator))
	}
	if err != nil || len(last.facts) == 0 {
		t.Fatalf("the journal ends with %d facts: %v", len(last.facts), err)
	}
	for _, c := range slices.Concat(copies...) {
		if len(c.facts) > len(last.facts) || !slices.Equal(c.facts, last.facts[:len(c.facts)]) {
			t.Fatalf("a writer had %q, and the journal ends with %q", c.facts, last.facts)
		}
	}
}

func TestRandomHistoriesCatchPlantedBugs(t *testing.T) {
	for name, bug := range map[string]planttest.Bug{
		"a taken number counts as success": {File: "journal.go", Right: "err == nil && !bytes.Equal(held, object)", Wrong: "len(held) < 0"},
		"a writer ignores the tombstone":   {File: "journal.go", Right: "ended != nil {", Wrong: "ended != nil && false {"},
		"a reader ignores the tombstone": {File: "journal.go", Right: "if err := j.checkNotEnded(ctx); err != nil {",
			Wrong: "if err := j.checkNotEnded(ctx); err != nil && len(objects) == 0 {"},
		"a move copies only once": {File: "move.go", Right: "failed := j.copyTo(ctx, target)", Wrong: "failed := error(nil)"},
		"a move leaves bulk data": {File: "move.go", Right: "forEach(ctx, parts, copyOne)", Wrong: "forEach(ctx, parts[:0], copyOne)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Logf("%s", regexp.MustCompile("the seed was.*").Find(bug.Fails(t, "-run", "^TestRandomHistoriesLoseNothing$", ".")))
		})
	}
}
