package mixer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/relay"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/util/wait"
)

// This file is how a list passes from one mixer to the next, one column at a time.
//
// Columns are lent from memory, and are not part of the record. The mixer that takes them
// puts the rows together again. It seals its seed only if those are the list that the
// previous mixer then announces, and otherwise throws the seed away.
//
// A first column's digest depends on its mixer's fresh seed, so it serves as the random name
// of that try. A mixer that restarts simply offers columns under another name. Nobody is
// ever blamed for a column.

const (
	// maxHops is how often one run of a mixer takes columns for a box. After that it takes
	// only whole lists, so the previous mixer cannot make it work or store without end.
	maxHops = 8
	// rowsGrace is how long a mixer that has its whole input waits for the same as columns.
	rowsGrace = 2 * time.Second
)

// The reasons to throw away a seed that has taken columns.
var (
	errOtherColumns = errors.New("the previous mixer no longer offers the same columns")
	errColumnsLate  = errors.New("the whole list has come, and its columns have not")
	errOtherList    = errors.New("the previous mixer's list is not made of the columns that it gave")
)

// neighbour returns the mixer just before or after one in the order, if there is one.
func (s snapshot) neighbour(mixer election.Party, step int) (election.Party, bool) {
	at := slices.Index(s.Order, mixer)
	if at < 0 || at+step < 0 || at+step >= len(s.Order) {
		return election.Party{}, false
	}
	return s.Order[at+step], s.Order[at+step].Role == election.Mixer
}

// offered returns the mixer whose columns this one should take now, if any.
func (b *box) offered(s snapshot) (election.Party, bool) {
	from, ok := s.neighbour(b.Self, -1)
	columns := s.heard[from].columns
	if !ok || !s.Closed || len(columns) == 0 || len(b.hops.Load()) >= maxHops || slices.Contains(b.hops.Load(), columns[0]) {
		return from, false
	}
	return from, !s.shuffled(b.Self)
}

// shuffled reports whether a mixer has nothing to shuffle for now, whatever it is offered.
func (s snapshot) shuffled(mixer election.Party) bool {
	at, ready := s.nextPlace(mixer)
	_, made := s.output(mixer, at)
	return ready && made || !s.due(mixer) || s.openAttempt(mixer) != nil
}

// hop shuffles the previous mixer's columns with a fresh seed, and then makes the attempt.
func (b *box) hop(ctx context.Context, s snapshot, from election.Party, fresh *preparedSeed) error {
	began := time.Now()
	b.hops.Set(append(b.hops.Load(), s.heard[from].columns[0]))
	s, at, err := b.takeColumns(ctx, s, from, fresh)
	if err == nil {
		b.note("input received and shuffled", began)
		return b.begin(ctx, s, at, fresh)
	}
	b.report.precomputed(-fresh.ready)
	b.progress(waiting, 0)
	if b.withdrawColumns(); ctx.Err() != nil || !keyholder.Wrong(err) && !slices.Contains([]error{errOtherColumns, errColumnsLate, errOtherList}, err) {
		return err
	}
	b.node.Log.Warn("throwing away a seed that has taken columns", "box", b.index+1, "reason", err)
	return nil
}

// takeColumns sets the seed's output, and returns its place once the list that it took is
// announced.
func (b *box) takeColumns(ctx context.Context, s snapshot, from election.Party, fresh *preparedSeed) (_ snapshot, at place, err error) {
	live, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop(nil)
	h := &hop{columnLoan: b.offerColumns(ctx, s, fresh.shuffler), from: from, list: s.Input, hashes: make([]election.Hash, s.Input.Chunks())}
	watching.Go(func() { stop(h.borrow(live)) })
	watching.Go(func() {
		if h.outrun(live) {
			stop(errColumnsLate)
		}
	})
	task := shuffling.Task{Shuffler: fresh.shuffler, Number: len(s.attempts[b.Self]) + 1, Shuffling: election.Shuffling{Box: b.index}, Columns: h}
	fresh.output, err = b.prover.Shuffle(live, task, lists.Work{Progress: b.watch(Shuffle)})
	var input election.Blob
	if err == nil {
		input, err = chunk.WriteIndex(b.Store.Put, h.list.Rows, h.list.RowSize, h.hashes)
	}
	h.shuffledAll.Store(true)
	if h.columns.Set(nil); err == nil {
		s, err = b.await(live, func(s snapshot) (ready bool) {
			at, ready = s.nextPlace(b.Self)
			return ready
		})
	}
	switch {
	case live.Err() != nil:
		err = context.Cause(live)
	case err == nil && (at.input != input.Index || s.shuffled(b.Self) || len(s.attempts[b.Self])+1 != task.Number):
		err = errOtherList
	}
	return s, at, err
}

// hop is the shuffler.Columns of one try.
type hop struct {
	*columnLoan
	from election.Party
	// list has the shape of the input, and hashes names its chunks as they are put together.
	list    election.Blob
	hashes  []election.Hash
	columns wait.Value[[]*borrowed]
	// shuffledAll says that no column is needed any more.
	shuffledAll atomic.Bool
}

// borrow starts to fetch each column as it is offered. It returns when the offer changes.
func (h *hop) borrow(ctx context.Context) error {
	var taken []election.Hash
	var last *borrowed
	source := h.Swarm.Borrow(h.Peer(h.from)).At(relay.First)
	_, err := h.await(ctx, func(s snapshot) bool {
		columns := s.heard[h.from].columns
		from, _ := s.neighbour(h.Self, -1)
		shared := min(len(taken), len(columns))
		if from != h.from || shared == 0 && len(taken) > 0 || !slices.Equal(taken[:shared], columns[:shared]) || s.shuffled(h.Self) {
			return true
		}
		for _, index := range columns[shared:min(len(columns), h.list.RowSize/group.ElementSize)] {
			column := borrowBlob(ctx, source, election.Blob{Rows: h.list.Rows, RowSize: group.ElementSize, Index: index}, last)
			h.columns.Update(func(old []*borrowed) []*borrowed { return append(old, column) })
			taken, last = append(taken, index), column
		}
		return len(taken) == 0
	})
	if err == nil {
		err = errOtherColumns
	}
	return err
}

// outrun fetches the input in its usual form too, with whatever room the columns leave on
// the link. It reports whether that came first, or was replaced by another. The previous mixer therefore cannot make
// this one look silent by holding back only its columns.
func (h *hop) outrun(ctx context.Context) bool {
	var at place
	_, err := h.await(ctx, func(s snapshot) (ready bool) {
		at, ready = s.nextPlace(h.Self)
		return ready
	})
	if err != nil {
		return false
	}
	// Only one list is fetched, however many the previous mixer announces.
	current, cancel := h.until(ctx, func(s snapshot) bool {
		now, ready := s.nextPlace(h.Self)
		return !ready || now != at
	})
	defer cancel()
	_ = h.Swarm.Fetch(current, h.Input(election.Shuffling{Box: h.index, Input: at.input})) // The shuffle of a malformed list names it.
	wait.Sleep(current, rowsGrace)
	columns := h.columns.Load()
	return !h.shuffledAll.Load() && (len(columns) < h.list.RowSize/group.ElementSize || slices.ContainsFunc(columns, (*borrowed).awaited))
}

// In implements shuffler.Columns.
func (h *hop) In(ctx context.Context, c int) (lists.List, error) {
	columns, ok := h.columns.Until(ctx, func(columns []*borrowed) bool { return c < len(columns) })
	if !ok {
		return nil, ctx.Err()
	}
	return columns[c], nil
}

// Taken implements shuffler.Columns. The mixer then holds the list, and helps to pass it on.
func (h *hop) Taken(chunk int, rows []byte) (err error) {
	h.hashes[chunk], err = h.Store.Put(rows)
	return err
}

// columnLoan is the mixer's offer of one output's columns to the next mixer.
type columnLoan struct {
	*box
	ctx context.Context
	// end tells the next mixer that the columns are no longer offered.
	end    func()
	next   election.Party
	wanted bool
	maker  *shuffler.Shuffler
}

// offerColumns begins a loan in place of the last one.
func (b *box) offerColumns(ctx context.Context, s snapshot, maker *shuffler.Shuffler) *columnLoan {
	b.withdrawColumns()
	ctx, cancel := context.WithCancel(ctx)
	b.loan = &columnLoan{box: b, ctx: ctx, maker: maker, end: sync.OnceFunc(func() {
		cancel()
		b.report.lent(record.Loan{Box: b.index, Kind: record.Columns})
	})}
	b.loan.next, b.loan.wanted = s.neighbour(b.Self, 1)
	return b.loan
}

func (b *box) withdrawColumns() {
	if b.loan != nil {
		b.loan.end()
	}
}

// Out implements shuffler.Columns.
func (l *columnLoan) Out(c int, rows []byte) error {
	if !l.wanted {
		return nil
	}
	column, err := chunk.Cut(l.maker.Column(rows, c), group.ElementSize)
	if err == nil {
		l.chunks.Lend(l.ctx, column.Chunks(), relay.First)
		l.report.lent(record.Loan{Box: l.index, Kind: record.Columns, At: c, Hash: column.Blob.Index})
		l.note("column released", time.Time{}, "column", c+1)
	}
	return err
}

// needless reports whether the next mixer has sealed its seed to the output.
func (l *columnLoan) needless(s snapshot, output election.Hash) bool {
	return s.Complete || slices.ContainsFunc(s.attempts[l.next], func(a attempt) bool { return a.Input == output })
}

// lendOutput offers the columns of a seed's output, unless it took columns and so has done that
// already. The loan ends once it is needless.
func (b *box) lendOutput(ctx context.Context, s snapshot, seed *preparedSeed, output *chunk.Memory) error {
	if seed.output == nil {
		l := b.offerColumns(ctx, s, seed.shuffler)
		for c := 0; c < output.Blob.RowSize/group.ElementSize && !l.needless(s, output.Blob.Index); c++ {
			if err := l.Out(c, output.Data); err != nil {
				return err
			}
		}
	}
	go func(l *columnLoan, output election.Hash) {
		defer l.end()
		_, _ = b.await(l.ctx, func(s snapshot) bool { return l.needless(s, output) }) // It fails only if the loan has ended.
	}(b.loan, output.Blob.Index)
	return nil
}
