package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// Rosters spread as moves do. A node stores its own party's, and a replica stores all.
const (
	rostersPath    = "/fronts"
	maxRostersSize = 2 * election.MaxParties * addressbook.MaxRosterSize
)

// rosters holds the latest roster of each party, as far as an Identity knows.
type rosters struct {
	// file, if set, holds the identity's own party's.
	file    string
	mu      sync.RWMutex
	byParty map[election.Party]addressbook.Roster
	// heard counts the changes to byParty.
	heard atomic.Int64
}

func rosterFile(keyDir string, e *election.Election) string {
	return filepath.Join(keyDir, e.ID.String()+".fronts")
}

func readRoster(file string, e *election.Election) (addressbook.Roster, error) {
	data, err := durable.ReadFile(file, addressbook.MaxRosterSize)
	if err != nil {
		return addressbook.Roster{}, err
	}
	roster, err := addressbook.ParseRoster(e, data)
	if err != nil {
		return addressbook.Roster{}, fmt.Errorf("%s: %w", file, err)
	}
	return roster, nil
}

// Roster returns a party's fronts, as far as this one has heard.
func (id *Identity) Roster(of election.Party) addressbook.Roster {
	id.rosters.mu.RLock()
	defer id.rosters.mu.RUnlock()
	roster := id.rosters.byParty[of]
	roster.Party = of
	return roster
}

func (id *Identity) allRosters() []addressbook.Roster {
	id.rosters.mu.RLock()
	defer id.rosters.mu.RUnlock()
	return slices.AppendSeq([]addressbook.Roster{}, maps.Values(id.rosters.byParty))
}

// hearRosters takes in those that are later than the known ones. It stops at a false one.
func (id *Identity) hearRosters(heard ...addressbook.Roster) error {
	for _, roster := range heard {
		if roster.Serial <= id.Roster(roster.Party).Serial {
			continue
		}
		if err := roster.Verify(id.Election); err != nil {
			return err
		}
		id.rosters.mu.Lock()
		if roster.Serial > id.rosters.byParty[roster.Party].Serial {
			id.rosters.byParty[roster.Party] = roster
			id.rosters.heard.Add(1)
		}
		id.rosters.mu.Unlock()
	}
	return nil
}

// syncRoster gives the memory and the file the later of their two rosters. A command may have written the file.
func (id *Identity) syncRoster() error {
	if id.rosters.file == "" {
		return nil
	}
	stored, err := readRoster(id.rosters.file, id.Election)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if held := id.Roster(id.Self); held.Serial > stored.Serial {
		return durable.WriteFile(id.rosters.file, held.Bytes(), 0o600)
	}
	return id.hearRosters(stored)
}

// SwapRosters tells the replicas of the rosters that this party knows, and learns of theirs. A claim
// front swaps with its issuer instead. It returns how many answered, and fails only if the key folder does.
func (id *Identity) SwapRosters(ctx context.Context) (answered int, err error) {
	unread := id.syncRoster()
	known, err := json.Marshal(id.allRosters())
	if err != nil {
		return 0, err
	}
	peers := []remote.Peer{id.Link}
	if !id.isClaimFront() {
		peers = id.Peers(election.Board)
	}
	_, failures := parallel.Map(peers, func(peer remote.Peer) (struct{}, error) {
		return struct{}{}, id.swapRostersWith(ctx, peer, known)
	})
	for _, failure := range failures {
		if failure == nil {
			answered++
		}
	}
	if unread != nil {
		return answered, unread
	}
	return answered, id.syncRoster()
}

func (id *Identity) swapRostersWith(ctx context.Context, peer remote.Peer, known []byte) error {
	data, err := remote.Call(ctx, peer.Client, peer.URL+rostersPath, known, maxRostersSize, swapTimeout)
	if err != nil {
		return err
	}
	var theirs []addressbook.Roster
	if err := json.Unmarshal(data, &theirs); err != nil {
		return err
	}
	return id.hearRosters(theirs...)
}

// followRosters keeps a node's rosters up to date, and stops a front that has been removed.
func (n *Node) followRosters(ctx context.Context) error {
	informed := false
	for again := true; again; again = wait.ForBeat(ctx, swapEvery) {
		err := n.syncRoster()
		// A restored node must ask whether it has fronts. After that, an election without any sends nothing.
		if !informed || len(n.allRosters()) > 0 {
			var answered int
			answered, err = n.SwapRosters(ctx)
			informed = answered >= election.Majority(len(n.Election.Replicas))
			n.admitted.CompareAndSwap(false, answered > 0)
		}
		if err = errors.Join(err, n.storeRosters(ctx)); err != nil && ctx.Err() == nil {
			n.Log.Warn("cannot keep its lists of fronts on its disk", "error", err)
		}
		if n.FrontName != "" && n.Roster(n.Self).Index(n.Key.Card().SigningKey) < 0 {
			return errRemoved(n.Self)
		}
	}
	return nil
}

func (n *Node) serveRosters(w http.ResponseWriter, r *http.Request) error {
	var theirs []addressbook.Roster
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRostersSize)).Decode(&theirs)
	if err == nil {
		err = n.hearRosters(theirs...)
	}
	if err != nil {
		return remote.Problemf(election.Malformed, "%v", err)
	}
	if err := n.storeRosters(r.Context()); err != nil {
		return err
	}
	return ReplyJSON(w, r, n.allRosters())
}
