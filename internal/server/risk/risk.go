// Package risk keeps an operator's consent to go on from a log that may lack saved ballots.
//
//  1. A consent names one log, with a name that the node has printed.
//  2. A name works once. It holds a random part, which its use erases, so a flag that is left in a service's settings does nothing later.
//  3. A use is on the disk before it has any effect. The node puts it on the record, and also serves the list
//     of its uses, since a record before version 6 cannot hold them.
package risk

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
)

const (
	version    = 1
	fileEnding = ".risks.json"
	// maxSize has room for thousands of uses.
	maxSize    = 1 << 20
	askTimeout = 5 * time.Second
)

// Ledger is a node's file of consents. It is in the key folder, so it outlives the data that was in doubt.
type Ledger struct{ path string }

type stored struct {
	Version int `json:"version"`
	// Offer is the random part of the names that can be accepted now.
	Offer string          `json:"offer,omitempty"`
	Uses  []election.Risk `json:"uses,omitempty"`
}

// In returns the ledger in a key folder.
func In(keyDir string, e *election.Election) Ledger {
	return Ledger{filepath.Join(keyDir, e.ID.String()+fileEnding)}
}

func (l Ledger) read() (stored, error) {
	data, err := durable.ReadFile(l.path, maxSize)
	if errors.Is(err, fs.ErrNotExist) {
		return stored{Version: version}, nil
	}
	if err != nil {
		return stored{}, err
	}
	var s stored
	if err := json.Unmarshal(data, &s); err != nil {
		return s, fmt.Errorf("%s is damaged: move it aside, and tell the officer of any risk that was accepted before: %w", l.path, err)
	}
	if s.Version != version {
		return s, fmt.Errorf("%s has version %d, and this release reads version %d", l.path, s.Version, version)
	}
	return s, nil
}

func (s stored) name(log tlog.Tree) string {
	sum := sha256.Sum256(append(log.Hash[:], s.Offer...))
	return fmt.Sprintf("%d-%x", log.N, sum[:4])
}

// Name returns what an operator must give to go on from a log. It begins with the log's size.
func (l Ledger) Name(log tlog.Tree) (string, error) {
	s, err := l.read()
	if err == nil && s.Offer == "" {
		s.Offer = rand.Text()
		err = durable.WriteJSON(l.path, s)
	}
	return s.name(log), err
}

// Names reports whether given is the unused name of a log.
func (l Ledger) Names(given string, log tlog.Tree) (bool, error) {
	if given == "" {
		return false, nil
	}
	s, err := l.read()
	return err == nil && s.Offer != "" && given == s.name(log), err
}

// Accept is Names, and also notes the use.
func (l Ledger) Accept(given string, log tlog.Tree, by election.Party, cause election.RiskCause) (bool, error) {
	named, err := l.Names(given, log)
	if !named {
		return false, err
	}
	err = l.Note(log, by, cause)
	return err == nil, err
}

// Note records that a node goes on from a log. No name that was given out before works any more.
func (l Ledger) Note(log tlog.Tree, by election.Party, cause election.RiskCause) error {
	s, err := l.read()
	if err != nil {
		return err
	}
	s.Offer = ""
	use := election.Risk{Party: by, Cause: cause, At: time.Now().Unix(), Entries: log.N}
	for slices.Contains(s.Uses, use) { // The log would take two equal ones for one.
		use.At++
	}
	s.Uses = append(s.Uses, use)
	return durable.WriteJSON(l.path, s)
}

// Recall adds the uses that were noted elsewhere, and that the ledger lacks since it is an older copy.
func (l Ledger) Recall(uses []election.Risk) error {
	if len(uses) == 0 {
		return nil
	}
	s, err := l.read()
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(slices.Clone(uses), func(use election.Risk) bool { return slices.Contains(s.Uses, use) })
	if len(lacking) == 0 {
		return nil
	}
	s.Uses = append(s.Uses, lacking...)
	return durable.WriteJSON(l.path, s)
}

// Uses lists the consents that were used, oldest first.
func (l Ledger) Uses() ([]election.Risk, error) {
	s, err := l.read()
	return s.Uses, err
}

// Log puts each use on the record, if its version can hold them.
func (l Ledger) Log(ctx context.Context, n *node.Node) error {
	uses, err := l.Uses()
	if err != nil {
		return err
	}
	for _, use := range uses {
		if !n.Election.Has(use.Kind()) {
			continue
		}
		_, err := n.Board.Post(ctx, n.Sign(&use))
		if errors.As(err, new(*election.Refusal)) {
			n.Log.Warn("the record does not take a risk that was accepted, so tell the officer of it", "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// The role is in the path since a replica and an issuer may share a URL.
func path(role election.Role) string { return "/risks/" + string(role) }

// Serve has a node give the uses to anyone who asks.
func (l Ledger) Serve(n *node.Node) {
	n.Public.HandleFunc("GET "+path(n.Self.Role), n.Answer(func(w http.ResponseWriter, req *http.Request) error {
		uses, err := l.Uses()
		if err != nil {
			return err
		}
		return node.ReplyJSON(w, req, append([]election.Risk{}, uses...))
	}))
}

// Ask returns a node's word on its own uses.
func Ask(ctx context.Context, party election.Party, at remote.Peer) ([]election.Risk, error) {
	var uses []election.Risk
	if err := remote.CallJSON(ctx, at, path(party.Role), maxSize, askTimeout, &uses); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(uses, func(use election.Risk) bool { return use.Party != party || use.Cause.Words() == "" }), nil
}
