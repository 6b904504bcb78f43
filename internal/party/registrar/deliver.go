package registrar

import (
	"bufio"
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
	"time"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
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
	// Postal makes Export leave out the members whom mail can reach.
	Postal bool
	// Again adds the members whose code has gone out already. Send first finishes any such mailing that has stopped.
	Again bool
	// Members, if not empty, replaces all of that with the members who have these ids.
	Members []string
	// Limit, if not 0, makes Send leave the members beyond that number for another time.
	Limit int
}

func (s Selection) includes(m member) bool {
	return m.state == Waiting || s.Failed && m.state == Failed || s.Again && m.state.isMailedUnasked()
}

// prepare reads the board, and returns the form for the letters.
func (b *Book) prepare(ctx context.Context, o letter.Options) (*letter.Form, error) {
	if err := b.syncAndLearn(ctx); err != nil {
		return nil, err
	}
	e, v := b.id.Election, b.view()
	if err := v.tooLate(); err != nil {
		return nil, err
	}
	if v.Size == 0 {
		return nil, fmt.Errorf("nobody is on the roll yet: %s must first run 'hustings roll publish'", strings.Join(b.behind(), " and "))
	}
	form, err := letter.NewForm(e, b.id.Addresses(), v.self, v.Deadline, o)
	if err != nil {
		return nil, err
	}
	form = form.Amended(v.Deadline, v.Titles)
	if err := b.withPaper(ctx, form); err != nil {
		return nil, err
	}
	if e.Logo == (election.Hash{}) {
		return form, nil
	}
	if b.logo.Load() == nil {
		logo, err := boardapi.Get(ctx, b.id.Board, "/chunk/"+e.Logo.String(), election.MaxImageSize, func(data []byte) (chunk.Checked, error) {
			return chunk.Check(e.Logo, data)
		})
		if err != nil {
			return nil, fmt.Errorf("no replica has the election's logo: ask the officer to run 'hustings officer start' again: %w", err)
		}
		b.logo.Store(new(logo.Bytes()))
	}
	form.Logo = *b.logo.Load()
	return form, nil
}

// letterTo returns the letter with a member's current code.
func (b *Book) letterTo(m member, form *letter.Form) letter.Letter {
	code := b.code(m.Slot, m.Row, m.version)
	l := form.Letter(m.Member(), code)
	l.ReturnCode = b.returnCode(code)
	l.PaperCancelled = m.oldestReturnCode() > 0
	return l
}

// ErrBeingReplaced is the error of giving out a code that may be about to stop working.
var ErrBeingReplaced = errors.New("the board has not confirmed the replacement of their code, so first run 'hustings roll reissue' for them again")

// A run is the members who are to get something. Others may use the book while it lasts.
type run struct {
	form    *letter.Form
	members roster
	// wants says whether a member, as they now stand, is still one of them.
	wants func(member) bool
	// last is the number of the last event that members account for, and 0 if they were named.
	last int64
	// repeated is the number of the event with which the last mailing to everyone again began.
	repeated int64
	resumed  bool
	// held is the number of members who were left out because they are in doubt.
	held int
	turn io.Closer
}

func (r *run) end() {
	r.members.drop()
	if r.turn != nil {
		_ = r.turn.Close() // The lock ends with the process in any case.
	}
}

// begin reads the board, and starts a run for the members who have the given ids. With none, it takes
// the turn for a job, and finds the members who want it. Those whose mail was deferred before
// come behind the others, whom they could hold up.
func (b *Book) begin(ctx context.Context, job string, ids []string, o letter.Options, wants func(member) bool) (*run, error) {
	form, err := b.prepare(ctx, o)
	if err != nil {
		return nil, err
	}
	if err := b.settle(ctx); err != nil {
		b.warn(err) // The other members need their codes all the same.
	}
	if len(ids) > 0 {
		list, err := b.findAll(ids)
		for _, m := range list {
			if !m.state.canVote() {
				return nil, m.unfit()
			} else if m.isBeingReplaced() {
				return nil, fmt.Errorf("member %q: %w", m.ID(), ErrBeingReplaced)
			}
		}
		return &run{form: form, members: rosterOf(list), wants: func(m member) bool { return m.state.canVote() }}, err
	}
	turn, err := b.takeTurn(job)
	if err != nil {
		return nil, err
	}
	r := &run{form: form, wants: func(m member) bool { return wants(m) && !m.inDoubt() }, turn: turn}
	var doubtful []member
	keep := func(m member) bool {
		if m.inDoubt() && wants(m) {
			doubtful = append(doubtful, m)
		}
		return r.wants(m)
	}
	list, l, err := b.gather(keep, func(m member) uint8 { return m.sent.deferrals })
	if err != nil {
		return nil, errors.Join(err, turn.Close())
	}
	for _, m := range inOrder(doubtful) {
		b.warn(fmt.Errorf("member %q (%s) is left out, since %s: confirm them, and then name the member with --member", m.ID(), m.Member().Describe(), doubt))
	}
	r.members = list
	r.last = l.last
	r.repeated = l.repeated
	r.held = len(doubtful)
	return r, nil
}

// isPostal reports whether a member has no email address, or mail has been tried and has not reached them.
// A letter holds the same code as the mail, so a member who gets both loses nothing.
func isPostal(m member) bool {
	return m.state == Failed || m.state == Printed || m.state == Waiting && m.sent.deferrals > 0 || !m.hasEmail()
}

// Letters writes printable letters, into new files in the folder dir, for the
// members whom mail has not reached. It returns the files and the number of letters.
func (b *Book) Letters(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	pages := output{name: "letters-%04d.html", perFile: lettersPerFile, state: Printed, write: (*letter.Form).WritePages}
	return b.writeFiles(ctx, dir, s, o, pages, func(m member) bool { return s.All || isPostal(m) })
}

// Export is Letters for a mail merge, and unless the selection is Postal, for members with any address or none.
func (b *Book) Export(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	merge := output{name: "codes-%04d.csv", perFile: rowsPerFile, state: Exported, write: (*letter.Form).WriteMerge}
	return b.writeFiles(ctx, dir, s, o, merge, func(m member) bool {
		return !s.Postal || isPostal(m) || m.state == Exported && (m.sent.mailbox.hasFailed() || m.sent.deferrals > 0)
	})
}

// output is a kind of file that holds codes.
type output struct {
	name    string
	perFile int
	state   State
	write   func(*letter.Form, io.Writer, iter.Seq[letter.Letter]) error
	// number is that of the last name that was tried.
	number int
}

// create fills the next file of this kind in a folder. It replaces none, since an
// earlier one, or one that another command has just written, may not have been printed yet.
func (o *output) create(ctx context.Context, dir string, form *letter.Form, letters iter.Seq[letter.Letter]) (string, error) {
	for ctx.Err() == nil {
		o.number++
		path := filepath.Join(dir, fmt.Sprintf(o.name, o.number))
		if _, err := os.Lstat(path); err == nil {
			continue
		}
		err := durable.CreateStream(path, 0o600, func(file io.Writer) error {
			w := bufio.NewWriterSize(file, 1<<20)
			return errors.Join(o.write(form, w, letters), w.Flush())
		})
		if !errors.Is(err, fs.ErrExist) {
			return path, err
		}
	}
	return "", context.Cause(ctx)
}

func (b *Book) writeFiles(ctx context.Context, dir string, s Selection, o letter.Options, out output, suits func(member) bool) (files []string, n int, err error) {
	s.Failed = true
	r, err := b.begin(ctx, writingCodes, s.Members, o, func(m member) bool { return s.includes(m) && suits(m) || m.awaitsCopy() && m.state == out.state })
	if err != nil {
		return nil, 0, err
	}
	defer r.end()
	if r.members.len() == 0 {
		return nil, 0, nil
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, 0, err
	}
	defer b.reportAfter(ctx, r.members.len())
	if err := b.warnOfUnreachable(r.members); err != nil {
		return nil, 0, err
	}
	began, touched := time.Now(), make([]bool, b.view().Size)
	err = r.members.inParts(out.perFile, func(part []member) error {
		part, err := b.refresh(ctx, r, part, touched)
		if err != nil || len(part) == 0 {
			return err
		}
		path, err := b.writeFile(ctx, dir, &out, r.form, part)
		if err != nil {
			return err
		}
		files = append(files, path)
		n += len(part)
		if b.Progress != nil {
			b.Progress(Tally{Total: r.members.len(), Sent: n, Began: began})
		}
		return nil
	})
	return files, n, err
}

// warnOfUnreachable tells of the members whose mail has failed, and to whom no letter can be posted.
func (b *Book) warnOfUnreachable(list roster) error {
	var ids []string
	unreachable := 0
	err := list.each(func(m member) error {
		if (m.state == Failed || m.sent.deferrals > 0) && m.Member().Address == "" {
			unreachable++
			if len(ids) < maxTroubles {
				ids = append(ids, m.ID())
			}
		}
		return nil
	})
	if unreachable > 0 {
		b.warn(fmt.Errorf("mail has not reached %d members who have no postal address, such as %q: hand them their codes, or correct their addresses", unreachable, ids))
	}
	return err
}

// refresh reads again those of a run's next members for whom anything was done since it began.
// touched keeps their slots between calls.
func (b *Book) refresh(ctx context.Context, r *run, part []member, touched []bool) (fresh []member, err error) {
	if r.turn == nil {
		return part, nil
	}
	err = b.db.EventsAfter(r.last, func(e store.Event) {
		r.last = e.N
		if e.Slot != noSlot && e.Slot < len(touched) {
			touched[e.Slot] = true
		}
	})
	for _, m := range part {
		if touched[m.Slot] && err == nil {
			m, err = b.lookAgain(ctx, m)
		}
		if r.wants(m) {
			fresh = append(fresh, m)
		}
	}
	return fresh, err
}

// lookAgain returns a member as they now stand. It reads the board
// if another process has struck the member out or reissued their code.
func (b *Book) lookAgain(ctx context.Context, was member) (member, error) {
	m, events, err := b.find(was.ID())
	if err != nil {
		return m, err
	}
	behind := slices.ContainsFunc(events, func(e store.Event) bool {
		return (State(e.Kind) == reissued || State(e.Kind) == recalled) && e.Number > m.version || State(e.Kind) == struckOut && m.state.isMailedUnasked()
	})
	if behind {
		err = b.sync(ctx)
	}
	return b.view().member(m.Entry, m.sent), err
}

func (b *Book) writeFile(ctx context.Context, dir string, out *output, form *letter.Form, list []member) (string, error) {
	letters := func(yield func(letter.Letter) bool) {
		for _, m := range list {
			if !yield(b.letterTo(m, form)) {
				return
			}
		}
	}
	path, err := out.create(ctx, dir, form, letters)
	if err != nil {
		return "", err
	}
	events := make([]store.Event, len(list))
	for i, m := range list {
		events[i] = b.event(out.state, m.Slot, m.version, "")
	}
	return path, b.db.Record(events)
}
