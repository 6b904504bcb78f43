package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// This file fences off an old machine. One that hears that its party has moved elsewhere stops, and leaves a mark in its key folder.
// So a supervisor that starts it again cannot make two nodes run with one key.

const supersededVersion, maxSupersededSize = 1, 1 << 10

type supersededMark struct {
	Version int `json:"version"`
	// Moved is the number of the move that took the party away. A later move may bring it back.
	Moved int64 `json:"moved"`
}

// ErrSuperseded is the error of such a machine's node.
var ErrSuperseded = errors.New("has moved to another machine")

func supersededFile(keyDir string, e *election.Election) string {
	return filepath.Join(keyDir, e.ID.String()+".superseded")
}

func (id *Identity) supersededPath() string { return supersededFile(id.book.keyDir, id.Election) }

func (id *Identity) errSuperseded() error {
	return fmt.Errorf("%s %w, and two nodes must never run with one key: stop this one for good", id.Self, ErrSuperseded)
}

// IsSuperseded reports whether the node with these files, if they exist, has heard that its party has moved elsewhere.
func (f Files) IsSuperseded() (bool, error) {
	e, err := f.Election()
	if err == nil {
		_, err = os.Stat(supersededFile(f.KeyDir, e))
	}
	var id *Identity
	if err == nil {
		id, err = f.Load("")
	}
	if err == nil {
		err = id.checkSuperseded(id.Network.Nodes[id.Self].Moved)
	}
	switch {
	case errors.Is(err, ErrSuperseded):
		return true, nil
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	}
	return false, err
}

// markSuperseded stops the node, even if it cannot store the mark.
func (id *Identity) markSuperseded(moved int64) error {
	defer id.book.superseded.Set(true)
	if id.book.keyDir == "" {
		return nil
	}
	return durable.WriteJSON(id.supersededPath(), supersededMark{supersededVersion, moved})
}

// checkSuperseded refuses to start a node at addresses that its party is known to have left. stored is the number of its last move
// before this start. If that is the successor's, another node has written the address book, and this one's old flags are no new move.
func (id *Identity) checkSuperseded(stored int64) error {
	data, err := durable.ReadFile(id.supersededPath(), maxSupersededSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var mark supersededMark
	if err := errors.Join(election.RefuseLater(data, supersededVersion), json.Unmarshal(data, &mark)); err != nil {
		return fmt.Errorf("%s: %w", id.supersededPath(), err)
	}
	if id.Network.Nodes[id.Self].Moved < mark.Moved || stored == mark.Moved {
		return fmt.Errorf("%w\nto bring it back here, stop the other machine, and run hustings restore in this folder with the fingerprint and this machine's addresses", id.errSuperseded())
	}
	return nil
}

// StopIfSuperseded fails once the party has moved to another machine. It returns nil when ctx ends first.
func (id *Identity) StopIfSuperseded(ctx context.Context) error {
	if _, moved := id.book.superseded.Until(ctx, func(moved bool) bool { return moved }); moved {
		return id.errSuperseded()
	}
	return nil
}
