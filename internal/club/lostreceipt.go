package club

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"slices"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// A shownLoss stops the nodes of a club whose log has gone back to at most so many entries.
type shownLoss struct {
	why     string
	entries int64
}

func (l shownLoss) Error() string { return l.why }

func (c *club) serveLostReceipt(w http.ResponseWriter, r *http.Request) error {
	loss, err := c.unknownLoss(r)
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
		return logjournal.ErrCalledOff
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
func (c *club) unknownLoss(r *http.Request) (*shownLoss, error) {
	receipt, ballot, err := logjournal.LostBallot(r, c.front.Identity)
	if ballot == nil {
		return nil, err
	}
	isDeclared, err := c.hasDeclaredLossOf(r.Context(), ballot)
	if err != nil || isDeclared {
		return nil, err
	}
	return &shownLoss{why: logjournal.LostByReceipt, entries: receipt.Index}, nil
}

// awaitLostReceipt stops the nodes once a loss is shown.
func (c *club) awaitLostReceipt(ctx context.Context) error {
	if loss, shown := c.lostReceipt.Until(ctx, func(l *shownLoss) bool { return l != nil }); shown {
		if !c.state().Final {
			c.Say("warning: %v. Nobody can vote any more.", loss)
			wait.Sleep(ctx, logjournal.Farewell)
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
