package mixer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/spill"
	"hustings/internal/util/wait"
)

// ErrNotFinal refuses to erase secrets that the count may still need.
var ErrNotFinal = errors.New("the log shows no final result, and the count may still need this mixer's secrets")

// ErrNotCopied refuses to erase a mixer that the record still needs a list from.
var ErrNotCopied = errors.New("too few replicas hold the list between this mixer and its partner: let the mixer run until they have copied it, then erase again")

// ErrKeyInUse refuses to erase a key from which another election's secrets derive.
var ErrKeyInUse = errors.New("the mixer's key is not erased, since another election may need it to count")

// Erase destroys the secrets in a mixer's key folder, and the steps and saved log in its data
// folder, if the mixer has stopped, and the log proves that the result is final. It asks
// the replicas for the log, unless published is that of an exported record.
func Erase(ctx context.Context, id *node.Identity, published *record.Log, keys, data string) error {
	if _, err := FinalCheckpoint(ctx, id.Election, cmp.Or(published, remote.NewLog(id.Election, id.Peers(election.Board)).Log)); err != nil {
		return fmt.Errorf("%w: %w", ErrNotFinal, err)
	}
	if published == nil { // Otherwise the replicas have stopped, and will copy nothing more.
		if err := awaitCopies(ctx, id, chunk.Folder(data)); err != nil {
			return err
		}
	}
	if _, err := os.Stat(data); err != nil {
		return fmt.Errorf("nothing was erased: %w\nname the mixer's data folder with --data, or make an empty one if it is gone", err)
	}
	// A mixer that is running would keep its secrets in memory.
	keyLock, err := durable.LockJob(keys, node.MixerJob)
	if err != nil {
		return fmt.Errorf("nothing was erased: %w", err)
	}
	defer keyLock.Close()
	lock, err := durable.Lock(data)
	if err != nil {
		return fmt.Errorf("nothing was erased: %w", err)
	}
	defer lock.Close()
	// The party's key goes last, so that a failed run can be repeated.
	if err := errors.Join(durable.Shred(sealingPath(keys, id.Election.ID)), clearSteps(data), spill.Clear(filepath.Join(data, keyholder.SharesFolder)), os.RemoveAll(filepath.Join(data, keyholder.SavedLogFile))); err != nil {
		return err
	}
	if err := errors.Join(durable.SyncDir(keys), checkUnused(keys)); err != nil {
		return err
	}
	if err := durable.Shred(filepath.Join(keys, partykey.KeyFile)); err != nil {
		return err
	}
	return errors.Join(keyLock.Close(), durable.ForgetJob(keys, node.MixerJob), durable.SyncDir(keys))
}

// FinalCheckpoint returns the log's latest checkpoint, and fails unless the log ends with a result that a majority of replicas signed.
func FinalCheckpoint(ctx context.Context, e *election.Election, log *record.Log) (record.Checkpoint, error) {
	latest, err := log.Latest(ctx)
	if err != nil {
		return latest, err
	}
	final := false
	err = log.Read(ctx, latest, max(latest.N-1, 0), func(_ int64, entries [][]byte) error {
		entry, err := e.Authenticate(entries[len(entries)-1])
		final = err == nil && entry.Kind().Ends()
		return nil
	})
	if err == nil && !final {
		return latest, errors.New("the log does not end with a result")
	}
	return latest, err
}

// checkUnused refuses a key folder that still holds a sealing key.
func checkUnused(keys string) error {
	files, err := os.ReadDir(keys)
	for _, f := range files {
		if other, ok := strings.CutSuffix(f.Name(), sealingSuffix); ok {
			return fmt.Errorf("%w: erase election %s too once it has its result, or, if it was called off, delete %s and erase again",
				ErrKeyInUse, other, filepath.Join(keys, f.Name()))
		}
	}
	return err
}

// awaitCopies waits until a majority of replicas hold each middle list of version 3 that the mixer's own
// folder holds whole. No wait could mend a list that it lacks.
func awaitCopies(ctx context.Context, id *node.Identity, own chunk.Folder) error {
	completions, err := id.Board.AllEntries(ctx, election.KindCompletion)
	if err != nil {
		return err
	}
	var notices []election.Notice
	for _, entry := range completions {
		notices = append(notices, election.Notice{Entry: entry})
	}
	held := slices.DeleteFunc(election.MiddleLists(notices), func(list election.Blob) bool {
		return chunk.Stream(ctx, own, list, func([]byte) {}) != nil
	})
	hashes, err := chunk.Named(ctx, own, held)
	if err != nil {
		return err
	}
	replicas := id.Peers(election.Board)
	asking, stop := context.WithCancel(ctx)
	defer stop()
	whole := make(chan struct{}, len(replicas))
	for _, replica := range replicas {
		go func() {
			for rest := hashes; len(rest) > 0; {
				if holds(asking, replica, rest[0]) {
					rest = rest[1:]
				} else if !wait.Sleep(asking, copyPause) {
					return
				}
			}
			whole <- struct{}{}
		}()
	}
	for range election.Majority(len(replicas)) {
		if !wait.For(ctx, whole) {
			return ErrNotCopied
		}
	}
	return ctx.Err()
}

// copyPause is the time between questions to a replica that lacks a chunk.
const copyPause = 500 * time.Millisecond

func holds(ctx context.Context, replica remote.Peer, h election.Hash) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, replica.URL+"/chunk/"+h.String(), nil)
	if err != nil {
		return false
	}
	response, err := replica.Client.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
