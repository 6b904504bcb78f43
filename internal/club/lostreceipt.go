package club

import (
	"bytes"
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
	// isBranch says that the lost history had keys of its own.
	isBranch bool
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
	loss, err := c.unknownLoss(r.Context(), receipt)
	if err != nil {
		return err
	}
	if loss != nil && c.hasKeys() {
		c.lostReceipt.Set(loss)
		return errPaused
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

// unknownLoss returns nil unless a receipt is for a ballot that the log lacks, and that no earlier restore accounts for.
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
	key, errKey := c.keyOf(ctx, ballot)
	known, errKnown := readDuties(c.Dir)
	closes, errCloses := board.AllEntries(ctx, election.KindClose)
	risks, errRisks := c.ledger().Uses()
	isDeclared := lastLossIn(risks) > 0
	isAccountedFor := key < 0 && known.LostBranch || key >= 0 && key < known.LostKeys
	if err := errors.Join(errKey, errKnown, errCloses, errRisks); err != nil || isDeclared && (isAccountedFor || len(closes) > 0) {
		return nil, err
	}
	return &shownLoss{by: "a member's receipt", entries: receipt.Index, isBranch: key < 0}, nil
}

// keyOf returns the number of restores that came before a ballot's credential, or -1 if the log lacks its key.
func (c *club) keyOf(ctx context.Context, ballot *election.Ballot) (int, error) {
	first, errKeys := c.front.Board.FirstKeys(ctx)
	restores, err := c.front.Board.AllEntries(ctx, election.KindRestore)
	if err := errors.Join(errKeys, err); err != nil {
		return 0, err
	}
	all := []*election.Keys{first}
	for _, restore := range restores {
		keys, refusal := first.After(restore.(*election.Restore))
		if refusal != nil {
			return 0, refusal
		}
		all = append(all, keys)
	}
	return slices.IndexFunc(all, func(k *election.Keys) bool { return k.CheckBallots([]*election.Ballot{ballot})[0] == nil }), nil
}

// awaitLostReceipt stops the nodes once a loss is shown.
func (c *club) awaitLostReceipt(ctx context.Context) error {
	if loss, shown := c.lostReceipt.Until(ctx, func(l *shownLoss) bool { return l != nil }); shown {
		return *loss
	}
	return nil
}

// admitLoss is for a club whose nodes have stopped. It has them start again.
func (c *club) admitLoss(ctx context.Context, loss shownLoss) error {
	ctx = context.WithoutCancel(ctx) // An interrupt must not make the club forget what it was shown.
	if err := c.checkNoResultElsewhere(ctx); err != nil {
		return err
	}
	// A declaration leaves out a risk that was taken with the whole log.
	entries := min(loss.entries, c.stake().N-1)
	c.lostReceipt.Set(nil)
	c.Say("warning: %v. Ask the members to check their receipts.", loss)
	if err := c.noteLoss(ctx, tlog.Tree{N: entries}, c.anchor.checkpoint); err != nil {
		return err
	}
	if loss.isBranch {
		if err := changeDuties(c.Dir, oweForBranch); err != nil {
			return err
		}
	}
	return node.ErrRestart
}
