package desk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/setup/officerpage"
	"hustings/internal/standing/caller"
	"hustings/internal/util/durable"
	"hustings/internal/util/tomledit"
)

const (
	electionFile = "election.toml"
	// maxDrafts bounds those of one office that have not been called.
	maxDrafts = 20
)

// A draft is a folder with an election file, and the files that it names. Its id begins with its office's.
type draft struct {
	desk    *Desk
	id      string
	officer *caller.Officer
}

var draftID = regexp.MustCompile(`^([a-z0-9-]+)\.[a-z2-7]{8}$`)

func (d *Desk) draft(id string, p person) (draft, error) {
	if parts := draftID.FindStringSubmatch(id); parts != nil && p.holds(parts[1]) && d.officers[parts[1]] != nil {
		dr := draft{d, id, d.officers[parts[1]]}
		if _, err := os.Stat(dr.file()); err == nil {
			return dr, nil
		}
	}
	return draft{}, errors.New("your offices have no such draft")
}

func (dr draft) dir() string  { return dr.desk.path(draftsFolder, dr.id) }
func (dr draft) file() string { return filepath.Join(dr.dir(), electionFile) }

// uncalled returns a person's drafts that have no call, or only refused ones.
func (d *Desk) uncalled(p person) (drafts []draft, err error) {
	called := d.standingCalls()
	folders, err := os.ReadDir(d.path(draftsFolder))
	for _, folder := range folders {
		if dr, err := d.draft(folder.Name(), p); err == nil && called[dr.id] == nil {
			drafts = append(drafts, dr)
		}
	}
	return drafts, err
}

// standingCalls returns the calls that have not been refused, by their drafts.
func (d *Desk) standingCalls() map[string]*call {
	called := map[string]*call{}
	for _, c := range d.all() {
		if n := c.read(); n.Refusal == "" {
			called[n.Draft] = c
		}
	}
	return called
}

// A wish is for a new draft. From, if not empty, is a draft to copy with new times.
type wish struct {
	Office  string `json:"office"`
	Zone    string `json:"zone"`
	From    string `json:"from"`
	Meeting bool   `json:"meeting"`
}

func (d *Desk) newDraft(_ context.Context, p person, w wish) (string, error) {
	d.drafting.Lock()
	defer d.drafting.Unlock()
	office, _ := d.charter.Office(w.Office)
	if d.officers[w.Office] == nil || !p.holds(w.Office) {
		return "", errors.New("you do not hold that office")
	}
	if drafts, err := d.uncalled(person{Offices: []string{w.Office}}); err != nil {
		return "", err
	} else if len(drafts) >= maxDrafts {
		return "", fmt.Errorf("an office has at most %d drafts: delete one first", maxDrafts)
	}
	dr := draft{d, w.Office + "." + strings.ToLower(rand.Text()[:8]), d.officers[w.Office]}
	text := officer.Blank
	if w.Meeting {
		text = officer.BlankMeeting
	} else if w.From != "" {
		from, err := d.draft(w.From, p)
		if err != nil {
			return "", err
		}
		copied, err := os.ReadFile(from.file())
		if err = errors.Join(err, os.CopyFS(dr.dir(), os.DirFS(from.dir()))); err != nil {
			return "", err
		}
		text = string(copied)
	}
	text, err := withTimes(text, office, w.Zone, time.Now())
	if err = errors.Join(err, durable.MkdirAll(dr.dir(), 0o700)); err != nil {
		return "", err
	}
	return dr.id, durable.WriteFile(dr.file(), []byte(text), 0o600)
}

// withTimes gives an election file a poll that its office allows, with a day in hand for writing it if there must be notice.
func withTimes(text string, office charter.Office, zone string, now time.Time) (_ string, err error) {
	place, err := time.LoadLocation(zone)
	if err != nil || !strings.Contains(zone, "/") {
		place = time.UTC // The officer sees the zone, and can choose another.
	}
	const day = 24 * 60 * 60
	opens := now.In(place)
	if office.LeastNoticeSeconds > 0 {
		year, month, date := opens.Date()
		opens = time.Date(year, month, date+int(office.LeastNoticeSeconds/day)+2, 12, 0, 0, 0, place)
	}
	year, month, date := opens.Date()
	closes := time.Date(year, month, date+max(7, int(office.ShortestPollSeconds/day)+2), 12, 0, 0, 0, place)
	if settings, _ := officer.Settings(text); settings["meeting"] == true { // A text that cannot be read fails below.
		closes = opens.Add(4 * time.Hour)
	}
	spell := func(t time.Time) string { return t.Format("2006-01-02 15:04 ") + place.String() }
	if text, err = (tomledit.Edit{Do: "set", Path: "opens", Value: spell(opens)}).Apply(text); err != nil {
		return "", err
	}
	return tomledit.Edit{Do: "set", Path: "closes", Value: spell(closes)}.Apply(text)
}

var errCalled = errors.New("this election has been called, so its draft can no longer change")

func (dr draft) delete(context.Context, person, struct{}) (none struct{}, _ error) {
	dr.desk.drafting.Lock()
	defer dr.desk.drafting.Unlock()
	if dr.desk.standingCalls()[dr.id] != nil {
		return none, errCalled
	}
	dr.desk.editors.Delete(dr.id)
	return none, os.RemoveAll(dr.dir())
}

func (dr draft) editor() *officerpage.Editor {
	editor, _ := dr.desk.editors.LoadOrStore(dr.id, officerpage.NewEditor(dr.file(), dr.read))
	return editor.(*officerpage.Editor)
}

func (dr draft) edit(w http.ResponseWriter, r *http.Request, _ person) {
	if r.PathValue("step") != "open" && dr.desk.standingCalls()[dr.id] != nil {
		http.Error(w, errCalled.Error(), http.StatusConflict)
		return
	}
	http.StripPrefix("/drafts/"+dr.id, dr.editor()).ServeHTTP(w, r)
}

// read is the draft's officerpage.Reader. Its mistakes include each rule of the charter that the desk can apply alone.
func (dr draft) read(ctx context.Context, text string) (*officer.Draft, *officer.Preview, error) {
	if err := dr.desk.reading.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer dr.desk.reading.Release(1)
	parsed, err := officer.ParseConfined(dr.file(), []byte(text))
	if err != nil {
		return nil, nil, err
	}
	preview := &officer.Preview{Manifest: parsed.Manifest, Zone: parsed.Zone, Members: parsed.Members()}
	tried, refusal := dr.officer.Try(parsed.Manifest, time.Now())
	if tried != nil {
		preview.Manifest.MemberLimit, preview.Manifest.Meeting = tried.Election.MemberLimit, tried.Election.Meeting
	}
	return parsed, preview, errors.Join(parsed.CheckForCall(), refusal)
}

// call signs and stores the call of the saved text that has a version, and returns its name. To repeat it calls nothing more.
func (dr draft) call(ctx context.Context, p person, version election.Hash) (string, error) {
	d := dr.desk
	text, err := dr.editor().Saved(version)
	if err != nil {
		return "", err
	}
	parsed, _, mistakes := dr.read(ctx, text)
	d.drafting.Lock()
	defer d.drafting.Unlock()
	if c := d.standingCalls()[dr.id]; c != nil {
		return c.Name, nil
	} else if mistakes != nil {
		return "", errors.New(dr.editor().WithoutFolder(mistakes.Error()))
	}
	called, err := dr.prepare(ctx, parsed)
	if err != nil {
		return "", err
	} else if d.find(called.Name) != nil {
		return "", fmt.Errorf("this very election has been called already, as %s", called.Name)
	}
	c := d.newCall(called, notes{Call: called.Call, Draft: dr.id})
	if err := c.record(p, "Called the election."); err != nil {
		return "", err
	}
	d.add(c)
	return c.Name, nil
}

// prepare signs anew if the folder has a call that the desk stopped before noting, and whose number has gone to another.
func (dr draft) prepare(ctx context.Context, parsed *officer.Draft) (*charter.Called, error) {
	for {
		called, err := dr.officer.Prepare(ctx, parsed, dr.desk.Page, func(*charter.Called) error { return nil })
		if err != nil {
			return nil, err
		} else if known := dr.desk.find(called.Name); known == nil || known.ID == called.ID || known.read().Refusal != "" {
			return called, nil
		} else if err := dr.officer.Forget(called); err != nil {
			return nil, err
		}
	}
}
