package board

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// An entry that names blobs needs a certificate: a quorum of replicas' signatures, each of which
// says that its signer holds those blobs durably. The certificate comes just before the entry in
// a consensus batch, and is no part of the record. It is a zero byte, with which no entry begins,
// and then each holder's index and signature, in rising order.
const holderSize = 1 + ed25519.SignatureSize

// holdRetry is the pause before asking a replica again to hold blobs.
const holdRetry = 200 * time.Millisecond

// holdingStatement is what a holder signs.
func holdingStatement(e *election.Election, raw []byte) []byte {
	digest := sha256.Sum256(raw)
	return slices.Concat([]byte("hustings holding 1\x00"), e.ID[:], digest[:])
}

func signedHolding(e *election.Election, replica int, raw, signature []byte) bool {
	return replica < len(e.Replicas) && ed25519.Verify(e.Replicas[replica].SigningKey[:], holdingStatement(e, raw), signature)
}

// certifies reports whether a certificate is good for an entry.
func certifies(e *election.Election, certificate, raw []byte) bool {
	if len(certificate) != 1+e.ReceiptQuorum*holderSize || certificate[0] != 0 {
		return false
	}
	last := -1
	for holder := range slices.Chunk(certificate[1:], holderSize) {
		if int(holder[0]) <= last || !signedHolding(e, int(holder[0]), raw, holder[1:]) {
			return false
		}
		last = int(holder[0])
	}
	return true
}

// proposeOnceHeld proposes an entry when a quorum of replicas have signed for its blobs.
func (r *replica) proposeOnceHeld(ctx context.Context, t *ticket) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()

	r.verifier.Preview(t.raw)
	held := make(chan []byte, len(r.e.Replicas))
	for replica := range r.e.Replicas {
		asking.Go(func() {
			if signature := r.askToHold(ctx, replica, t); signature != nil {
				held <- append([]byte{byte(replica)}, signature...)
			}
		})
	}
	holders := make([][]byte, len(r.e.Replicas))
	for range r.e.ReceiptQuorum {
		select {
		case holder := <-held:
			holders[holder[0]] = holder
		case <-t.done:
			return
		case <-ctx.Done():
			return
		}
	}
	t.certificate = append([]byte{0}, slices.Concat(holders...)...)
	r.propose([]*ticket{t})
}

// askToHold returns a replica's signature once it holds a ticket's blobs, or else nil. Another
// replica may refuse falsely, so only this replica's own refusal settles the ticket.
func (r *replica) askToHold(ctx context.Context, replica int, t *ticket) []byte {
	if replica == r.self {
		signature, err := r.hold(ctx, t.raw, t.entry)
		if refusal, ok := errors.AsType[*election.Refusal](err); ok {
			r.tickets.settle(t, election.Outcome{Refusal: refusal})
		} else if err != nil && ctx.Err() == nil {
			_ = r.fail(fmt.Errorf("store a blob: %w", err))
		}
		return signature
	}
	for {
		signature, err := r.call(ctx, replica, "/hold", t.raw, ed25519.SignatureSize, holdWait)
		if err == nil && signedHolding(r.e, replica, t.raw, signature) {
			return signature
		}
		if !wait.Sleep(ctx, holdRetry) {
			return nil
		}
	}
}

// hold signs for an entry's blobs once they are checked and durable here.
func (r *replica) hold(ctx context.Context, raw []byte, entry election.Entry) ([]byte, error) {
	if err := r.blobs.fetchAndSync(ctx, entry, true); err != nil {
		return nil, err
	}
	return ed25519.Sign(r.key, holdingStatement(r.e, raw)), nil
}

// serveHold answers with this replica's signature for the blobs of the entry in the request.
func (r *replica) serveHold(w http.ResponseWriter, req *http.Request) error {
	raw, err := readBody(w, req, election.MaxEntrySize)
	if err != nil {
		return err
	}
	entry, err := r.e.Authenticate(raw)
	if err != nil {
		return err
	}
	if refusal := r.state.Peek(entry).Refusal; refusal != nil {
		return refusal
	}
	r.verifier.Preview(raw)
	ctx, cancel := context.WithTimeout(req.Context(), holdWait)
	defer cancel()
	signature, err := r.hold(ctx, raw, entry)
	if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, signature)
}
