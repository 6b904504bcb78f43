package registrar_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/audit"
	"hustings/internal/party/mixer"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

var paperSeeds = flag.Int("paper-seeds", 6, "the number of seeds that TestEveryPaperIsCountedOnce tries")

// TestEveryPaperIsCountedOnce takes clerks' and signers' steps at random, with old files, repeated forms, slips, kills, restores and late envelopes.
// Whenever papers are published, they are one for each member with a good envelope, and the verified result has their votes. If none are, doing as the refusals say publishes them.
func TestEveryPaperIsCountedOnce(t *testing.T) {
	t.Parallel()
	for seed := range *paperSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newCountingRoom(t, uint64(seed))
			steps := []func(){w.receive, w.receive, w.mendSlip, w.markAny, w.markAny, w.markAny, w.keyAny, w.repeatForm, w.reread, w.restart, w.signAny, w.prepare}
			for i := 0; i < 60 && !w.published; i++ {
				anyOf(w, steps)()
				w.publishAny()
			}
			if !w.published {
				w.prepare()
				check(w.publishPapers(w.batchOf(newest(w.paperFiles))))
			}
			w.checkCount()
		})
	}
}

// A realEnvelope is the thing itself.
type realEnvelope struct {
	member       string
	codes        []string
	isGood       bool
	desk, number string
	// isMistyped is about the bureau's file. isKnown says that a desk or a finished command has had the right codes.
	isMistyped, isKnown bool
}

// A countingRoom keeps its own account of the envelopes and papers.
type countingRoom struct {
	*poll
	random  *rand.Rand
	offices []*office
	// clerks holds two at the first registrar's desk, and one at the second's.
	clerks          []clerk
	inPost, arrived []*realEnvelope
	opened          map[string]*realEnvelope // by member
	// votes holds the candidate on each paper, by its number less one.
	votes         []int
	empty         int
	envelopeFiles [][]paper.Envelope
	paperFiles    [][]byte
	// repeats each send an earlier form again.
	repeats   []func()
	published bool
	restarts  [2]int
	goBack    [2]func()
}

func anyOf[T any](w *countingRoom, all []T) T { return all[w.random.IntN(len(all))] }

func newest[T any](all []T) T { return all[len(all)-1] }

func (w *countingRoom) oneIn(n int) bool { return w.random.IntN(n) == 0 }

// Every member posts two envelopes. Member 0 also votes online, and each registrar has cancelled one envelope's code.
func newCountingRoom(t *testing.T, seed uint64) *countingRoom {
	p := newPaperPollOf(t, 7)
	w := &countingRoom{poll: p, random: rand.New(rand.NewPCG(seed, 0)), offices: []*office{p.first, p.second}, opened: map[string]*realEnvelope{}}
	w.envelopeFiles = [][]paper.Envelope{nil}
	w.goBack = [2]func(){p.first.snapshot(), p.second.snapshot()}
	for i := range 7 {
		id := fmt.Sprint("m", i)
		w.inPost = append(w.inPost, &realEnvelope{member: id, codes: p.slips(id), isGood: i > 2})
		if i == 1 || i == 2 {
			must(w.offices[i-1].CancelPaper(t.Context(), []string{id}))
		}
		w.inPost = append(w.inPost, &realEnvelope{member: id, codes: p.slips(id), isGood: i > 0})
	}
	w.random.Shuffle(len(w.inPost), func(i, j int) { w.inPost[i], w.inPost[j] = w.inPost[j], w.inPost[i] })
	w.restart()
	for range 3 {
		w.receive()
	}
	check(p.claimAs("m0"))
	p.Close()
	check(w.export())
	return w
}

// restart leaves both registrars with their folders, with a snapshot from the last restart, or with nothing but their journals.
func (w *countingRoom) restart() {
	for i, o := range w.offices {
		w.restarts[i]++
		switch (w.restarts[i] + i) % 3 {
		case 0:
			o.restore()
		case 1:
			o.reopen()
		default:
			w.goBack[i]()
		}
		w.goBack[i] = o.snapshot()
	}
	desk := w.first.openDesk()
	w.clerks = []clerk{w.first.signIn(desk, "Ann"), w.first.signIn(desk, "Bo"), w.second.signIn(w.second.openDesk(), "Cy")}
}

func (w *countingRoom) send(clerk int, path string, form url.Values) string {
	w.repeats = append(w.repeats, func() { w.clerks[clerk].visit(path, form) })
	if w.oneIn(3) {
		newest(w.repeats)()
	}
	return w.clerks[clerk].visit(path, form)
}

func (w *countingRoom) repeatForm() {
	state := func() string {
		return fmt.Sprint(must(w.first.CountKeyings()), must(w.first.Envelopes()), must(w.second.Envelopes()))
	}
	before := state()
	for range min(5, len(w.repeats)) {
		anyOf(w, w.repeats)()
	}
	if state() != before {
		w.t.Fatalf("repeated forms changed %s into %s", before, state())
	}
}

var numberToWrite = regexp.MustCompile(`Write (\d+) on`)

func (w *countingRoom) receive() {
	if len(w.inPost) == 0 {
		return
	}
	v := w.inPost[0]
	w.inPost = w.inPost[1:]
	if at := w.random.IntN(4); at < len(w.offices) {
		page := w.send(2*at, "/envelopes", w.clerks[2*at].envelopeForm(v.codes))
		found := numberToWrite.FindStringSubmatch(page)
		if found == nil {
			// A good envelope may be set aside only if another of its member counts.
			if !strings.Contains(page, "aside") {
				w.t.Fatal(page)
			}
			found = []string{1: "none"}
		}
		v.desk = w.offices[at].id.Self.String()
		v.number = found[1]
		v.isKnown = true
	} else {
		v.number = fmt.Sprint(len(w.atBureau()) + 1)
		v.isMistyped = w.oneIn(3)
	}
	w.arrived = append(w.arrived, v)
}

func (w *countingRoom) atBureau() []*realEnvelope {
	return slices.DeleteFunc(slices.Clone(w.arrived), func(v *realEnvelope) bool { return v.desk != "" })
}

func (w *countingRoom) mendSlip() {
	if at := slices.IndexFunc(w.arrived, func(v *realEnvelope) bool { return v.isMistyped }); at >= 0 {
		w.arrived[at].isMistyped = false
	}
}

// A doomed context ends at the nth time that anything looks whether it has, as if its command were killed there.
type doomed struct {
	context.Context
	looks  atomic.Int64
	cancel func()
}

func (d *doomed) Done() <-chan struct{} {
	if d.looks.Add(-1) == 0 {
		d.cancel()
	}
	return d.Context.Done()
}

// command runs one, or sometimes kills it. It reports whether its user saw it succeed.
func (w *countingRoom) command(run func(context.Context) error) bool {
	if !w.oneIn(4) {
		return run(w.t.Context()) == nil
	}
	d := new(doomed)
	d.Context, d.cancel = context.WithCancel(w.t.Context())
	defer d.cancel()
	d.looks.Store(1 + w.random.Int64N(40))
	w.t.Logf("killed: %v", run(d))
	return false
}

// markAny gives either registrar the bureau's file, or any that a registrar has written.
func (w *countingRoom) markAny() {
	filed, given := anyOf(w, w.envelopeFiles), []*realEnvelope(nil)
	if w.oneIn(2) {
		given = w.atBureau()
		file := []byte("envelope,code_1,code_2\n")
		for _, v := range given {
			codes := v.codes
			if v.isMistyped {
				codes = mistyped(codes)
			}
			file = fmt.Appendf(file, "%s,%s,%s\n", v.number, codes[0], codes[1])
		}
		filed = must(paper.ReadEnvelopes(w.Election, file))
	} else if w.oneIn(2) {
		filed = newest(w.envelopeFiles)
	}
	o := anyOf(w, w.offices)
	var marking *paper.Marking
	finished := w.command(func(ctx context.Context) (err error) {
		marking, err = o.MarkEnvelopes(ctx, filed)
		return err
	})
	if !finished {
		return
	}
	for _, v := range given {
		v.isKnown = !v.isMistyped
	}
	w.obey(o.viaFile(marking.Envelopes))
}

// obey opens the envelopes that a file names, unless they are open.
func (w *countingRoom) obey(file []paper.Envelope) {
	w.envelopeFiles = append(w.envelopeFiles, file)
	for _, row := range file {
		v := w.arrived[slices.IndexFunc(w.arrived, func(v *realEnvelope) bool { return v.desk == row.Desk && v.number == row.Number })]
		if row.Action() != paper.Open || w.opened[v.member] == v {
			continue
		}
		if !v.isGood || w.opened[v.member] != nil {
			w.t.Fatalf("clerks are told to open %+v, after %+v", v, w.opened[v.member])
		}
		w.opened[v.member] = v
		if v.member == "m6" {
			w.empty++
		} else {
			w.votes = append(w.votes, 1+w.random.IntN(2))
		}
	}
}

// key has a clerk give a reading, with a tick if the desk asks for one.
func (w *countingRoom) key(clerk, number, candidate int) {
	form := w.clerks[clerk].paperForm(number, candidate)
	if strings.Contains(w.clerks[clerk].visit("/papers", form), "tick the box") {
		form = w.clerks[clerk].paperForm(number, candidate, "sure", fmt.Sprint(number))
	}
	if page := w.send(clerk, "/papers", form); strings.Contains(page, "did not work") {
		w.t.Fatal(page)
	}
}

// keyAny may slip, but never as the other clerk does.
func (w *countingRoom) keyAny() {
	for i, vote := range w.votes {
		clerk := w.random.IntN(2)
		w.key(clerk, i+1, anyOf(w, []int{vote, vote, 3 + clerk}))
	}
}

// reread finds that a paper says something else than everyone had thought.
func (w *countingRoom) reread() {
	if len(w.votes) > 0 {
		i := w.random.IntN(len(w.votes))
		w.votes[i] = 3 - w.votes[i]
		w.key(w.random.IntN(2), i+1, w.votes[i])
	}
}

func (w *countingRoom) export() error {
	papers, err := w.first.KeyedPapers()
	if err != nil {
		return err
	}
	var file bytes.Buffer
	check(paper.WritePapers(&file, w.Election, papers))
	w.paperFiles = append(w.paperFiles, file.Bytes())
	return nil
}

func (w *countingRoom) batchOf(file []byte) *paper.Batch {
	batch := paper.NewBatch(w.Election)
	batch.Missing.Unplaced = w.empty
	check(batch.AddCSV(file))
	return batch
}

// signAny has both registrars try any file that was ever written.
func (w *countingRoom) signAny() {
	w.paperFiles = append(w.paperFiles, anyOf(w, w.paperFiles))
	for _, o := range w.offices {
		w.command(func(ctx context.Context) error { return o.Attest(ctx, w.batchOf(newest(w.paperFiles))) })
	}
}

// publishAny has the officer try the last file whenever it is wrong. A right one would only end the walk early.
func (w *countingRoom) publishAny() {
	batch := w.batchOf(newest(w.paperFiles))
	if w.fault(batch.Piles()) != nil {
		w.published = w.publishPapers(batch) == nil
	}
}

// prepare does what the registrars' refusals say, until both have attested.
func (w *countingRoom) prepare() {
	var err error
	for range 8 {
		err = w.first.Attest(w.t.Context(), w.batchOf(newest(w.paperFiles)))
		if err == nil {
			err = w.second.Attest(w.t.Context(), w.batchOf(newest(w.paperFiles)))
		}
		if err == nil {
			return
		}
		if strings.Contains(err.Error(), "run 'hustings paper mark'") {
			for _, o := range []*office{w.first, w.second, w.first} {
				w.obey(o.mark(newest(w.envelopeFiles)))
			}
		}
		if regexp.MustCompile("yet to agree|Key any paper|paper keyed").MatchString(err.Error()) {
			for i, vote := range w.votes {
				for _, clerk := range []int{0, 1, 0} {
					w.key(clerk, i+1, vote)
				}
			}
			check(w.export())
		}
	}
	w.t.Fatalf("no cure follows from: %v", err)
}

// fault compares some piles with the room's own count.
func (w *countingRoom) fault(piles []election.Pile) error {
	for _, v := range w.arrived {
		if v.isGood && v.isKnown && w.opened[v.member] == nil {
			return fmt.Errorf("%+v is left out", v)
		}
	}
	got, want := map[int]int{}, map[int]int{}
	for _, pile := range piles {
		if pile.Question == 0 {
			got[pile.Options[0]] += pile.Copies
		}
	}
	for _, vote := range w.votes {
		want[vote]++
	}
	if !maps.Equal(got, want) {
		return fmt.Errorf("the votes are %v, and the papers say %v", got, want)
	}
	return nil
}

func (w *countingRoom) checkCount() {
	if err := w.fault(w.Cluster().Await(1, election.KindPapers)[0].(*election.Papers).Piles); err != nil {
		w.t.Fatalf("in the published papers, %v", err)
	}
	for i := range w.Mixers {
		w.Cluster().StartNode(election.Party{Role: election.Mixer, Index: i}, mixer.Run)
	}
	report := must(audit.Verify(w.t.Context(), w.URL(election.Board, 0), audit.Options{Follow: true, AllowInsecure: true}))
	got := report.Result.Contests[0].Paper
	want := count.SetResult{Papers: len(w.votes), Votes: make([]int, 4)}
	for _, vote := range w.votes {
		want.Votes[vote-1]++
	}
	if len(w.votes) > 0 && !reflect.DeepEqual(got.Attested, want) || report.Result.OnPaper != len(w.opened) {
		w.t.Errorf("the verified result has %+v of %d envelopes, and the room %+v of %d", got, report.Result.OnPaper, want, len(w.opened))
	}
	w.t.Logf("%d envelopes gave %d papers", len(w.arrived), len(w.votes))
}
