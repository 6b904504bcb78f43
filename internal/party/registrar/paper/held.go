package paper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// The command that waits for a held result may be killed. So the key folder has the papers too, and any program that runs with that key signs for them.

const (
	heldVersion = 1
	maxHeldSize = 4 * MaxFileSize
	// tryTime bounds each of that program's tries.
	tryTime = 10 * time.Minute
)

// heldBatch is a Batch as it is stored.
type heldBatch struct {
	Version int               `json:"version"`
	Missing Missing           `json:"missing"`
	Piles   []election.Pile   `json:"piles"`
	Rows    map[string]string `json:"rows"`
	// OfClass holds a class, a contest and their number of papers.
	OfClass [][3]int `json:"of_class"`
}

// IsHeld reports whether an election has papers that wait for a held result.
func IsHeld(e *election.Election) bool { return e.TakesPaper() && e.HeldUntil != 0 }

func heldPath(e *election.Election, keyDir string) string {
	return filepath.Join(keyDir, e.ID.String()+".held-papers")
}

func (r *Return) hold(keyDir string) error {
	b := r.batch
	if !IsHeld(b.e) {
		return nil
	}
	held := heldBatch{Version: heldVersion, Missing: b.Missing, Piles: b.Piles(), Rows: b.rows}
	for at, papers := range b.ofClass {
		held.OfClass = append(held.OfClass, [3]int{at[0], at[1], papers})
	}
	data, err := json.Marshal(held)
	if err != nil {
		return err
	}
	return durable.WriteFile(heldPath(b.e, keyDir), data, 0o600)
}

// TakeBack keeps other programs from signing for these papers. It leaves any that have replaced them.
func (r *Return) TakeBack(keyDirs ...string) (err error) {
	for _, dir := range keyDirs {
		if !errors.Is(r.CheckIntended(dir), ErrReplaced) {
			err = errors.Join(err, DropHeld(r.batch.e, dir))
		}
	}
	return err
}

// DropHeld destroys the papers in a key folder, if it has any.
func DropHeld(e *election.Election, keyDir string) error { return durable.Shred(heldPath(e, keyDir)) }

func readHeld(e *election.Election, keyDir string) (*Return, error) {
	data, err := durable.ReadFile(heldPath(e, keyDir), maxHeldSize)
	if err != nil {
		return nil, err
	}
	var held heldBatch
	if err := json.Unmarshal(data, &held); err != nil {
		return nil, err
	}
	if held.Version != heldVersion {
		return nil, fmt.Errorf("it has version %d, and this release reads version %d", held.Version, heldVersion)
	}
	b := NewBatch(e)
	b.Missing = held.Missing
	b.rows = held.Rows
	for _, pile := range held.Piles {
		b.add(pile.Box, pile.Question, pile.Options, pile.Copies)
	}
	for _, n := range held.OfClass {
		b.ofClass[[2]int{n[0], n[1]}] = n[2]
	}
	r := b.unreconciled()
	return r, r.CheckIntended(keyDir)
}

// SignHeld signs, from a held result's time on, for the papers that a key folder has. It returns once some are published, or ctx has ended.
func SignHeld(ctx context.Context, e *election.Election, keyDir string, sign func(context.Context, *Batch) error, warn func(error)) {
	due, path := time.Unix(e.HeldUntil, 0), heldPath(e, keyDir)
	var tried time.Time
	for IsHeld(e) && wait.Sleep(ctx, vigilPause) {
		file, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) || time.Now().Before(due) || err == nil && file.ModTime().Equal(tried) {
			continue
		}
		if err == nil {
			tried = file.ModTime()
			err = signOnce(ctx, e, keyDir, sign, warn)
		}
		if errors.Is(err, ErrPublished) || ctx.Err() != nil {
			return
		}
		if err != nil {
			warn(fmt.Errorf("the papers in %s are not signed for, so see that a signing command runs: %w", path, err))
		}
	}
}

func signOnce(ctx context.Context, e *election.Election, keyDir string, sign func(context.Context, *Batch) error, warn func(error)) error {
	r, err := readHeld(e, keyDir)
	if err != nil {
		return err
	}
	return Vigil{
		Due: time.Unix(e.HeldUntil, 0),
		Intended: func() error {
			_, err := os.Stat(heldPath(e, keyDir))
			if errors.Is(err, fs.ErrNotExist) {
				return ErrReplaced
			}
			return cmp.Or(err, r.CheckIntended(keyDir))
		},
		Check: func(context.Context) error { return nil },
		Sign: func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, tryTime)
			defer cancel()
			return sign(ctx, r.batch)
		},
		Tell: func(obstacle error) { warn(fmt.Errorf("the papers wait, and are tried again, since %w", obstacle)) },
	}.Keep(ctx)
}

// PublishHeld is SignHeld for the officer.
func PublishHeld(ctx context.Context, officer *node.Identity, keyDir string, warn func(error)) {
	SignHeld(ctx, officer.Election, keyDir, func(ctx context.Context, b *Batch) error { return Publish(ctx, officer, b) }, warn)
}
