package frontapi

import (
	"context"
	"fmt"

	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// A door is a group's claim fronts, in an election with stamps.
const (
	// StampPath takes an election.Arrival, and answers with its election.Stamp.
	StampPath = "/stamp"
	// DoorPath answers with a Door.
	DoorPath = "/door"
	// ClosingQuery gives the closing time that the asker goes by.
	ClosingQuery = "closing"

	maxDoorSize = 1 << 10
)

// A Door is a group's word on the end of the poll.
type Door struct {
	// Stamps says that a member who came now would get a stamp, unless they are late by the asker's closing time.
	Stamps bool `json:"stamps"`
	// Empty says that the group gives no more stamps under that closing time, and that every slot which it has ever stamped has claimed.
	Empty bool `json:"empty"`
	// GraceMS is how much of the grace period is left, or 0. It is absent until the last call has come and has been dated.
	GraceMS *int64 `json:"grace_ms,omitempty"`
}

// AskDoor returns a door's Stamps and Empty, for a closing time in seconds.
func AskDoor(ctx context.Context, door remote.Peer, closing int64) (open, empty bool, err error) {
	var word Door
	err = remote.CallJSON(ctx, door, fmt.Sprintf("%s?%s=%d", DoorPath, ClosingQuery, closing), maxDoorSize, hedge.SilenceTime, &word)
	return word.Stamps, word.Empty, err
}
