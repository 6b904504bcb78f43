package club

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"hustings/internal/club/logjournal"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// If the journal goes back with its machine, only members' devices and the backup may know. A device whose ballot is
// missing hands in its receipt, which the club has itself signed. That proves a loss, and so ends the election.

// A shownLoss stops the nodes of a club whose log has gone back to at most so many entries.
type shownLoss struct {
	why     string
	entries int64
}

func (l shownLoss) Error() string { return l.why }

var errCalledOff = remote.Problemf(remote.Busy, "this receipt shows that the club has lost ballots, so the election has ended and must be held again")

func (c *club) serveLostReceipt(w http.ResponseWriter, r *http.Request) error {
	text, err := io.ReadAll(io.LimitReader(r.Body, record.MaxReceiptSize))
	if err != nil {
		return err
	}
	receipt, err := record.NewVerifier(c.e).Receipt(text)
	if err != nil {
		return remote.Problemf(election.Forged, "this is no receipt of the election")
	}
	loss, err := c.unknownLoss(r.Context(), receipt)
	if err != nil {
		return err
	}
	if loss != nil && c.hasKeys() {
		if !c.state().Final {
			if err := c.amend(r.Context(), endFor(loss.Error())); err != nil {
				return err
			}
		}
		c.lostReceipt.Set(loss)
		return errCalledOff
	}
	if loss != nil {
		c.Say("warning: a member's receipt shows that the result lacks ballots. The keys are deleted, so the declaration cannot say so.")
	}
	return node.Reply(w, node.TextType, []byte("ok\n"))
}

// hasKeys is false once the operator has deleted them, after the result.
func (c *club) hasKeys() bool {
	_, err := os.Stat(c.keyDir(election.Board))
	return err == nil
}

// unknownLoss returns nil unless a receipt is for a ballot that the log lacks, and whose loss the club has not declared.
func (c *club) unknownLoss(ctx context.Context, receipt *record.Receipt) (*shownLoss, error) {
	board := c.front.Board
	entry, err := c.e.Parse(receipt.Entry)
	ballot, isBallot := entry.(*election.Ballot)
	if !isBallot {
		return nil, err
	}
	found, err := board.Ballot(ctx, ballot.Credential)
	if err != nil && !errors.Is(err, boardapi.ErrNone) || err == nil && bytes.Equal(found.Entry, receipt.Entry) {
		return nil, err
	}
	isDeclared, err := c.hasDeclaredLossOf(ctx, ballot)
	if err != nil || isDeclared {
		return nil, err
	}
	return &shownLoss{why: "a member's receipt shows that the club has lost a ballot, as by going back to a snapshot of its machine", entries: receipt.Index}, nil
}

// farewell is how long the log can still be read, so that the member's page can tell them of the loss.
const farewell = 10 * time.Second

// awaitLostReceipt stops the nodes once a loss is shown.
func (c *club) awaitLostReceipt(ctx context.Context) error {
	if loss, shown := c.lostReceipt.Until(ctx, func(l *shownLoss) bool { return l != nil }); shown {
		if !c.state().Final {
			c.Say("warning: %v. Nobody can vote any more.", loss)
			wait.Sleep(ctx, farewell)
		}
		return *loss
	}
	return nil
}

// admitLoss is for a club whose nodes have stopped. If it has a result already, they start again, so that the declaration tells of the loss.
func (c *club) admitLoss(ctx context.Context, loss shownLoss) error {
	state := c.state()
	if !state.Final {
		return c.end(ctx, loss.Error())
	}
	c.lostReceipt.Set(nil)
	c.Say("warning: %v. The result lacks ballots, and its declaration now says so. 'hustings club rerun' holds the election again.", loss)
	// A declaration leaves out a risk that was taken with the whole log.
	risk := newRisk(election.RiskCopy, min(loss.entries, state.Log.N-1))
	if err := c.amend(ctx, func(s *logjournal.State) { s.Risks = append(slices.Clip(s.Risks), risk) }); err != nil {
		return err
	}
	return cmp.Or(c.ledger().Recall([]election.Risk{risk}), node.ErrRestart)
}
