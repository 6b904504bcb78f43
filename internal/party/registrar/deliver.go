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
	"strings"
	"sync"
	"time"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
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
	if err := b.id.Election.CheckTakesVotes(); err != nil {
		return nil, err
	}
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
	form.FollowsLoss, err = b.FollowsLoss()
	if err != nil {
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
	l.ReturnCode = b.returnCode(code, m.Row)
	l.EarlierPaper = m.sent.notice.with(m.version)
	if (m.missedReplacement() || m.sent.hasMissed) && b.id.Election.TakesPaper() {
		l.EarlierPaper = max(l.EarlierPaper, letter.Undecided)
	}
	l.Reissued = l.Reissued || l.EarlierPaper != letter.Kept
	l.MayBeRedealt = form.FollowsLoss && b.salt(m.Slot, m.version) != election.Salt{}
	if l.MayBeRedealt && b.id.Election.TakesPaper() && !m.hasPosted() {
		l.EarlierPaper = max(l.EarlierPaper, letter.Undecided)
	}
	return l
}

// isPostal reports whether a member has no email address, or mail has been tried and has not reached them.
// A letter holds the same code as the mail, so a member who gets both loses nothing.
func isPostal(m member) bool {
	wasTried := m.sent.deferrals > 0 || m.sent.mailbox == mailboxUnsure || m.sent.mailbox == mailboxOwed
	return m.state == Failed || m.state == Printed || m.state == Waiting && wasTried || !m.hasEmail()
}

// Letters writes printable letters, into new files in the folder dir, for the
// members whom mail has not reached. It returns the files and the number of letters.
func (b *Book) Letters(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	pages := output{name: "letters-%04d.html", perFile: lettersPerFile, state: Printed, kind: event.Printed, write: (*letter.Form).WritePages}
	return b.writeFiles(ctx, dir, s, o, pages, func(m member) bool { return s.All || isPostal(m) })
}

// Export is Letters for a mail merge, and unless the selection is Postal, for members with any address or none.
func (b *Book) Export(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	merge := output{name: "codes-%04d.csv", perFile: rowsPerFile, state: Exported, kind: event.Exported, hasEmail: !s.Postal, write: (*letter.Form).WriteMerge}
	return b.writeFiles(ctx, dir, s, o, merge, func(m member) bool {
		return !s.Postal || isPostal(m) || m.state == Exported && (m.sent.mailbox.hasFailed() || m.sent.deferrals > 0)
	})
}

// output is a kind of file that holds codes.
type output struct {
	name    string
	perFile int
	// kind is the event for each member in it, and state is where that leaves them.
	kind  event.Kind
	state State
	// hasEmail says that the file gives email addresses, so that its codes may be mailed.
	hasEmail bool
	write    func(*letter.Form, io.Writer, iter.Seq[letter.Letter]) error
	// number is that of the last name that was tried.
	number int
}

func (o *output) emailOf(m member) string {
	if !o.hasEmail {
		return ""
	}
	return m.Member().Mailbox()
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
	var watchers sync.WaitGroup
	defer watchers.Wait()
	writing, stop := context.WithCancel(ctx)
	defer stop()
	watchers.Go(func() { b.followMoves(writing) })
	watchers.Go(func() { b.keepUp(writing, syncEvery, func() {}) })
	began := time.Now()
	err = r.members.inParts(out.perFile, func(part []member) error {
		if err := b.renewForm(ctx, r); err != nil {
			return err
		}
		part, err := b.noteFirst(ctx, r, part, func(m member) event.Event { return b.event(event.Drafted, m.Slot, m.version, out.emailOf(m)) })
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

// renewForm gives a long run's next file the present deadline, title, addresses and ballot paper.
func (b *Book) renewForm(ctx context.Context, r *run) error {
	v := b.view()
	if err := v.tooLate(); err != nil {
		return err
	}
	r.form = r.form.Amended(v.Deadline, v.Titles).Moved(b.id.Addresses())
	return b.withPaper(ctx, r.form)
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
		b.warn(fmt.Errorf("mail has not reached %d of the members who have no postal address, such as %q: hand them their codes, or correct their addresses", unreachable, ids))
	}
	return err
}

func (b *Book) writeFile(ctx context.Context, dir string, out *output, form *letter.Form, list []member) (string, error) {
	hasNotices := false
	letters := func(yield func(letter.Letter) bool) {
		for _, m := range list {
			l := b.letterTo(m, form)
			l.Email = out.emailOf(m)
			hasNotices = hasNotices || l.EarlierPaper != letter.Kept
			if !yield(l) {
				return
			}
		}
	}
	path, err := out.create(ctx, dir, form, letters)
	if err != nil {
		return "", err
	}
	if hasNotices && out.state == Exported {
		b.warn(fmt.Errorf("print the column \"notice\" of %s, which tells some members that they must vote again", path))
	}
	events := make([]event.Event, len(list))
	for i, m := range list {
		events[i] = b.event(out.kind, m.Slot, m.version, "")
	}
	return path, b.db.Record(events)
}
