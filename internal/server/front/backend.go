// Package front serves a device's whole claim side on one origin: the voting page and its
// files, start, the stamp, ready and the claim. docs/specification/http.md gives the requests.
//
// A front holds no signing key, and learns everything from its group's issuer through a Backend.
//  1. What all visitors share is made into answers once, when it changes.
//  2. A crowd waits before the claim. A claim itself waits only for a moment, and is dropped
//     if its member leaves meanwhile, since it would then use up their slot for nothing.
//  3. It takes and answers nothing about a ballot, since it knows its visitors' slots.
package front

import (
	"context"
	"encoding/json"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
)

// A Backend is a group's issuer as a front sees it. It is safe for concurrent use.
// Its errors go to the device as node.Node.Refuse spells them.
type Backend interface {
	// Claim returns the shares for a claim entry, and after them any words for frontapi.CrowdHeader.
	Claim(ctx context.Context, raw []byte) ([]byte, error)
	// Stamp returns the stamp for a member who has opened their ballot. It waits for neither the board nor a disk.
	Stamp(ctx context.Context, arrival election.Arrival) ([]byte, error)
	// Door returns the group's word on the end of the poll, for a closing time that the asker goes by, or 0.
	Door(ctx context.Context, closing int64) (frontapi.Door, error)
	// Slot returns what the issuer's log says of a slot, from memory and without a receipt. Every visit asks this.
	// To be sure, which is rare, the issuer first reads as far as most replicas have, and adds the claim's receipt.
	Slot(ctx context.Context, slot int, sure bool) (boardapi.SlotStatus, error)
	// Snapshot returns what all visitors share, once its Serial is not the given one. After
	// two seconds without a change it returns the same again. The caller must not alter it.
	Snapshot(ctx context.Context, serial uint64) (*Snapshot, error)
	// CatchUp reads the log as far as most replicas have it now, and returns the PollCount that a snapshot then needs.
	CatchUp(ctx context.Context) (pollCount int, err error)
	// Latest puts a challenge to the replicas.
	Latest(ctx context.Context, challenge []byte) (boardapi.Latest, error)
	// File returns one of the site's files that never change, by its path. The page's is empty. A front keeps each.
	File(ctx context.Context, path string) ([]byte, error)
}

// A Snapshot is what is the same for all visitors, and may change during a poll.
type Snapshot struct {
	// Serial differs between any two snapshots, also across restarts, and is never 0.
	Serial uint64 `json:"serial"`
	// Network is the address book, with public URLs only.
	Network []byte `json:"network"`
	// Poll is a JSON array of the receipts for the first PollCount entries of boardapi.PollKinds.
	Poll      json.RawMessage `json:"poll"`
	PollCount int             `json:"poll_count"`
	// CanCast is some replica's word that a ballot could be saved now.
	CanCast bool `json:"can_cast"`
	// Polling says that the poll has opened, and has not closed.
	Polling bool `json:"polling"`
	// Unready says that the issuer has halted, is still catching up with the log, or reaches too few others to make a credential.
	Unready bool `json:"unready"`
	// FewBallots has, for each class with a thin box, the number of ballots in its emptiest one.
	FewBallots map[int]int `json:"few_ballots"`
	// Cutback is as in a boardapi.Outlook.
	Cutback int `json:"cutback"`
	// Behind says why the issuer cannot tell how the poll stands, or is empty.
	Behind string `json:"behind"`
}
