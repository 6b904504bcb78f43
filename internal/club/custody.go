package club

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/risk"
)

func (c *club) ledger() risk.Ledger { return risk.In(c.keyDir(election.Board), c.e) }

func (c *club) boardData() string { return c.path("data", string(election.Board)) }

// stake stands for the folder's log together with the anchor's. So a consent is to one loss, and an older copy of the ledger cannot repeat it for another.
func (c *club) stake() tlog.Tree {
	log := board.StoredLog(c.boardData(), c.e)
	log.Hash = tlog.NodeHash(log.Hash, c.anchor.checkpoint.Hash)
	return log
}

// takeCustody returns nil if the folder may start, provided that its log then reaches the anchor's checkpoint.
func (c *club) takeCustody(ctx context.Context) error {
	if err := c.recallRisks(c.anchor.Risks); err != nil {
		return err
	}
	named, err := c.ledger().Names(c.AcceptRisk, c.stake())
	if err != nil {
		return err
	}
	if named {
		return c.acceptCopy(ctx)
	}
	if c.AcceptRisk != "" {
		c.Say("warning: --accept-risk has no effect, since it names another log or has been used.")
	}
	mark, err := readCustody(c.path(markFile), c.e)
	if errors.Is(err, errDamaged) {
		mark.State = held // That is the state which needs the most of the anchor.
	} else if err != nil {
		return err
	}
	a := c.anchor
	cameWithAnchor := errors.Is(a.damage, errCopy) && a.Born.IsZero() && a.State == held && mark.State == held // Release 5 could be moved in that way.
	switch {
	case a.damage != nil && !cameWithAnchor:
		return c.doubt(a.damage.Error())
	case mark.State == copied:
		return errors.New("the 'hustings club move' that wrote this folder did not finish: give that command again, on the old machine")
	case mark.State == left || mark.State != packed && a.State == left:
		return c.doubt("this election has moved away with 'hustings club move', and goes on in the folder which that wrote")
	case mark.State == held && a.State == absent:
		return c.doubt(fmt.Sprintf("its anchor is not at %s. If that is elsewhere on this machine, as under another user, give --anchor the folder that holds %.8s...", a.path, c.e.ID))
	case mark.State == packed && mark.checkpoint.N < a.checkpoint.N:
		return c.doubt("this election has gone on since the folder was written")
	}
	if err := c.checkTraces(ctx); err != nil {
		return err
	}
	switch {
	case cameWithAnchor:
		return c.takeWord(a.damage.Error(), a.checkpoint)
	case mark.State == packed:
		return c.takeWord("'hustings club move' wrote it, and another copy of it may have run since", mark.checkpoint)
	case mark.State == absent && a.State == absent && c.issuerHead().N+c.stake().N > 0:
		return c.takeWord("it is from a release that kept no anchor", a.checkpoint)
	case mark.State == absent:
		return c.hold(a.checkpoint)
	case mark.Anchor != a.path:
		return c.markHeld()
	}
	return nil
}

func oweAll(d *duties) {
	d.NewKeys = true
	d.Settlement = true
}

func oweForBranch(d *duties) {
	oweAll(d)
	d.LostBranch = true
}

// recallRisks gives the folder the risks that only its anchor or backup knows. It is then a copy from before them, and owes what they did.
func (c *club) recallRisks(noted []election.Risk) error {
	known, err := c.ledger().Uses()
	if err != nil {
		return err
	}
	if includes(known, noted) {
		return nil
	}
	if err := changeDuties(c.Dir, oweForBranch); err != nil {
		return err
	}
	return c.ledger().Recall(noted)
}

// acceptCopy goes on from a folder that may lack saved ballots.
func (c *club) acceptCopy(ctx context.Context) error {
	if c.stake().N < max(c.anchor.checkpoint.N, c.traceInBackup(ctx).checkpoint.N) {
		if err := c.checkNoResult(ctx); err != nil {
			return err
		}
	}
	if err := voidVisit(c.Dir); err != nil {
		return err
	}
	c.Say("Going on from this copy, as you have asked. Any ballot that it lacks is lost: ask the members to check their receipts.%s", c.olderDangers())
	return c.noteLoss(ctx, c.stake(), c.issuerHead()) // A still older copy then needs a consent of its own, also if this one fails to start.
}

// noteLoss records that the club goes on from a log, and anchors it. The duties are written first, so that no crash can skip them.
func (c *club) noteLoss(ctx context.Context, log tlog.Tree, at record.Checkpoint) error {
	if err := changeDuties(c.Dir, oweAll); err != nil {
		return err
	}
	if err := c.recallRisks(c.traceInBackup(ctx).Risks); err != nil {
		return err
	}
	if err := c.ledger().Note(log, election.Party{Role: election.Board}, election.RiskCopy); err != nil {
		return err
	}
	if err := registrar.ForgetEnvelopeCount(c.keyDir(election.Registrar), c.e); err != nil {
		return err
	}
	return c.hold(at)
}

// takeWord goes on from a folder that is most likely the latest, though nothing shows it, if the operator says that it is.
func (c *club) takeWord(why string, at record.Checkpoint) error {
	err := c.Confirm(fmt.Sprintf("Nothing shows that %s is the latest copy of the election, since %s.\n"+
		"Is it the latest? The declaration will give your word that it was.", c.Dir, why))
	if err != nil {
		return errors.Join(err, c.doubt(why))
	}
	if err := changeDuties(c.Dir, func(d *duties) { d.NewKeys = true }); err != nil {
		return err
	}
	if err := c.ledger().Note(c.stake(), election.Party{Role: election.Board}, election.RiskStated); err != nil {
		return err
	}
	return c.hold(at)
}

// olderDangers says, in a line of its own, what a record with no restore entry cannot prevent.
func (c *club) olderDangers() string {
	if c.e.Has(election.KindRestore) {
		return ""
	}
	return "\nwarning: this election is from before release 6, so nothing can cancel the credentials that the lost machine gave out. A member who " +
		"used their code since this copy may be able to vote twice, and another's ballot is then refused. If anyone has, it is safer to hold a new election."
}

// hold anchors the folder at a checkpoint. The anchor comes first, so that a crash leaves no mark without one.
func (c *club) hold(at record.Checkpoint) (err error) {
	c.anchor.Risks, err = c.ledger().Uses()
	if err != nil {
		return err
	}
	c.anchor.Commits, err = c.commits()
	if err != nil {
		return err
	}
	if err := c.anchor.set(held, at); err != nil {
		return err
	}
	if err := noteCommits(c.anchor.path, c.anchor.Commits); err != nil {
		return err
	}
	c.Say("Keep %s until the result. It shows that %s is the latest copy of the election.", c.anchor.path, c.Dir)
	return c.markHeld()
}

func (c *club) markHeld() error {
	return custody{State: held, Anchor: c.anchor.path}.write(c.path(markFile))
}

// doubt refuses a folder that may lack saved ballots, and says how to go on if there is no better one.
func (c *club) doubt(why string) error {
	name, err := c.ledger().Name(c.stake())
	if err != nil {
		return errors.Join(errors.New(why), err)
	}
	return fmt.Errorf("%s may lack ballots that have receipts, since %s.\nPut back the latest copy. To change machines, use 'hustings club move' on the old one.\n"+
		"If every later copy is gone for good, add --accept-risk %s. Ballots that were cast since this copy are then lost, and the declaration says that some may be.\n"+
		"The club then pauses, so that you can repeat later changes to the closing time, the roll and the ballot paper.\n"+
		"Do not go on if a result has been published, since a second one would show how the lost ballots were marked.%s", c.Dir, why, name, c.olderDangers())
}
