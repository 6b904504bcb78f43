package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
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
	data, err := durable.ReadFile(filepath.Join(n.DataDir, heardRostersFile), identity.MaxRostersSize)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err == nil {
		err = n.HearRosters(stored...)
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
	heard := n.RostersHeard()
	if heard == n.rostersStored {
		return nil
	}
	if err := durable.WriteJSON(filepath.Join(n.DataDir, heardRostersFile), n.AllRosters()); err != nil {
		return err
	}
	n.rostersStored = heard
	return nil
}

// followRosters keeps a node's rosters up to date, and stops a front that has been removed.
func (n *Node) followRosters(ctx context.Context) error {
	informed := false
	for again := true; again; again = wait.ForBeat(ctx, identity.SwapEvery) {
		err := n.SyncRoster()
		// A restored node must ask whether it has fronts. After that, an election without any sends nothing.
		if !informed || len(n.AllRosters()) > 0 {
			var answered int
			answered, err = n.SwapRosters(ctx)
			informed = answered >= election.Majority(len(n.Election.Replicas))
			n.admitted.CompareAndSwap(false, answered > 0)
		}
		if err = errors.Join(err, n.storeRosters(ctx)); err != nil && ctx.Err() == nil {
			n.Log.Warn("cannot keep its lists of fronts on its disk", "error", err)
		}
		if err := n.CheckOnRoster(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) serveRosters(w http.ResponseWriter, r *http.Request) error {
	var theirs []addressbook.Roster
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, identity.MaxRostersSize)).Decode(&theirs)
	if err == nil {
		err = n.HearRosters(theirs...)
	}
	if err != nil {
		return remote.Problemf(election.Malformed, "%v", err)
	}
	if err := n.storeRosters(r.Context()); err != nil {
		return err
	}
	return ReplyJSON(w, r, n.AllRosters())
}
