package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/testkit/planttest"
	"hustings/internal/util/journal/journaltest"
)

var (
	forgottenSeed    = flag.Uint64("forgotten.seed", 1, "the seed of TestNothingConfirmedIsForgotten")
	forgottenPlanted = flag.Bool("forgotten.planted", false, "try TestNothingConfirmedIsForgotten on planted bugs")
)

// TestNothingConfirmedIsForgotten holds an election with paper on real processes, whose journal is in a bucket that fails. Its steps come in
// a random order. During and between them, the machine is killed, goes back to a snapshot, is wiped, or races with a twin. Its journal moves once.
//
// The test keeps its own ledger of every answer, receipt and mail. Whatever was confirmed must be there after each recovery, and after a
// last one from the keys' backup and the bucket alone. No recovery has a terminal or --yes, so none can ask a question.
func TestNothingConfirmedIsForgotten(t *testing.T) {
	t.Parallel()
	for name, setUp := range map[string]func(*history){"club": setUpClub, "registrar": setUpFederation} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := &history{T: t, random: rand.New(rand.NewPCG(*forgottenSeed, 0)), notebook: newNotebook()}
			h.bucket, h.mail = journaltest.NewBucket(t), smtptest.Start(t, smtptest.Options{})
			setUp(h)
			h.snapshot()
			steps := append(h.interleave(h.pollScripts()), h.countScript()...)
			moving := h.random.IntN(len(steps))
			for i, s := range steps {
				if i == moving {
					h.moveJournal()
				}
				h.take(s)
			}
			h.recoverBy(wipe)
			h.checkResult()
		})
	}
}

// It builds the program once for each bug, so only 'make test' gives its flag.
func TestPlantedBugsForgetSomething(t *testing.T) {
	if !*forgottenPlanted {
		t.Skip("give -forgotten.planted")
	}
	t.Parallel()
	const file = "../../internal/util/journal/journal.go"
	for name, bug := range map[string]planttest.Bug{
		"confirming early": {File: file, Right: "err := j.createSame(ctx, j.segmentName(at.Segments), segment.bytes)", Wrong: `var err error
			soon, done := context.WithTimeout(ctx, 200e6)
			defer done()
			go func() { _ = j.createSame(context.WithoutCancel(ctx), j.segmentName(at.Segments), segment.bytes); done() }()
			<-soon.Done()`},
		"overwriting": {File: file, Right: `return j.fail(ErrFenced, "%s is taken", name)`,
			Wrong: "return errors.Join(j.store.Delete(ctx, name), j.store.Create(ctx, name, object))"},
		"taking exists for success": {File: file, Right: `return j.fail(ErrFenced, "%s is taken", name)`, Wrong: "return nil"},
	} {
		for _, party := range []string{"club", "registrar"} {
			t.Run(name+" at a "+party, func(t *testing.T) {
				t.Parallel()
				output := bug.Fails(t, "-run", "^TestNothingConfirmedIsForgotten$/^"+party+"$", ".")
				if verdict := regexp.MustCompile(forgotten + ".*|.*(has lost data|more ballots than credentials).*").Find(output); verdict == nil {
					t.Errorf("it failed for another reason:\n%s", output)
				} else {
					t.Logf("%s", verdict)
				}
			})
		}
	}
}

// A history is one run of the test.
type history struct {
	*testing.T
	*notebook
	setting
	world  *world
	random *rand.Rand
	bucket *journaltest.Bucket
	mail   *smtptest.Server

	// machine is the one that is in use, and snapshots names folders that hold copies of it.
	machine   *machine
	machines  int
	snapshots []string
	// The troubles and the recoveries are dealt from shuffled decks, so that every history has each of them.
	troubles   []trouble
	recoveries []recovery
}

// A step is something that an operator, clerk or member does, and repeats until it is confirmed.
type step struct {
	name string
	// do returns nil if it was confirmed, and has then noted that in the ledger.
	do func(context.Context, *machine) error
	// atBoard says that the step is stored in the log, and not in the registrar's book.
	atBoard bool
}

// interleave merges scripts in a random order that keeps the order of each.
func (h *history) interleave(scripts [][]step) (steps []step) {
	for len(scripts) > 0 {
		i := h.random.IntN(len(scripts))
		steps, scripts[i] = append(steps, scripts[i][0]), scripts[i][1:]
		scripts = slices.DeleteFunc(scripts, func(script []step) bool { return len(script) == 0 })
	}
	return steps
}

func deal[T any](random *rand.Rand, deck *[]T, cards ...T) (card T) {
	if len(*deck) == 0 {
		*deck = slices.Clone(cards)
		random.Shuffle(len(cards), func(i, j int) { (*deck)[i], (*deck)[j] = (*deck)[j], (*deck)[i] })
	}
	card, *deck = (*deck)[0], (*deck)[1:]
	return card
}

// A trouble is what happens to the store while a step is taken.
type trouble string

const (
	calm   trouble = "calm"
	flaky  trouble = "one request in four fails"
	cut    trouble = "the store takes no write, and the machine dies"
	silent trouble = "the store's replies are lost, and the machine dies"
	late   trouble = "the machine dies, and its write arrives later"
	sudden trouble = "the machine dies just after a write"
	raced  trouble = "a twin writes while the machine's write is on its way"
)

// A recovery is what a machine that has been killed starts from.
type recovery string

const (
	restart  recovery = "its own disk"
	rollBack recovery = "a snapshot"
	wipe     recovery = "the keys' backup alone"
)

// stepLimit ends a step that hangs although nothing is wrong.
const stepLimit = 3 * time.Minute

func (h *history) take(s step) {
	trouble := calm
	if !s.atBoard || h.holdsBoard() {
		trouble = deal(h.random, &h.troubles, calm, calm, flaky, flaky, cut, silent, late, sudden, raced)
	}
	h.Logf("%s %s: %s", time.Now().Format("04:05.0"), s.name, trouble)
	var err error
	switch trouble {
	case calm:
		h.must(s, h.machine)
	case flaky:
		random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
		h.bucket.Set(func(journaltest.Op) journaltest.Fault {
			return []journaltest.Fault{journaltest.Drop, journaltest.LoseReply, journaltest.Late, 11: journaltest.None}[random.IntN(12)]
		})
		h.must(s, h.machine)
		h.bucket.Set(nil)
		h.bucket.Deliver()
	case raced:
		err = h.race(s)
	default:
		err = h.dieDuring(s, trouble)
	}
	if err != nil {
		h.must(s, h.machine)
	}
	if h.random.IntN(4) == 0 {
		h.snapshot()
	}
}

func (h *history) must(s step, m *machine) {
	ctx, cancel := context.WithTimeout(h.Context(), stepLimit)
	defer cancel()
	if err := s.do(ctx, m); err != nil {
		h.Fatalf("%s: %v\n%s", s.name, err, m.said())
	}
}

// An attempt is a step under way.
type attempt struct {
	ended  chan struct{}
	err    error
	cancel func()
}

// beginUntilWrite begins a step, and returns once it tries to write a segment, or ends. That write meets a fault, as do later ones if all is set.
func (h *history) beginUntilWrite(s step, fault journaltest.Fault, all bool) *attempt {
	written, isFirst := make(chan struct{}), true
	h.bucket.Set(func(op journaltest.Op) journaltest.Fault {
		if op.Method != "Create" || !strings.Contains(op.Name, "segment") || !isFirst && !all {
			return journaltest.None
		}
		if isFirst {
			close(written)
		}
		isFirst = false
		return fault
	})
	ctx, cancel := context.WithTimeout(h.Context(), stepLimit)
	a, m := &attempt{ended: make(chan struct{}), cancel: cancel}, h.machine
	go func() {
		defer close(a.ended)
		a.err = s.do(ctx, m)
	}()
	select {
	case <-written:
	case <-a.ended:
	}
	return a
}

// outcome gives a step time to confirm what it should not, and then ends it.
func (a *attempt) outcome() error {
	select {
	case <-a.ended:
	case <-time.After(1500 * time.Millisecond):
	}
	a.cancel()
	<-a.ended
	return a.err
}

func (h *history) dieDuring(s step, t trouble) error {
	fault := map[trouble]journaltest.Fault{cut: journaltest.Drop, silent: journaltest.LoseReply, late: journaltest.Late}[t]
	a := h.beginUntilWrite(s, fault, true)
	if t == sudden {
		time.Sleep(time.Duration(h.random.IntN(40)) * time.Millisecond)
		h.machine.kill()
		a.cancel()
	}
	err := a.outcome()
	h.machine.kill()
	h.bucket.Set(nil)
	how := deal(h.random, &h.recoveries, restart, rollBack, rollBack, wipe)
	h.recoverBy(how)
	h.bucket.Deliver()
	return err
}

// race holds a step's write while a twin starts from a snapshot and confirms a fact of its own. The twin is then the machine in use.
func (h *history) race(s step) error {
	old, a := h.machine, h.beginUntilWrite(s, journaltest.Hold, false)
	h.bucket.Set(nil)
	h.machine = h.newMachine()
	h.copyTo(h.machine, h.snapshots[h.random.IntN(len(h.snapshots))])
	h.boot(h.machine)
	h.must(h.addClerk("Twin "+h.machine.dir), h.machine)
	h.bucket.Deliver()
	err := a.outcome()
	old.kill()
	h.recoverBy(wipe)
	return err
}

func (h *history) recoverBy(how recovery) {
	m := h.machine
	m.kill()
	h.Logf("%s starting from %s", time.Now().Format("04:05.0"), how)
	switch how {
	case rollBack:
		h.copyTo(m, h.snapshots[h.random.IntN(len(h.snapshots))])
	case wipe:
		h.wipe(m)
	}
	h.boot(m)
	h.checkBook(m)
}

// moveJournal leaves each snapshot with a locator that names the old place.
func (h *history) moveJournal() {
	h.Log("moving the journal")
	h.machine.kill()
	place := h.bucket.Place
	place.Bucket.Prefix = "moved"
	_, err := h.machine.try(h.Context(), h.machine.dir, fmt.Sprintf("hustings journal move '%s'", place))
	h.world.check(err)
	h.recoverBy(restart)
}

// snapshot copies the whole machine at one instant, with its backup and its user's state.
func (h *history) snapshot() {
	name := fmt.Sprint("snapshot", len(h.snapshots))
	defer h.machine.freeze()()
	h.world.run("", fmt.Sprintf("cp -a %s %s", h.machine.dir, name))
	h.snapshots = append(h.snapshots, name)
}

func (h *history) copyTo(m *machine, snapshot string) {
	h.world.run("", fmt.Sprintf("rm -rf %s; cp -a %s %[1]s", m.dir, snapshot))
}

// forgotten begins each complaint that a confirmed fact is gone.
const forgotten = "FORGOTTEN: "

// A notebook is the test's own note of what was confirmed. Steps that race share it.
type notebook struct {
	mu      sync.Mutex
	members []*listedMember
	// passwords has every clerk who was added, and isClerk says which have not been removed. One whose removal is under way is in neither.
	passwords map[string]string
	isClerk   map[string]bool
	envelopes []postedEnvelope
	keyings   int
	// extendedUntil is the day to which the poll was extended.
	extendedUntil time.Time
}

type listedMember struct {
	id, email string
	// correcting is the address of a correction that may have been stored.
	correcting string
	// mailedFrom is the number of mails that had gone out when the member's code was last replaced.
	mailedFrom int
	// code is empty until it has been mailed, and while it is being replaced.
	code, returnCode string
	deadCodes        []string
	claimed          bool
	answer           string
	// isChecked says that their receipt has been checked after a recovery.
	isChecked bool
}

type postedEnvelope struct {
	number int
	member *listedMember
	code   string
}

func newNotebook() *notebook {
	l := &notebook{passwords: map[string]string{}, isClerk: map[string]bool{}}
	for i := range 13 {
		l.members = append(l.members, &listedMember{id: fmt.Sprint("m", i), email: fmt.Sprintf("m%d@members.example", i)})
	}
	return l
}

func (l *notebook) list() string {
	list := "id,name,email,address\n"
	for i, m := range l.members {
		list += fmt.Sprintf("%s,Member %d,%s,%[2]d High Street\n", m.id, i+1, m.email)
	}
	return list
}
