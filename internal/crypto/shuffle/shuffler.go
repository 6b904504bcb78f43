package shuffle

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
)

const (
	// maxPrecomputed bounds the factors held in memory: 2²⁴ points take 1 GiB.
	maxPrecomputed = 1 << 24
	// tableBudget bounds the uses that all of a key's tables are sized for, and
	// with that their memory.
	tableBudget = 1 << 24
)

// Shuffler holds one seed, and makes its shuffle and proof. It must serve one
// statement only. It is safe for concurrent use.
type Shuffler struct {
	*Params
	seed   [32]byte
	secret *secret
	tables *elgamal.PublicKey

	factorsMu sync.Mutex
	factors   map[int][]group.Points // by chunk of the input, then by component
	early     map[int]anticipated    // takes the place of a chunk's factors
	started   bool                   // Shuffle has begun, so neither map may change
}

// anticipated is the re-encryption of the chunk of input with the given hash.
type anticipated struct {
	input [sha256.Size]byte
	rows  []byte
}

// NewShuffler takes a fresh or recovered secret seed. The expected number of
// ballots, such as the size of the roll, only sizes its tables.
func NewShuffler(p *Params, seed [32]byte, expected int) *Shuffler {
	tables, err := elgamal.NewPublicKey(p.g, p.key, min(expected, tableBudget/p.width()))
	if err != nil {
		panic(err) // NewParams has checked the key
	}
	secret := newSecret(transcript.New("hustings/mixer/1", p.election), seed[:])
	return &Shuffler{
		Params: p, seed: seed, secret: secret, tables: tables,
		factors: map[int][]group.Points{}, early: map[int]anticipated{},
	}
}

// randomness returns the scalars that re-encrypt input rows lo to hi-1.
func (s *Shuffler) randomness(lo, hi int) vector { return s.secret.scalars("re-encryption", lo, hi) }

// Precompute prepares the generators and re-encryption factors for a list that
// will have at least count rows. Call it again as the poll grows. It holds at
// most 1 GiB, and Shuffle computes whatever is missing.
func (s *Shuffler) Precompute(ctx context.Context, count int) error {
	s.Prepare(count)
	count = min(count, maxPrecomputed/(s.width()+1))
	per := chunkRows(s.RowSize())
	return Work{}.start(ctx).each(1, ceilDiv(count, per), func(chunk int) error {
		rows := min(per, count-chunk*per)
		s.factorsMu.Lock()
		needless := s.started || s.early[chunk].rows != nil || covers(s.factors[chunk], rows)
		s.factorsMu.Unlock()
		if needless {
			return nil
		}
		factors := s.computeFactors(chunk*per, rows)
		s.factorsMu.Lock()
		defer s.factorsMu.Unlock()
		if !s.started {
			s.factors[chunk] = factors
		}
		return nil
	})
}

// Anticipate re-encrypts the rows that the input's given chunk is expected to hold,
// if Precompute has covered it. The result stays in memory, in place of the
// factors, and Shuffle uses it only if the input does hold those rows.
func (s *Shuffler) Anticipate(chunk int, rows []byte) error {
	size, per := s.RowSize(), chunkRows(s.RowSize())
	s.factorsMu.Lock()
	factors := s.factors[chunk]
	s.factorsMu.Unlock()
	if len(rows) != per*size || !covers(factors, per) {
		return nil
	}
	in := &reader{rowSize: size, check: "S3", name: "input list"}
	fresh, err := s.reencrypt(span{reader: in, first: chunk * per, rows: rows}, factors)
	if err != nil {
		return err
	}
	result := anticipated{sha256.Sum256(rows), fresh}
	s.factorsMu.Lock()
	defer s.factorsMu.Unlock()
	if !s.started {
		s.early[chunk] = result
		delete(s.factors, chunk)
	}
	return nil
}

func covers(factors []group.Points, rows int) bool { return factors != nil && factors[0].Len() >= rows }

// computeFactors returns Enc(0; r), by component, for the input rows from first on.
func (s *Shuffler) computeFactors(first, rows int) []group.Points {
	factors := make([]group.Points, s.width()+1)
	for c := range factors {
		factors[c] = s.g.NewPoints(rows)
	}
	parallel.Do(rows, pointBlock, func(lo, hi int) {
		r := s.randomness(first+lo, first+hi)
		for c := range factors {
			s.tables.Table(c).MulVarTime(factors[c].Slice(lo, hi), r)
		}
	})
	return factors
}

// Shuffle returns the shuffled list of count ciphertexts. It re-encrypts each
// chunk as it arrives and puts the rows in their places, so the whole output is
// ready as soon as the last chunk is in. On success it releases the
// precomputed factors. A malformed input gives a *CheckError.
func (s *Shuffler) Shuffle(ctx context.Context, input List, count int, work Work) ([]byte, error) {
	if err := (Statement{Count: count, Rows: MaxRows}).check(); err != nil {
		return nil, err
	}
	size, per := s.RowSize(), chunkRows(s.RowSize())
	in, err := newReader(input, count, size, "S3", "input list")
	if err != nil {
		return nil, err
	}
	s.factorsMu.Lock()
	precomputed, early := s.factors, s.early
	s.started = true
	s.factorsMu.Unlock()

	j, output := work.start(ctx), make([]byte, count*size)
	places := sync.OnceValue(func() []uint32 { return s.secret.permutation(count) })
	err = j.each(1, ceilDiv(count, per), func(chunk int) error {
		lo, hi := chunk*per, min((chunk+1)*per, count)
		rows, err := in.rows(ctx, lo, hi)
		if err != nil {
			return err
		}
		fresh, err := j.step(s.secret, fmt.Sprint("shuffle-", chunk), rows, func() ([]byte, error) {
			if done, ok := early[chunk]; ok && done.input == sha256.Sum256(rows) {
				return done.rows, nil
			}
			// The whole cascade waits for this, so keeping the roots is left to others.
			return s.reencrypt(span{reader: in, first: lo, rows: rows}, precomputed[chunk])
		})
		if err != nil {
			return err
		}
		for i, place := range places()[lo:hi] {
			copy(output[int(place)*size:], fresh[i*size:][:size])
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.factorsMu.Lock()
	s.factors, s.early = nil, nil
	s.factorsMu.Unlock()
	j.finish()
	return output, nil
}

// reencrypt adds their factors to some rows of the input.
func (s *Shuffler) reencrypt(in span, factors []group.Points) ([]byte, error) {
	size := in.rowSize
	if !covers(factors, len(in.rows)/size) {
		factors = s.computeFactors(in.first, len(in.rows)/size)
	}
	fresh := make([]byte, len(in.rows))
	return fresh, parallel.Ranges(len(fresh)/size, pointBlock, func(lo, hi int) error {
		part, points := fresh[lo*size:hi*size], s.g.NewPoints(hi-lo)
		for c := range factors {
			if err := in.part(lo, hi).component(s.g, points, c); err != nil {
				return err
			}
			s.g.Add(points, points, factors[c].Slice(lo, hi))
			setComponent(s.g, part, size, c, points)
		}
		return nil
	})
}
