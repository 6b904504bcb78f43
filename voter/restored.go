package voter

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
)

// A club whose machine has died goes on from a copy. That loses the ballots since the copy, and ends every signature on a credential.
// A member whose claim the copy holds can vote again only with the same secret, so a club's wallet keeps it until the result.

// lostFile holds a receipt whose ballot the board has lost.
const lostFile = "lost-receipt"

// Recheck looks up the ballot of the wallet's receipt, in a club. If the club has lost the ballot, Recheck
// sets the receipt aside and reports true, and the member can vote again. In any other election it asks nothing.
func (w *Wallet) Recheck(ctx context.Context) (lost bool, err error) {
	kept := w.Receipt()
	if kept == nil || !w.client.e.IsClub() {
		return false, nil
	}
	ballot, err := BallotOf(w.client.public, kept)
	if err != nil {
		return false, err
	}
	found, err := w.client.FindReceipt(ctx, ballot.Credential)
	switch {
	case errors.Is(err, boardapi.ErrNone):
		if err := w.client.HandIn(ctx, kept); err != nil {
			return false, fmt.Errorf("the club has lost this device's ballot, and takes no other yet: %w", err)
		}
		return true, errors.Join(os.Rename(w.ReceiptPath(), filepath.Join(w.dir, lostFile)), durable.SyncDir(w.dir))
	case err != nil:
		return false, fmt.Errorf("this device has a receipt, and cannot ask whether the club still holds its ballot: %w", err)
	case !bytes.Equal(found.Entry, kept.Entry): // Another device has voted again, with the recovery code.
		if err := w.client.HandIn(ctx, kept); err != nil {
			return false, fmt.Errorf("the club has lost this device's ballot, and holds the one that another device cast in its place: %w", err)
		}
		return false, w.finish(found)
	case w.client.logHas(ctx, election.KindResult):
		return false, w.erase(secretFile)
	}
	return false, nil
}

// HandIn shows a club a receipt whose ballot it lacks, since it may not know that it has gone back. In any other election it does nothing.
func (c *Client) HandIn(ctx context.Context, receipt *Receipt) error {
	if !c.e.Has(election.KindRestore) {
		return nil
	}
	_, err := remote.Call(ctx, c.intakes.http, c.intakes.urls[0]+boardapi.LostReceiptPath, receipt.Text(), 1<<10, hedge.SilenceTime)
	return err
}

// adviceOnLoss follows the error for a ballot that cannot be found.
func (c *Client) adviceOnLoss() string {
	if !c.e.IsClub() {
		return ""
	}
	return ". If the club has gone on from a copy, it may have lost the ballot: use your code again on the device that voted"
}

// walletFolder returns the folder, below dir, for the member with some codes. A club that goes on from a copy can give a slot
// to another member, so there the folder is for those very codes.
func (c *Client) walletFolder(dir string, codes []Code) string {
	name := strconv.Itoa(codes[0].Slot)
	if c.e.Has(election.KindRestore) {
		first := slices.MinFunc(codes, func(a, b Code) int { return a.Registrar - b.Registrar })
		sum := sha256.Sum256([]byte(c.e.FormatCode(first)))
		name += fmt.Sprintf("-%x", sum[:3])
	}
	return filepath.Join(dir, c.e.Fingerprint(), name)
}

// followRestore reads the news afresh if a club has gone on from a copy, which may lack some of it.
func (c *connection) followRestore(ctx context.Context) error {
	restore, err := c.board.LastRestore(ctx)
	if err != nil {
		return err
	}
	var history election.Salt
	if restore != nil {
		history = restore.Salt
	}
	for known := c.news.Load(); known.history != history; known = c.news.Load() {
		c.start.shown.Store(true) // The start may have come from the machine that was lost.
		entries, err := c.board.AllEntries(ctx, boardapi.PollKinds(c.e)...)
		if err != nil {
			return err
		}
		c.news.CompareAndSwap(known, &news{concerning(c.audience, entries), history})
	}
	return nil
}

// withCurrentKey returns the same wallet, with a client that knows of a club's latest restore.
func (w *Wallet) withCurrentKey(ctx context.Context) (*Wallet, error) {
	client, err := w.client.ForClass(ctx, w.client.Class().Index)
	if err != nil {
		return nil, err
	}
	return &Wallet{client: client, codes: w.codes, dir: w.dir, shown: w.shown, place: w.place, now: w.now, sleep: w.sleep}, nil
}

// underCurrentKey takes a step. If a club refuses its claim or ballot as forged, it takes the step once more, with the club's present key.
func underCurrentKey[T any](ctx context.Context, w *Wallet, step func(*Wallet) (T, error)) (T, error) {
	outcome, err := step(w)
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Reason != Forged || !w.client.e.IsClub() {
		return outcome, err
	}
	current, err := w.withCurrentKey(ctx)
	if err != nil {
		return outcome, err
	}
	if err := w.erase(signatureFile); err != nil {
		return outcome, err
	}
	return step(current)
}
