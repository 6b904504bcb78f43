package registrar_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
	"hustings/internal/util/journal"
	"hustings/internal/util/journal/journaltest"
)

// comebacks are the ways in which a machine loses what it did. Each is called before that, and its result after.
var comebacks = map[string]func(*office) func(){
	"a snapshot":     (*office).snapshot,
	"a lost machine": func(o *office) func() { return o.restore },
}

func TestARestoreForgetsNothingAndAsksNothing(t *testing.T) {
	for name, prepare := range comebacks {
		t.Run(name, func(t *testing.T) {
			p := newPaperPoll(t)
			o, ctx := p.first, t.Context()
			removed := must(o.clerks().AddClerk("Bo"))
			comeBack := prepare(o)
			stolen, posted := p.slips("m0"), p.slips("m1")
			must(o.CancelPaper(ctx, []string{"m0"}))
			check(o.ReissueAndDie(ctx, "m1"))
			o.correct("id,email\nm2,two@example.org\n")
			check(o.clerks().RemoveClerk("Bo"))
			added := must(o.clerks().AddClerk("Cy"))
			all := func() string {
				return fmt.Sprint(o.listed(anyState), must(o.History(ctx, "m0")).Events, must(o.History(ctx, "m2")).Events)
			}
			before := all()
			comeBack()
			if after := all(); after != before {
				t.Errorf("the book had\n%s\nand has\n%s", before, after)
			}
			if bo, cy := must(o.clerks().Clerk(removed)), must(o.clerks().Clerk(added)); bo != "" || cy != "Cy" {
				t.Errorf("the clerks are %q and %q", bo, cy)
			}
			// The list still has the address that was corrected.
			if d := must(o.Import(list(p.rows), importing.ImportOptions{})); d.Changes() {
				t.Errorf("got %+v", d.Counts)
			}
			if tally := o.send(everyone); tally.Sent != 3 || tally.Held != 0 || o.code("m1").Version != 1 {
				t.Errorf("got %+v", tally)
			}
			p.Close()
			p.wantActions(p.bureauFile(stolen, posted), paper.SetAside, paper.Open)
		})
	}
}

func TestATwinSeesEveryChange(t *testing.T) {
	p := newPaperPoll(t)
	o, first, second := p.first, p.slips("m0"), p.slips("m1")
	twin := o.twin()
	ann := twin.signIn(twin.openDesk(), "Ann")
	check(o.recordEnvelope(first...))
	wantText(t, ann.visit("/envelopes", ann.envelopeForm(first)), "already recorded, as envelope 1")
	wantText(t, ann.visit("/envelopes", ann.envelopeForm(second)), "Write 2 on")
	check(o.clerks().RemoveClerk("Ann"))
	wantText(t, ann.visit("/?find=m0", nil), "Sign in")
}

// A person looks at the difference while another machine sends a code to the address that it replaces.
func TestATwinsMailStopsAnImportThatDidNotSeeIt(t *testing.T) {
	o := newPoll(t, "m0,Member 0,stranger@example.org\n").first
	twin, options := o.twin(), confirmed(nil)
	options.Approve = func(*importing.Difference) error {
		twin.send(everyone)
		return nil
	}
	if _, err := o.Import(list(numbered(0, 1)), options); !errors.Is(err, store.ErrOvertaken) {
		t.Errorf("got %v", err)
	}
	if d := must(o.Import(list(numbered(0, 1)), confirmed(nil))); d.Replace != 1 {
		t.Errorf("the stranger keeps the code: %+v", d.Counts)
	}
}

func TestAFailedStoreConfirmsNothing(t *testing.T) {
	p := newPaperPoll(t)
	o, ctx, codes, out := p.first, t.Context(), p.slips("m0"), t.TempDir()
	locator, _ := o.Locator()
	place, mails := locator.Place.Folder, len(o.smtp.All())
	check(os.Rename(place, place+".away"))
	steps := []func() error{
		func() error { return o.recordEnvelope(codes...) },
		func() error { return errorOf(o.Send(ctx, o.server(), only("m1"), letter.Options{})) },
		func() error { return errorOf(o.Reissue(ctx, []string{"m1"})) },
		func() error { return errorOf(o.clerks().AddClerk("Bo")) },
		func() error { return errorOf(registrar.Open(o.dir, o.keys, o.id)) },
		func() error {
			_, _, err := o.Letters(ctx, out, only("m1"), letter.Options{})
			return err
		},
	}
	errs := make(chan error)
	for _, step := range steps {
		go func() { errs <- step() }()
	}
	for range steps {
		wantError(t, <-errs, place)
	}
	if _, err := os.Stat(place); err == nil || len(o.smtp.All()) != mails || len(must(os.ReadDir(out))) > 0 {
		t.Error("the store's folder was made again, or a code went out")
	}
	check(os.Rename(place+".away", place))
	check(o.recordEnvelope(codes...))
}

func errorOf[T any](_ T, err error) error { return err }

func TestAJournalThatWentBackAloneIsRefused(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	locator, _ := o.Locator()
	place, older := locator.Place.Folder, t.TempDir()
	check(os.CopyFS(older, os.DirFS(place)))
	o.send(everyone)
	check(errors.Join(os.RemoveAll(place), os.Rename(older, place)))
	if _, err := registrar.Open(o.dir, o.keys, o.id); !errors.Is(err, journal.ErrLost) {
		t.Errorf("got %v", err)
	}
}

func TestAnOldCopyFollowsItsJournal(t *testing.T) {
	o, ctx := newPoll(t, numbered(0, 2)).first, t.Context()
	afterMove, afterLoss := o.snapshot(), o.snapshot()
	for i, change := range []struct {
		journal func() error
		goBack  func()
	}{
		{func() error { return registrar.MoveJournal(ctx, o.dir, o.keys, o.id, journaltest.Place(t)) }, afterMove},
		{func() error { return registrar.ReplaceJournal(ctx, o.dir, o.keys, o.id, journaltest.Place(t)) }, afterLoss},
	} {
		wantError(t, change.journal(), "in use")
		check(errors.Join(o.Close(), change.journal()))
		o.use(must(registrar.Open(o.dir, o.keys, o.id)))
		wantTally(t, o.send(sending.Selection{Limit: 1}), 1, 0)
		change.goBack()
		if got := must(o.Status(ctx)).Members[registrar.Mailed]; got != i+1 {
			t.Errorf("step %d: %d members were mailed", i, got)
		}
	}
}

func TestHeldPapersOutlastTheirRegistrarsMachine(t *testing.T) {
	p := editedPoll(t, numbered(0, 1), electiontest.TakePaper)
	codes := p.slips("m0")
	p.Open().Close()
	p.wantActions(p.bureauFile(codes), paper.Open)
	// The result's time has come, as far as this registrar knows.
	e := *p.first.id.Election
	e.HeldUntil = 1
	o, held := p.first, paper.NewBatch(&e)
	o.id = must(identity.New(&e, o.id.Network, o.id.Key, election.Registrar))
	o.reopen()
	var file bytes.Buffer
	check(paper.WritePapers(&file, &e, []paper.Paper{{Number: 1, Marks: slices.Repeat([][]int{{1}}, len(e.Contests))}}))
	check(held.AddCSV(file.Bytes()))
	check(must(o.Reconcile(t.Context(), held)).Intend(o))
	o.restore()
	go o.AttestHeld(t.Context())
	p.Cluster().Await(1, election.KindAttest)
	check(p.second.Attest(t.Context(), held))
	check(p.publishPapers(held))
}

// bucketOffice returns a registrar whose journal is in a bucket, and who can mail some members.
func bucketOffice(t testing.TB, members int) (*office, *journaltest.Bucket) {
	bucket := journaltest.NewBucket(t)
	p := &poll{Poll: votertest.StartWithoutRoll(t, election.TestSmall), t: t}
	o := &office{t: t, id: p.Registrar(0), dir: filepath.Join(t.TempDir(), "roll"), keys: t.TempDir(), smtp: smtptest.Start(t, smtptest.Options{})}
	check(registrar.BeginJournal(t.Context(), o.dir, o.keys, o.id, bucket.Place))
	o.use(must(registrar.Open(o.dir, o.keys, o.id)))
	t.Cleanup(func() { _ = o.Close() })
	p.first = o
	p.second = newOffice(t, p.Registrar(1))
	p.add(numbered(0, members))
	return o, bucket
}

// The store takes no outcome until the server has every mail.
func TestAMailingDoesNotWaitForEachOutcome(t *testing.T) {
	t.Parallel()
	const members = 100
	o, bucket := bucketOffice(t, members)
	wantTally(t, o.send(only("m0")), 1, 0)
	before, writes := must(o.DB.Position()).Segments, 0
	bucket.Set(func(op journaltest.Op) journaltest.Fault {
		if op.Method == "Create" {
			writes++
			for writes == 2 && len(o.smtp.Messages()) < members && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
		}
		return journaltest.None
	})
	wantTally(t, o.send(everyone), members-1, 0)
	if got := must(o.DB.Position()).Segments - before; got > 3 {
		t.Errorf("the mailing took %d segments", got)
	}
}

func BenchmarkSlowStore(b *testing.B) {
	const members = 10_000
	o, bucket := bucketOffice(b, members)
	bucket.Set(nil)
	bucket.Delay(50 * time.Millisecond)
	server := must(mailer.New(mailer.Config{URLs: []string{o.smtp.URL}, From: "vote@example.org", Rate: 1e4, Connections: 32}))
	for b.Loop() {
		must(o.Send(b.Context(), server, sending.Selection{Again: true}, letter.Options{}))
	}
	b.ReportMetric(float64(members*b.N)/b.Elapsed().Seconds(), "mails/s")
}
