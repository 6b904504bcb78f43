package club

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// Release 6 could go on from an old copy. It then declared a loss, and paused until its operator had repeated what the copy had forgotten.
// Such a club keeps its pause, and goes on answering the receipts of the ballots that it lost.

const (
	dutiesVersion = 1
	dutiesFile    = "restore.json"
	// resumedFile is how Resume tells the running club.
	resumedFile, resumedText = "resumed", "hustings-resumed 1\n"
)

func readDuties(dir string) (logjournal.Duties, error) {
	var file struct {
		Version int `json:"version"`
		logjournal.Duties
	}
	path := filepath.Join(dir, dutiesFile)
	data, err := durable.ReadFile(path, 1<<10)
	if errors.Is(err, fs.ErrNotExist) {
		return file.Duties, nil
	}
	if err != nil {
		return file.Duties, err
	}
	if err := election.RefuseLater(data, dutiesVersion); err != nil {
		return file.Duties, fmt.Errorf("%s: %w", path, err)
	}
	if damaged := json.Unmarshal(data, &file) != nil; damaged || file.Version != dutiesVersion {
		return logjournal.Duties{NewKeys: true, Settlement: true}, nil // To do either again costs only time.
	}
	return file.Duties, nil
}

// beginPause is for a club that release 6 stopped after it had declared a loss, and before it had replaced its keys. It can be repeated.
func (c *club) beginPause(ctx context.Context, phase election.Phase) error {
	if phase >= election.Approved && phase < election.Final {
		err := c.awaitBook(ctx, func(book *registrar.Book) error {
			if err := book.ForgetKeyings(); err != nil || phase > election.Closing {
				return err
			}
			return book.NoteCopy()
		})
		if err != nil {
			return err
		}
	}
	restores, err := c.front.Board.AllEntries(ctx, election.KindRestore)
	if err != nil {
		return err
	}
	return c.amend(ctx, func(s *logjournal.State) { s.Duties.LostKeys = 1 + len(restores) })
}

// awaitOperator returns once the operator has said that the log is up to date.
func (c *club) awaitOperator(ctx context.Context, poll election.Summary) error {
	if poll.Phase < election.Approved {
		return c.end(ctx, "it went on from a copy that was made before the roll was approved, so it cannot know whose any code is")
	}
	if err := c.updateRoll(ctx, poll.Phase); err != nil {
		return err
	}
	if poll.Phase < election.Final && !exists(c.path(resumedFile)) {
		c.Say("The club is paused: nobody can vote, no code goes out, and the poll does not close.\n%s\n"+
			"Keep this running. In %s, repeat those steps, and then run 'hustings club resume --keys keys/officer'.", describeCopy(c.e, poll), c.Dir)
	}
	for poll.Phase < election.Final && !exists(c.path(resumedFile)) {
		if !wait.Sleep(ctx, 250*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return c.amend(ctx, func(s *logjournal.State) { s.Duties.Settlement = false })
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
	head, err := logjournal.ReadNote(filepath.Join(dir, headFile))
	if err != nil {
		return err
	}
	if head.Duties == (logjournal.Duties{}) {
		return fmt.Errorf("%s holds no club that release 6 has paused", dir)
	}
	if !head.Duties.Settlement {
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
	return durable.WriteFile(filepath.Join(dir, resumedFile), []byte(resumedText), 0o600)
}

// checkDeadline refuses to let a poll close at a time that the officer may have extended since the copy.
func checkDeadline(e *election.Election, poll election.Summary, now time.Time) error {
	if !awaitsDeadline(poll) || now.Unix() < poll.Deadline || !e.Has(election.KindEnd) {
		return nil
	}
	return fmt.Errorf("the copy's closing time, %s, has passed, so members whose ballots were lost could not vote again: "+
		"first run 'hustings officer extend', or 'hustings officer end' to close without them", officer.FormatTime(poll.Deadline, time.Local))
}

// hasDeclaredLossOf reports whether the club has already said that a ballot which its log lacks may be missing.
func (c *club) hasDeclaredLossOf(ctx context.Context, ballot *election.Ballot) (bool, error) {
	state := c.state()
	if lastLossIn(state.Risks) == 0 {
		return false, nil
	}
	key, errKey := c.keyOf(ctx, ballot)
	closes, errCloses := c.front.Board.AllEntries(ctx, election.KindClose)
	return key < 0 && state.Duties.LostBranch || key >= 0 && key < state.Duties.LostKeys || len(closes) > 0, errors.Join(errKey, errCloses)
}

// keyOf returns the number of restores that came before a ballot's credential, or -1 if the log lacks its key.
func (c *club) keyOf(ctx context.Context, ballot *election.Ballot) (int, error) {
	first, errKeys := c.front.Board.FirstKeys(ctx)
	restores, err := c.front.Board.AllEntries(ctx, election.KindRestore)
	if err := errors.Join(errKeys, err); err != nil {
		return 0, err
	}
	all := []*election.Keys{first}
	for _, restore := range restores {
		keys, refusal := first.After(restore.(*election.Restore))
		if refusal != nil {
			return 0, refusal
		}
		all = append(all, keys)
	}
	return slices.IndexFunc(all, func(k *election.Keys) bool { return k.CheckBallots([]*election.Ballot{ballot})[0] == nil }), nil
}

// lastLossIn returns when a club last declared a loss, or 0.
func lastLossIn(risks []election.Risk) (at int64) {
	for _, use := range risks {
		if use.Cause == election.RiskCopy {
			at = max(at, use.At)
		}
	}
	return at
}
