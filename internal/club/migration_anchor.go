package club

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// Releases 5 and 6 had no journal. They noted the latest checkpoint in an anchor outside the folder, the registrar's commits
// beside that, and a copy of both in the backup. A mark in the folder said that there was an anchor. Each of those is a custody in JSON.
// A folder's first start under this release reads them once, and then raises their version so that no earlier release starts.

const (
	custodyVersion, migratedVersion = 1, 2
	anchorFile, markFile, bookFile  = "anchor.json", "custody.json", "book.json"
	maxCustodySize                  = 1 << 20
)

// The states of a custody. It has none if there is no file.
const (
	held   = "held"   // The election runs here.
	left   = "left"   // It has moved away.
	copied = "copied" // 'club move' has filled the folder, and may have yet to close the old one.
	packed = "packed" // That command wrote the folder, which has not started yet.
)

type custody struct {
	Version int              `json:"version"`
	State   string           `json:"state,omitempty"`
	Note    string           `json:"checkpoint,omitempty"`
	Risks   []election.Risk  `json:"risks,omitempty"`
	Commits map[string]int64 `json:"commits,omitempty"`
	// Anchor, in a mark, is the path of the anchor. Born, in an anchor, is the time of birth of the very file that was written.
	Anchor string    `json:"anchor,omitempty"`
	Born   time.Time `json:"born,omitzero"`

	checkpoint record.Checkpoint
	isDamaged  bool
}

func readCustody(path string, e *election.Election) (c custody, err error) {
	data, err := durable.ReadFile(path, maxCustodySize)
	if errors.Is(err, fs.ErrNotExist) {
		return custody{}, nil
	}
	if err != nil {
		return custody{}, err
	}
	if err := election.RefuseLater(data, migratedVersion); err != nil {
		return custody{}, fmt.Errorf("%s: %w", path, err)
	}
	err = json.Unmarshal(data, &c)
	if err == nil && c.Note != "" {
		c.checkpoint, err = record.OpenCheckpoint(e, []byte(c.Note))
	}
	if err != nil || c.Version != migratedVersion && !slices.Contains([]string{held, left, copied, packed}, c.State) {
		return custody{State: held, isDamaged: true}, nil
	}
	return c, nil
}

func (c *club) isMigrated() bool {
	mark, err := readCustody(c.path(markFile), c.e)
	return err == nil && mark.Version == migratedVersion
}

func (c *club) markMigrated() error {
	mark, err := readCustody(c.path(markFile), c.e)
	if err != nil || mark.Version == migratedVersion {
		return err
	}
	raised := custody{Version: migratedVersion}
	if anchor, _ := c.findAnchor(mark); anchor != "" {
		if err := durable.WriteJSON(anchor, raised); err != nil {
			return err
		}
	}
	return durable.WriteJSON(c.path(markFile), raised)
}

// findAnchor returns nothing if there is none. isChosen says that it is where the operator once put it.
func (c *club) findAnchor(mark custody) (path string, isChosen bool) {
	in := func(place string) string { return filepath.Join(place, c.e.ID.String(), anchorFile) }
	dir, _ := filepath.Abs(c.Dir) // The folder has been read.
	usual := []string{in(dir + ".anchor")}
	if journals, homeless := journal.LocalFolder(); homeless == nil {
		usual = slices.Insert(usual, 0, in(filepath.Join(filepath.Dir(journals), "clubs")))
	}
	first := slices.IndexFunc(usual, exists)
	for _, chosen := range []string{mark.Anchor, in(c.Journal)} {
		found, err := os.Stat(chosen)
		if err == nil && !slices.ContainsFunc(usual, func(path string) bool { other, _ := os.Stat(path); return os.SameFile(found, other) }) {
			return chosen, true
		}
	}
	if first < 0 {
		return "", false
	}
	return usual[first], false
}

// isCopy reports whether an anchor may have gone back with its club, as in a backup of a home folder or of a container's volume.
func isCopy(path string, anchor custody) (bool, error) {
	born, errBirth := birthOf(path)
	file, errFile := os.Stat(path)
	if err := errors.Join(errBirth, errFile); err != nil || born.IsZero() {
		return false, err
	}
	if anchor.Born.IsZero() { // Release 5 noted none. A backup keeps the time of writing, which is then before the birth.
		return file.ModTime().Before(born), nil
	}
	return !anchor.Born.Equal(born), nil
}

// A finding says why a folder is not known to be the latest. It is zero if the folder is.
type finding struct {
	why string
	// isProved says that the folder lacks something. isLikely says that it is most likely the latest, so that a question will do.
	isProved, isLikely bool
}

func proved(why string) finding { return finding{why: why, isProved: true} }

// judge compares a folder that has no journal with all that an earlier release noted elsewhere. It changes nothing.
func (c *club) judge(ctx context.Context, log *logstore.Store) (f finding, err error) {
	mark, err := readCustody(c.path(markFile), c.e)
	if err != nil {
		return f, err
	}
	var anchor, book custody
	var anchorIsCopy bool
	path, isChosen := c.findAnchor(mark)
	if path != "" {
		var errBook, errCopy error
		anchor, err = readCustody(path, c.e)
		book, errBook = readCustody(filepath.Join(filepath.Dir(path), bookFile), c.e)
		anchorIsCopy, errCopy = isCopy(path, anchor)
		if err := errors.Join(err, errBook, errCopy); err != nil {
			return f, err
		}
		if anchor.Version == migratedVersion {
			return f, errUpgraded
		}
		if exists(filepath.Join(filepath.Dir(path), declaredFile)) {
			return proved("the election already has a result"), nil
		}
	}
	anchor.Commits = book.Commits
	if f, err := c.findProof(ctx, log, anchor); f.isProved || err != nil {
		return f, err
	}
	anchorIsCopy = anchorIsCopy && !isChosen
	switch {
	case anchor.isDamaged || book.isDamaged:
		f.why = "its anchor, in " + filepath.Dir(path) + ", is damaged"
	case mark.State == left || mark.State != packed && anchor.State == left:
		f.why = "the election has moved away with 'hustings club move', and goes on in the folder which that wrote"
	case mark.State == copied:
		f.why = "the 'hustings club move' that wrote it did not finish"
	case anchorIsCopy:
		f = finding{why: "its anchor, " + path + ", is itself a copy", isLikely: anchor.Born.IsZero()} // Release 5 could be moved in that way.
	case mark.State == held && path == "":
		f.why = "its anchor is not on this machine, or not this user's"
	case mark.State == packed:
		f = finding{why: "'hustings club move' wrote it, and another copy of it may have run since", isLikely: true}
	case mark.State == "" && path == "" && treeOf(log).N > 0:
		f = finding{why: "it is from a release that kept no anchor", isLikely: true}
	}
	return f, nil
}

// findProof looks for something that the anchor, the issuer or the backup has noted, and that the folder lacks.
func (c *club) findProof(ctx context.Context, log *logstore.Store, anchor custody) (f finding, err error) {
	var own custody
	var errRisks error
	own.Risks, errRisks = c.ledger().Uses()
	own.Commits, err = registrar.Commits(c.keyDir(election.Registrar), c.e)
	if err := errors.Join(err, errRisks); err != nil {
		return f, err
	}
	trace, err := askBackup(ctx, c, func(folder string) (custody, error) { return readCustody(filepath.Join(folder, anchorFile), c.e) })
	if err != nil {
		c.warnOfBackup(ctx, err)
	}
	if trace.isOutdatedBy(own) {
		trace = custody{}
	}
	for _, noted := range []struct {
		by string
		custody
	}{{"its anchor", anchor}, {"its issuer's key folder", custody{checkpoint: c.issuerHead()}}, {"the backup in " + c.Backup, trace}} {
		holds, err := logHolds(log, noted.checkpoint.Tree)
		if err != nil {
			return f, err
		}
		if !holds || len(without(noted.Risks, own.Risks)) > 0 || isBehind(own.Commits, noted.Commits) {
			return proved(noted.by + " shows that the election has gone on since"), nil
		}
	}
	return c.findProofInBackup(ctx, log)
}

// isOutdatedBy reports whether a folder has declared a loss since a trace's history last moved or declared one.
func (c custody) isOutdatedBy(own custody) bool {
	declaredAt := lastLossIn(without(own.Risks, c.Risks))
	return declaredAt > 0 && !slices.ContainsFunc(without(c.Risks, own.Risks), func(use election.Risk) bool { return use.At >= declaredAt })
}

// isBehind passes over a count that is missing, which the registrar reports.
func isBehind(commits, noted map[string]int64) bool {
	for name, count := range commits {
		if count < noted[name] {
			return true
		}
	}
	return false
}

func without(all, some []election.Risk) []election.Risk {
	return slices.DeleteFunc(slices.Clone(all), func(use election.Risk) bool { return slices.Contains(some, use) })
}

// earlierState returns what a folder without a journal knows beside its log.
func (c *club) earlierState() (state logjournal.State, err error) {
	var errRisks error
	state.Risks, errRisks = c.ledger().Uses()
	state.Duties, err = readDuties(c.Dir)
	state.NeedsVisit = exists(c.path(visitedFile))
	return state, errors.Join(err, errRisks)
}
