package club

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"hustings/audit"
	"hustings/internal/party/board/export"
	"hustings/internal/party/officer"
	"hustings/internal/party/officer/results"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

// The wait before a mailing that failed is tried again doubles from the first to the last.
const firstMailRetry, lastMailRetry = time.Minute, 32 * time.Minute

// takeSteps takes the steps of the officer, the registrar and the mixer's operator.
func (c *club) takeSteps(ctx context.Context) error {
	self := c.ids[election.Officer]
	if err := officer.Start(ctx, self); err != nil {
		return err
	}
	if c.hasVoidVisit() {
		c.Say("If this machine cannot reach its own URL, open %s again on a phone that is off this network. The poll does not close before that.", c.Public+visitPath)
	}
	status, err := c.statusPastLastCall(ctx)
	if err != nil {
		return err
	}
	if status.Phase == election.Setup {
		if err := officer.CheckUnedited(c.ElectionFile, c.e); err != nil {
			return fmt.Errorf("%w. In a club, do that by deleting the folder %s; no code has been sent", err, c.Dir)
		}
		if err := c.checkTimeLeft(ctx); err != nil {
			return err
		}
		if err := c.awaitReach(ctx); err != nil {
			return fmt.Errorf("members could not reach %s, so no code was sent: %w", c.Public, err)
		}
		if err := officer.PostImages(ctx, self, c.path(manifestFile)); err != nil {
			return err
		}
		if err := c.backUp(ctx); err != nil {
			return err
		}
	}
	if err := c.updateRoll(ctx, status.Phase); err != nil {
		return err
	}
	// The steps above may have waited for an answer.
	if err := c.checkTimeLeft(ctx); err != nil {
		return err
	}
	n, err := officer.Open(ctx, self, 0)
	if err != nil {
		return err
	}
	if retired := c.e.CheckTakesVotes(); retired != nil && status.Phase <= election.Voting {
		c.Say("Since %v, its saved ballots are counted at the closing time or the officer's stop.\nLeave this running until the result.", retired)
	} else if status.Phase <= election.Voting && status.Deadline != 0 {
		watchFile(ctx, c.ElectionFile, c.compareElection)
		watchFile(ctx, c.MembersFile, func() { c.compareMembers(ctx) })
		go c.watchReach(ctx)
		c.Say("Members  %d\nOpens    %s\nCloses   %s\nVote at  %s\n", n,
			officer.FormatTime(c.e.Opens, time.Local), officer.FormatTime(status.Deadline, time.Local), c.Public)
		mailing, stop := context.WithCancel(ctx)
		var retries sync.WaitGroup
		defer retries.Wait()
		defer stop()
		if err := c.sendCodes(mailing, false); err != nil {
			retries.Go(func() { c.redeliver(mailing, err) })
		}
		retries.Go(func() { c.attend(mailing) })
		c.Say("Leave this running until the result. If it stops, give the same command again.")
	}
	if err := c.awaitClose(ctx); err != nil {
		return err
	}
	if c.codePage != nil {
		c.codePage.Close()
	}
	defer c.signHeldPapers(ctx)()
	return c.declare(ctx)
}

func (c *club) status(ctx context.Context) (*boardapi.Status, error) {
	return hedge.Retry(ctx, func() (*boardapi.Status, error) { return officer.Status(ctx, c.ids[election.Officer]) })
}

// statusPastLastCall waits while the poll is in its grace period, since an extension can still reopen it.
func (c *club) statusPastLastCall(ctx context.Context) (*boardapi.Status, error) {
	for {
		status, err := c.status(ctx)
		if err != nil || status.Phase != election.Closing {
			return status, err
		}
		if !wait.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
	}
}

// checkTimeLeft stops a set-up that has outlasted the closing time. The board stops with the club, so the poll cannot be extended.
func (c *club) checkTimeLeft(ctx context.Context) error {
	status, err := c.status(ctx)
	if err != nil || officer.CheckTimeLeft(status, time.Now()) == nil {
		return err
	}
	return fmt.Errorf("the closing time, %s, has passed, so nobody could vote: put a later one in %s, and delete the folder %s; no code has been sent",
		officer.FormatTime(status.Deadline, time.Local), c.ElectionFile, c.Dir)
}

// withBook holds the registrar's book only while it is used, so that `hustings roll erase` works beside a running club.
func (c *club) withBook(use func(*registrar.Book) error) error {
	book, err := registrar.Open(c.path("roll"), c.keyDir(election.Registrar), c.ids[election.Registrar])
	if err != nil {
		return err
	}
	book.Warn = func(err error) { c.Say("warning: %s", record.Printable(err.Error())) }
	return errors.Join(use(book), book.Close())
}

// awaitBook is withBook, and tries again for as long as the journal's store fails.
func (c *club) awaitBook(ctx context.Context, use func(*registrar.Book) error) error {
	for {
		err := c.withBook(use)
		if !errors.Is(err, journal.ErrUnavailable) && !errors.Is(err, journal.ErrMissing) || !wait.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// redeliver reports why some codes have not gone out, and tries again until the close. The poll and its result
// go on whatever the mail server does. Once the waits have grown long, every member who has no code gets a letter.
func (c *club) redeliver(ctx context.Context, err error) {
	for pause := firstMailRetry; err != nil && ctx.Err() == nil; pause = min(2*pause, lastMailRetry) {
		c.Say("warning: not every code has gone out, so this will be tried again in %.0f min: %v", pause.Minutes(), err)
		if !wait.Sleep(ctx, pause) {
			return
		}
		if status, err := c.statusPastLastCall(ctx); err != nil || status.Phase > election.Voting {
			return
		}
		err = c.sendCodes(ctx, pause >= lastMailRetry/2)
	}
}

// sendCodes gives a code to each member who has none yet. With lastTry, a member whose mail could not even be offered gets a letter too.
func (c *club) sendCodes(ctx context.Context, lastTry bool) error {
	if err := c.awaitReach(ctx); err != nil {
		return err
	}
	if err := c.markUnfinished(ctx); err != nil {
		return err
	}
	return c.withBook(func(book *registrar.Book) error { return c.sendFrom(ctx, book, lastTry) })
}

func (c *club) sendFrom(ctx context.Context, book *registrar.Book, lastTry bool) (mailErr error) {
	if c.Mail != nil {
		sender := sending.New(book)
		sender.Tested = func(outcome string) error {
			c.Say("%s", outcome)
			return nil
		}
		var tally sending.Tally
		tally, mailErr = sender.Send(ctx, c.Mail, sending.Selection{}, c.Letter)
		if tally.Sent+tally.Failed > 0 {
			c.Say("Codes mailed: %d. Refused by the mail server: %d.", tally.Sent, tally.Failed)
		}
		if tally.Sent > 0 {
			c.Say("Mail can still bounce. Each day, in %s, run 'hustings roll bounces MAILBOX' on the sender's mailbox, and then 'hustings roll letters --out letters', each with --keys keys/registrar.", c.Dir)
		}
		for _, trouble := range tally.Troubles {
			c.Say("Set aside: %s", trouble)
		}
		if mailErr == nil && tally.Deferred > 0 {
			mailErr = fmt.Errorf("the mail server did not take %d of the mails", tally.Deferred)
		}
	}
	err := c.writeLetters(ctx, book, sending.Selection{All: c.Mail == nil || lastTry})
	return errors.Join(mailErr, err)
}

// declare waits for the result, saves the record, and verifies that copy.
func (c *club) declare(ctx context.Context) error {
	self := c.ids[election.Officer]
	if _, err := hedge.Retry(ctx, func() ([]*record.Receipt, error) { return self.Board.Entries(ctx, 0, 1, election.KindResult) }); err != nil {
		return err
	}
	folder := c.path("record")
	verify := func() (*audit.Report, error) {
		return audit.Verify(ctx, folder, audit.Options{Election: c.e.ID.String(), EveryLink: true})
	}
	// An export does not sync its files, so only the check shows that an earlier one is whole.
	report, err := verify()
	if err != nil && ctx.Err() == nil {
		if err := os.RemoveAll(folder); err != nil {
			return err
		}
		if _, err := export.Write(ctx, c.e, export.Source{Servers: self.Peers(election.Board)}, folder); err != nil {
			return err
		}
		report, err = verify()
	}
	if err != nil {
		return err
	}
	if report.Closing, err = results.AskClosing(ctx, self.Peers(election.Board)); err != nil {
		return err
	}
	risks, err := c.ledger().Uses()
	if err != nil {
		return err
	}
	report.AddRisks(risks)
	if err := errors.Join(results.WriteIndex(folder, report), c.Declare(report)); err != nil {
		return err
	}
	c.markFinished(ctx)
	c.keepResultBackedUp(ctx, func() {
		c.Say("Publish %s, then delete %s, the backup and the journal. Members can see the result at %s/board until you press Ctrl-C.", folder, c.path("keys"), c.Public)
	})
	return nil
}
