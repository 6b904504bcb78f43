package shuffler

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
)

// One seed gives the same rows, proof and plaintexts in both layouts.
func TestOnlyTheLayoutDiffers(t *testing.T) {
	for _, c := range []struct{ count, width int }{{0, 1}, {1, 1}, {32_768, 1}, {32_769, 2}, {11_000, 3}} {
		byRow := newBandedPoll(t, group.TestSmall(), c.count, c.width)
		want := byRow.mix(0, 8, byRow.ballots, nil)
		p := *byRow
		p.Params = byRow.again()
		p.ByColumn = true
		got := p.mix(0, 8, p.ballots, nil)
		if !bytes.Equal(got.output, want.output) || !bytes.Equal(got.proof, want.proof) {
			t.Errorf("%+v: the layout changes the output or the proof", c)
		}
		plaintexts, err := p.open(got.output)
		err = errors.Join(err, p.verify(got))
		if err != nil || !slices.Equal(sortedRows(plaintexts, p.ShareSize()), sortedRows(p.plaintexts, p.ShareSize())) {
			t.Errorf("%+v: the votes are not those cast: %v", c, err)
		}
	}
}

func TestEveryColumnIsWeighed(t *testing.T) {
	p := newColumnPoll(t, group.TestSmall(), 32_769, 2)
	for c := range 3 {
		m := p.mix(0, 8, p.ballots, func(output []byte) { p.shift(output[len(output)-32*(c+1):], 1) })
		if verdict(p.verify(m)) == "ok" {
			t.Errorf("a change to element %d from the end passes", c+1)
		}
	}
}

// A proof that was made for a changed output already fails on its input. Here the proof is honest, so only
// the weighing of the list that is changed can object.
func TestBothListsAreWeighedWhole(t *testing.T) {
	p := newColumnPoll(t, group.TestSmall(), 32_769, 2)
	good := p.mix(0, 8, p.ballots, nil)
	for c, row := range []int{0, 32_767, 32_768} {
		input, output := good, good
		input.input = slices.Clone(good.input)
		output.output = slices.Clone(good.output)
		p.shift(input.input[row*p.RowSize()+32*c:], 1)
		p.shift(output.output[row*p.RowSize()+32*c:], 1)
		in, out := verdict(p.verify(input)), verdict(p.verify(output))
		if in != "S15" || out != "S14" {
			t.Errorf("changing element %d of row %d gives %s in the input and %s in the output", c, row, in, out)
		}
	}
}

func TestResumeByColumn(t *testing.T) { resumes(t, newColumnPoll) }

// withheld is a list that lacks one chunk.
type withheld struct {
	lists.List
	chunk int
}

var errWithheld = errors.New("withheld")

func (l withheld) Chunk(ctx context.Context, i int) ([]byte, error) {
	if i == l.chunk {
		return nil, errWithheld
	}
	return l.List.Chunk(ctx, i)
}

// The mixer before withholds or spoils the one row in a column's last chunk. If the chunks
// of that column that do not need the row were given out, they would show where it goes.
func TestNoPartOfAnUnfinishedColumnLeaves(t *testing.T) {
	p := newColumnPoll(t, group.TestSmall(), 32_769, 2)
	layout := p.Layout(p.count)
	for column := range layout.Columns() {
		last := layout.ChunkAt(1, column)
		spoiled := layout.Cut(p.ballots)
		spoiled[last] = bytes.Repeat([]byte{0xff}, 32)
		for _, input := range []lists.List{spoiled, withheld{p.list(p.ballots), last}} {
			var mu sync.Mutex
			var given []int
			err := p.shuffler(0).ShuffleTo(t.Context(), input, p.count, func(i int, _, _ []byte) error {
				mu.Lock()
				defer mu.Unlock()
				given = append(given, i%layout.Columns())
				return nil
			}, lists.Work{})
			if want := []int{0, 0, 1, 1}[:2*column]; !slices.Equal(given, want) || verdict(err) != "S3" && !errors.Is(err, errWithheld) {
				t.Errorf("with a gap in column %d, it gave chunks of the columns %v, and then %v", column, given, err)
			}
		}
	}
}

// Wide ballots use up the memory that was set aside, and a wrong count makes it useless.
func TestPreparingChangesNoShuffle(t *testing.T) {
	p := newColumnPoll(t, group.Ristretto255(), 20, 3)
	want := must(p.shuffler(0).Shuffle(t.Context(), p.list(p.ballots), p.count, lists.Work{}))
	tables := NewTables(p.Params, p.count)
	tables.Build()
	for _, count := range []int{p.count, p.count + 1, p.count - 1} {
		tables.SetAside(count)
		got := must(tables.Shuffler([32]byte{}).Shuffle(t.Context(), p.list(p.ballots), p.count, lists.Work{}))
		if !bytes.Equal(got, want) || len(tables.room) > 0 {
			t.Errorf("memory for %d ballots changed the output, or was not taken", count)
		}
	}
}
