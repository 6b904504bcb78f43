package board

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"hustings/internal/board/consensus"
	"hustings/internal/election"
	"hustings/internal/parallel"
	"hustings/internal/record"
)

const (
	// rangeEntries is the most entries in one answer to GET /log.
	rangeEntries = 1 << 10
	// restoreWindow is how many ranges a replica asks for at once.
	restoreWindow = 16
	rangeTimeout  = 5 * time.Second
	// replayStep is how many entries are read at once where the log is replayed.
	replayStep = 1 << 15
	// gentleStep is so few entries that checking them takes one core.
	gentleStep = 64

	descriptorVersion = 1
	descriptorHead    = 1 + 8 + tlog.HashSize
)

var errInvalidLog = errors.New("this replica was given a log that breaks the election's rules")

// describe returns a snapshot's descriptor: its tree, then the latest
// checkpoint within it, if there is one.
func describe(tree tlog.Tree, within *record.Checkpoint) []byte {
	data := append(binary.BigEndian.AppendUint64([]byte{descriptorVersion}, uint64(tree.N)), tree.Hash[:]...)
	if within != nil {
		data = append(data, within.Note...)
	}
	return data
}

func parseDescriptor(data []byte) (tree tlog.Tree, note []byte, err error) {
	if len(data) < descriptorHead || data[0] != descriptorVersion || data[1] >= 0x80 {
		return tree, nil, errors.New("the snapshot's descriptor is malformed")
	}
	return tlog.Tree{N: int64(binary.BigEndian.Uint64(data[1:])), Hash: tlog.Hash(data[9:])}, data[descriptorHead:], nil
}

// An entryRange is the entries in [from, to).
type entryRange struct{ from, to int64 }

func (u entryRange) size() int64 { return u.to - u.from }

// Restore implements consensus.Application.
//
// Voters' entries under a checkpoint were checked by the replicas that signed
// it, so their proofs wait for runChecker. All others are checked here, before
// this replica can sign them.
func (a application) Restore(ctx context.Context, snapshot consensus.Snapshot, from int) error {
	tree, note, err := parseDescriptor(snapshot.Descriptor)
	if err != nil {
		return err
	}
	have := a.applied.load().N
	a.log.Info("restoring the log from other replicas", "have", have, "want", tree.N)
	if err := a.download(ctx, have, tree, from-1); err != nil {
		if cut := a.store.Truncate(have); cut != nil {
			return a.fail(cut)
		}
		return err
	}
	signed := have
	if c, err := openCheckpoint(a.e, a.store, note); err == nil {
		signed = max(have, c.N)
	}

	// From here on the state changes, so an error stops the replica.
	if err := a.replay(ctx, a.state, have, signed, replayStep, a.vouchForVoters); err != nil {
		return a.fail(err)
	}
	if err := a.replay(ctx, a.state, signed, tree.N, maxRun, a.checkWith(a.state)); err != nil {
		return a.fail(err)
	}
	if signed > have {
		a.unchecked.update(func(u entryRange) entryRange {
			if u.size() == 0 {
				u.from = have
			}
			return entryRange{u.from, signed}
		})
	}
	restored := applied{tree, snapshot.Position}
	a.notary.applied(tree)
	a.applied.set(restored)
	a.durable.until(ctx, func(now applied) bool { return now == restored })
	return ctx.Err()
}

// download extends the store from have entries to the given tree, and fetches
// the roll that the new entries name. The state is not touched.
func (r *replica) download(ctx context.Context, have int64, tree tlog.Tree, holder int) error {
	// The holder is the leader, whose uplink voters need, so the others are
	// asked first. Only the root shows a wrong answer; the next try is then without them.
	var helpers []int
	for replica := range r.e.Replicas {
		if replica != r.self && replica != holder && !r.helpersMisled && r.hears(replica) {
			helpers = append(helpers, replica)
		}
	}
	var rolls []election.Entry
	for next := have; next < tree.N; {
		raws, err := r.fetchWindow(ctx, next, tree.N, &helpers, holder)
		if err != nil {
			return err
		}
		r.store.Append(raws)
		if err := r.store.Flush(); err != nil {
			return err
		}
		for _, raw := range raws {
			if len(raw) > 0 && election.Kind(raw[0]) == election.KindRoll {
				entry, err := r.e.Authenticate(raw)
				if err != nil {
					r.helpersMisled = true
					return err
				}
				rolls = append(rolls, entry)
			}
		}
		next += int64(len(raws))
	}
	if r.store.Append(nil) != tree {
		r.helpersMisled = true
		return errors.New("the entries from other replicas do not match the snapshot")
	}
	ctx, cancel := context.WithTimeout(ctx, holdWait)
	defer cancel()
	for _, roll := range rolls {
		if err := r.blobs.hold(ctx, roll, true); err != nil {
			return fmt.Errorf("fetch the roll: %w", err)
		}
	}
	return nil
}

// fetchWindow fetches the next entries before end. It drops the helpers that fail.
func (r *replica) fetchWindow(ctx context.Context, next, end int64, helpers *[]int, holder int) ([][]byte, error) {
	parts := make([][][]byte, min(restoreWindow, (end-next+rangeEntries-1)/rangeEntries))
	failed := make([]int, len(parts))
	g, ctx := errgroup.WithContext(ctx)
	for i := range parts {
		lo := next + int64(i)*rangeEntries
		want := entryRange{lo, min(lo+rangeEntries, end)}
		failed[i] = -1
		g.Go(func() (err error) {
			if len(*helpers) > 0 && want.to < end { // They may not have stored the last entries yet.
				helper := (*helpers)[i%len(*helpers)]
				if parts[i], err = r.fetchRange(ctx, helper, want); err == nil {
					return nil
				}
				failed[i] = helper
			}
			parts[i], err = r.fetchRange(ctx, holder, want)
			return err
		})
	}
	err := g.Wait()
	*helpers = slices.DeleteFunc(*helpers, func(helper int) bool { return slices.Contains(failed, helper) })
	return slices.Concat(parts...), err
}

func (r *replica) fetchRange(ctx context.Context, replica int, want entryRange) ([][]byte, error) {
	count := want.size()
	data, err := r.call(ctx, replica, fmt.Sprintf("/log?from=%d&to=%d", want.from, want.to), nil, count*(2+election.MaxEntrySize), rangeTimeout)
	if err != nil {
		return nil, err
	}
	entries, rest := record.SplitBundle(data, int(count))
	if len(entries) != int(count) || len(rest) != 0 {
		return nil, fmt.Errorf("%s sent a malformed range of the log", replicaParty(replica))
	}
	return entries, nil
}

// vouch stands in for the checks on entries that this replica has checked before.
func (r *replica) vouch(raws [][]byte) []election.Checked {
	checked := make([]election.Checked, len(raws))
	parallel.Do(len(raws), 2048, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			checked[i] = r.e.Vouch(raws[i])
		}
	})
	return checked
}

// vouchForVoters checks the parties' entries only.
func (r *replica) vouchForVoters(raws [][]byte) []election.Checked {
	checked := r.vouch(raws)
	for i, c := range checked {
		if c.Entry != nil && c.Entry.Kind().Author() != "" {
			checked[i] = r.checkWith(r.state)(raws[i : i+1])[0]
		}
	}
	return checked
}

// runChecker checks the entries that Restore left unchecked. It replays the log
// into a state of its own, because the replica's has moved on.
func (r *replica) runChecker(ctx context.Context) error {
	var state *election.State
	for {
		unchecked := r.unchecked.load()
		if unchecked.size() == 0 {
			state = nil
			if _, ok := r.unchecked.until(ctx, func(u entryRange) bool { return u.size() > 0 }); !ok {
				return nil
			}
			continue
		}
		if state == nil {
			state = election.NewState(r.e)
		}
		if err := r.replay(ctx, state, state.Summary().Size, unchecked.from, replayStep, r.vouch); err != nil {
			return err
		}
		step := int64(maxRun)
		if r.state.Summary().Phase < election.Mixing {
			step = gentleStep // Voters come first.
		}
		next := min(unchecked.from+step, unchecked.to)
		if err := r.replay(ctx, state, unchecked.from, next, step, r.checkWith(state)); err != nil {
			return err
		}
		r.unchecked.update(func(u entryRange) entryRange { return entryRange{next, u.to} })
	}
}
