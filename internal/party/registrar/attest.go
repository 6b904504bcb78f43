package registrar

import (
	"context"
	"fmt"
	"io"
	"strconv"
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
	return b.guarded(turn)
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
func (b *Book) Sign(ctx context.Context, batch *paper.Batch) (published bool, err error) {
	if err := b.Attest(ctx, batch); err != nil {
		return false, err
	}
	attester, err := b.attester()
	if err != nil {
		return false, err
	}
	return attester.PublishIfAttested(ctx, batch)
}

// attestationsNote holds, in digits, the highest number that the registrar has given an attestation.
const attestationsNote = "attestations"

func (b *Book) attester() (a paper.Attester, err error) {
	a.Identity = b.id
	a.Note = func(number int) error {
		return b.SetNotes(map[string][]byte{attestationsNote: fmt.Append(nil, number)})
	}
	signed, err := b.Note(attestationsNote)
	if err == nil && signed != nil {
		a.Signed, err = strconv.Atoi(string(signed))
	}
	return a, err
}

// withdraw ends any attestation of this registrar. Unless it must be sure, it needs the board only if the book has counted one.
func (b *Book) withdraw(ctx context.Context, mustBeSure bool) error {
	attester, err := b.attester()
	if err != nil || attester.Signed == 0 && !mustBeSure {
		return err
	}
	return attester.Withdraw(ctx)
}

// AttestHeld signs, at a held result's time, for the papers of a command that may have been killed since.
func (b *Book) AttestHeld(ctx context.Context) {
	sign := func(ctx context.Context, batch *paper.Batch) error {
		_, err := b.Sign(ctx, batch)
		return err
	}
	paper.SignHeld(ctx, b.id.Election, b, sign, b.warn)
}

// Note makes a book a paper.Notes, with NotedAt and SetNotes.
func (b *Book) Note(name string) ([]byte, error) {
	if b.db == nil {
		return nil, errEmpty
	}
	return b.db.Note(name)
}

// NotedAt returns when a note was last set.
func (b *Book) NotedAt(name string) (time.Time, error) {
	if b.db == nil {
		return time.Time{}, errEmpty
	}
	return b.db.NotedAt(name)
}

// SetNotes returns once some notes are in the journal.
func (b *Book) SetNotes(notes map[string][]byte) error {
	if b.db == nil {
		return errEmpty
	}
	return b.db.SetNotes(notes)
}
