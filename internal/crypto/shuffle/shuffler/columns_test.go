package shuffler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
)

// byColumn gives a list to ShuffleColumns, and notes what comes back.
type byColumn struct {
	*poll
	// spoil may replace a column.
	spoil func(c int, column []byte) lists.List
	out   [][]byte
	taken []byte
}

func (p *poll) column(rows []byte, c int) []byte {
	return gatherColumn(make([]byte, p.count*group.ElementSize), rows, p.RowSize(), c)
}

func (p *poll) byColumn() *byColumn { return &byColumn{poll: p, taken: make([]byte, len(p.ballots))} }

func (b *byColumn) In(_ context.Context, c int) (lists.List, error) {
	if c != len(b.out) {
		b.t.Errorf("column %d was asked for after %d had left", c, len(b.out))
	}
	column := b.column(b.ballots, c)
	if b.spoil != nil {
		return b.spoil(c, column), nil
	}
	return lists.Bytes(column, group.ElementSize), nil
}

func (b *byColumn) Out(c int, rows []byte) error {
	b.out = append(b.out, b.column(rows, c))
	return nil
}

func (b *byColumn) Taken(chunk int, rows []byte) error {
	copy(b.taken[chunk*lists.ChunkRows(b.RowSize())*b.RowSize():], rows)
	return nil
}

// noSteps is a store that nothing may be put in.
type noSteps struct{ t *testing.T }

func (noSteps) Get(string) []byte           { return nil }
func (s noSteps) Put(name string, _ []byte) { s.t.Errorf("the step %s left memory", name) }

func TestColumnsGiveTheSameShuffleAndProofAsRows(t *testing.T) {
	for _, c := range []struct{ count, width, precomputed int }{{0, 1, 0}, {7, 3, 9}, {35_000, 2, 12_000}, {140_000, 1, leastRoom + 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			g := countingGroup{group.TestSmall(), new(atomic.Int64)}
			p := newBandedPoll(t, g, c.count, c.width)
			want, s, columns := p.mix(0, 8, p.ballots, nil), p.shuffler(0), p.byColumn()
			s.MakeRoom(c.precomputed, c.count+9, true)
			if err := s.Precompute(t.Context(), c.precomputed); err != nil {
				t.Fatal(err)
			}
			g.decoded.Store(0)
			output := must(s.ShuffleColumns(t.Context(), columns, c.count, lists.Work{Store: noSteps{t}}))
			proof := must(s.Prove(t.Context(), want.Statement, p.list(output), lists.Work{}))
			if !bytes.Equal(output, want.output) || !bytes.Equal(proof, want.proof) || !bytes.Equal(columns.taken, p.ballots) {
				t.Error("the output, the proof or the input differs")
			}
			for i := range c.width + 1 {
				if !bytes.Equal(columns.out[i], s.Column(output, i)) {
					t.Errorf("column %d left before it was whole", i)
				}
			}
			if decoded := int(g.decoded.Load()); decoded != c.count*(c.width+1) {
				t.Errorf("%d elements were decoded", decoded)
			}
		})
	}
}

// lacking is a list whose last chunk never comes.
type lacking struct{ lists.List }

var errWithheld = errors.New("withheld")

func (l lacking) Chunk(ctx context.Context, i int) ([]byte, error) {
	if int64(i+1)*lists.ChunkSize >= l.Size() {
		return nil, errWithheld
	}
	return l.List.Chunk(ctx, i)
}

func TestNothingOfAColumnLeavesUntilAllOfItHasArrivedAndDecoded(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 33_000, 1)
	for name, spoil := range map[string]func([]byte) lists.List{
		"withheld": func(column []byte) lists.List { return lacking{lists.Bytes(column, group.ElementSize)} },
		"short":    func(column []byte) lists.List { return lists.Bytes(column[group.ElementSize:], group.ElementSize) },
		"invalid": func(column []byte) lists.List {
			copy(column[len(column)-group.ElementSize:], bytes.Repeat([]byte{0xff}, group.ElementSize))
			return lists.Bytes(column, group.ElementSize)
		},
	} {
		for bad := range 2 {
			columns := p.byColumn()
			columns.spoil = func(c int, column []byte) lists.List {
				if c == bad {
					return spoil(column)
				}
				return lists.Bytes(column, group.ElementSize)
			}
			if output, err := p.shuffler(0).ShuffleColumns(t.Context(), columns, p.count, lists.Work{}); err == nil || output != nil || len(columns.out) != bad {
				t.Errorf("with column %d %s, %d columns left: %v", bad, name, len(columns.out), err)
			}
		}
	}
}

func TestASeedTakesEachColumnOnce(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 8, 1)
	byRows := func(s *Shuffler) error {
		_, err := s.Shuffle(t.Context(), p.list(p.ballots), p.count, lists.Work{})
		return err
	}
	byColumns := func(s *Shuffler) error {
		_, err := s.ShuffleColumns(t.Context(), p.byColumn(), p.count, lists.Work{})
		return err
	}
	broken := func(s *Shuffler) error {
		columns := p.byColumn()
		columns.spoil = func(c int, column []byte) lists.List {
			return lists.Bytes(column[c*group.ElementSize:], group.ElementSize)
		}
		_, _ = s.ShuffleColumns(t.Context(), columns, p.count, lists.Work{}) // Its second column is short.
		return nil
	}
	for i, tries := range [][2]func(*Shuffler) error{{byColumns, byColumns}, {byColumns, byRows}, {byRows, byColumns}, {broken, byColumns}, {broken, byRows}} {
		if s := p.shuffler(0); tries[0](s) != nil || !errors.Is(tries[1](s), ErrSeedUsed) {
			t.Errorf("in case %d, one seed took two inputs", i)
		}
	}
}
