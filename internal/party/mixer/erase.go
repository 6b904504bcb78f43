package mixer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/util/durable"
)

// ErrNotFinal refuses to erase secrets that the count may still need.
var ErrNotFinal = errors.New("the board shows no final result, and the count may still need this mixer's secrets")

// ErrKeyInUse refuses to erase a key from which another election's secrets derive.
var ErrKeyInUse = errors.New("the mixer's key is not erased, since another election may need it to count")

// Erase destroys the secrets in a mixer's key folder, and the steps in its data
// folder, if the board proves that the result is final and the mixer has stopped.
func Erase(ctx context.Context, id *node.Identity, keys, data string) error {
	receipts, err := id.Board.Entries(ctx, 0, 1, election.KindResult)
	if err == nil {
		_, err = id.Election.Authenticate(receipts[0].Entry)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotFinal, err)
	}
	// A mixer that is running would keep its secrets in memory.
	lock, err := durable.Lock(data)
	if err != nil {
		return fmt.Errorf("nothing was erased: %w", err)
	}
	defer lock.Close()
	// The party's key goes last, so that a failed run can be repeated.
	if err := errors.Join(durable.Shred(sealingPath(keys, id.Election.ID)), os.RemoveAll(stepsRoot(data))); err != nil {
		return err
	}
	if err := errors.Join(durable.SyncDir(keys), checkUnused(keys)); err != nil {
		return err
	}
	if err := durable.Shred(filepath.Join(keys, partykey.KeyFile)); err != nil {
		return err
	}
	return durable.SyncDir(keys)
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
