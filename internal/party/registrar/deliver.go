package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/relay"
	"hustings/internal/util/durable"
)

// The most members in one file: a print job, and what a spreadsheet can open.
const (
	lettersPerFile = 500
	rowsPerFile    = 1_000_000
)

// Selection widens the set of members whose codes go out. By default that is
// those who are Waiting. A member who has claimed or was struck out gets none.
type Selection struct {
	// Failed adds the members whose mail was refused. Letters and Export always do.
	Failed bool
	// All makes Letters include the members who have an email address.
	All bool
	// Again adds the members whose code has gone out already.
	Again bool
	// Members, if not empty, replaces all of that with the members who have these ids.
	Members []string
	// Limit, if not 0, leaves the members beyond that number for another time.
	Limit int
}

// prepare reads the board, and returns the form for the letters.
func (b *Book) prepare(ctx context.Context, o letter.Options) (*letter.Form, error) {
	if b.lock == nil {
		return nil, errShared
	}
	if err := b.sync(ctx); err != nil {
		return nil, err
	}
	if b.board.LastCall {
		return nil, errors.New("the poll has closed, so a code is of no use")
	}
	if b.board.Size == 0 {
		return nil, fmt.Errorf("nobody is on the roll yet: %s must first run 'hustings roll publish'", strings.Join(b.behind(), " and "))
	}
	e := b.id.Election
	form, err := letter.NewForm(e, b.id.Network, b.id.Self.Index, b.board.Deadline, o)
	if err != nil || e.Logo == (election.Hash{}) {
		return form, err
	}
	if b.logo == nil {
		if b.logo, err = relay.GetFromAny(ctx, b.id.Peers(election.Board), e.Logo, election.MaxImageSize); err != nil {
			return nil, fmt.Errorf("no replica has the election's logo: ask the officer to run 'hustings officer start' again: %w", err)
		}
	}
	form.Logo = b.logo
	return form, nil
}

// canVote reports whether a member in this state has a use for a code.
func (s State) canVote() bool {
	return s != Unpublished && s != Claimed && s != Striking && s != Struck
}

// selected returns the slots of a selection. Unless the selection names its members,
// only those that suits accepts are included.
func (b *Book) selected(s Selection, suits func(slot int, state State) bool) ([]int, error) {
	if len(s.Members) == 0 {
		slots := b.deferredLast(b.slotsWhere(func(slot int, state State) bool {
			return (state == Waiting || s.Failed && state == Failed || s.Again && state.canVote()) && suits(slot, state)
		}))
		return slots[:min(len(slots), cmp.Or(s.Limit, len(slots)))], nil
	}
	slots, err := b.find(s.Members)
	for _, slot := range slots {
		if state := b.state(slot); !state.canVote() {
			return nil, b.unfit(slot, state)
		}
	}
	return slots, err
}

func (b *Book) hasEmail(slot int) bool { return b.rows[slot].Member().Mailbox() != "" }

// Letters writes printable letters, into new files in the folder dir, for the
// members whom mail cannot reach. It returns the files and the number of letters.
func (b *Book) Letters(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	return b.writeFiles(ctx, dir, s, o, output{"letters-%04d.html", lettersPerFile, Printed, (*letter.Form).WritePages, func(slot int, state State) bool {
		return s.All || state == Failed || state == Printed || !b.hasEmail(slot)
	}})
}

// Export is Letters for a mail merge, and for members with any address or none.
func (b *Book) Export(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	return b.writeFiles(ctx, dir, s, o, output{"codes-%04d.csv", rowsPerFile, Exported, (*letter.Form).WriteMerge, func(int, State) bool { return true }})
}

// output is a kind of file that holds codes.
type output struct {
	name    string
	perFile int
	state   State
	write   func(*letter.Form, io.Writer, iter.Seq[letter.Letter]) error
	suits   func(slot int, state State) bool
}

func (b *Book) writeFiles(ctx context.Context, dir string, s Selection, o letter.Options, out output) (files []string, n int, err error) {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return nil, 0, err
	}
	s.Failed = true
	slots, err := b.selected(s, out.suits)
	if err != nil || len(slots) == 0 {
		return nil, 0, err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, 0, err
	}
	defer b.report(ctx)
	number := 0
	for part := range slices.Chunk(slots, out.perFile) {
		// An earlier file may not have been printed yet, so none is replaced.
		var path string
		for err = nil; err == nil; _, err = os.Lstat(path) {
			number++
			path = filepath.Join(dir, fmt.Sprintf(out.name, number))
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return files, n, err
		}
		if err := context.Cause(ctx); err != nil {
			return files, n, err
		}
		if err := b.writeFile(path, form, part, out); err != nil {
			return files, n, err
		}
		files, n = append(files, path), n+len(part)
	}
	return files, n, nil
}

func (b *Book) writeFile(path string, form *letter.Form, slots []int, out output) error {
	letters := func(yield func(letter.Letter) bool) {
		for _, slot := range slots {
			if !yield(form.Letter(b.rows[slot].Member(), b.code(slot))) {
				return
			}
		}
	}
	if err := writePrivate(path, func(w io.Writer) error { return out.write(form, w, letters) }); err != nil {
		return err
	}
	events := make([]event, len(slots))
	for i, slot := range slots {
		events[i] = event{kind: out.state, slot: slot, number: b.board.Versions[slot]}
	}
	return b.journal.record(events...)
}
