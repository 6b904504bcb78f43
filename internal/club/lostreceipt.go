package club

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// If the whole machine goes back to a snapshot, only members' devices may know. One whose ballot is missing hands in its
// receipt, which the club has itself signed. The club then does all that it would have done for a copy that its operator had named.

// A shownLoss stops the nodes of a club whose log has gone back to at most so many entries.
type shownLoss struct {
	by      string
	entries int64
}

func (l shownLoss) Error() string {
	return l.by + " shows that the club has gone back, as to a snapshot of its machine"
}

func (c *club) serveLostReceipt(w http.ResponseWriter, r *http.Request) error {
	text, err := io.ReadAll(io.LimitReader(r.Body, record.MaxReceiptSize))
	if err != nil {
		return err
	}
	receipt, err := record.NewVerifier(c.e).Receipt(text)
	if err != nil {
		return remote.Problemf(election.Forged, "this is no receipt of the election")
	}
	isNews, err := c.showsUnknownLoss(r.Context(), receipt)
	if err != nil {
		return err
	}
	if isNews && c.hasKeys() {
		c.lostReceipt.Set(receipt)
		return errPaused
	}
	if isNews {
		c.Say("warning: a member's receipt shows that the result lacks ballots. The keys are deleted, so the declaration cannot say so.")
	}
	return node.Reply(w, node.TextType, []byte("ok\n"))
}

// hasKeys is false once the operator has deleted them, after the result.
func (c *club) hasKeys() bool {
	_, err := os.Stat(c.keyDir(election.Board))
	return err == nil
}

// showsUnknownLoss reports whether a receipt is for a ballot that the log lacks, and that no earlier restore accounts for.
func (c *club) showsUnknownLoss(ctx context.Context, receipt *record.Receipt) (bool, error) {
	board := c.front.Board
	entry, err := c.e.Parse(receipt.Entry)
	ballot, isBallot := entry.(*election.Ballot)
	if !isBallot {
		return false, err
	}
	if _, err := board.Ballot(ctx, ballot.Credential); !errors.Is(err, boardapi.ErrNone) {
		return false, err
	}
	keys, err := board.Keys(ctx)
	if err != nil {
		return false, err
	}
	isCurrent := keys.CheckBallots([]*election.Ballot{ballot})[0] == nil
	closes, errCloses := board.AllEntries(ctx, election.KindClose)
	risks, errRisks := c.ledger().Uses()
	isDeclared := slices.ContainsFunc(risks, func(use election.Risk) bool { return use.Cause == election.RiskCopy })
	needsNewKeys := isCurrent && len(closes) == 0
	return needsNewKeys || !isDeclared, errors.Join(errCloses, errRisks)
}

// awaitLostReceipt stops the nodes once a loss is shown.
func (c *club) awaitLostReceipt(ctx context.Context) error {
	if receipt, shown := c.lostReceipt.Until(ctx, func(r *record.Receipt) bool { return r != nil }); shown {
		return shownLoss{"a member's receipt", receipt.Index}
	}
	return nil
}

// admitLoss is for a club whose nodes have stopped. It has them start again.
func (c *club) admitLoss(loss shownLoss) error {
	if err := c.checkNoResultElsewhere(); err != nil {
		return err
	}
	// A declaration leaves out a risk that was taken with the whole log.
	entries := min(loss.entries, c.stake().N-1)
	c.lostReceipt.Set(nil)
	c.Say("warning: %v. Ask the members to check their receipts.", loss)
	if err := c.noteLoss(tlog.Tree{N: entries}, c.anchor.checkpoint); err != nil {
		return err
	}
	return node.ErrRestart
}
