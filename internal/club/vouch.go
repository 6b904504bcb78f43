package club

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board"
	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/issuer"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
)

// A club with no journal to go by can go on if its operator vouches that its folder is the latest. The operator may be wrong, and a
// member may then hold a credential whose claim the log lacks. So the club first logs a restore entry, which replaces the credential keys.
// Until then it is paused. It runs only its replica, so nothing is signed, mailed, closed or decrypted.

var errPaused = remote.Problemf(remote.Busy, "the club has gone on from a copy, and is paused")

func newRisk(cause election.RiskCause, entries int64) election.Risk {
	return election.Risk{Party: election.Party{Role: election.Board}, Cause: cause, At: time.Now().Unix(), Entries: entries}
}

// vouch asks for the operator's word, and adds to a state what follows from it.
func (c *club) vouch(state *logjournal.State, log *logstore.Store, why string) error {
	if err := c.checkRestorable(log); err != nil {
		return err
	}
	err := c.Confirm(fmt.Sprintf("Nothing shows that %s is the latest copy of the election, since %s.\n"+
		"Is it the latest? The declaration will give your word that it was.", c.Dir, why))
	if err != nil {
		return err
	}
	state.Duties.NewKeys = true
	state.Risks = append(slices.Clip(state.Risks), newRisk(election.RiskStated, treeOf(log).N))
	return nil
}

// checkRestorable refuses a log that would need a restore entry with more keys than fit in one. A club that owed it could never start again.
func (c *club) checkRestorable(log *logstore.Store) error {
	if len(c.e.Classes) <= election.MaxRestoredClasses {
		return nil
	}
	const atOnce = 4096
	needsKeys := false
	for from, size := int64(0), treeOf(log).N; from < size; from += atOnce {
		entries, err := log.Entries(from, min(from+atOnce, size))
		if err != nil {
			return err
		}
		for _, raw := range entries {
			kind := election.Kind(raw[0])
			needsKeys = kind == election.KindApprove || needsKeys && kind != election.KindClose
		}
	}
	if needsKeys {
		return fmt.Errorf("during its poll, a club of more than %d classes can go on only with its journal. Nothing has been changed: "+
			"attach the journal's storage, or hold the election again with 'hustings club rerun'", election.MaxRestoredClasses)
	}
	return nil
}

// bestLog opens the longer of the folder's log and its spare, for a new base. It returns nil if there is neither.
func (c *club) bestLog() (best *logstore.Store, err error) {
	for _, name := range []string{logstore.FileName, board.SpareLogFile} {
		log, unread := c.readLog(name)
		switch {
		case errors.Is(unread, fs.ErrNotExist):
		case unread != nil:
			err = errors.Join(err, unread)
		case best == nil:
			best = log
		case treeOf(log).N > treeOf(best).N:
			err = best.Close()
			best = log
		default:
			err = log.Close()
		}
	}
	if best != nil {
		return best, nil
	}
	return nil, err
}

// logHolds is logjournal.Holds for a log that may be nil.
func logHolds(log *logstore.Store, tree tlog.Tree) (bool, error) {
	if log == nil {
		return tree.N == 0, nil
	}
	return logjournal.Holds(log, tree)
}

// settle does what a paused club owes, and then has the nodes start afresh.
func (c *club) settle(ctx context.Context, owed logjournal.Duties) error {
	poll, err := officer.Timetable(ctx, c.ids[election.Officer])
	if err != nil {
		return err
	}
	if owed.NewKeys && owed.Settlement {
		if err := c.beginPause(ctx, poll.Phase); err != nil {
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

// replaceKeys voids what another copy gave out, and puts the risk on the record. A poll of a version with no restore entry takes no more votes.
func (c *club) replaceKeys(ctx context.Context, phase election.Phase) error {
	if phase >= election.Approved && phase <= election.Closing && c.e.Has(election.KindRestore) {
		if err := issuer.ReplaceKeys(ctx, c.ids[election.Issuer]); err != nil {
			return err
		}
	}
	if phase != election.Unstarted {
		if err := c.ledger().Log(ctx, c.front); err != nil {
			return err
		}
	}
	return c.amend(ctx, func(s *logjournal.State) { s.Duties.NewKeys = false })
}
