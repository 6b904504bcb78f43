// Package mixbench times the code that mixers and checkers run, on fresh random
// ballots. Every step starts and ends with encoded bytes, and pays for hashing
// its output and for any setup that grows with the list. Every proof is checked.
//
// A mixer takes each point's square root once, for all its steps. The benchmark takes it
// in each step, so it shows the most that a step can cost.
package mixbench

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/util/cputime"
)

// Steps holds one figure for each step.
type Steps struct {
	Precompute    float64 `json:"precompute"`
	Shuffle       float64 `json:"shuffle"`
	Prove         float64 `json:"prove"`
	Verify        float64 `json:"verify"`
	Decrypt       float64 `json:"decrypt"`
	VerifyDecrypt float64 `json:"verify_decrypt"`
}

// Report is the result of a run.
type Report struct {
	Ballots    int     `json:"ballots"`
	Width      int     `json:"width"`
	Rows       int     `json:"rows"`
	Arithmetic string  `json:"arithmetic"`
	Path       string  `json:"arithmetic_path"`
	ProofBytes float64 `json:"proof_bytes_per_ballot"`
	CPU        Steps   `json:"cpu_us_per_ballot"`
	Wall       Steps   `json:"wall_seconds"`
	// X25519 is the time of one key exchange, a yardstick across machines.
	X25519 float64 `json:"x25519_us"`
}

// Run mixes and decrypts ballots of a width, with a proof of so many rows. With 0
// rows it chooses as a mixer does. Long lists go to the folder for temporary files.
func Run(ctx context.Context, ballots, width, rows int) (*Report, error) {
	return run(ctx, ballots, width, rows, maxInMemory)
}

func run(ctx context.Context, ballots, width, rows int, inMemory int64) (_ *Report, err error) {
	b, err := newBench(ctx, ballots, width, rows)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.input.discard(), b.output.discard(), b.shares.discard()) }()
	err = b.makeBallots(inMemory)
	if err != nil {
		return nil, err
	}
	r := &Report{Ballots: ballots, Width: width, Rows: b.statement.Rows, Arithmetic: group.Arithmetic(), Path: group.Path()}
	if r.X25519, err = timeExchange(); err != nil {
		return nil, err
	}
	for _, step := range []struct {
		name      string
		run       func() error
		cpu, wall *float64
	}{
		{"precomputing", b.precompute, &r.CPU.Precompute, &r.Wall.Precompute},
		{"shuffling", b.shuffle, &r.CPU.Shuffle, &r.Wall.Shuffle},
		{"proving", b.prove, &r.CPU.Prove, &r.Wall.Prove},
		{"verifying", b.verify, &r.CPU.Verify, &r.Wall.Verify},
		{"decrypting", b.decrypt, &r.CPU.Decrypt, &r.Wall.Decrypt},
		{"verifying the decryption", b.verifyDecrypt, &r.CPU.VerifyDecrypt, &r.Wall.VerifyDecrypt},
	} {
		cpu, wall, err := measure(step.run)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", step.name, err)
		}
		*step.cpu, *step.wall = round(cpu.Seconds()*1e6/float64(ballots)), round(wall.Seconds())
	}
	r.ProofBytes = round(float64(len(b.proof)) / float64(ballots))
	return r, nil
}

func round(v float64) float64 { return math.Round(v*1000) / 1000 }

func measure(run func() error) (cpu, wall time.Duration, err error) {
	runtime.GC()
	before, err := cputime.Used()
	if err != nil {
		return 0, 0, err
	}
	start := time.Now()
	if err := run(); err != nil {
		return 0, 0, err
	}
	wall = time.Since(start)
	after, err := cputime.Used()
	return after - before, wall, err
}

// timeExchange returns the time of one X25519 exchange, in microseconds. It takes
// the quickest of many runs, so that a busy machine cannot flatter figures given in X.
func timeExchange() (float64, error) {
	const runs, exchanges = 100, 50
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return 0, err
	}
	best := time.Duration(math.MaxInt64)
	for range runs {
		start := time.Now()
		for range exchanges {
			if _, err := key.ECDH(key.PublicKey()); err != nil {
				return 0, err
			}
		}
		best = min(best, time.Since(start))
	}
	return round(best.Seconds() * 1e6 / exchanges), nil
}

// bench is one mixer, and a checker that shares nothing with it.
type bench struct {
	ctx            context.Context
	mixer, checker *shuffle.Params
	secrets        []group.Scalar
	shuffler       *shuffler.Shuffler

	statement             shuffle.Statement
	decryption            decryption.Part
	input, output, shares *shelf
	proof                 []byte
}

func newBench(ctx context.Context, ballots, width, rows int) (b *bench, err error) {
	g := group.Ristretto255()
	b = &bench{ctx: ctx, statement: shuffle.Statement{Prover: "mixer:1", Count: ballots, Rows: rows}}
	for range width {
		b.secrets = append(b.secrets, group.RandomScalar())
	}
	election, keys := randomSeed(), schnorr.Publics(g, b.secrets)
	b.decryption.Statement = decryption.Statement{Prover: "mixer:1", Keys: keys, Count: ballots}
	for _, party := range []**shuffle.Params{&b.mixer, &b.checker} {
		boxes, err := shuffle.NewBoxes(g, election, 3, [][]group.Element{keys})
		if err != nil {
			return nil, err
		}
		boxes[0].ByColumn = true
		*party = boxes[0]
	}
	if rows == 0 {
		b.statement.Rows = b.mixer.DefaultRows(ballots)
	}
	if _, err := b.mixer.ShapeOf(b.statement); err != nil {
		return nil, err
	}
	return b, nil
}

// makeBallots makes room for the lists, and fills the input.
func (b *bench) makeBallots(inMemory int64) (err error) {
	g, layout := b.mixer.Group, b.mixer.Layout(b.statement.Count)
	layouts := map[**shelf]lists.Layout{&b.input: layout, &b.output: layout, &b.shares: {Rows: layout.Rows, RowSize: b.mixer.ShareSize()}}
	for list, layout := range layouts {
		*list, err = newShelf(layout, inMemory)
		if err != nil {
			return err
		}
	}
	// Uniform elements are exactly the encryptions of uniform messages.
	err = lists.Work{}.Start(b.ctx).Each(1, layout.Chunks(), func(i int) error {
		data := make([]byte, layout.ChunkLength(i))
		uniform, points := make([]byte, 2*len(data)), g.NewPoints(len(data)/group.ElementSize)
		rand.Read(uniform)
		g.FromUniform(points, uniform)
		g.Encode(data, points)
		return b.input.put(i, data)
	})
	b.statement.Input = b.input.digest()
	return err
}

func randomSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// precompute derives the generators, which is all that can be done before the input is known.
func (b *bench) precompute() error {
	b.mixer.Prepare(b.statement.Count)
	return nil
}

func (b *bench) shuffle() error {
	b.shuffler = shuffler.New(b.mixer, randomSeed(), b.statement.Count)
	put := func(i int, data, _ []byte) error { return b.output.put(i, data) }
	err := b.shuffler.ShuffleTo(b.ctx, b.input, b.statement.Count, put, lists.Work{})
	b.statement.Output = b.output.digest()
	return err
}

func (b *bench) prove() (err error) {
	b.proof, err = b.shuffler.Prove(b.ctx, b.statement, b.output, lists.Work{})
	if err == nil {
		_, err = chunk.Cut(b.proof, 1)
	}
	return err
}

func (b *bench) verify() error {
	obligation, err := b.checker.ReadObligation(b.ctx, b.statement, lists.Bytes(b.proof, 1))
	if err != nil {
		return err
	}
	if err := b.checker.Weigh(b.ctx, b.input, lists.Work{}, obligation.Input()); err != nil {
		return err
	}
	return b.checker.Weigh(b.ctx, b.output, lists.Work{}, obligation.Output())
}

func (b *bench) decrypt() error {
	d, list := &b.decryption, b.output
	made := 0
	err := decryption.Params{Box: b.mixer.Box}.Shares(b.ctx, b.secrets, d.Statement.Keys, list, d.Statement.Count, func(data []byte) error {
		made++
		return b.shares.put(made-1, data)
	}, lists.Work{})
	if err != nil {
		return err
	}
	d.Shares = b.shares
	d.Statement.List = b.statement.Output
	d.Statement.Shares = b.shares.digest()
	d.Proof, err = decryption.Params{Box: b.mixer.Box}.Prove(b.ctx, d.Statement, b.secrets, list, lists.Work{})
	return err
}

func (b *bench) verifyDecrypt() error {
	return decryption.Params{Box: b.checker.Box}.Verify(b.ctx, b.output, []decryption.Part{b.decryption}, lists.Work{})
}
