package registrar

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/gofrs/flock"

	"hustings/internal/party/registrar/paper"
)

// An attestation speaks for the book's envelopes and keyed papers. So whatever changes those takes turns with Attest, and withdraws the attestation first.

// awaitPaperTurn keeps every other goroutine and process from such work, until the result is closed.
func (b *Book) awaitPaperTurn(ctx context.Context) (io.Closer, error) {
	if b.db == nil {
		return nil, errEmpty
	}
	turn := flock.New(b.path("lock-paper"))
	if _, err := turn.TryLockContext(ctx, 5*time.Millisecond); err != nil {
		return nil, fmt.Errorf("another command is marking envelopes or attesting papers, so try again when it has ended: %w", err)
	}
	return turn, nil
}

// Reconcile checks some papers against the log, and both against the book's envelopes and keyed papers.
func (b *Book) Reconcile(ctx context.Context, batch *paper.Batch) (*paper.Return, error) {
	if !b.id.Election.TakesPaper() {
		return nil, paper.ErrNoPaper
	}
	envelopes, err := b.allEnvelopes(ctx, nil)
	if err != nil {
		return nil, err
	}
	if err := b.CheckDeposit(ctx); err != nil {
		return nil, err
	}
	register, err := b.register()
	if err != nil {
		return nil, err
	}
	keyed, err := b.KeyedPapers()
	if err != nil {
		return nil, err
	}
	return paper.NewReturn(ctx, b.id, batch, &paper.Books{Register: register, Envelopes: envelopes, Keyed: keyed})
}

// Attest reconciles some papers, and puts the registrar's word for them on the log.
func (b *Book) Attest(ctx context.Context, batch *paper.Batch) error {
	turn, err := b.awaitPaperTurn(ctx)
	if err != nil {
		return err
	}
	defer turn.Close()
	papers, err := b.Reconcile(ctx, batch)
	if err != nil {
		return err
	}
	if err := papers.CheckIntended(b.keyDir); err != nil {
		return err
	}
	attester, err := b.attester()
	if err != nil {
		return err
	}
	return attester.Attest(ctx, papers)
}

func (b *Book) attester() (paper.Attester, error) {
	signed, err := b.db.Attestations()
	return paper.Attester{Identity: b.id, Signed: signed, Note: b.db.CountAttestations}, err
}

// withdraw ends any attestation of this registrar. Unless it must be sure, it needs the board only if the key folder has counted one.
func (b *Book) withdraw(ctx context.Context, mustBeSure bool) error {
	attester, err := b.attester()
	if err != nil || attester.Signed == 0 && !mustBeSure {
		return err
	}
	return attester.Withdraw(ctx)
}

// AttestHeld attests, at a held result's time, the papers of a command that may have been killed since.
func (b *Book) AttestHeld(ctx context.Context) {
	paper.SignHeld(ctx, b.id.Election, b.keyDir, b.Attest, b.warn)
}

// papersAgreed says that a person has agreed to some papers. It has no slot.
const papersAgreed State = "papers-agreed"

// NoteAgreement counts that as a change, so that a copy with earlier papers shows as an old one.
func (b *Book) NoteAgreement() error { return b.record(papersAgreed, noSlot, 0, "") }
