package mixer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/keyholder"
	"hustings/internal/util/hedge"
	"hustings/internal/util/parallel"
)

// lead is how many ballots the precomputation keeps ahead of the poll. It is
// twice the step at which the engine signals, so the close finds it finished.
const lead = 1 << 15

// spare is a fresh seed that no statement has taken yet.
type spare struct {
	seed     [32]byte
	shuffler *shuffle.Shuffler
	// ready is the number of ballots that are precomputed.
	ready int
	// reencrypted is the number of chunks of ballots that are re-encrypted already.
	reencrypted int
}

// shuffles makes attempts until one of them is in the chain.
func (m *mixer) shuffles(ctx context.Context) error {
	var next *spare
	for {
		s, err := m.await(ctx, func(s sight) bool { return m.hasWork(s, next) })
		if err != nil || s.final() {
			return err
		}
		open := s.openAttempt(m.Self)
		if open == nil && !s.due(m.Self) {
			return nil
		}
		if open == nil && next == nil {
			next = &spare{}
			rand.Read(next.seed[:])
			next.shuffler = m.newShuffler(s, next.seed)
		}
		switch at, ready := s.turn(m.Self); {
		case open != nil:
			err = m.resume(ctx, s, open)
		case ready:
			// The seed is spent from here on, even if the board never hears of it.
			taken := next
			next = nil
			err = m.begin(ctx, s, at, taken)
		default:
			m.precompute(ctx, s, next)
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// hasWork is false while there is nothing to do but wait for others.
func (m *mixer) hasWork(s sight, next *spare) bool {
	switch at, ready := s.turn(m.Self); {
	case s.Mix == nil || s.phase < election.Voting || s.phase >= election.Mixing && !s.Closed:
		return false
	case s.openAttempt(m.Self) != nil || !s.due(m.Self):
		return true
	case ready:
		_, made := s.output(m.Self, at)
		return !made
	}
	// An attempt that may yet join the chain needs no spare beside it.
	return m.outdated(s) && (next == nil || next.ready < m.expected(s))
}

// outdated reports whether the mixer will need a new attempt, as far as it knows.
func (m *mixer) outdated(s sight) bool {
	own := s.attempts[m.Self]
	return len(own) == 0 || own[len(own)-1].failed || len(s.Rejected) > 0
}

// expected is the number of ballots to precompute for.
func (m *mixer) expected(s sight) int {
	if s.Closed {
		return s.Ballots
	}
	return min(m.State.Summary().Members, s.Ballots/(lead/2)*(lead/2)+lead)
}

func (m *mixer) newShuffler(s sight, seed [32]byte) *shuffle.Shuffler {
	if s.Closed {
		return shuffle.NewShuffler(s.Mix.Params, seed, s.Ballots)
	}
	return shuffle.NewShuffler(s.Mix.Params, seed, m.State.Summary().Members)
}

// precompute prepares the spare, and gives way as soon as it is the mixer's turn.
func (m *mixer) precompute(ctx context.Context, s sight, next *spare) {
	ctx, cancel := m.until(ctx, func(s sight) bool {
		_, ready := s.turn(m.Self)
		return ready
	})
	defer cancel()
	if count := m.expected(s); next.shuffler.Precompute(ctx, count) == nil {
		next.ready = count
		m.report.precomputed(count)
	}
	// The first mixer's input grows during the poll, so it need not wait for the close.
	if s.Closed || s.Order[0] != m.Self {
		return
	}
	first := next.reencrypted
	next.reencrypted = len(s.Begun)
	_ = parallel.Ranges(len(s.Begun)-first, 1, func(i, _ int) error { // The shuffle does whatever is left.
		rows, err := m.Store.Get(ctx, s.Begun[first+i])
		if err == nil {
			err = next.shuffler.Anticipate(first+i, rows)
		}
		return err
	})
}

// begin seals a fresh seed to the statement of a place, and makes that attempt.
func (m *mixer) begin(ctx context.Context, s sight, at place, fresh *spare) error {
	a := &election.Attempt{Mixer: m.Self.Index, Number: len(s.attempts[m.Self]) + 1, Shuffling: m.Statement(at.position, m.List(at.input))}
	a.Sealed = m.sealer.seal(fresh.seed[:], seedContext(m.Election, s.Mix.Keys.Ballot, *a))
	m.report.precomputed(0)
	m.report.note("attempt begun", time.Time{}, "attempt", a.Number, "position", a.Position)

	// The shuffle need not wait for the receipt. Only its release does.
	var posting errgroup.Group
	posting.Go(func() error { return m.Submit(ctx, a) })
	err := m.attempt(ctx, s, a, fresh.shuffler, posting.Wait)
	if refused := posting.Wait(); errors.Is(refused, keyholder.ErrOvertaken) {
		// An earlier run's attempt came first. Nothing of this one has left.
		return nil
	} else if refused != nil {
		return refused
	}
	if stopped := m.AwaitRefusal(ctx, a); stopped != nil {
		return stopped
	}
	return m.end(ctx, a, err)
}

// resume goes on with an attempt that an earlier run of the mixer began.
func (m *mixer) resume(ctx context.Context, s sight, a *election.Attempt) error {
	seed, ok := m.sealer.open(a.Sealed, seedContext(m.Election, s.Mix.Keys.Ballot, *a))
	if !ok || len(seed) != len(spare{}.seed) {
		return m.end(ctx, a, errSealLost)
	}
	m.report.note("attempt resumed", time.Time{}, "attempt", a.Number, "position", a.Position)
	return m.end(ctx, a, m.attempt(ctx, s, a, m.newShuffler(s, [32]byte(seed)), func() error { return nil }))
}

// The reasons to abandon an attempt, beside trustee.ErrOwnProof.
var (
	errSealLost = errors.New("its seed was sealed under a key that this mixer no longer has, or in another log")
	errOutdated = errors.New("its input or its position is no longer the mixer's")
)

// end abandons an attempt that failed for good, and clears away its steps.
func (m *mixer) end(ctx context.Context, a *election.Attempt, failure error) error {
	if errors.Is(failure, errOutdated) || errors.Is(failure, errSealLost) || errors.Is(failure, keyholder.ErrOwnProof) {
		m.node.Log.Warn("abandoning an attempt", "attempt", a.Number, "reason", failure)
		m.report.progress(waiting, 0)
		m.Store.Withdraw()
		if errors.Is(failure, keyholder.ErrOwnProof) {
			_ = hedge.Pause(ctx, a.Number) // If ctx has ended, Post says so.
		}
		failure = m.Post(ctx, &election.Abandon{Mixer: a.Mixer, Number: a.Number})
	}
	if failure == nil {
		_ = os.RemoveAll(string(newSteps(m.node.DataDir, stepsName(a)))) // What is left goes with the result.
	}
	return failure
}

func stepsName(a *election.Attempt) string { return fmt.Sprint("attempt-", a.Number) }

// attempt runs an attempt until its completion is in the log, or it is outdated.
func (m *mixer) attempt(ctx context.Context, s sight, a *election.Attempt, shuffler *shuffle.Shuffler, onBoard func() error) error {
	// After a restart the lists upstream may be unknown for a while. Once they
	// have been known, only evidence against them makes them unknown again.
	_, known := s.turn(m.Self)
	outdated := func(s sight) bool {
		at, ready := s.turn(m.Self)
		known = known || ready
		return slices.Index(s.Order, m.Self) != a.Position || known && (!ready || at != placeOf(a))
	}
	if !s.due(m.Self) || outdated(s) {
		return errOutdated
	}
	live, cancel := m.until(ctx, outdated)
	defer cancel()
	if a.Position > 0 {
		go m.rush(live, s.Order[a.Position-1], m.List(a.Input))
	}
	completion, err := m.complete(live, keyholder.Task{Shuffler: shuffler, Number: a.Number, Shuffling: a.Shuffling}, stepsName(a), onBoard)
	if keyholder.Wrong(err) && !errors.Is(err, keyholder.ErrOwnProof) {
		m.node.Log.Warn("the input is no valid list, so its maker must shuffle again or be moved", "error", err)
		<-live.Done()
	}
	if err != nil && live.Err() != nil && ctx.Err() == nil {
		return errOutdated
	} else if err != nil {
		return err
	}
	began := time.Now()
	if err := m.publish(ctx, completion); err != nil {
		return err
	}
	m.report.note("completion on the record", began, "attempt", a.Number)
	return nil
}

// rush fetches the input at the full speed of both links.
func (m *mixer) rush(ctx context.Context, from election.Party, input election.Blob) {
	url := m.Peer(from).URL
	m.Swarm.Rush(ctx, url, input.Index)
	// The shuffle reads the same blob, and reports any failure.
	if r, err := chunk.Open(ctx, m.Swarm, input); err == nil {
		m.Swarm.Rush(ctx, url, r.Hashes...)
	}
}

// complete shuffles, releases the output, proves it, and releases the proof.
func (m *mixer) complete(ctx context.Context, t keyholder.Task, steps string, onBoard func() error) (election.Entry, error) {
	began := time.Now()
	output, err := m.prover.Shuffle(ctx, t, m.work(Shuffle, steps))
	if err != nil {
		return nil, err
	}
	m.report.note("input received and shuffled", began, "attempt", t.Number)

	began = time.Now()
	if err := onBoard(); err != nil {
		return nil, err
	}
	release := record.Release{Attempt: t.Number, Output: output.Blob.Index}
	announce := func() { m.report.released(release) }
	if t.Position+1 < len(m.Election.Mixers) {
		err = m.chunks.HandOn(output, announce)
	} else if err = m.chunks.Offer(output); err == nil {
		announce()
	}
	if err != nil {
		return nil, err
	}
	m.report.note("output released", began, "attempt", t.Number)

	began = time.Now()
	proof, err := m.prover.Prove(ctx, t, output, m.work(Proof, steps))
	if err != nil {
		return nil, err
	}
	if err := m.chunks.Offer(proof); err != nil {
		return nil, err
	}
	release.Proof = proof.Blob.Index
	announce()
	m.report.note("proof made, checked and released", began, "attempt", t.Number)
	return m.Entry(t, output.Blob, proof.Blob), nil
}
