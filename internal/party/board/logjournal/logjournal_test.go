package logjournal

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/planttest"
	"hustings/internal/util/journal"
	"hustings/internal/util/journal/journaltest"
)

// A story has copies of a club that add to their logs and store them, while the store fails and other copies start.
type story struct {
	*testing.T
	random *rand.Rand
	poll   *electiontest.Poll
	store  *journal.Journal
	// confirmed is the log as far as any Store has returned nil, and chunks holds what each of those entries names.
	confirmed [][]byte
	chunks    map[string]map[election.Hash][]byte
}

type running struct {
	*Writer
	faults *journaltest.Faulty
	log    *logstore.Store
	held   chunkMap
}

type chunkMap map[election.Hash][]byte

func (m chunkMap) Get(_ context.Context, h election.Hash) ([]byte, error) {
	if data, ok := m[h]; ok {
		return data, nil
	}
	return nil, chunk.ErrMissing
}

func (s *story) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// start begins a copy with an empty folder, which must come to hold all that was confirmed.
func (s *story) start() *running {
	ctx, e := s.Context(), s.poll.Election
	r := &running{held: chunkMap{}}
	j, faults := journaltest.NewFaulty(s.store)
	r.faults = faults
	head, err := ReadHead(ctx, j, Head{})
	s.check(err)
	r.Writer, _, err = Fence(ctx, j, e, head, fmt.Sprint(s.random.Uint64()))
	s.check(err)
	r.log, err = logstore.Open(filepath.Join(s.TempDir(), "log"), e.ID)
	s.check(err)
	s.Cleanup(func() { s.check(r.log.Close()) })
	keep := func(data []byte) error {
		r.held[sha256.Sum256(data)] = data
		return nil
	}
	s.check(Replay(ctx, j, r.Head(), Sink{Log: r.log, Chunk: keep}))
	entries := r.entries(s)
	if len(entries) < len(s.confirmed) || !slices.EqualFunc(entries[:len(s.confirmed)], s.confirmed, bytes.Equal) {
		s.Fatalf("the %d entries of a new copy do not begin with the %d that were confirmed", len(entries), len(s.confirmed))
	}
	for _, entry := range entries {
		for hash := range s.chunks[string(entry)] {
			if r.held[hash] == nil {
				s.Fatal("a new copy lacks a chunk")
			}
		}
	}
	return r
}

func (r *running) entries(s *story) [][]byte {
	entries, err := r.log.Entries(0, r.log.Size())
	s.check(err)
	return entries
}

// entry returns a stand-in for a ballot, or an image, which may need bulk data.
func (s *story) entry(r *running) []byte {
	unique := fmt.Append(nil, s.random.Uint64())
	if s.random.IntN(4) > 0 {
		return append([]byte{byte(election.KindBallot)}, unique...)
	}
	file, err := chunk.Cut(append(make([]byte, s.random.IntN(8)/7*maxInline), unique...), 1)
	s.check(err)
	entry := s.poll.Sign(&election.Image{File: file.Blob})
	s.chunks[string(entry)] = file.Chunks()
	for hash, data := range file.Chunks() {
		r.held[hash] = data
	}
	return entry
}

// grow reports whether the copy may go on. Its nodes restart if the store keeps them waiting.
func (s *story) grow(r *running) bool {
	tree := r.log.Append([][]byte{s.entry(r), s.entry(r)})
	s.check(r.log.Commit(logstore.Commit{Tree: tree}))
	ctx := s.Context()
	if fault := journaltest.Fault(s.random.IntN(10)); fault != journaltest.None && fault <= journaltest.Late {
		var restart context.CancelFunc
		ctx, restart = context.WithCancel(ctx)
		defer restart()
		r.faults.Set(func(journaltest.Op) journaltest.Fault {
			restart()
			return fault
		})
		defer r.faults.Set(nil)
	}
	err := r.Store(ctx, tree, r.log, r.held)
	if err == nil {
		entries := r.entries(s)
		if len(entries) < len(s.confirmed) || !slices.EqualFunc(entries[:len(s.confirmed)], s.confirmed, bytes.Equal) {
			s.Fatal("two logs are confirmed")
		}
		s.confirmed = entries
	} else if ctx.Err() == nil && !errors.Is(err, journal.ErrFenced) {
		s.Fatal(err)
	}
	return !errors.Is(err, journal.ErrFenced)
}

func TestEveryCopyRebuildsWhatWasConfirmed(t *testing.T) {
	poll := electiontest.New(t, electiontest.Config{Replicas: 1})
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, random: rand.New(rand.NewPCG(seed, 7)), poll: poll, store: journaltest.New(t), chunks: map[string]map[election.Hash][]byte{}}
			_, err := WriteBase(t.Context(), s.store, poll.Election, State{}, Source{}, nil)
			s.check(err)
			copies := []*running{s.start()}
			for range 40 {
				last := len(copies) - 1
				at := max(last-s.random.IntN(4)/3, 0)
				switch s.random.IntN(8) {
				case 0:
					copies = append(copies, s.start())
				case 1:
					copies[at].faults.Deliver()
				default:
					confirmed := len(s.confirmed)
					if goesOn := s.grow(copies[at]); !goesOn && at == last || at < last && len(s.confirmed) > confirmed {
						t.Fatal("a copy that is not the last to have started is the one that confirms")
					}
				}
			}
			s.start()
		})
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for name, bug := range map[string]planttest.Bug{
		"chunks are left out":        {File: "segment.go", Right: "for _, hash := range hashes {", Wrong: "for _, hash := range hashes[:0] {"},
		"a failure counts as stored": {File: "writer.go", Right: "return context.Cause(ctx)", Wrong: "return nil"},
		"an unsure write is dropped": {File: "writer.go", Right: "if err := w.settle(ctx); err != nil {", Wrong: "if err := ctx.Err(); err != nil {"},
		"a start fences nobody":      {File: "writer.go", Right: "at, err := j.Append(ctx, from.At, d.data, d.bulk)", Wrong: "at := from.At"},
	} {
		t.Run(name, func(t *testing.T) { bug.Fails(t, "-run", "^TestEveryCopyRebuildsWhatWasConfirmed$", ".") })
	}
}

func TestAStoreThatHangsIsTrouble(t *testing.T) {
	t.Parallel()
	s := &story{T: t, random: rand.New(rand.NewPCG(0, 7)), poll: electiontest.New(t, electiontest.Config{Replicas: 1}), store: journaltest.New(t)}
	_, err := WriteBase(t.Context(), s.store, s.poll.Election, State{}, Source{}, nil)
	s.check(err)
	r, noticed := s.start(), false
	r.faults.Set(func(journaltest.Op) journaltest.Fault {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if !noticed {
			_, noticed = r.trouble.Until(ctx, func(err error) bool { return err != nil })
		}
		return journaltest.None
	})
	s.check(r.Look(t.Context()))
	if !noticed || r.Trouble() != nil {
		t.Errorf("the wait was noticed: %v; afterwards the trouble is %v", noticed, r.Trouble())
	}
}

func FuzzSegment(f *testing.F) {
	d, err := compose(f.Context(), nil, State{Run: "a"}, func(w io.Writer, _ *State) error { return writeItem(w, kindEntry, []byte("entry")) })
	if err != nil {
		f.Fatal(err)
	}
	f.Add(d.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, items, err := splitState(data)
		if err != nil {
			return
		}
		var again bytes.Buffer
		if eachItem(items, func(kind Kind, item []byte) error { return writeItem(&again, kind, item) }) == nil && !bytes.HasSuffix(data, again.Bytes()) {
			t.Errorf("the items of %x are written again as %x", data, again.Bytes())
		}
	})
}
