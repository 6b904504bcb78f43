package logjournal

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// If the journal goes back with its machine, only members' devices and the backup may know. A device whose ballot is
// missing hands in its receipt, which the club has itself signed. That proves a loss, and so ends the election.

const (
	// LostByReceipt is why an election has ended then.
	LostByReceipt = "a member's receipt shows that the club has lost a ballot, as by going back to a snapshot of its machine"
	// Farewell is how long the log can still be read, so that the member's page can tell them of the loss.
	Farewell = 10 * time.Second
)

// ErrCalledOff is the answer to such a receipt.
var ErrCalledOff = remote.Problemf(remote.Busy, "this receipt shows that the club has lost ballots, so the election has ended and must be held again")

// LostBallot reads the receipt in a request. It returns that receipt's ballot if the log lacks it, and otherwise nil.
func LostBallot(r *http.Request, id *node.Identity) (*record.Receipt, *election.Ballot, error) {
	text, err := io.ReadAll(io.LimitReader(r.Body, record.MaxReceiptSize))
	if err != nil {
		return nil, nil, err
	}
	receipt, err := record.NewVerifier(id.Election).Receipt(text)
	if err != nil {
		return nil, nil, remote.Problemf(election.Forged, "this is no receipt of the election")
	}
	entry, err := id.Election.Parse(receipt.Entry)
	ballot, isBallot := entry.(*election.Ballot)
	if !isBallot {
		return nil, nil, err
	}
	found, err := id.Board.Ballot(r.Context(), ballot.Credential)
	if err != nil && !errors.Is(err, boardapi.ErrNone) || err == nil && bytes.Equal(found.Entry, receipt.Entry) {
		return nil, nil, err
	}
	return receipt, ballot, nil
}
