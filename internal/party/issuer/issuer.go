// Package issuer is a node that signs voters' credentials, blind.
//
// An issuer passes each claim to the board, and signs the blinded message only
// when a checked receipt shows it as the one claim of its slot. So:
//  1. All issuers together sign at most one blinded message for each slot.
//  2. A share is a function of that claim, and a retry gets the same one.
//  3. An issuer stores nothing. Its key folder and the board restore it, and no
//     crash, wipe or rollback can make it sign twice.
package issuer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/util/batch"
	"hustings/internal/util/hedge"
)

type issuer struct {
	*node.Node
	share   *admission.Awaited[dkg.Scalar]
	signing *batch.Queue[blindsig.Blinded, signed]
}

type signed struct {
	share blindsig.Share
	err   error
}

// Run takes part in generating the credential key, and serves POST /claim until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	is := &issuer{Node: n, share: admission.NewAwaited[dkg.Scalar]("the issuers have not finished generating their key")}
	// The board answers in bursts, so a short pace fills a batch.
	is.signing = batch.New(batch.Options{Size: 64, Pace: 5 * time.Millisecond}, is.signBatch)
	blank := &election.Claim{Versions: make([]byte, len(n.Election.Registrars))}
	gate := admission.New(n, blank, "application/octet-stream", is.answer)
	n.Public.Handle("POST /claim", gate)
	n.Health = func() error { return cmp.Or(is.share.Ready(), gate.Health()) }
	return n.Serve(ctx, is.generateKey)
}

func (is *issuer) answer(ctx context.Context, claim *election.Claim, raw []byte) ([]byte, error) {
	if _, err := is.share.Wait(ctx); err != nil {
		return nil, err
	}
	if _, err := is.Board.Submit(ctx, raw); err != nil && !is.standsAlready(claim, err) {
		return nil, err
	}
	result, err := is.signing.Do(ctx, claim.Blinded)
	return result.share[:], errors.Join(err, result.err)
}

// standsAlready reports whether err proves that the slot's claim asks for the
// same credential as this one, under a proof that is spelled differently.
func (is *issuer) standsAlready(claim *election.Claim, err error) bool {
	taken, ok := errors.AsType[*record.TakenError](err)
	if !ok {
		return false
	}
	entry, _ := is.Election.Parse(taken.Earlier.Entry)
	earlier, ok := entry.(*election.Claim)
	return ok && earlier.Slot == claim.Slot && earlier.Blinded == claim.Blinded
}

func (is *issuer) signBatch(blinded []blindsig.Blinded) []signed {
	secret, _ := is.share.Wait(context.Background()) // No claim gets here before it is set.
	shares, errs := is.Election.Blind.SignBatch(secret, blinded)
	results := make([]signed, len(blinded))
	for i := range results {
		results[i] = signed{shares[i], errs[i]}
	}
	return results
}

// generateKey deals, opens this issuer's share and confirms it. Every start runs
// all of it, and the board keeps only the first of each entry.
func (is *issuer) generateKey(ctx context.Context) error {
	e, self := is.Election, is.Self.Index
	recipients := make([][32]byte, len(e.Issuers))
	for i, card := range e.Issuers {
		recipients[i] = card.BoxKey
	}
	deal, err := dkg.Deal(e.Blind, e.ID, self+1, e.IssuerThreshold, recipients, is.Key.Secret(e.ID, "credential key"))
	if err != nil {
		return err
	}
	if err := is.post(ctx, &election.Deal{Issuer: self, Deal: deal}); err != nil {
		return err
	}
	deals, err := is.allDeals(ctx)
	if err != nil {
		return err
	}
	secret, err := dkg.Open(e.Blind, e.ID, self+1, e.IssuerThreshold, deals, is.Key.Box())
	if err != nil {
		return fmt.Errorf("this issuer cannot confirm the credential key, so the election needs a new manifest: %w", err)
	}
	joint, shares, err := dkg.Combine(e.Blind, e.IssuerThreshold, len(deals), deals)
	if err != nil {
		return err
	}
	is.share.Set(secret)
	is.Log.Info("holds its share of the credential key")
	return is.post(ctx, &election.Confirm{Issuer: self, Joint: joint, Shares: shares})
}

// post returns once the board holds this entry, or an earlier start's.
func (is *issuer) post(ctx context.Context, entry election.Entry) error {
	if _, err := is.Board.Post(ctx, is.Sign(entry)); err != nil && !errors.As(err, new(*record.TakenError)) {
		return fmt.Errorf("post the %s entry: %w", entry.Kind(), err)
	}
	return nil
}

// allDeals waits for the deal of every issuer, and checks who signed each.
func (is *issuer) allDeals(ctx context.Context) ([][]byte, error) {
	deals := make([][]byte, len(is.Election.Issuers))
	receipts, err := hedge.Retry(ctx, func() ([]*record.Receipt, error) {
		return is.Board.Entries(ctx, 0, len(deals), election.KindDeal)
	})
	if err != nil {
		return nil, err
	}
	for _, receipt := range receipts {
		entry, err := is.Election.Authenticate(receipt.Entry)
		if err != nil {
			return nil, fmt.Errorf("entry %d of the log: %w", receipt.Index, err)
		}
		if deal, ok := entry.(*election.Deal); ok {
			deals[deal.Issuer] = deal.Deal
		}
	}
	return deals, nil
}
