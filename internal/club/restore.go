package club

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"hustings/internal/party/issuer"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// A folder that its anchor does not show to be the latest may have forgotten claims, strikes, replaced codes and the officer's changes.
// Until it has done what it owes, the club is paused. It runs only its replica, which takes the parties' entries and writes none of
// its own but the opening. So nothing is signed, mailed, closed or decrypted.

const (
	dutiesVersion = 1
	dutiesFile    = "restore.json"
)

// duties is what a club owes before it may go on.
type duties struct {
	Version int `json:"version"`
	// NewKeys asks for a restore entry, and Settlement for the operator's word that the log is up to date.
	NewKeys    bool `json:"new_keys"`
	Settlement bool `json:"settlement"`
	// It has settled the loss of ballots under its first LostKeys keys, and with LostBranch under keys that its log lacks.
	LostKeys   int  `json:"lost_keys,omitempty"`
	LostBranch bool `json:"lost_branch,omitempty"`
}

var errPaused = remote.Problemf(remote.Busy, "the club has gone on from a copy, and waits for its operator's 'hustings club resume'")

func readDuties(dir string) (d duties, err error) {
	path := filepath.Join(dir, dutiesFile)
	data, err := durable.ReadFile(path, 1<<10)
	if errors.Is(err, fs.ErrNotExist) {
		return duties{}, nil
	}
	if err != nil {
		return duties{}, err
	}
	if err := election.RefuseLater(data, dutiesVersion); err != nil {
		return duties{}, fmt.Errorf("%s: %w", path, err)
	}
	if damaged := json.Unmarshal(data, &d) != nil; damaged || d.Version != dutiesVersion {
		d = duties{NewKeys: true, Settlement: true} // To do either again costs only time.
	}
	return d, nil
}

func changeDuties(dir string, change func(*duties)) error {
	d, err := readDuties(dir)
	if err != nil {
		return err
	}
	change(&d)
	d.Version = dutiesVersion
	data, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, dutiesFile), data, 0o600)
}

// settle does what a paused club owes, and then has the nodes start afresh.
func (c *club) settle(ctx context.Context, owed duties) error {
	poll, err := officer.Timetable(ctx, c.ids[election.Officer])
	if err != nil {
		return err
	}
	if owed.Settlement && poll.Phase < election.Approved {
		return fmt.Errorf("%s is from before the roll was approved, so it cannot know whose any code is. Hold a new election in an empty folder, "+
			"and tell the members that any earlier codes are void", c.Dir)
	}
	if poll.Phase < election.Final {
		if err := c.checkNoResult(ctx); err != nil {
			return err
		}
	}
	if owed.Settlement && poll.Phase <= election.Closing {
		if err := c.withBook((*registrar.Book).NoteCopy); err != nil {
			return err
		}
	}
	if owed.NewKeys && owed.Settlement && poll.Phase < election.Final {
		if err := c.withBook((*registrar.Book).ForgetKeyings); err != nil {
			return err
		}
	}
	if owed.NewKeys && owed.Settlement {
		if err := c.noteLostKeys(ctx); err != nil {
			return err
		}
	}
	if owed.NewKeys {
		if err := c.replaceKeys(ctx, poll.Phase); err != nil {
			return err
		}
	}
	if owed.Settlement {
		if err := c.awaitOperator(ctx, poll); err != nil {
			return err
		}
	}
	return node.ErrRestart
}

func (c *club) noteLostKeys(ctx context.Context) error {
	restores, err := c.front.Board.AllEntries(ctx, election.KindRestore)
	if err != nil {
		return err
	}
	return changeDuties(c.Dir, func(d *duties) { d.LostKeys = 1 + len(restores) })
}

// replaceKeys voids what another copy gave out, as far as the record's version allows, and puts the risk on the record.
func (c *club) replaceKeys(ctx context.Context, phase election.Phase) (err error) {
	switch {
	case phase < election.Approved || phase > election.Closing:
	case c.e.Has(election.KindRestore):
		err = issuer.ReplaceKeys(ctx, c.ids[election.Issuer])
	default:
		err = registrar.SaltLaterCodes(ctx, c.keyDir(election.Registrar), c.ids[election.Registrar])
	}
	if err != nil {
		return err
	}
	if phase != election.Unstarted {
		if err := c.ledger().Log(ctx, c.front); err != nil {
			return err
		}
	}
	return changeDuties(c.Dir, func(d *duties) { d.NewKeys = false })
}

// awaitOperator returns once the operator has said that the log is up to date.
func (c *club) awaitOperator(ctx context.Context, poll election.Summary) error {
	if err := c.updateRoll(ctx, poll.Phase); err != nil {
		return err
	}
	if poll.Phase == election.Final {
		return changeDuties(c.Dir, func(d *duties) { d.Settlement = false })
	}
	c.Say("The club is paused: nobody can vote, no code goes out, and the poll does not close.\n%s\n"+
		"Keep this running. In %s, repeat those steps, and then run 'hustings club resume --keys keys/officer'.", describeCopy(c.e, poll), c.Dir)
	for {
		owed, err := readDuties(c.Dir)
		if err != nil || !owed.Settlement {
			return err
		}
		if !wait.Sleep(ctx, 250*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// awaitsDeadline reports whether the closing time has yet to end the poll.
func awaitsDeadline(poll election.Summary) bool {
	return poll.Phase <= election.Closing && poll.Deadline != 0 && !poll.Ended
}

// describeCopy says what a copy knows, and what it may have forgotten.
func describeCopy(e *election.Election, poll election.Summary) string {
	closes := "The poll has ended."
	if awaitsDeadline(poll) {
		closes = "The closing time is " + officer.FormatTime(poll.Deadline, time.Local) + "."
	}
	text := fmt.Sprintf("%s Members: %d. Struck: %d. Replaced codes: %d. Withdrawals and corrections: %d. Ballots: %d.\n"+
		"The copy knows of no later extension or stop, added or struck member, replaced code, corrected address, withdrawal or correction.",
		closes, poll.Members, poll.Struck, poll.Reissues, poll.Changes, poll.Ballots)
	if e.HasSeal() {
		text += " Nor does it know of any later envelope, cancelled paper, removed clerk or direction by the chair."
	}
	if e.TakesPaper() && poll.Phase > election.Closing {
		text += " Clerks must key every paper again, so sign no earlier file of keyed papers."
	}
	return text
}

// Resume ends the pause of the club in a folder, once its operator confirms that the log is up to date. It can be repeated.
func Resume(ctx context.Context, dir string, asOfficer *node.Identity, confirm func(question string) error) error {
	owed, err := readDuties(dir)
	if err != nil {
		return err
	}
	if owed == (duties{}) {
		return fmt.Errorf("%s holds no club that has gone on from a copy", dir)
	}
	if !owed.Settlement {
		return nil
	}
	poll, err := officer.Timetable(ctx, asOfficer)
	if err != nil {
		return err
	}
	e := asOfficer.Election
	if err := checkDeadline(e, poll, time.Now()); err != nil {
		return err
	}
	if err := confirm(describeCopy(e, poll) + "\nHave you repeated every such step?"); err != nil {
		return err
	}
	return changeDuties(dir, func(d *duties) { d.Settlement = false })
}

// checkDeadline refuses to let a poll close at a time that the officer may have extended since the copy.
func checkDeadline(e *election.Election, poll election.Summary, now time.Time) error {
	if !awaitsDeadline(poll) || now.Unix() < poll.Deadline || !e.Has(election.KindEnd) {
		return nil
	}
	return fmt.Errorf("the copy's closing time, %s, has passed, so members whose ballots were lost could not vote again: "+
		"first run 'hustings officer extend', or 'hustings officer end' to close without them", officer.FormatTime(poll.Deadline, time.Local))
}
