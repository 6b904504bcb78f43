package rehearsal

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/history"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// checkpointInterval is the least time between two readings of one replica,
	// and so the error in the time of an entry.
	checkpointInterval = 20 * time.Millisecond
	resultInterval     = 100 * time.Millisecond
	// readTimeout is above the time for which a replica holds a request.
	readTimeout = 15 * time.Second
)

// reader writes down what one node shows to the public. Unlike a real reader it
// never turns to another node, and keeps what a real one would pass over.
type reader struct {
	remote.Peer
	*record.Verifier
	e       *election.Election
	results *sync.Map // from the hash of a result's text to a function that gives its digest
	note    func(history.Observation)
	problem func(error)
}

// read runs a reader for each replica and mixer, from the start until ctx ends.
func (p *runner) read(ctx context.Context) error {
	start, err := p.start(ctx)
	if err != nil {
		return err
	}
	out, err := history.Append[history.Observation](filepath.Join(p.Dir, observationsFile))
	if err != nil {
		return err
	}
	var readers sync.WaitGroup
	verifier, results := record.NewVerifier(p.election), new(sync.Map)
	newReader := func(who election.Party, peer remote.Peer) reader {
		return reader{peer, verifier, p.election, results, func(s history.Observation) {
			s.Node, s.At = who, history.MillisOf(time.Since(start))
			out.Add(s)
		}, func(err error) { p.problem(fmt.Errorf("%s: %w", who, err)) }}
	}
	for i, peer := range p.publicPeers(election.Board) {
		r := newReader(replica(i), peer)
		readers.Go(func() { r.readCheckpoints(ctx) })
		readers.Go(func() { r.readResult(ctx) })
	}
	for i, peer := range p.publicPeers(election.Mixer) {
		r := newReader(election.Party{Role: election.Mixer, Index: i}, peer)
		readers.Go(func() { r.readReleases(ctx) })
	}
	readers.Wait()
	return out.Close()
}

var errRefused = errors.New("the checkpoint does not stand")

func (r reader) checkpoint(ctx context.Context, query string) (history.Checkpoint, error) {
	note, err := remote.Call(ctx, r.Client, r.URL+"/checkpoint"+query, nil, record.MaxCheckpointSize, readTimeout)
	if err != nil {
		return history.Checkpoint{}, err
	}
	c, err := r.Checkpoint(note)
	if signed, parseErr := record.ParseNote(r.e, note); err != nil && parseErr == nil {
		r.note(history.Observation{Refused: history.CheckpointOf(signed.Tree)})
		return history.Checkpoint{}, errRefused
	}
	return history.CheckpointOf(c.Tree), err
}

func (r reader) readCheckpoints(ctx context.Context) {
	var last history.Checkpoint
	for query := ""; ctx.Err() == nil; wait.Sleep(ctx, checkpointInterval) {
		c, err := r.checkpoint(ctx, query)
		switch {
		case errors.Is(err, record.ErrCheckpoint):
			r.problem(err)
			return
		case err != nil:
			query = "" // Whatever it serves first after a failure must be seen.
		case c != last:
			r.note(history.Observation{Checkpoint: c})
			fallthrough
		default:
			last, query = c, fmt.Sprintf("?after=%d", c.Size)
		}
	}
}

// readResult asks for the result until it gets one, and then at once for the checkpoint.
func (r reader) readResult(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, resultInterval) {
		data, err := remote.Call(ctx, r.Client, r.URL+"/result", nil, boardapi.MaxResultSize, readTimeout)
		if err != nil {
			continue
		}
		c, err := r.checkpoint(ctx, "")
		if err != nil {
			continue
		}
		if digest, err := r.digest(data); err != nil {
			r.problem(fmt.Errorf("its result cannot be read: %w", err))
		} else {
			r.note(history.Observation{Checkpoint: c, Result: digest})
		}
		return
	}
}

// digest decodes each text once, since a long count takes seconds.
func (r reader) digest(text []byte) (election.Hash, error) {
	decode, _ := r.results.LoadOrStore(sha256.Sum256(text), sync.OnceValues(func() (election.Hash, error) {
		var result count.Result
		err := json.Unmarshal(text, &result)
		return result.Digest(), err
	}))
	return decode.(func() (election.Hash, error))()
}

func (r reader) readReleases(ctx context.Context) {
	seen := map[string]bool{}
	mixerapi.Watch(ctx, r.Peer, func(status mixerapi.Report) {
		for _, release := range status.Released {
			if name := fmt.Sprint(release); !seen[name] {
				seen[name] = true
				r.note(history.Observation{Released: release})
			}
		}
	})
}
