package issuer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// This file keeps an issuer on one log through its restarts.

const (
	// The files that an issuer adds to its key folder are named after the election, with these endings.
	headFile, pinFile, forkFile = ".checkpoint", ".confirmed", ".fork.json"
	// saveGap is how often the head is written to the key folder.
	saveGap = time.Second
	// headTimeout is how long a starting issuer waits for the others' heads.
	headTimeout = time.Second
)

func (is *issuer) file(ending string) string {
	return filepath.Join(is.KeyDir, is.Election.ID.String()+ending)
}

// follow reads the log until the close. It must extend the head that this issuer
// stored, and that of every other issuer who answers.
//
// If the board breaks its promises, the issuer stops signing but keeps running. Its
// head must stay on show, or an issuer that lost its own could take up the other branch.
func (is *issuer) follow(ctx context.Context) error {
	began := time.Now()
	err := is.log.run(ctx, append(is.otherHeads(ctx), is.stored), func() {
		is.Log.Info("has caught up with the log", "entries", is.log.head.Load().N, "seconds", time.Since(began).Seconds())
		close(is.caughtUp)
	})
	if fork, ok := errors.AsType[*record.Fork](err); ok {
		proof, _ := json.Marshal(fork) // Every field can be marshalled.
		err = errors.Join(fmt.Errorf("%w; the proof is in %s", fork, is.file(forkFile)), durable.WriteFile(is.file(forkFile), proof, 0o600))
	}
	if err != nil && ctx.Err() == nil {
		is.Log.Error("signs nothing more", "error", err)
		is.halt(record.Problemf(record.Busy, "this issuer signs nothing more, since the board has forked or broken the election's rules"))
	}
	return nil
}

// loadHead reads the head of an earlier run. One that is damaged is as good as lost.
func (is *issuer) loadHead() (head record.Checkpoint) {
	note, err := durable.ReadFile(is.file(headFile), record.MaxCheckpointSize)
	if err == nil {
		head, err = is.Board.Checkpoint(note)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		is.Log.Warn("passing over its stored checkpoint", "error", err)
	}
	return head
}

// saveHeads keeps a recent head in the key folder. Voters do not wait for it, nor suffer if it fails.
func (is *issuer) saveHeads(ctx context.Context) error {
	warn := is.warner("cannot store its checkpoint")
	for saved, running := is.stored.N, true; running; {
		running = wait.Sleep(ctx, saveGap)
		if head := is.log.head.Load(); head.N > saved {
			if err := durable.WriteFile(is.file(headFile), head.Note, 0o600); err != nil {
				warn(err)
			} else {
				saved = head.N
			}
		}
	}
	return nil
}

// serveHead answers with the end of the log that this issuer follows, or followed before it stopped.
func (is *issuer) serveHead(w http.ResponseWriter, r *http.Request) {
	head := is.log.head.Load()
	if head.Note == nil {
		head = is.stored
	}
	if head.Note == nil {
		is.Refuse(w, r, record.Problemf(record.NotFound, "this issuer has not read the log yet"))
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(head.Note) // A client that has gone needs no answer.
}

// otherHeads returns the other issuers' heads. That of an issuer who is down or
// lies is empty, which agrees with any log: voting must go on without it.
func (is *issuer) otherHeads(ctx context.Context) []record.Checkpoint {
	heads := make([]record.Checkpoint, len(is.Election.Issuers))
	var asking sync.WaitGroup
	for i := range heads {
		if other := is.PublicPeer(issuerParty(i)); i != is.Self.Index {
			asking.Go(func() {
				if note, err := record.Call(ctx, other.Client, other.URL+"/checkpoint", nil, record.MaxCheckpointSize, headTimeout); err == nil {
					heads[i], _ = is.Board.Checkpoint(note)
				}
			})
		}
	}
	asking.Wait()
	return heads
}

func issuerParty(index int) election.Party {
	return election.Party{Role: election.Issuer, Index: index}
}
