package meeting

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"hustings/internal/party/board/export"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
)

// This file brings the roll into a round, and takes the round's record out.

// linkRoll gives a round's data folder the roll's chunks, without storing them again. It passes over
// any that the meeting's node has yet to get, since the round's node then fetches those.
func (h *host) linkRoll(ctx context.Context, dir string) error {
	from, to := chunk.Folder(h.DataDir), chunk.Folder(dir)
	var blobs []election.Blob
	for _, roll := range h.log.Load().rolls {
		blobs = append(blobs, roll.Keys)
	}
	hashes, err := chunk.Named(ctx, from, blobs)
	if errors.Is(err, chunk.ErrMissing) || errors.Is(err, chunk.ErrDamaged) {
		return nil
	}
	err = errors.Join(err, durable.MkdirAll(filepath.Dir(to.Path(election.Hash{})), 0o755))
	for _, hash := range hashes {
		if failure := os.Link(from.Path(hash), to.Path(hash)); !errors.Is(failure, fs.ErrExist) && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// copyEntries posts a round's start, and then each of the registrars' entries as it comes. Every replica does, so one honest one is enough.
func (h *host) copyEntries(ctx context.Context, r *round) {
	if r.isFiled() {
		return
	}
	client := boardapi.NewClient(r.Election, h.RoundReplicas(r.Election)[h.Self.Index:][:1]) // Other replicas could refuse falsely.
	post := func(raw []byte) (struct{}, error) {
		_, err := client.Post(ctx, raw)
		// A reissue comes too late for a round in which its slot is claimed, and then so does that slot's next.
		if err != nil && ctx.Err() == nil && !errors.As(err, new(*election.Refusal)) && !errors.As(err, new(*boardapi.TakenError)) {
			return struct{}{}, err
		}
		return struct{}{}, nil
	}
	postAll := func(entries [][]byte) {
		h.persist(ctx, r, "copying the roll", func() error { _, errs := parallel.Map(entries, post); return errors.Join(errs...) })
	}
	postAll([][]byte{r.start})
	for done := 0; ; {
		log, ok := h.log.Until(ctx, func(log meetingLog) bool { return len(log.copied) > done })
		if !ok {
			return
		}
		for _, wave := range inWaves(r.Election, log.copied[done:]) {
			for some := range slices.Chunk(wave, maxPosting) {
				postAll(some)
			}
		}
		done = len(log.copied)
	}
}

// maxPosting is how many entries a replica has on their way to a round at once.
const maxPosting = 64

// inWaves sorts the registrars' entries so that none depends on another in its own wave or a later one: the rolls, and then the reissues by version.
func inWaves(e *election.Election, entries [][]byte) (waves [election.MaxCodeVersion + 1][][]byte) {
	for _, raw := range entries {
		version := 0
		if reissue, ok := e.Vouch(raw).Entry.(*election.Reissue); ok {
			version = reissue.Version
		}
		waves[version] = append(waves[version], raw)
	}
	return waves
}

// hasReissues returns a replica's test of whether a round may open. Otherwise a lost code could claim in it before its reissue came.
func (h *host) hasReissues(r *round) func(*election.State) bool {
	known := sync.OnceValue(func() [][]byte { return h.log.Load().copied })
	return func(state *election.State) bool {
		return !slices.ContainsFunc(known(), func(raw []byte) bool { return state.Peek(r.Vouch(raw).Entry).Refusal == nil })
	}
}

// file waits for a round to end, stores its record, and says so in the meeting's log. It returns the routes that serve that record.
func (h *host) file(ctx context.Context, r *round, liveDir string) node.Routes {
	dir := filepath.Join(h.DataDir, election.RoundPath(r.number()))
	stored := storedRound{h.Node, dir}
	write := func() error {
		if _, err := os.Stat(filepath.Join(dir, record.CheckpointFile)); err == nil {
			return nil
		}
		last, err := h.RoundBoard(r.Election).AwaitEnd(ctx)
		if err != nil {
			return err
		}
		servers := h.RoundReplicas(r.Election)
		servers = slices.Concat(servers[h.Self.Index:], servers[:h.Self.Index])
		_, err = export.Write(ctx, r.Election, export.Source{Servers: servers, Folders: []string{liveDir, h.DataDir}, Reach: &last.Checkpoint}, dir)
		return err
	}
	h.persist(ctx, r, "storing its record", func() error { return h.keep(ctx, h.Node, r.Election, dir, write) })
	h.persist(ctx, r, "filing it", func() error {
		if r.isFiled() {
			return nil
		}
		ending, err := stored.ending(ctx)
		if err == nil {
			_, err = h.Board.Post(ctx, h.Sign(&election.Filed{Replica: h.Self.Index, Number: r.number(), Ending: ending}))
		}
		if boardapi.ProblemOf(err).Code == election.TooLate { // A majority came first.
			return nil
		}
		return err
	})
	routes := stored.routes()
	return node.Routes{Public: routes, Private: routes}
}
