package club

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/risk"
	"hustings/internal/util/durable"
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
func (c *club) takeCustody() error {
	if err := c.recallRisks(); err != nil {
		return err
	}
	named, err := c.ledger().Names(c.AcceptRisk, c.stake())
	if err != nil {
		return err
	}
	if named {
		return c.acceptCopy()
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
	switch {
	case errors.Is(a.damage, errCopy) && a.Born.IsZero() && a.State == held && mark.State == held: // Release 5 could be moved in that way.
		return c.takeWord(a.damage.Error(), a.checkpoint)
	case a.damage != nil:
		return c.doubt(a.damage.Error())
	case mark.State == copied:
		return errors.New("the 'hustings club move' that wrote this folder did not finish: give that command again, on the old machine")
	case mark.State == left || mark.State != packed && a.State == left:
		return c.doubt("this election has moved away with 'hustings club move', and goes on in the folder which that wrote")
	case mark.State == held && a.State == absent:
		return c.doubt(fmt.Sprintf("its anchor is not at %s. If that is elsewhere on this machine, as under another user, give --anchor the folder that holds %.8s...", a.path, c.e.ID))
	case mark.State == packed && mark.checkpoint.N < a.checkpoint.N:
		return c.doubt("this election has gone on since the folder was written")
	case mark.State == packed:
		return c.takeWord("'hustings club move' wrote it, and another copy of it may have run since", mark.checkpoint)
	case mark.State == absent && a.State == absent && c.issuerHead().N+c.stake().N > 0:
		return c.takeWord("it is from a release that kept no anchor", a.checkpoint)
	case mark.State == absent:
		return c.hold(a.checkpoint)
	}
	return nil
}

func oweAll(d *duties) {
	d.NewKeys = true
	d.Settlement = true
}

// recallRisks gives the folder the risks that only its anchor knows. It is then a copy from before them, and owes what they did.
func (c *club) recallRisks() error {
	known, err := c.ledger().Uses()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(c.anchor.Risks, func(use election.Risk) bool { return !slices.Contains(known, use) }) {
		return nil
	}
	if err := changeDuties(c.Dir, oweAll); err != nil {
		return err
	}
	return c.ledger().Recall(c.anchor.Risks)
}

// acceptCopy goes on from a folder that may lack saved ballots. The duties are written first, so that no crash can skip them.
func (c *club) acceptCopy() error {
	if c.anchor.damage == nil && c.stake().N < c.anchor.checkpoint.N {
		if err := c.anchor.checkNoResult(); err != nil {
			return err
		}
	}
	c.waivesPause = c.Yes
	if err := changeDuties(c.Dir, oweAll); err != nil {
		return err
	}
	if err := c.ledger().Note(c.stake(), election.Party{Role: election.Board}, election.RiskCopy); err != nil {
		return err
	}
	c.Say("Going on from this copy, as you have asked. Any ballot that it lacks is lost: ask the members to check their receipts.%s", c.olderDangers())
	if err := registrar.ForgetEnvelopeCount(c.keyDir(election.Registrar), c.e); err != nil {
		return err
	}
	return c.hold(c.issuerHead()) // A still older copy then needs a consent of its own, also if this one fails to start.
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
	if err := c.anchor.set(held, at); err != nil {
		return err
	}
	c.Say("Keep %s until the result. It shows that %s is the latest copy of the election.", c.anchor.path, c.Dir)
	return writeMark(c.Dir, held, record.Checkpoint{})
}

// doubt refuses a folder that may lack saved ballots, and says how to go on if there is no better one.
func (c *club) doubt(why string) error {
	name, err := c.ledger().Name(c.stake())
	if err != nil {
		return errors.Join(errors.New(why), err)
	}
	return fmt.Errorf("%s may lack ballots that have receipts, since %s.\nPut back the latest copy. To change machines, use 'hustings club move' on the old one.\n"+
		"If every later copy is gone for good, add --accept-risk %s. Ballots that were cast since this copy are then lost, and the declaration says that some may be.\n"+
		"The club then pauses, so that you can repeat later changes to the closing time, the roll and the ballot paper. Leave out --yes, which says that there were none.\n"+
		"Do not go on if a result has been published, since a second one would show how the lost ballots were marked.%s", c.Dir, why, name, c.olderDangers())
}

// Move copies a club's folder to a new one, which can start on any machine. It keeps the old one, and every other copy, from starting.
// anchors and confirm are as in Config. It can be repeated with the same folders.
func Move(dir, anchors, to string, confirm func(question string) error) error {
	c := &club{Config: Config{Dir: dir, Confirm: confirm, Say: func(string, ...any) {}}}
	var err error
	c.e, err = node.Files{Manifest: c.path("manifest.json")}.Election()
	if err != nil {
		return err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	c.anchor, err = openAnchor(dir, anchors, c.e)
	if err != nil {
		return err
	}
	defer c.anchor.Close()
	if c.hasLeftFor(to) {
		return c.handOver(to)
	}
	if err := c.takeCustody(); err != nil {
		return errors.Join(errors.New("only a folder that can start can be moved"), err)
	}
	latest := c.anchor.checkpoint
	if board.StoredLog(c.boardData(), c.e).N < latest.N {
		return fmt.Errorf("%s is an older copy, or its club did not stop cleanly: start the club, stop it, and try again", dir)
	}
	if err := copyFolder(dir, to); err != nil {
		return err
	}
	if err := writeMark(to, copied, latest); err != nil {
		return err
	}
	return c.handOver(to)
}

// hasLeftFor reports whether an earlier Move has closed the anchor, and filled a folder that has not started since.
func (c *club) hasLeftFor(to string) bool {
	mark, err := readCustody(filepath.Join(to, markFile), c.e)
	filled := err == nil && (mark.State == copied || mark.State == packed)
	return filled && c.anchor.State == left && mark.checkpoint.Tree == c.anchor.checkpoint.Tree
}

// handOver closes the old folder before it opens the new one, so a crash never leaves two that can start.
func (c *club) handOver(to string) error {
	latest := c.anchor.checkpoint
	if err := c.anchor.set(left, latest); err != nil {
		return err
	}
	if err := writeMark(c.Dir, left, record.Checkpoint{}); err != nil {
		return err
	}
	return writeMark(to, packed, latest)
}

// copyFolder makes a durable copy, which only its owner can read. The copy cannot start.
func copyFolder(from, to string) error {
	source, errFrom := filepath.Abs(from)
	target, errTo := filepath.Abs(to)
	if err := errors.Join(errFrom, errTo); err != nil {
		return err
	}
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) || within(source, target) {
		return fmt.Errorf("%s must be a new folder outside %s; if an earlier move stopped while it wrote there, delete it first", to, from)
	}
	if err := durable.MkdirAll(to, 0o700); err != nil {
		return err
	}
	if err := writeMark(to, left, record.Checkpoint{}); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == markFile || entry.Name() == "lock":
			return err
		case entry.IsDir():
			return durable.MkdirAll(filepath.Join(to, name), 0o700)
		}
		file, err := durable.Open(filepath.Join(from, name), os.O_RDONLY)
		if err != nil {
			return err
		}
		defer file.Close()
		return durable.CreateStream(filepath.Join(to, name), 0o600, func(w io.Writer) error {
			_, err := io.Copy(w, file)
			return err
		})
	})
}
