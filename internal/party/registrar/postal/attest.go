package postal

import (
	"context"
	"fmt"
	"strconv"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
)

// An attestation speaks for the book's envelopes and keyed papers. So whatever changes those takes turns with Attest, and withdraws the attestation first.

// Reconcile checks some papers against the log, and both against the book's envelopes and keyed papers.
func (b *Office) Reconcile(ctx context.Context, batch *paper.Batch) (*paper.Return, error) {
	if !b.Election().TakesPaper() {
		return nil, paper.ErrNoPaper
	}
	envelopes, err := b.allEnvelopes(ctx, nil)
	if err != nil {
		return nil, err
	}
	if err := b.CheckCounted(); err != nil {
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
	return paper.NewReturn(ctx, b.Identity(), batch, &paper.Books{Register: register, Envelopes: envelopes, Keyed: keyed})
}

// Attest reconciles some papers, and puts the registrar's word for them on the log.
func (b *Office) Attest(ctx context.Context, batch *paper.Batch) error {
	turn, err := b.AwaitPaperTurn(ctx)
	if err != nil {
		return err
	}
	defer turn.Close()
	papers, err := b.Reconcile(ctx, batch)
	if err != nil {
		return err
	}
	if err := papers.CheckIntended(b); err != nil {
		return err
	}
	attester, err := b.attester()
	if err != nil {
		return err
	}
	return attester.Attest(ctx, papers)
}

// Sign attests some papers, and publishes them if every other registrar has attested them too. It reports whether they are published.
func (b *Office) Sign(ctx context.Context, batch *paper.Batch) (published bool, err error) {
	if err := b.Attest(ctx, batch); err != nil {
		return false, err
	}
	attester, err := b.attester()
	if err != nil {
		return false, err
	}
	return attester.PublishIfAttested(ctx, batch)
}

func (b *Office) attester() (a paper.Attester, err error) {
	a.Identity = b.Identity()
	a.Note = func(number int) error {
		return b.SetNotes(map[string][]byte{registrar.AttestationsNote: fmt.Append(nil, number)})
	}
	signed, err := b.Note(registrar.AttestationsNote)
	if err == nil && signed != nil {
		a.Signed, err = strconv.Atoi(string(signed))
	}
	return a, err
}

// withdraw ends any attestation of this registrar. Unless it must be sure, it needs the board only if the book has counted one.
func (b *Office) withdraw(ctx context.Context, mustBeSure bool) error {
	attester, err := b.attester()
	if err != nil || attester.Signed == 0 && !mustBeSure {
		return err
	}
	return attester.Withdraw(ctx)
}

// AttestHeld signs, at a held result's time, for the papers of a command that may have been killed since.
func (b *Office) AttestHeld(ctx context.Context) {
	sign := func(ctx context.Context, batch *paper.Batch) error {
		_, err := b.Sign(ctx, batch)
		return err
	}
	paper.SignHeld(ctx, b.Election(), b, sign, b.WarnOf)
}
