package issuer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

// An issuer's head is the latest checkpoint that it has read. This file stores the head
// and shares it with the other issuers, so that a restart cannot move an issuer to a fork.

const (
	// The files that an issuer adds to its key folder are named after the election, with these endings.
	headFile, pinFile, forkFile = ".checkpoint", ".confirmed", ".fork.json"
	// headTimeout is how long a starting issuer waits for the others' heads.
	headTimeout = time.Second
)

func (is *issuer) file(ending string) string {
	return filepath.Join(is.KeyDir, is.Election.ID.String()+ending)
}

// follow reads the log until the close. It must extend the head that this issuer
// stored, and that of every other issuer who answers.
//
// If the board forks or breaks the rules, the issuer stops signing but keeps running. It must
// go on serving its head, or an issuer that has lost its own could follow the other branch.
func (is *issuer) follow(ctx context.Context) error {
	began := time.Now()
	err := is.resume(ctx, filepath.Join(cmp.Or(is.DataDir, is.KeyDir), is.Election.ID.String()+savedFolder))
	defer is.follower.saved.Close()
	if err != nil {
		return err
	}
	err = is.follower.run(ctx, append(is.otherHeads(ctx), is.storedHead), func() {
		is.Log.Info("has caught up with the log", "entries", is.follower.head.Load().N, "seconds", time.Since(began).Seconds())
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

// The head's file has two halves, which are written in turn, so a torn write spares the
// previous head. A note that does not fill its half ends with a zero byte. Replacing the
// whole file for each checkpoint would cost a quarter more processor time.
const headHalf = record.MaxCheckpointSize

// loadHead reads the head of an earlier run. A damaged file is treated like a missing one.
func (is *issuer) loadHead() (head record.Checkpoint) {
	data, err := durable.ReadFile(is.file(headFile), 2*headHalf)
	for half := range slices.Chunk(data, headHalf) {
		note, _, _ := bytes.Cut(half, []byte{0})
		c, invalid := is.Board.Checkpoint(note)
		if err = errors.Join(err, invalid); invalid == nil && c.N >= head.N {
			head = c
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		is.Log.Warn("passing over a stored checkpoint", "error", err)
	}
	return head
}

// storeHead makes a head durable. Only the follower calls it.
func (is *issuer) storeHead(head record.Checkpoint) (err error) {
	if is.headsStored == 0 {
		err = durable.WriteFile(is.file(headFile), head.Note, 0o600)
	} else {
		data := append(slices.Clip(head.Note), 0)
		err = overwrite(is.file(headFile), data[:min(len(data), headHalf)], is.headsStored%2*headHalf)
	}
	if is.headsStored++; err != nil {
		is.headsStored = 0 // The file may be gone, so the next attempt makes a new one.
		return fmt.Errorf("store its checkpoint: %w", err)
	}
	return nil
}

func overwrite(path string, data []byte, offset int64) error {
	f, err := durable.Open(path, os.O_WRONLY)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, offset); err == nil {
		err = durable.Sync(f)
	}
	return errors.Join(err, f.Close())
}

// serveHead answers with the end of the log that this issuer follows, or followed before it stopped.
func (is *issuer) serveHead(w http.ResponseWriter, _ *http.Request) error {
	head := is.follower.head.Load()
	if head.Note == nil {
		head = is.storedHead
	}
	if head.Note == nil {
		return record.Problemf(record.NotFound, "this issuer has not read the log yet")
	}
	return node.Reply(w, node.TextType, head.Note)
}

// otherHeads returns the other issuers' heads. If an issuer is down or gives an invalid
// answer, its head is left empty. That agrees with any log, so voting goes on without it.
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
