package blobs

import (
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// Otherwise some hundred such boxes would use up the allowance that all of them share.
func TestAStandInHasRoomForAWideBoxOfFewBallots(t *testing.T) {
	layout, err := count.NewLayout([]count.Contest{{ID: "c", Rule: count.Meek, Seats: 1, Candidates: 1000}})
	if err != nil {
		t.Fatal(err)
	}
	box := &election.Box{Layout: layout}
	columns := box.CiphertextSize() / group.ElementSize
	if room := standInRoom(box, 3); room/leastUpload < int64(columns) {
		t.Errorf("%d bytes do not pay for the %d chunks of one list", room, columns)
	}
}
