package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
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
		return true, errors.Join(os.Rename(w.ReceiptPath(), filepath.Join(w.dir, lostFile)), durable.SyncDir(w.dir))
	case err != nil:
		return false, fmt.Errorf("this device has a receipt, and cannot ask whether the club still holds its ballot: %w", err)
	case !bytes.Equal(found.Entry, kept.Entry): // Another device has voted again, with the recovery code.
		return false, w.finish(found)
	case w.client.logHas(ctx, election.KindResult):
		return false, w.erase(secretFile)
	}
	return false, nil
}

// underCurrentKey takes a step. If a club refuses its claim or ballot as forged, it takes the step once more, with the club's present key.
func underCurrentKey[T any](ctx context.Context, w *Wallet, step func(*Wallet) (T, error)) (T, error) {
	outcome, err := step(w)
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Reason != Forged || !w.client.e.IsClub() {
		return outcome, err
	}
	client, err := w.client.ForClass(ctx, w.client.Class().Index)
	if err != nil {
		return outcome, err
	}
	if err := w.erase(signatureFile); err != nil {
		return outcome, err
	}
	return step(&Wallet{client: client, codes: w.codes, dir: w.dir, shown: w.shown, place: w.place, now: w.now, sleep: w.sleep})
}
