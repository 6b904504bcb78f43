package enrol

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

// A registrar's folder in one election has these, beside setup.Files.
const (
	RollFolder = "roll"
	JobFile    = "job.json"
	// ListFile, in the key folder, is the locator of the standing list.
	ListFile = "list.journal"
)

const askEvery, firstMailRetry, lastMailRetry = 250 * time.Millisecond, 15 * time.Second, 32 * time.Minute

// A Job tells a registrar's process what the manifest does not.
type Job struct {
	Name   string         `json:"name"`
	Office charter.Office `json:"office"`
	// First is the URL of the first registrar's group.
	First string `json:"first"`
	// Letters has the process write letters for the members whom no mail reaches. Otherwise an operator does that.
	Letters bool `json:"letters,omitempty"`
}

// SlotsFile is where the first registrar leaves its slot file, sealed for the one with an index.
func SlotsFile(dir string, index int) string { return filepath.Join(dir, fmt.Sprint("slots-", index)) }

// Blocked says that this registrar cannot make the call's roll. Its Public reason names no member.
type Blocked struct {
	Public string
	Cause  error
}

func (b *Blocked) Error() string { return fmt.Sprintf("%s: %v", b.Public, b.Cause) }

// Run takes the registrar's steps that are left in an election's folder, and returns once every code has gone out, or none can.
func Run(ctx context.Context, dir string, id *node.Identity, mail *mailer.Server, o letter.Options, log *slog.Logger) (err error) {
	job, err := setup.ReadStored[Job](filepath.Join(dir, JobFile), "start the group's server again")
	if err != nil {
		return err
	}
	book, err := registrar.Open(filepath.Join(dir, RollFolder), setup.FilesIn(dir).KeyDir, id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, book.Close()) }()
	book.Warn = func(err error) { log.Warn("the roll has a warning", "error", err) }
	if book.Len() == 0 {
		if err := job.makeRoll(ctx, dir, book); err != nil {
			return err
		}
	}
	for i := 1; id.Self.Index == 0 && i < len(id.Election.Registrars); i++ {
		channel, err := id.Channel(election.Party{Role: election.Registrar, Index: i})
		if err == nil {
			err = durable.WriteStream(SlotsFile(dir, i), 0o600, func(w io.Writer) error { return setup.SealSlots(w, channel, importing.New(book).WriteSlots) })
		}
		if err != nil {
			return err
		}
	}
	phase, err := officer.AwaitPhase(ctx, id, election.Setup)
	if err == nil && phase == election.Setup {
		err = book.Publish(ctx)
	}
	// No member hears of a call that another registrar may yet block.
	for pause := firstMailRetry; err == nil; pause = min(2*pause, lastMailRetry) {
		if phase, err = officer.AwaitPhase(ctx, id, election.Approved); err != nil || phase > election.Voting {
			break
		}
		tally, failure := job.sendCodes(ctx, dir, book, mail, o, log)
		if failure != nil || tally.Deferred == 0 {
			return failure // The group's server reports it as a trouble, and tries again.
		}
		wait.Sleep(ctx, pause)
	}
	return err
}

// sendCodes gives a code to each member who has none yet. Without a mail server, every member gets a letter.
func (job Job) sendCodes(ctx context.Context, dir string, book *registrar.Book, mail *mailer.Server, o letter.Options, log *slog.Logger) (tally sending.Tally, err error) {
	if mail != nil {
		tally, err = sending.New(book).Send(ctx, mail, sending.Selection{}, o)
		log.Info("mailed the codes", "sent", tally.Sent, "refused", tally.Failed, "put_off", tally.Deferred)
	}
	if !job.Letters {
		return tally, err
	}
	files, n, unwritten := sending.New(book).Letters(ctx, filepath.Join(dir, "letters"), sending.Selection{All: mail == nil}, o)
	if n > 0 {
		log.Warn("print these letters, and hand them out", "letters", n, "files", files)
	}
	return tally, errors.Join(err, unwritten)
}

func (job Job) makeRoll(ctx context.Context, dir string, book *registrar.Book) error {
	id := book.Identity()
	locator, err := journal.ReadLocator(filepath.Join(setup.FilesIn(dir).KeyDir, ListFile))
	if err != nil {
		return err
	}
	list, err := electorate(ctx, locator, job.Office, id.Election.ConstituencyColumns, dir)
	if errors.As(err, new(listFault)) {
		return &Blocked{"its member list gives this office no electorate that can be used, and its operator's log says why", err}
	} else if err != nil {
		return err
	}
	defer list.Drop()
	// The list as it was read has no problem that the operator has not accepted, so any more are of this election's classes.
	accepted := len(list.Problems)
	if err := importing.FitClasses(list, &id.Election.Manifest, true); err != nil || len(list.Problems) > accepted {
		return &Blocked{"the classes and votes in its member list are not those of the election, and its operator's log says why", errors.Join(err, list.Err())}
	}
	if err := importing.CheckLimit(list.Len(), &id.Election.Manifest); err != nil {
		return &Blocked{fmt.Sprintf("the electorate has %d members, and the office's max_members is %d", list.Len(), job.Office.MaxMembers), err}
	}
	o := importing.ImportOptions{SkipProblems: true}
	reason := "it cannot make a roll from its member list, and its operator's log says why"
	if id.Self.Index > 0 {
		if o.Slots, err = job.fetchSlots(ctx, dir, id); err != nil {
			return err
		}
		theirs, err := o.Slots.Count()
		if err != nil {
			return err
		}
		reason = fmt.Sprintf("the registrars' lists differ in their members, names or classes: this one has %d in the electorate, and %s has %d. This operator's log names the members",
			list.Len(), id.Election.Registrars[0].Name, theirs)
	}
	var doubts []string
	o.Show = func(d *importing.Difference) {
		if len(d.Decisions()) > 0 {
			doubts = slices.Collect(d.Lines())
		}
	}
	o.Decide = func([]importing.Decision) error {
		return fmt.Errorf("both lists must give each id the same name, and give namesakes the same addresses:\n%s", strings.Join(doubts, "\n"))
	}
	_, err = importing.New(book).Import(ctx, list, o)
	if err != nil && ctx.Err() == nil && !isPassing(err) {
		return &Blocked{reason, err}
	}
	return err
}

// isPassing reports whether an import failed for the journal's store, the board or the disk, and not for its list.
func isPassing(err error) bool {
	return errors.Is(err, journal.ErrUnavailable) || errors.Is(err, journal.ErrMissing) || errors.Is(err, registrar.ErrNoBoard) || errors.As(err, new(*fs.PathError))
}

// fetchSlots waits for the first registrar's slot file, which stays sealed on the disk.
func (job Job) fetchSlots(ctx context.Context, dir string, id *node.Identity) (importing.SlotFile, error) {
	channel, err := id.Channel(election.Party{Role: election.Registrar})
	if err != nil {
		return nil, err
	}
	path := SlotsFile(dir, id.Self.Index)
	slots := func(w io.Writer) error {
		sealed, err := os.Open(path)
		if err != nil {
			return err
		}
		defer sealed.Close()
		return setup.OpenSlots(w, channel, sealed)
	}
	first := groupapi.At(job.First, fmt.Sprintf("%s/calls/%s/slots/%d", job.First, job.Name, id.Self.Index))
	for {
		found, err := download(ctx, first, channel.Seal(nil, nil, nil), path, importing.MaxSlotsSize(&id.Election.Manifest))
		if found && err == nil {
			err = slots(io.Discard)
		}
		if found || err != nil {
			return slots, err
		}
		wait.Sleep(ctx, askEvery)
	}
}

func download(ctx context.Context, from remote.Peer, proof []byte, path string, limit int64) (found bool, err error) {
	ctx, watchdog := wait.WhileMoving(ctx, time.Minute)
	defer watchdog.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, from.URL, bytes.NewReader(proof))
	if err != nil {
		return false, err
	}
	response, err := from.Client.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return false, nil
	}
	return true, durable.WriteStream(path, 0o600, func(w io.Writer) error {
		_, err := io.Copy(w, watchdog.Reader(io.LimitReader(response.Body, limit), func(int) {}))
		return err
	})
}
