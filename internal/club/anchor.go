package club

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

// A club has no other machine to remember its log, so it keeps its latest checkpoint in an anchor: a file outside its folder.
// A mark inside the folder says that there must be one. Both are a custody in JSON.

const (
	custodyVersion       = 1
	anchorFile, markFile = "anchor.json", "custody.json"
	// maxCustodySize has room for a checkpoint and thousands of risks.
	maxCustodySize = 1 << 20
)

// A custodyState says whether an election is held here.
type custodyState string

const (
	absent custodyState = ""       // There is no file. A folder with no mark is new, or an earlier release's.
	held   custodyState = "held"   // The election runs here.
	left   custodyState = "left"   // It has moved away.
	copied custodyState = "copied" // Move has filled the folder, and may have yet to close the old one.
	packed custodyState = "packed" // The folder was written by Move, and has not started yet.
)

type custody struct {
	Version int          `json:"version"`
	State   custodyState `json:"state"`
	// Note is that of the latest checkpoint, if any, in an anchor and in a copied or packed folder.
	Note string `json:"checkpoint,omitempty"`
	// Risks, in an anchor, lists the risks that were accepted. A copy of the folder from before them has no word of them.
	Risks []election.Risk `json:"risks,omitempty"`
	// Commits, in the book's note and in a trace, counts the changes to the registrar's book, many of which the log does not show.
	Commits map[string]int64 `json:"commits,omitempty"`
	// Anchor, in the mark of a folder that is held, is the path of its anchor.
	Anchor string `json:"anchor,omitempty"`
	// Born, in an anchor, is the time of birth of the very file that was written.
	Born time.Time `json:"born,omitzero"`

	checkpoint record.Checkpoint
}

// errDamaged marks a custody that cannot be understood.
var errDamaged = errors.New("is damaged")

// errCopy marks an anchor that may have gone back with its club.
var errCopy = errors.New("is itself a copy")

func readCustody(path string, e *election.Election) (c custody, err error) {
	data, err := durable.ReadFile(path, maxCustodySize)
	if errors.Is(err, fs.ErrNotExist) {
		return custody{}, nil
	}
	if err != nil {
		return custody{}, err
	}
	err = json.Unmarshal(data, &c)
	if c.Version > custodyVersion {
		return custody{}, fmt.Errorf("%s has version %d, and this release reads version %d: use a later release", path, c.Version, custodyVersion)
	}
	if err == nil && c.Note != "" {
		c.checkpoint, err = record.OpenCheckpoint(e, []byte(c.Note))
	}
	if err != nil || !slices.Contains([]custodyState{held, left, copied, packed}, c.State) {
		return custody{}, fmt.Errorf("%s %w", path, errDamaged)
	}
	return c, nil
}

func writeMark(dir string, state custodyState, c record.Checkpoint) error {
	return custody{State: state, Note: string(c.Note)}.write(filepath.Join(dir, markFile))
}

func (c custody) write(path string) error {
	c.Version = custodyVersion
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

// anchor is an election's anchor, which no other process can open until it is closed.
type anchor struct {
	lock io.Closer
	// mu guards the rest while the nodes run.
	mu sync.Mutex
	custody
	path string
	// damage is why the file counts as absent, if it exists.
	damage error
}

// openAnchor opens the anchor of the election in a folder, or makes room for one. chosen is the operator's place for anchors, if any.
func openAnchor(dir, chosen string, e *election.Election) (*anchor, error) {
	places, err := anchorPlaces(dir, chosen)
	if err != nil {
		return nil, err
	}
	// An anchor that exists is the one that counts, also if an earlier place has become usable since.
	for _, place := range places {
		if _, err := os.Stat(filepath.Join(place, e.ID.String(), anchorFile)); err == nil {
			places = []string{place}
			break
		}
	}
	var failures error
	for _, place := range places {
		a := &anchor{path: filepath.Join(place, e.ID.String(), anchorFile)}
		a.lock, err = durable.Lock(filepath.Dir(a.path))
		if errors.Is(err, durable.ErrLocked) {
			return nil, errors.New("this election is running from another copy of its folder: stop that one, and go on from it")
		}
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		if err := a.read(e, chosen != ""); err != nil {
			return nil, errors.Join(err, a.Close())
		}
		return a, nil
	}
	return nil, errors.Join(fmt.Errorf("a club keeps its anchor outside %s: name a folder that it can write to with --anchor", dir), failures)
}

// Close lets another process open the anchor.
func (a *anchor) Close() error { return a.lock.Close() }

// read loads the anchor. In a place that the operator has not chosen, a copy of an anchor shows nothing: it
// may have gone back with the club's folder, as in a copy of a home folder or of a container's volume.
func (a *anchor) read(e *election.Election, chosen bool) (err error) {
	a.custody, err = readCustody(a.path, e)
	if errors.Is(err, errDamaged) {
		a.damage = err
		return nil
	}
	if err != nil || chosen || a.State == absent {
		return err
	}
	isCopy, err := a.isCopy()
	if isCopy {
		a.damage = fmt.Errorf("its anchor, %s, %w", a.path, errCopy)
	}
	return err
}

func (a *anchor) isCopy() (bool, error) {
	born, errBirth := birthOf(a.path)
	file, errFile := os.Stat(a.path)
	if err := errors.Join(errBirth, errFile); err != nil || born.IsZero() {
		return false, err
	}
	if a.Born.IsZero() { // Release 5 noted none. A backup keeps the time of writing, which is then before the birth.
		return file.ModTime().Before(born), nil
	}
	return !a.Born.Equal(born), nil
}

// anchorPlaces lists where a folder's anchor may be, best first. The user's state folder is not copied with a club's, whereas
// the place beside the folder may be. That one is for a service or a script that has no home to write to.
func anchorPlaces(dir, chosen string) (places []string, err error) {
	dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	candidates := []string{chosen}
	if chosen == "" {
		candidates = append(userPlace(), dir+".anchor")
	}
	for _, place := range candidates {
		place, err = filepath.Abs(place)
		if err != nil {
			return nil, err
		}
		if !within(dir, place) {
			places = append(places, place)
		}
	}
	return places, nil
}

// userPlace returns the folder for anchors in the user's state folder, if there is one.
func userPlace() []string {
	state := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(state) {
		home, err := os.UserHomeDir()
		if err != nil {
			return nil
		}
		state = filepath.Join(home, ".local", "state")
	}
	return []string{filepath.Join(state, "hustings", "clubs")}
}

// within reports whether path is dir, or lies below it. Both are absolute.
func within(dir, path string) bool {
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

func (a *anchor) set(state custodyState, c record.Checkpoint) error {
	next := custody{Version: custodyVersion, State: state, Note: string(c.Note), Risks: a.Risks}
	if err := a.regainFolder(); err != nil {
		return err
	}
	err := durable.WriteStream(a.path, 0o600, func(file io.Writer) (err error) {
		next.Born, err = birthOf(file.(*os.File).Name())
		return errors.Join(err, json.NewEncoder(file).Encode(next))
	})
	if err != nil {
		return fmt.Errorf("the club gives no receipt that its anchor does not cover: %w", err)
	}
	a.State = state
	a.checkpoint = c
	return nil
}

// regainFolder makes and locks the anchor's folder again, if it was deleted. A club that runs knows that it is the latest.
func (a *anchor) regainFolder() error {
	dir := filepath.Dir(a.path)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	lost := a.lock
	a.lock = lock
	return lost.Close()
}

// refresh notes the book's commits, and writes the anchor again if it was deleted.
func (a *anchor) refresh(commits map[string]int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, err := os.Stat(a.path)
	if err != nil {
		err = a.set(held, a.checkpoint)
	}
	if _, unnoted := os.Stat(bookNoteOf(a.path)); err == nil && (unnoted != nil || !maps.Equal(a.Commits, commits)) {
		a.Commits = commits
		err = noteCommits(a.path, commits)
	}
	return err
}

// trace returns the anchor's copy for the backup.
func (a *anchor) trace() custody {
	a.mu.Lock()
	defer a.mu.Unlock()
	return custody{State: held, Note: string(a.checkpoint.Note), Risks: a.Risks, Commits: a.Commits, checkpoint: a.checkpoint}
}

// advance makes a checkpoint durable in the anchor, unless that covers it already.
func (a *anchor) advance(c record.Checkpoint) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.N <= a.checkpoint.N {
		return nil
	}
	return a.set(held, c)
}
