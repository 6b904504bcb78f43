package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
)

// Rosters spread as moves do. A node stores its own party's, and a replica stores all.
const (
	RostersPath    = "/fronts"
	MaxRostersSize = 2 * election.MaxParties * addressbook.MaxRosterSize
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

// AllRosters returns every roster that this party knows.
func (id *Identity) AllRosters() []addressbook.Roster {
	id.rosters.mu.RLock()
	defer id.rosters.mu.RUnlock()
	return slices.AppendSeq([]addressbook.Roster{}, maps.Values(id.rosters.byParty))
}

// HearRosters takes in those that are later than the known ones. It stops at a false one.
func (id *Identity) HearRosters(heard ...addressbook.Roster) error {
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

// SyncRoster gives the memory and the file the later of their two rosters. A command may have written the file.
func (id *Identity) SyncRoster() error {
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
	return id.HearRosters(stored)
}

// SwapRosters tells the replicas of the rosters that this party knows, and learns of theirs. A claim
// front swaps with its issuer instead. It returns how many answered, and fails only if the key folder does.
func (id *Identity) SwapRosters(ctx context.Context) (answered int, err error) {
	unread := id.SyncRoster()
	known, err := json.Marshal(id.AllRosters())
	if err != nil {
		return 0, err
	}
	peers := []remote.Peer{id.Link}
	if !id.IsClaimFront() {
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
	return answered, id.SyncRoster()
}

func (id *Identity) swapRostersWith(ctx context.Context, peer remote.Peer, known []byte) error {
	data, err := remote.Call(ctx, peer.Client, peer.URL+RostersPath, known, MaxRostersSize, swapTimeout)
	if err != nil {
		return err
	}
	var theirs []addressbook.Roster
	if err := json.Unmarshal(data, &theirs); err != nil {
		return err
	}
	return id.HearRosters(theirs...)
}

// RostersHeard counts the changes to the rosters that this party knows.
func (id *Identity) RostersHeard() int64 { return id.rosters.heard.Load() }
