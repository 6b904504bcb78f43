package paper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// The command that waits for a held result may be killed. So the signer's notes have the papers too, and any program that runs with those signs for them.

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

// held returns the note with the papers, unless they need not wait.
func (r *Return) held() ([]byte, error) {
	b := r.batch
	if !IsHeld(b.e) {
		return nil, nil
	}
	held := heldBatch{Version: heldVersion, Missing: b.Missing, Piles: b.Piles(), Rows: b.rows}
	for at, papers := range b.ofClass {
		held.OfClass = append(held.OfClass, [3]int{at[0], at[1], papers})
	}
	return json.Marshal(held)
}

// TakeBack keeps other programs from signing for these papers. It leaves any that have replaced them.
func (r *Return) TakeBack(signer Notes) error {
	if errors.Is(r.CheckIntended(signer), ErrReplaced) {
		return nil
	}
	return signer.SetNotes(map[string][]byte{HeldNote: nil})
}

func readHeld(e *election.Election, signer Notes) (*Return, error) {
	data, err := signer.Note(HeldNote)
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
	return r, r.CheckIntended(signer)
}

// SignHeld signs, from a held result's time on, for the papers that a signer has noted. It returns once some are published, or ctx has ended.
func SignHeld(ctx context.Context, e *election.Election, signer Notes, sign func(context.Context, *Batch) error, warn func(error)) {
	due := time.Unix(e.HeldUntil, 0)
	var tried time.Time
	for IsHeld(e) && wait.Sleep(ctx, vigilPause) {
		noted, err := signer.NotedAt(HeldNote)
		if time.Now().Before(due) || err == nil && (noted.IsZero() || noted.Equal(tried)) {
			continue
		}
		if err == nil {
			tried = noted
			err = signOnce(ctx, e, signer, sign, warn)
		}
		if IsOver(err) || ctx.Err() != nil {
			return
		}
		if err != nil {
			warn(fmt.Errorf("the held papers are not signed for, so see that a signing command runs: %w", err))
		}
	}
}

func signOnce(ctx context.Context, e *election.Election, signer Notes, sign func(context.Context, *Batch) error, warn func(error)) error {
	r, err := readHeld(e, signer)
	if err != nil {
		return err
	}
	return Vigil{
		Due: time.Unix(e.HeldUntil, 0),
		Intended: func() error {
			noted, err := signer.NotedAt(HeldNote)
			if err == nil && noted.IsZero() {
				return ErrReplaced
			}
			return cmp.Or(err, r.CheckIntended(signer))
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
func PublishHeld(ctx context.Context, officer *node.Identity, signer Notes, warn func(error)) {
	SignHeld(ctx, officer.Election, signer, func(ctx context.Context, b *Batch) error { return Publish(ctx, officer, b) }, warn)
}
