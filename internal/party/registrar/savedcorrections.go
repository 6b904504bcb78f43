package registrar

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// No member list has a registrar's corrections, so they are saved outside its folder, for a book that is built again.
// The file has a heading, and then a line of JSON for each member who was corrected.

// savedMember is such a line.
type savedMember struct {
	Row     members.Row   `json:"row"`
	Changes []savedChange `json:"changes"`
	// Recalled is the last version of Slot's code that a change called for. The board may not have it yet.
	Slot     int `json:"slot"`
	Recalled int `json:"recalled"`
}

type savedChange struct {
	Time   int64       `json:"time"`
	Kind   string      `json:"kind"`
	Source int         `json:"source"`
	Detail string      `json:"detail"`
	Clerk  string      `json:"clerk"`
	Was    members.Row `json:"was"`
}

// aboutDetails holds the kinds of event that bear on a member's details, whichever slot they have.
var aboutDetails = []string{string(readdressed), string(corrected), string(unconfirmed), string(confirmed)}

func (b *Book) correctionsHeading() string { return "hustings-corrections 1 " + b.owner() }

// correctedIDs holds the members who were corrected up to the event numbered last.
type correctedIDs struct {
	sync.Mutex
	last int64
	ids  map[string]bool
	// changes counts the events about them.
	changes int
}

// catchUp needs the lock.
func (c *correctedIDs) catchUp(db *store.DB) error {
	last, err := db.EventsOfKinds(c.last, aboutDetails, func(e store.Event) {
		if isCorrection(e) {
			c.ids[e.Was.ID()] = true
			c.changes++
		}
	})
	if err == nil {
		c.last = last
	}
	return err
}

func (c *correctedIDs) read(db *store.DB) ([]string, error) {
	c.Lock()
	defer c.Unlock()
	err := c.catchUp(db)
	return slices.Sorted(maps.Keys(c.ids)), err
}

// CountCorrections returns a number that grows with each correction, by any process.
func (b *Book) CountCorrections() (int, error) {
	b.corrected.Lock()
	defer b.corrected.Unlock()
	err := b.corrected.catchUp(b.db)
	return b.corrected.changes, err
}

// WriteCorrections writes the file for ImportOptions.Corrections.
func (b *Book) WriteCorrections(w io.Writer) error { return b.RewriteCorrections(w, nil) }

// RewriteCorrections is WriteCorrections for a restored book. A member stays as an earlier file has them, until the book corrects them.
func (b *Book) RewriteCorrections(w io.Writer, earlier []byte) error {
	ids, errIDs := b.corrected.read(b.db)
	kept, errKept := b.readCorrections(earlier)
	g, err := b.gaps()
	if err := errors.Join(errIDs, errKept, err); err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	fmt.Fprintln(out, b.correctionsHeading())
	for _, id := range ids {
		m, history, err := b.find(id)
		if errors.Is(err, ErrNoMember) {
			continue // They were dropped before they were published.
		} else if err != nil {
			return err
		}
		isSince := func(e store.Event) bool { return e.N > g.restored && isCorrection(e) }
		if _, wasSaved := kept[members.KeyOf(id)]; wasSaved && !slices.ContainsFunc(history, isSince) {
			continue
		}
		delete(kept, members.KeyOf(id))
		saved := savedMember{Row: m.Row, Slot: m.Slot}
		for _, e := range history {
			if State(e.Kind) == recalled {
				saved.Recalled = e.Number
			}
			if slices.Contains(aboutDetails, e.Kind) {
				saved.Changes = append(saved.Changes, savedChange{e.Time, e.Kind, e.Number, e.Detail, e.Clerk, e.Was})
			}
		}
		if err := json.NewEncoder(out).Encode(saved); err != nil {
			return err
		}
	}
	for _, saved := range kept {
		if err := json.NewEncoder(out).Encode(saved); err != nil {
			return err
		}
	}
	return out.Flush()
}

func isCorrection(e store.Event) bool {
	return slices.Contains(aboutDetails, e.Kind) && source(e.Number) == byCorrection && e.Was != ""
}

// readCorrections returns the members in such a file, which may be empty.
func (b *Book) readCorrections(file []byte) (map[members.Key]savedMember, error) {
	all := map[members.Key]savedMember{}
	if len(file) == 0 {
		return all, nil
	}
	return all, readLines("the file of corrections", bytes.NewReader(file), b.correctionsHeading(), func(_ string, line []byte) error {
		var saved savedMember
		if err := json.Unmarshal(line, &saved); err != nil {
			return fmt.Errorf("the file of corrections is damaged: %w", err)
		}
		all[members.KeyOf(saved.Row.ID())] = saved
		return nil
	})
}

func (s savedMember) history() (events []store.Event) {
	for _, c := range s.Changes {
		events = append(events, store.Event{Time: c.Time, Kind: c.Kind, Number: c.Source, Detail: c.Detail, Clerk: c.Clerk, Was: c.Was})
	}
	return events
}

// correctAgain gives a listed member who is new to the book the corrections that were saved for them.
func (c *comparison) correctAgain(listed members.Listed, saved savedMember) {
	c.histories[listed.Index] = saved.history()
	c.rows[listed.Index] = c.withCorrections(listed, saved.Row, saved.history())
}

// recallLeaver returns the saved details of a member whom the list lacks, and keeps their corrections for their return.
func (c *comparison) recallLeaver(e store.Entry) members.Row {
	saved, wasCorrected := c.saved[members.KeyOf(e.ID())]
	if !wasCorrected {
		return e.Row
	}
	for _, event := range saved.history() {
		event.Slot = e.Slot
		c.change.Events = append(c.change.Events, event)
	}
	m := saved.Row.Member()
	m.Class = e.Class()
	return m.Row()
}

// recallAgain owes the replacement that a saved correction called for, if the lost folder never made it.
func (c *comparison) recallAgain(e store.Entry, saved savedMember) {
	version := c.view.Versions[e.Slot] + 1
	if saved.Slot != e.Slot || saved.Recalled < version || !c.view.hasLiveCode(e.Slot) || c.view.isEnding() {
		return
	}
	c.settlePapers(c.view.member(e, sending{}), exposure{mayHavePaper: c.book.id.Election.TakesPaper()})
	c.recall(e, version)
}

// CheckCorrections fails if a restored book lacks any of the corrections in a file from WriteCorrections, and names those members.
func (b *Book) CheckCorrections(file []byte) error {
	all, err := b.readCorrections(file)
	if err != nil {
		return err
	}
	g, err := b.gaps()
	if err != nil {
		return err
	}
	var lacking []string
	for _, saved := range all {
		m, history, err := b.find(saved.Row.ID())
		if err != nil && !errors.Is(err, ErrNoMember) {
			return err
		}
		if err == nil && saved.isLackedBy(m, history, g) {
			lacking = append(lacking, fmt.Sprintf("%q (%s)", m.ID(), details(saved.Row)))
		}
	}
	if lacking == nil {
		return nil
	}
	slices.Sort(lacking)
	return fmt.Errorf("this folder lacks corrections that were saved beside its backup, so give them to 'hustings roll correct' first:\n  %s", strings.Join(lacking, "\n  "))
}

// isLackedBy reports whether a member has a detail that was corrected, in a book that neither knew of that nor has corrected it since it was restored.
func (s savedMember) isLackedBy(m member, history []store.Event, g gaps) bool {
	known, wanted, present := 0, s.Row.Member(), m.Member()
	for _, e := range history {
		switch {
		case !slices.Contains(aboutDetails, e.Kind):
		case e.N < g.restored:
			known++
		case isCorrection(e):
			was := e.Was.Member()
			keep(&wanted.Name, was.Name != present.Name, present.Name)
			keep(&wanted.Email, was.Email != present.Email, present.Email)
			keep(&wanted.Address, was.Address != present.Address, present.Address)
			keep(&wanted.Language, was.Language != present.Language, present.Language)
			keep(&wanted.NoEmail, was.NoEmail != present.NoEmail, present.NoEmail)
		}
	}
	row, _ := keepCorrections(m.Row, wanted.Row(), s.history())
	return known < len(s.Changes) && row != m.Row
}

// ErrWentBack is the error of a book that lacks a saved correction, though it knows of no restore since.
var ErrWentBack = errors.New("this folder lacks a correction that was saved beside its backup, so it has gone back to a snapshot: " +
	"put back the latest copy, or run 'hustings roll accept-copy'")

// CheckLastCorrection returns ErrWentBack if the book lacks the latest correction in a file from WriteCorrections.
func (b *Book) CheckLastCorrection(file []byte) error {
	all, errFile := b.readCorrections(file)
	g, err := b.gaps()
	if err := errors.Join(errFile, err); err != nil {
		return err
	}
	last := store.Event{Time: g.restoredAt}
	for _, saved := range all {
		for _, e := range saved.history() {
			if isCorrection(e) && e.Time > last.Time {
				last = e
			}
		}
	}
	_, history, err := b.find(last.Was.ID())
	if errors.Is(err, ErrNoMember) {
		return nil // There is none, or its member was dropped before they were published.
	}
	isLast := func(e store.Event) bool { return e.Time == last.Time && e.Was == last.Was }
	if err == nil && !slices.ContainsFunc(history, isLast) {
		return ErrWentBack
	}
	return err
}
