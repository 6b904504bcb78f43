package sending

import (
	"bufio"
	"cmp"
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

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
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

func (s Selection) includes(m registrar.Member) bool {
	return m.State == registrar.Waiting || s.Failed && m.State == registrar.Failed || s.Again && m.State.IsMailedUnasked()
}

// Form reads the board, and returns the form for the letters.
func (b *Sender) Form(ctx context.Context, o letter.Options) (*letter.Form, error) {
	if err := b.Election().CheckTakesVotes(); err != nil {
		return nil, err
	}
	if err := b.SyncAndLearn(ctx); err != nil {
		return nil, err
	}
	e, v := b.Election(), b.View()
	if err := v.TooLate(); err != nil {
		return nil, err
	}
	if v.Size == 0 {
		return nil, fmt.Errorf("nobody is on the roll yet: %s must first run 'hustings roll publish'", strings.Join(b.Behind(), " and "))
	}
	form, err := letter.NewForm(e, b.Identity().Addresses(), v.Self, v.Deadline, o)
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
	form.Logo, err = b.Logo(ctx)
	return form, err
}

// LetterTo returns the letter with a member's current code.
func (b *Sender) LetterTo(m registrar.Member, form *letter.Form) letter.Letter {
	code := b.CodeOf(m.Slot, m.Row, m.CodeVersion)
	l := form.Letter(m.Member(), code)
	l.ReturnCode = b.ReturnCode(code, m.Row)
	l.EarlierPaper = m.Sent.Notice.With(m.CodeVersion)
	if (m.MissedReplacement() || m.Sent.HasMissed) && b.Election().TakesPaper() {
		l.EarlierPaper = max(l.EarlierPaper, letter.Undecided)
	}
	l.Reissued = l.Reissued || l.EarlierPaper != letter.Kept
	l.MayBeRedealt = form.FollowsLoss && b.Salt(m.Slot, m.CodeVersion) != election.Salt{}
	if l.MayBeRedealt && b.Election().TakesPaper() && !m.HasPosted() {
		l.EarlierPaper = max(l.EarlierPaper, letter.Undecided)
	}
	return l
}

// isPostal reports whether a member has no email address, or mail has been tried and has not reached them.
// A letter holds the same code as the mail, so a member who gets both loses nothing.
func isPostal(m registrar.Member) bool {
	wasTried := m.Sent.Deferrals > 0 || m.Sent.Mailbox == event.MailboxUnsure || m.Sent.Mailbox == event.MailboxOwed
	return m.State == registrar.Failed || m.State == registrar.Printed || m.State == registrar.Waiting && wasTried || !m.HasEmail()
}

// Letters writes printable letters, into new files in the folder dir, for the
// members whom mail has not reached. It returns the files and the number of letters.
func (b *Sender) Letters(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	pages := output{name: "letters-%04d.html", perFile: lettersPerFile, state: registrar.Printed, kind: event.Printed, write: (*letter.Form).WritePages}
	return b.writeFiles(ctx, dir, s, o, pages, func(m registrar.Member) bool { return s.All || isPostal(m) })
}

// Export is Letters for a mail merge, and unless the selection is Postal, for members with any address or none.
func (b *Sender) Export(ctx context.Context, dir string, s Selection, o letter.Options) ([]string, int, error) {
	merge := output{name: "codes-%04d.csv", perFile: rowsPerFile, state: registrar.Exported, kind: event.Exported, hasEmail: !s.Postal, write: (*letter.Form).WriteMerge}
	return b.writeFiles(ctx, dir, s, o, merge, func(m registrar.Member) bool {
		return !s.Postal || isPostal(m) || m.State == registrar.Exported && (m.Sent.Mailbox.HasFailed() || m.Sent.Deferrals > 0)
	})
}

// output is a kind of file that holds codes.
type output struct {
	name    string
	perFile int
	// kind is the event for each member in it, and state is where that leaves them.
	kind  event.Kind
	state registrar.State
	// hasEmail says that the file gives email addresses, so that its codes may be mailed.
	hasEmail bool
	write    func(*letter.Form, io.Writer, iter.Seq[letter.Letter]) error
	// number is that of the last name that was tried.
	number int
}

func (o *output) emailOf(m registrar.Member) string {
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

func (b *Sender) writeFiles(ctx context.Context, dir string, s Selection, o letter.Options, out output, suits func(registrar.Member) bool) (files []string, n int, err error) {
	s.Failed = true
	r, err := b.begin(ctx, registrar.WritingCodes, s.Members, o, func(m registrar.Member) bool {
		return s.includes(m) && suits(m) || m.AwaitsCopy() && m.State == out.state
	})
	if err != nil {
		return nil, 0, err
	}
	defer r.end()
	if r.members.Len() == 0 {
		return nil, 0, nil
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, 0, err
	}
	defer b.ReportAfter(ctx, r.members.Len())
	if err := b.warnOfUnreachable(r.members); err != nil {
		return nil, 0, err
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	writing, stop := context.WithCancel(ctx)
	defer stop()
	watchers.Go(func() { b.FollowMoves(writing) })
	watchers.Go(func() { b.KeepUp(writing, registrar.SyncEvery, func() {}) })
	began := time.Now()
	err = r.members.InParts(out.perFile, func(part []registrar.Member) error {
		if err := b.renewForm(ctx, r); err != nil {
			return err
		}
		part, err := b.noteFirst(ctx, r, part, func(m registrar.Member) event.Event {
			return b.NewEvent(event.Drafted, m.Slot, m.CodeVersion, out.emailOf(m))
		})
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
			b.Progress(Tally{Total: r.members.Len(), Sent: n, Began: began})
		}
		return nil
	})
	return files, n, err
}

// renewForm gives a long run's next file the present deadline, title, addresses and ballot paper.
func (b *Sender) renewForm(ctx context.Context, r *run) error {
	v := b.View()
	if err := v.TooLate(); err != nil {
		return err
	}
	r.form = r.form.Amended(v.Deadline, v.Titles).Moved(b.Identity().Addresses())
	return b.withPaper(ctx, r.form)
}

// warnOfUnreachable tells of the members whose mail has failed, and to whom no letter can be posted.
func (b *Sender) warnOfUnreachable(list registrar.Roster) error {
	var ids []string
	unreachable := 0
	err := list.Each(func(m registrar.Member) error {
		if (m.State == registrar.Failed || m.Sent.Deferrals > 0) && m.Member().Address == "" {
			unreachable++
			if len(ids) < maxTroubles {
				ids = append(ids, m.ID())
			}
		}
		return nil
	})
	if unreachable > 0 {
		b.WarnOf(fmt.Errorf("mail has not reached %d of the members who have no postal address, such as %q: hand them their codes, or correct their addresses", unreachable, ids))
	}
	return err
}

func (b *Sender) writeFile(ctx context.Context, dir string, out *output, form *letter.Form, list []registrar.Member) (string, error) {
	hasNotices := false
	letters := func(yield func(letter.Letter) bool) {
		for _, m := range list {
			l := b.LetterTo(m, form)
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
	if hasNotices && out.state == registrar.Exported {
		b.WarnOf(fmt.Errorf("print the column \"notice\" of %s, which tells some members that they must vote again", path))
	}
	events := make([]event.Event, len(list))
	for i, m := range list {
		events[i] = b.NewEvent(out.kind, m.Slot, m.CodeVersion, "")
	}
	return path, b.DB.Record(events)
}

// Print adds to a member's history a letter with their code, which the same clerk can then get from WriteLetter.
func (b *Sender) Print(ctx context.Context, id string, o letter.Options) error {
	r, err := b.begin(ctx, registrar.WritingCodes, []string{id}, o, nil)
	if err != nil {
		return err
	}
	err = r.members.InParts(1, func(part []registrar.Member) error {
		noted, err := b.noteFirst(ctx, r, part, func(m registrar.Member) event.Event { return b.NewEvent(event.Drafted, m.Slot, m.CodeVersion, "") })
		if err != nil || len(noted) == 0 {
			return cmp.Or(err, store.ErrChanged)
		}
		return b.DB.Write(store.Change{Expected: []members.Row{noted[0].Row}, Events: []event.Event{b.NewEvent(event.Printed, noted[0].Slot, noted[0].CodeVersion, "")}})
	})
	if err != nil {
		return err
	}
	b.ReportAfter(ctx, 1)
	return nil
}

// withPaper adds the ballot paper, as it now reads, to the first registrar's form.
func (b *Sender) withPaper(ctx context.Context, form *letter.Form) error {
	if !b.Election().TakesPaper() || b.Identity().Self.Index != 0 {
		return nil
	}
	changes, err := b.Identity().Board.AllEntries(ctx, election.KindWithdraw, election.KindCorrect)
	if err != nil {
		return errors.Join(registrar.ErrNoBoard, err)
	}
	form.AddBallotPaper(changes)
	return nil
}
