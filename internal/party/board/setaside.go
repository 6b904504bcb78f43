package board

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"hustings/internal/party/board/consensus/core"
	"hustings/internal/party/board/counting"
	"hustings/internal/party/board/health"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/board/notary"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

const (
	liarsVersion = 1
	maxLiarsSize = 4 << 10
)

// liars is what a replica must remember of lying leaders, also when it sets its log aside.
type liars struct {
	Version int `json:"version"`
	// Barred holds the indexes of the replicas that may never lead.
	Barred []int `json:"barred"`
	// Term is the lowest term in which the replica may go on, after its branch has lost a split.
	Term uint64 `json:"term"`
}

// loadLiars takes a damaged file for a lost one. The other replicas say again who is barred.
func (r *replica) loadLiars() error {
	data, err := durable.ReadFile(r.path(liarsFile), maxLiarsSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := election.RefuseLater(data, liarsVersion); err != nil {
		return fmt.Errorf("%s: %w", r.path(liarsFile), err)
	}
	if err := json.Unmarshal(data, &r.liars); err != nil || r.liars.Version != liarsVersion {
		r.liars = liars{}
		r.log.Warn("the list of barred replicas is damaged, so the replica starts without it", "file", r.path(liarsFile), "error", err)
	}
	return nil
}

func (r *replica) saveLiars() error {
	r.liars.Version = liarsVersion
	data, err := json.Marshal(r.liars)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.path(liarsFile), data, 0o600)
}

// noteBarred stores the list of barred replicas if it has changed.
func (r *replica) noteBarred(barred []int) error {
	if slices.Equal(barred, r.liars.Barred) {
		return nil
	}
	for _, replica := range barred {
		if !slices.Contains(r.liars.Barred, replica) {
			r.log.Error("a replica gave the others different entries while it led, and is barred from leading", "party", health.Replica(replica))
		}
	}
	r.liars.Barred = barred
	return r.saveLiars()
}

// setAsideFor looks at why the replica stopped. If its log is on a branch that has
// lost, it moves the log away as evidence, and returns node.ErrRestart.
//
// It first writes the winning checkpoint or term, so that a crash at any later step is safe.
// The new log begins as the part
// of the old one that is known to stand, so that little must be fetched again.
func (r *replica) setAsideFor(cause error) error {
	var err error
	if aside, ok := errors.AsType[*notary.SetAside](cause); ok {
		err = durable.WriteFile(r.path(record.CheckpointFile), aside.Standing.Note(r.e), 0o600)
	} else if losing, ok := errors.AsType[*core.LosingBranchError](cause); ok {
		r.liars.Term = losing.Term
		err = r.saveLiars()
	} else {
		return cause
	}
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(r.node.DataDir, setAsidePrefix)
	if err != nil {
		return err
	}
	for _, name := range []string{consensusDir, logFile, counting.ResultFile} {
		if err := os.Rename(r.path(name), filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(durable.SyncDir(dir), durable.SyncDir(r.node.DataDir)); err != nil {
		return err
	}
	kept, unchecked := r.notary.LastStanding(), r.unchecked.Load()
	if kept.N > 0 {
		if err := r.store.WritePrefix(r.path(logFile), r.e.ID, logstore.Commit{Tree: kept.Tree, Mark: logstore.Mark{
			Index: kept.Position.Index, Term: kept.Position.Term, UncheckedFrom: unchecked.from, UncheckedTo: unchecked.to,
		}}); err != nil {
			return err
		}
	}
	r.log.Error("set the log aside as evidence, and will fetch the board's from the other replicas", "folder", dir, "kept_entries", kept.N, "cause", cause)
	return node.ErrRestart
}
