package issuer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"net/http"

	"hustings/internal/server/node"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/transport/testvote"
)

// A replica's test vote needs all that a claim does: the board, this issuer's log and disk, and enough other issuers on their usual channels.

// serveTest answers at testvote.ClaimPath.
func (is *issuer) serveTest(w http.ResponseWriter, r *http.Request) error {
	ticket, err := testvote.TicketOf(is.Election, r)
	if err != nil {
		return err
	}
	if crowd := is.Crowd(); crowd.Unserved {
		return remote.Problemf(remote.Busy, "%v", crowd.Err())
	}
	ctx, cancel := context.WithTimeout(r.Context(), gatherTimeout)
	defer cancel()
	own, err := is.signTest(ctx, ticket[:])
	if err != nil {
		return err
	}
	signatures := testvote.Signatures{is.Self.Index: own}
	if plan := is.gatherPlan(); plan.Need > 0 {
		others, _ := hedge.Gather(ctx, is.others, plan, func(other int) ([]byte, error) { return is.askToSignTest(ctx, other, ticket) })
		maps.Copy(signatures, others)
	}
	if len(signatures) < is.Election.IssuerThreshold {
		return remote.Problemf(remote.Busy, "too few other issuers could sign a credential")
	}
	return node.ReplyJSON(w, r, signatures)
}

// signTest signs a ticket, once this issuer could sign a claim that had come at the same time.
func (is *issuer) signTest(ctx context.Context, message []byte) ([]byte, error) {
	ticket, err := testvote.ParseTicket(is.Election, message)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	fresh, err := ticket.Checkpoint(ctx, is.Board)
	if err != nil {
		return nil, err
	}
	if err := is.awaitLog(ctx, fresh); err != nil {
		return nil, err
	}
	return ticket.Sign(is.Election, is.Key.Signing()), nil
}

func (is *issuer) askToSignTest(ctx context.Context, issuer int, ticket testvote.Ticket) ([]byte, error) {
	// As with shares, a call that loses the race runs on, since ending it may close its connection.
	signature, err := is.ask(context.WithoutCancel(ctx), issuer, testvote.SignPath, ticket[:], ed25519.SignatureSize, gatherTimeout)
	if err == nil && !ticket.IsSigned(is.Election, issuer, signature) {
		return nil, errors.New("its signature is not for this test")
	}
	return signature, err
}
