package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// heardRostersFile is where a replica stores every party's roster. A removed front's certificate
// holds the roster from before its removal, which would otherwise be the latest after a power cut.
const heardRostersFile = "fronts.json"

func (n *Node) storesRosters() bool { return n.Self.Role == election.Board && n.DataDir != "" }

// recallRosters reads that file. It must run before any front can connect.
func (n *Node) recallRosters() {
	if !n.storesRosters() {
		return
	}
	var stored []addressbook.Roster
	data, err := durable.ReadFile(filepath.Join(n.DataDir, heardRostersFile), maxRostersSize)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err == nil {
		err = n.hearRosters(stored...)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("cannot read the stored lists of fronts, so it learns them again from the other nodes", "error", err)
	}
}

// storeRosters writes that file, if a replica has heard of a later roster.
func (n *Node) storeRosters(ctx context.Context) error {
	if !n.storesRosters() {
		return nil
	}
	if err := n.storingRosters.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.storingRosters.Release(1)
	heard := n.rosters.heard.Load()
	if heard == n.rostersStored {
		return nil
	}
	data, err := json.Marshal(n.allRosters())
	if err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(n.DataDir, heardRostersFile), data, 0o600); err != nil {
		return err
	}
	n.rostersStored = heard
	return nil
}
