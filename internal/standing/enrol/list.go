// Package enrol is a registrar under a charter. It keeps one standing member list, and for each call makes
// an ordinary registrar's book from the office's electorate, publishes the roll and mails fresh codes.
package enrol

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/journal"
)

// A list has a journal of its own, so that it can be erased once it is replaced. That has one segment, whose bulk is the file.

const readingVersion = 1

// reading is how the registrar's operator had the list read.
type reading struct {
	Version int              `json:"version"`
	Answers []members.Answer `json:"answers"`
	Sheet   string           `json:"sheet"`
	Shared  []string         `json:"shared"`
	Lenient bool             `json:"lenient"`
}

// Answers returns those with which to read a group's next list from a file: what was decided about the columns of the last,
// and that a column which chooses electorates leaves nobody out.
func Answers(ctx context.Context, l *ledger.Ledger, path string, o members.Options) ([]members.Answer, error) {
	if lists := l.State().Lists; len(lists) > 0 {
		locator, err := l.Locate(lists[len(lists)-1])
		if err != nil {
			return nil, err
		}
		_, r, _, err := openList(ctx, locator)
		if err != nil {
			return nil, err
		}
		o.Answers = r.Answers
	}
	list, err := members.ReadFile(path, o)
	if err != nil {
		return nil, err
	}
	defer list.Drop()
	for _, q := range list.Questions {
		chooses := func(office charter.Office) bool { return members.KeyOf(office.Column) == members.KeyOf(q.Column) }
		if slices.ContainsFunc(list.Columns, func(c members.Column) bool { return c.Heading == q.Column }) && slices.ContainsFunc(l.State().Charter().Offices, chooses) {
			o.Answers = append(o.Answers, members.Answer{Heading: q.Column})
		}
	}
	return o.Answers, nil
}

// Store makes a file the group's standing list, and erases the one before. list is that file as it was read with o.
func Store(ctx context.Context, l *ledger.Ledger, path string, list *members.List, o members.Options) error {
	c := l.State().Charter()
	if _, group := l.Group(c); !group.Has(election.Registrar) {
		return errors.New("this group is no registrar, and needs no member list")
	} else if len(o.Multiline) > 0 {
		return errors.New("a standing list cannot have --multiline: put each member on one line")
	} else if err := list.Refusal(o.Lenient); err != nil {
		return err
	}
	source, err := hashFile(path)
	if err != nil {
		return err
	}
	j, sealed, err := l.NewJournal(ctx, "list")
	if err != nil {
		return err
	}
	if err := fill(ctx, j, path, list, o); err != nil {
		return errors.Join(err, l.Erase(ctx, sealed))
	}
	// A list that lacks a column would otherwise fail only at a call.
	tried := map[string]bool{}
	for _, office := range c.Offices {
		if tried[office.Column] {
			continue
		}
		tried[office.Column] = true
		for _, other := range c.Offices {
			if other.Column == office.Column {
				office.Values = slices.Concat(office.Values, other.Values)
			}
		}
		part, err := electorate(ctx, j.Locator(), office, nil, l.Dir)
		if err != nil {
			return errors.Join(fmt.Errorf("the electorate of %s: %w", office.ID, err), l.Erase(ctx, sealed))
		}
		part.Drop()
	}
	if err := l.Change(ctx, func(*ledger.State) (*ledger.Fact, error) { return &ledger.Fact{List: &sealed, Source: source}, nil }); err != nil {
		return err
	}
	lists := l.State().Lists
	for _, old := range lists[:len(lists)-1] {
		err = errors.Join(err, l.Erase(ctx, old))
	}
	return err
}

// ErrStanding says that a file is the one from which the standing list was read.
var ErrStanding = errors.New("the standing list is from this file already")

// CheckNew fails if a file has ever been the standing list. Reading it again would undo a later import, of another file or with other flags.
func CheckNew(l *ledger.Ledger, path string) error {
	source, err := hashFile(path)
	switch sources := l.State().Sources; {
	case err != nil || !slices.Contains(sources, source):
		return err
	case sources[len(sources)-1] == source:
		return ErrStanding
	}
	return fmt.Errorf("%s is an earlier list, which a later one has replaced", path)
}

func hashFile(path string) (election.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return election.Hash{}, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return election.Hash(hash.Sum(nil)), err
}

func fill(ctx context.Context, j *journal.Journal, path string, list *members.List, o members.Options) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var content io.Reader = file
	if o.Encoding != nil {
		content = transform.NewReader(file, unicode.BOMOverride(o.Encoding.NewDecoder()))
	}
	bulk, err := j.WriteBulk(ctx, func(w io.Writer) error {
		_, err := io.Copy(w, content)
		return err
	})
	if err != nil {
		return err
	}
	data, _ := json.Marshal(reading{readingVersion, list.Answers(), o.Sheet, o.Shared, o.Lenient}) // Every field can be marshalled.
	_, err = j.Append(ctx, journal.Position{}, data, bulk)
	return err
}

func openList(ctx context.Context, locator journal.Locator) (j *journal.Journal, r reading, bulk journal.Bulk, err error) {
	if j, err = journal.Open(ctx, locator); err == nil {
		_, err = j.Read(ctx, journal.Position{}, func(s journal.Segment) error {
			bulk = s.Bulk
			return errors.Join(election.RefuseLater(s.Data, readingVersion), json.Unmarshal(s.Data, &r))
		})
	}
	return j, r, bulk, err
}

// A listFault is an error that trying again cannot mend.
type listFault struct{ error }

// electorate reads an office's members from a stored list, without the rows that the operator chose to skip.
func electorate(ctx context.Context, locator journal.Locator, office charter.Office, constituencies []string, scratch string) (list *members.List, err error) {
	j, r, bulk, err := openList(ctx, locator)
	if err != nil {
		return nil, err
	}
	o := members.Options{Answers: r.Answers, Sheet: r.Sheet, Shared: r.Shared, Lenient: r.Lenient, Constituencies: constituencies, Accepted: true, Scratch: scratch}
	for _, value := range office.Values {
		o.Eligible = append(o.Eligible, office.Column+"="+value)
	}
	if err := j.ReadBulk(ctx, bulk, func(content io.Reader) (err error) { list, err = members.Read(content, o); return err }); err != nil {
		return nil, err
	}
	list.Questions = nil // The operator has answered those of the whole list.
	err = list.Refusal(r.Lenient)
	// An electorate's values would take the place of the operator's own for the same column.
	for _, a := range r.Answers {
		kept := func(b members.Answer) bool { return reflect.DeepEqual(a, b) }
		if (a.LeaveOut || a.Eligible != nil) && !slices.ContainsFunc(list.Answers(), kept) {
			err = fmt.Errorf("the column %q cannot both leave members out and choose an electorate: give the list another column", a.Heading)
		}
	}
	if err != nil {
		list.Drop()
		return nil, listFault{err}
	}
	return list, nil
}
