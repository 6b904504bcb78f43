package club

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

// awaitClose waits for the close, and tells the officer of whatever puts it off.
func (c *club) awaitClose(ctx context.Context) error {
	const every = 250 * time.Millisecond
	type delay struct {
		held          boardapi.Hold
		postponements int
		grace         bool
	}
	var told delay
	for {
		status, err := c.status(ctx)
		if err != nil {
			return err
		}
		if status.Phase >= election.Mixing {
			c.explainSeal(status.Sealed, status.PapersBy)
			return nil
		}
		now := delay{status.HeldFor, len(status.Postponements), status.Phase == election.Closing && c.e.HasTests()}
		if now != (delay{}) && now != told {
			c.Say("%s", status.Waiting)
			told = now
		}
		if !wait.Sleep(ctx, every) {
			return context.Cause(ctx)
		}
	}
}

// explainSeal says why the result does not follow the close at once.
func (c *club) explainSeal(sealed bool, papersBy int64) {
	if sealed && c.e.TakesPaper() {
		c.Say("The result waits for the paper ballots. In %s, run 'hustings paper mark' with --keys keys/registrar, "+
			"and then 'hustings officer papers' with --keys keys/officer.", c.Dir)
	}
	if papersBy != 0 {
		c.Say("Do that by %s. After then no paper counts, and the result is incomplete and names no winner.", officer.FormatTime(papersBy, time.Local))
	}
	if sealed && c.e.HeldUntil != 0 {
		c.Say("The result is held until %s. Keep this running until then.", officer.FormatTime(c.e.HeldUntil, time.Local))
	}
}

// signHeldPapers stands in for an 'officer papers' that was killed while it waited for a held result.
func (c *club) signHeldPapers(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	warn := func(err error) { c.Say("warning: %s", record.Printable(err.Error())) }
	sign := func(book *registrar.Book) error {
		var attester sync.WaitGroup
		defer attester.Wait()
		attester.Go(func() { postal.New(book).AttestHeld(ctx) })
		paper.PublishHeld(ctx, c.ids[election.Officer], book, warn)
		return nil
	}
	var signers sync.WaitGroup
	signers.Go(func() {
		for paper.IsHeld(c.e) {
			err := c.withBook(sign)
			if err == nil || errors.Is(err, registrar.ErrErased) {
				return
			}
			warn(fmt.Errorf("no held papers can be signed for yet: %w", err))
			if !wait.Sleep(ctx, 10*time.Second) {
				return
			}
		}
	})
	return func() {
		cancel()
		signers.Wait()
	}
}
