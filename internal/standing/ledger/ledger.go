// Package ledger keeps what a group has agreed to and done under its charters. Every fact is in the group's journal
// before anyone hears of it, so the group's key and the journal's locator rebuild all the rest.
//
// The daemon and the operator's commands share no other channel. Each reads to the journal's end, decides, and appends.
// Only one append at a position succeeds, so every decision has seen all the facts before it.
package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

const (
	factVersion = 1
	locatorFile = "group.journal"
	folderFile  = "group.json"
	// ElectionsFolder is where a group's folder has the data of the elections that are under way.
	ElectionsFolder = "elections"
	// BackupSuffix names the sealed locator that lies beside the key's backup.
	BackupSuffix = ".journal"
)

// A Fact is one segment of the journal. Each field that is set changes the State.
type Fact struct {
	Version int    `json:"version"`
	Charter []byte `json:"charter,omitempty"`
	// Machine names the one folder that may run the group's server from now on.
	Machine string `json:"machine,omitempty"`
	// Run names a start of that server. Any earlier one then stops, though it runs in a copy of the same folder.
	Run string `json:"run,omitempty"`
	// List is a registrar's member list, and Source the hash of the file that it came from.
	List    *Sealed              `json:"list,omitempty"`
	Source  election.Hash        `json:"source,omitzero"`
	Revoked *groupapi.Revocation `json:"revoked,omitempty"`
	People  []byte               `json:"people,omitempty"`
	// Call begins the Case with a Name, and Progress replaces that case's.
	Name     string        `json:"name,omitempty"`
	Call     *charter.Call `json:"call,omitempty"`
	Progress *Progress     `json:"progress,omitempty"`
}

// Sealed is the locator of a further journal of the group's, which holds something that must later be erased.
type Sealed []byte

// Progress is what the group has done about a call.
type Progress struct {
	Verdict charter.Verdict `json:"verdict"`
	Reason  string          `json:"reason,omitempty"`
	// Acceptances holds every group's, once the group has them all. Only then do its nodes run.
	Acceptances []charter.Decision `json:"acceptances,omitempty"`
	// Secrets holds the mixer's fresh secret and its pins, and Roll the registrar's book.
	Secrets Sealed `json:"secrets,omitempty"`
	Roll    Sealed `json:"roll,omitempty"`
	// Record holds a club's finished record, of which no other group has a copy.
	Record Sealed `json:"record,omitempty"`
	// Phase is the latest of Approved, Voting and Final that the election is known to have reached.
	Phase election.Phase `json:"phase,omitzero"`
	// Ended is when the group saw the result, or gave the election up.
	Ended int64 `json:"ended,omitempty"`
	// Adjournment is the entry that ended a meeting, for phones that were asleep then.
	Adjournment []byte `json:"adjournment,omitempty"`
	// Cleared says that the nodes' secrets and data are gone, and Erased that the roll is too.
	Cleared bool `json:"cleared,omitempty"`
	Erased  bool `json:"erased,omitempty"`
}

// A Case is a call that the group has taken.
type Case struct {
	*charter.Called
	Progress
}

// State is the sum of the facts. It must not be changed.
type State struct {
	// Charters has the present one last.
	Charters     []*charter.Charter
	Machine, Run string
	// Lists holds a registrar's member lists, and Sources their files' hashes. All lists but the last are to be erased.
	Lists   []Sealed
	Sources []election.Hash
	Revoked []groupapi.Revocation
	People  [][]byte
	Cases   map[string]Case
}

// Charter returns the one under which the group takes calls.
func (s *State) Charter() *charter.Charter { return s.Charters[len(s.Charters)-1] }

// Under returns the group's charter that has an identity, or else its present one.
func (s *State) Under(id election.Hash) *charter.Charter {
	if i := slices.IndexFunc(s.Charters, func(c *charter.Charter) bool { return c.ID == id }); i >= 0 {
		return s.Charters[i]
	}
	return s.Charter()
}

func (s *State) apply(data []byte) error {
	var f Fact
	if err := errors.Join(election.RefuseLater(data, factVersion), json.Unmarshal(data, &f)); err != nil {
		return err
	}
	if f.Charter != nil {
		c, err := charter.Load(f.Charter, true)
		if err != nil {
			return err
		}
		s.Charters = append(slices.Clip(s.Charters), c)
	}
	s.Machine, s.Run = cmp.Or(f.Machine, s.Machine), cmp.Or(f.Run, s.Run)
	if f.List != nil {
		s.Lists, s.Sources = append(slices.Clip(s.Lists), *f.List), append(slices.Clip(s.Sources), f.Source)
	}
	if f.People != nil {
		s.People = append(slices.Clip(s.People), f.People)
	}
	if f.Revoked != nil {
		s.Revoked = append(slices.Clip(s.Revoked), *f.Revoked)
	}
	if f.Progress == nil {
		return nil
	}
	called := s.Cases[f.Name].Called
	if f.Call != nil {
		var err error
		if called, err = s.Under(f.Call.Charter).Open(*f.Call); err != nil {
			return err
		}
	}
	s.Cases[f.Name] = Case{called, *f.Progress}
	return nil
}

// folder is what a group's folder notes for itself.
type folder struct {
	Machine string `json:"machine"`
	// Reached is a position that the journal must lead through.
	Reached journal.Position `json:"reached"`
}

// A Ledger is a group's open folder. It is safe for concurrent use, and needs no closing.
type Ledger struct {
	Dir string
	// Key is the group's one secret, from which the key of each role derives.
	Key *partykey.Key

	machine string
	journal *journal.Journal
	state   wait.Value[*State]
	mu      sync.Mutex // held while the journal is read or written
	at      journal.Position
	// decisions has the latest that was signed for each call, by its ID, since every group asks for it again and again.
	decisions sync.Map
}

// ErrNoGroup says that a folder is not a group's.
var ErrNoGroup = errors.New("no group has joined a charter in this folder")

// ErrNeverJoined says that a journal has no charter.
var ErrNeverJoined = errors.New("the group never finished joining: give its invitation to 'hustings group join' here")

// ErrMoved stops a folder whose group has been restored elsewhere.
var ErrMoved = errors.New("the group has been restored in another folder, so this one must not run: delete it")

// Open reads a group's folder and its whole journal.
func Open(ctx context.Context, dir string) (*Ledger, error) {
	own, err := setup.ReadStored[folder](filepath.Join(dir, folderFile), "restore the group in an empty folder")
	if err != nil {
		return nil, err
	} else if own.Machine == "" {
		return nil, ErrNoGroup
	}
	l, err := read(ctx, dir, own)
	if err == nil && l.State().Machine != own.Machine {
		return nil, ErrMoved
	}
	return l, err
}

func read(ctx context.Context, dir string, own folder) (l *Ledger, err error) {
	l = &Ledger{Dir: dir, machine: own.Machine}
	l.state.Set(&State{Cases: map[string]Case{}})
	files := setup.FilesIn(dir)
	if l.Key, err = partykey.Load(files.KeyDir); err != nil {
		return nil, err
	}
	if l.journal, err = journal.OpenFile(ctx, filepath.Join(files.KeyDir, locatorFile)); err != nil {
		return nil, err
	}
	if _, err := l.journal.Check(ctx, own.Reached); err != nil {
		return nil, err
	}
	return l, l.catchUp(ctx)
}

// Begin gives the key in a folder a journal in a place, unless it has one, and puts its locator beside the key's backup.
func Begin(ctx context.Context, dir string, key *partykey.Key, place journal.Place, backup string) error {
	path := filepath.Join(setup.FilesIn(dir).KeyDir, locatorFile)
	locator, err := journal.ReadLocator(path)
	if errors.Is(err, fs.ErrNotExist) {
		var j *journal.Journal
		if j, err = journal.Create(ctx, place, fmt.Sprintf("group-%.16s", election.Hash(key.Card().SigningKey))); err == nil {
			locator = j.Locator()
			err = locator.Write(path)
		}
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(backup+BackupSuffix, locator.Seal(sealing(key)), 0o600)
}

// Adopt makes a charter the group's present one, in a folder that Begin has prepared.
func Adopt(ctx context.Context, dir string, c *charter.Charter) error {
	l, err := Open(ctx, dir)
	if errors.Is(err, ErrNoGroup) {
		l, err = read(ctx, dir, folder{Machine: rand.Text()})
	}
	if err != nil {
		return err
	}
	return l.Change(ctx, func(s *State) (*Fact, error) {
		i := slices.IndexFunc(s.Charters, func(old *charter.Charter) bool { return old.ID == c.ID })
		switch {
		case i < 0:
			return &Fact{Charter: c.Bytes, Machine: l.machine}, nil
		case i < len(s.Charters)-1:
			return nil, errors.New("the group has since joined a later charter")
		}
		return &Fact{Machine: l.machine}, nil
	})
}

// Restore makes a folder the group's, from its key and the locator beside its backup. Any earlier folder then stops.
// place, if not nil, is where the journal now lies.
func Restore(ctx context.Context, dir string, key *partykey.Key, backup string, place *journal.Place) (*Ledger, error) {
	sealed, err := durable.ReadFile(backup+BackupSuffix, 1<<20)
	if err != nil {
		return nil, fmt.Errorf("the journal's place and key must lie beside the backup: %w", err)
	}
	locator, err := journal.Unseal(sealed, sealing(key))
	if err != nil {
		return nil, err
	}
	if place != nil {
		locator.Place = *place
	}
	keys := setup.FilesIn(dir).KeyDir
	if err := key.SaveOnce(keys); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, folderFile)); err == nil {
		return nil, errors.New("this folder is a group's already: use an empty one")
	}
	if err := locator.Write(filepath.Join(keys, locatorFile)); err != nil {
		return nil, err
	}
	l, err := read(ctx, dir, folder{Machine: rand.Text()})
	if err != nil {
		return nil, err
	} else if len(l.State().Charters) == 0 {
		return nil, ErrNeverJoined
	}
	return l, l.Change(ctx, func(*State) (*Fact, error) { return &Fact{Machine: l.machine}, nil })
}

func sealing(key *partykey.Key) [32]byte { return key.Secret(election.Hash{}, "group journal") }

// State returns the facts as they were last read.
func (l *Ledger) State() *State { return l.state.Load() }

// Watch is State, with a channel that closes at the next fact.
func (l *Ledger) Watch() (*State, <-chan struct{}) { return l.state.Watch() }

// CatchUp reads what other processes have added. It returns ErrMoved once another folder has taken this one's place.
func (l *Ledger) CatchUp(ctx context.Context) error {
	return l.Change(ctx, func(*State) (*Fact, error) { return nil, nil })
}

func (l *Ledger) catchUp(ctx context.Context) (err error) {
	var next *State
	l.at, err = l.journal.Read(ctx, l.at, func(s journal.Segment) error {
		if next == nil {
			next = new(*l.State())
			next.Cases = maps.Clone(next.Cases)
		}
		return next.apply(s.Data)
	})
	if next != nil {
		l.state.Set(next)
	}
	return err
}

// Change appends the fact, if any, that decide draws from the latest state. It may call decide again.
func (l *Ledger) Change(ctx context.Context, decide func(*State) (*Fact, error)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		if err := l.catchUp(ctx); err != nil {
			return err
		}
		fact, err := decide(l.State())
		if l.State().Machine != l.machine && (fact == nil || fact.Machine == "") {
			return ErrMoved
		} else if err != nil || fact == nil {
			return err
		}
		fact.Version = factVersion
		data, err := json.Marshal(fact)
		if err != nil {
			return err
		}
		reached, err := l.journal.Append(ctx, l.at, data, journal.Bulk{})
		if errors.Is(err, journal.ErrFenced) {
			continue
		} else if err != nil {
			return err
		}
		return errors.Join(l.catchUp(ctx), setup.WriteStored(filepath.Join(l.Dir, folderFile), folder{l.machine, reached}, 0o600))
	}
}

// Update changes the progress of the case with a name.
func (l *Ledger) Update(ctx context.Context, name string, change func(*Case) error) error {
	return l.Change(ctx, func(s *State) (*Fact, error) {
		c, found := s.Cases[name]
		if !found {
			return nil, fmt.Errorf("this group has no call named %.80q: 'hustings group calls' lists them", name)
		}
		err := change(&c)
		return &Fact{Name: name, Progress: &c.Progress}, err
	})
}

// Place is that of the group's journals.
func (l *Ledger) Place() journal.Place {
	place := l.journal.Locator().Place
	place.Local = false // Their locators are in this journal, and need no copy beside them.
	return place
}

// NewJournal begins a further journal, whose name ends in a word.
func (l *Ledger) NewJournal(ctx context.Context, word string) (*journal.Journal, Sealed, error) {
	j, err := journal.Create(ctx, l.Place(), fmt.Sprintf("%s-%s-%.8s", l.journal.Locator().Name, word, strings.ToLower(rand.Text())))
	if err != nil {
		return nil, nil, err
	}
	return j, l.Seal(j.Locator()), nil
}

// Seal returns a locator as a fact holds it.
func (l *Ledger) Seal(locator journal.Locator) Sealed { return locator.Seal(sealing(l.Key)) }

// Locate returns the locator that a fact holds.
func (l *Ledger) Locate(sealed Sealed) (journal.Locator, error) {
	locator, err := journal.Unseal(sealed, sealing(l.Key))
	locator.Place = l.Place()
	return locator, err
}

// Erase destroys a further journal, if there is one. It can be repeated.
func (l *Ledger) Erase(ctx context.Context, sealed Sealed) error {
	if sealed == nil {
		return nil
	}
	locator, err := l.Locate(sealed)
	if err != nil {
		return err
	}
	return journal.Erase(ctx, locator)
}
