package shuffler

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/secret"
)

type memoryStore struct {
	sync.Mutex
	values map[string][]byte
	puts   int
}

func (s *memoryStore) Get(name string) []byte {
	s.Lock()
	defer s.Unlock()
	return s.values[name]
}

func (s *memoryStore) Put(name string, data []byte) {
	s.Lock()
	defer s.Unlock()
	s.values[name] = data
	s.puts++
}

func TestSameBytesWhateverTheCoresAndTables(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 140_000, 1)
	want := p.mix(0, 8, p.ballots, nil)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for i := range 3 {
		runtime.GOMAXPROCS(1 + i)
		s := New(p.again(), [32]byte{}, i*1000)
		output := must(s.Shuffle(t.Context(), p.list(p.ballots), p.count, lists.Work{}))
		if !bytes.Equal(output, want.output) || !bytes.Equal(must(s.Prove(t.Context(), want.Statement, p.list(output), lists.Work{})), want.proof) {
			t.Errorf("%d cores changed the bytes", 1+i)
		}
	}
}

// Each run is stopped at a fraction, and a new Shuffler goes on from the store.
func TestResumeGivesTheSameBytesAndRepeatsNoStoredStep(t *testing.T) { inBothVersions(t, resumes) }

func resumes(t *testing.T, newPoll pollMaker) {
	p := newPoll(t, group.TestSmall(), 70_000, 1)
	want := p.mix(0, 8, p.ballots, nil)
	shares := whole(p.decrypt(p.secrets[0], p.ballots, nil).Shares)
	for name, op := range map[string]struct {
		run  func(context.Context, lists.Work) ([]byte, error)
		want []byte
	}{
		"shuffle": {func(ctx context.Context, w lists.Work) ([]byte, error) {
			return p.shuffler(0).Shuffle(ctx, p.list(p.ballots), p.count, w)
		}, want.output},
		"proof": {func(ctx context.Context, w lists.Work) ([]byte, error) {
			return p.shuffler(0).Prove(ctx, want.Statement, p.list(want.output), w)
		}, want.proof},
		"shares": {func(ctx context.Context, w lists.Work) (out []byte, err error) {
			err = p.decrypter().Shares(ctx, p.secrets[0], schnorr.Publics(p.Group, p.secrets[0]), p.list(p.ballots), p.count, collect(&out), w)
			return out, err
		}, shares},
	} {
		store := &memoryStore{values: map[string][]byte{}}
		for _, stop := range []float64{0, 0.1, 0.5, 0.9} {
			ctx, cancel := context.WithCancel(t.Context())
			got, err := op.run(ctx, lists.Work{Store: store, Progress: func(done float64) {
				if done >= stop {
					cancel()
				}
			}})
			cancel()
			if !errors.Is(err, context.Canceled) && (stop == 0 || !bytes.Equal(got, op.want)) {
				t.Fatalf("%s stopped at %v: %v", name, stop, err)
			}
		}
		var heard []float64
		got := must(op.run(t.Context(), lists.Work{Store: store, Progress: func(done float64) { heard = append(heard, done) }}))
		if !bytes.Equal(got, op.want) || store.puts != len(store.values) {
			t.Errorf("%s: same bytes %v, %d puts for %d steps", name, bytes.Equal(got, op.want), store.puts, len(store.values))
		}
		if n := len(heard); !slices.IsSorted(heard) || heard[0] != 0 || heard[n-2] < 0.99 || heard[n-1] != 1 {
			t.Errorf("%s: progress %v", name, heard)
		}
		for _, value := range store.values {
			value[len(value)/2]++
		}
		if !bytes.Equal(must(op.run(t.Context(), lists.Work{Store: store})), op.want) {
			t.Errorf("%s: a damaged store changed the bytes", name)
		}
	}
}

func TestAnotherStatementSharesNoNonceOrStep(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 20_000, 1)
	m, work := p.mix(0, 8, p.ballots, nil), lists.Work{Store: &memoryStore{values: map[string][]byte{}}}
	var elements []group.Element
	for m.Prover = range map[string]bool{"mixer:1": true, "mixer:2": true} {
		m.proof = must(p.shuffler(0).Prove(t.Context(), m.Statement, p.list(m.output), work))
		if err := p.verify(m); err != nil {
			t.Fatal(err)
		}
		elements = append(elements, p.decode(m).Elements...)
	}
	if len(slices.Compact(sortedRows(group.Join(elements), 32))) != len(elements) {
		t.Error("a commitment repeats")
	}
}

type brokenList struct {
	lists.List
	err error
}

func (l brokenList) Chunk(ctx context.Context, i int) ([]byte, error) {
	if i == 1 {
		return nil, l.err
	}
	return l.List.Chunk(ctx, i)
}

func TestFailedReadIsNoVerdict(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 70_000, 1)
	m, failure := p.mix(0, 7, p.ballots, nil), errors.New("link down")
	broken, d := brokenList{p.list(p.ballots), failure}, p.decrypt(p.secrets[0], p.ballots, nil)
	_, shuffleErr := p.shuffler(0).Shuffle(t.Context(), broken, p.count, lists.Work{})
	_, proveErr := p.shuffler(0).Prove(t.Context(), m.Statement, broken, lists.Work{})
	var emitted []byte
	for name, err := range map[string]error{
		"shuffle":    shuffleErr,
		"prove":      proveErr,
		"verify":     verifyChain(t.Context(), p.Params, func([]byte) lists.List { return broken }, m),
		"decrypt":    p.decrypter().Shares(t.Context(), p.secrets[0], schnorr.Publics(p.Group, p.secrets[0]), broken, p.count, collect(&emitted), lists.Work{}),
		"emit":       p.decrypter().Shares(t.Context(), p.secrets[0], schnorr.Publics(p.Group, p.secrets[0]), broken.List, p.count, func([]byte) error { return failure }, lists.Work{}),
		"decryption": p.decrypter().Verify(t.Context(), broken, []decryption.Part{d, d}, lists.Work{}),
	} {
		if !errors.Is(err, failure) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if len(emitted) != 0 {
		t.Error("chunks were emitted after a gap")
	}
}

func TestPermutationsAreEquallyLikely(t *testing.T) {
	const each = 1000
	seen := map[[4]uint32]int{}
	for i := range 24 * each {
		seen[[4]uint32((&secret.Source{byte(i), byte(i >> 8)}).Permutation(4))]++
	}
	for order, n := range seen {
		if len(seen) != 24 || n < each*85/100 || n > each*115/100 {
			t.Errorf("%v came %d times among %d orders", order, n, len(seen))
		}
	}
}
